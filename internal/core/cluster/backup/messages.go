package backup

//go:generate go tool msgp -io=false -tests=false -unexported

// orderStep says what a Order asks for.
type orderStep uint8

const (
	stepPrepare orderStep = iota + 1
	stepFreeze            // SlackMillis → Shards, Freeze, Clock
	stepCapture           // Freeze, Cut, Follows
	stepRead              // Shard, Number, Parent → Chunk
	stepKeep
	stepEnd
	stepEcho
)

// Order goes from the node that a backup's client uses to one that has its shards.
type Order struct {
	// ID is zero if no reply is wanted.
	ID     uint64
	Backup uint64
	Step   orderStep
	Freeze uint64
	Shard  uint32
	Number uint64
	// Origin and Holder are set, from cluster version 3 on, if the order and its reply go through another node.
	Origin, Holder uint64
	// SlackMillis is how much longer than usual the step may take.
	SlackMillis uint32 `msg:",omitempty"`
	// Parent is admin.BackupChunk's.
	Parent []byte `msg:",omitempty"`
	// Cut and Follows are a consensus.CutMark.
	Cut, Follows uint64 `msg:",omitempty"`
}

// Reply answers an Order.
type Reply struct {
	ID uint64
	// Origin repeats the order's.
	Origin uint64
	// Failure is empty after a success.
	Failure string
	Shards  []uint32
	// Freeze is random, so that repeated messages cannot pass off a later freeze as this one.
	Freeze uint64
	Chunk  []byte `msg:",zerocopy"`
	// Clock is the holder's calendar time in milliseconds. Release 0.6 sends none.
	Clock int64 `msg:",omitempty"`
}
