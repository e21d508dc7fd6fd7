package command

import "github.com/shardline/shardline/internal/protocol/wire"

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:replace IfNone with:uint8
//msgp:replace Status with:uint8
//msgp:tuple Take Close Undo Acknowledge Requeue

// Take removes up to Max matches: for good, under a Lease, or with Requeue to put them
// back in the waiting area.
type Take struct {
	Request
	Area    wire.Area
	Pattern []byte `msg:",zerocopy"`
	Max     uint32
	IfNone  IfNone
	Lease   *wire.Lease
	Requeue bool
	// Token is that of a reservation to take first, or 0.
	Token uint64
	// Move, unless it is nil, says where the tuples go.
	Move *Move
	// Afresh makes a Requeue drop the jobs' saves.
	Afresh bool `msg:"-"`
}

// Close decides that a request, or its attempt, ends with Ending and changes nothing,
// unless it was decided before. The Ending Refused says that the shard has no room for more claims.
type Close struct {
	Request
	Ending Status
}

// Undo stores again what the previous request of its slot took, all but the first Kept tuples.
// It has that take's Stamp. If the take is undecided, it never runs.
type Undo struct {
	Request
	Kept uint32
}

// Acknowledge drops the tuples from the record of a take, whose caller has them. From version 2
// on, the take need not be named.
type Acknowledge struct{ Request }

// Requeue puts back up to Max parked matches from Cursor on. The leader logs it as a Take, or as a Close if
// the shard has no more. The answer has the next Cursor, which is empty at the shard's end.
type Requeue struct {
	Request
	Pattern []byte `msg:",zerocopy"`
	Cursor  []byte `msg:",zerocopy"`
	Max     uint32
}

//revive:disable:exported

func (*Take) Kind() Kind        { return KindTake }
func (*Close) Kind() Kind       { return KindClose }
func (*Undo) Kind() Kind        { return KindUndo }
func (*Acknowledge) Kind() Kind { return KindAcknowledge }
func (*Requeue) Kind() Kind     { return KindRequeue }
