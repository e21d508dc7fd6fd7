package command

// These commands need cluster version 3. None is logged as it is.

//msgp:tuple Room Arrivals Turn Readers Requeue

// Room is answered with Done if the shard has a majority and would store tuples that are moved to Space.
type Room struct{ Space uint64 }

// Arrivals is answered once all the tuples that the shard has moved to Space so far are stored there.
type Arrivals struct{ Space uint64 }

// TurnShard is the shard whose leader keeps the turns of all moves. While it is down, the next one that answers does.
const TurnShard = 0

// Turn asks whether a move may make its next batch, and is answered with Done, or with Missed while a rival has its turn.
type Turn struct {
	From, To uint64
	Pattern  []byte
	// Priority is nil if the tuples keep theirs.
	Priority *uint8
	// Ends gives the turn up.
	Ends bool
}

// Readers names, in order, the views of scans whose client is still connected. The answer's Claims are those that have no page left to serve.
type Readers struct{ Views []uint64 }

// Requeue puts back up to Max parked matches from Cursor on. The leader logs it as a Take, or as a Close if
// the shard has no more. The answer has the next Cursor, which is empty at the shard's end.
type Requeue struct {
	Request
	Pattern []byte `msg:",zerocopy"`
	Cursor  []byte `msg:",zerocopy"`
	Max     uint32
}
