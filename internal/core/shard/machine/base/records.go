package base

import "github.com/shardline/shardline/internal/core/shard/command"

//go:generate go tool msgp -io=false -tests=false -unexported

// These records and keys are part of the stored format.

//msgp:tuple RecordCursor SpaceCounter MessageID ShardCounter BagCounter BucketRow BucketValue

// Posted is a message in an outbox, with the jobs whose finishes posted it: their tuples end
// to end, or if those are too large, the keys of their bags.
type Posted struct {
	Message command.Message `msg:"l"`
	Jobs    []byte          `msg:"j"`
	Bags    []string        `msg:"b,omitempty"`
}

// RecordCursor is where WalkRecords goes on.
type RecordCursor struct {
	Space uint64
	Key   string
}

// SpaceCounter is a number for one space.
type SpaceCounter struct{ Space, Value uint64 }

// MessageID names a message at its receiver. The zero value names none.
type MessageID struct {
	From   uint32
	Number uint64
}

// ShardCounter is a number for one shard.
type ShardCounter struct {
	Shard uint32
	Value uint64
}

// BagCounter is a number for one bag.
type BagCounter struct {
	Bag   string
	Value uint64
}

// BucketRow is one space's part of a buckets, in the order of the hashes.
type BucketRow struct {
	Hashes []uint16
	Values []uint64
}

// BucketValue is the number of one bucket, as cluster versions before 3 store it.
type BucketValue struct {
	Space uint64
	Hash  uint16
	Value uint64
}
