package command

import "github.com/shardline/shardline/internal/protocol/wire"

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Out Update

// Out stores tuples.
type Out struct {
	Request
	Area   wire.Area
	Parcel Parcel
}

// Update changes the oldest match of a pattern.
type Update struct {
	Request
	Update wire.Update
}

//revive:disable:exported

func (*Out) Kind() Kind    { return KindOut }
func (*Update) Kind() Kind { return KindUpdate }
