package command

import "github.com/shardline/shardline/internal/protocol/wire"

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple CheckRoom Out Redirect Update Inquire

// Out stores tuples.
type Out struct {
	Request
	Area   wire.Area
	Parcel Parcel
}

// Redirect is an Advance for a named out. Its home then answers Wide to the attempts up to the new one, which
// are made elsewhere. The answer is Directed if the name has its outcome there.
type Redirect struct {
	Request
	Shard uint32
}

// Update changes the oldest match of a pattern.
type Update struct {
	Request
	Update wire.Update
}

// Inquire asks whether a request ran before its space was dropped. The answer is None if it did not.
type Inquire struct{ Request }

// CheckRoom is Done, unless a disk of the shard is full. It needs cluster version 5, and is not logged.
type CheckRoom struct{}

//revive:disable:exported

func (*CheckRoom) Kind() Kind { return KindCheckRoom }
func (*Out) Kind() Kind       { return KindOut }
func (*Redirect) Kind() Kind  { return KindRedirect }
func (*Update) Kind() Kind    { return KindUpdate }
func (*Inquire) Kind() Kind   { return KindInquire }
