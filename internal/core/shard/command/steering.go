package command

// These commands need cluster version 3. None is logged as it is.

//msgp:tuple Arrivals Readers Requeue

// Arrivals is answered once all the tuples that the shard has moved to Space so far are stored there.
type Arrivals struct{ Space uint64 }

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
