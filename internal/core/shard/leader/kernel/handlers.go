package kernel

import "github.com/shardline/shardline/internal/core/shard/command"

// Handler is how the feature F treats one kind of command. C is its type of call. Each function may be nil.
type Handler[F, C any] struct {
	// Serve takes a call that has just arrived. If it is nil, only a leader may make the command.
	Serve func(F, C)
	// Confirmed answers a call that has passed the read barrier.
	Confirmed func(F, C)
	// Withdrawn precedes the Cancelled that replaces Confirmed for a caller that has given up.
	Withdrawn func(F, C)
	// DiskFull changes a call that is about to be logged while a disk of the shard is full.
	DiskFull func(F, C)
	// Applied answers a logged call. If it is nil, the caller just gets the outcome.
	Applied func(F, C, command.Outcome)
	Traits  Traits
}

// Traits tell the paths that all calls share how to treat a kind of command.
type Traits uint8

const (
	// IsPoll keeps a call out of the shard's load, since clients that only wait are no reason to move a leader.
	IsPoll Traits = 1 << iota
	// IsUrgent has gateways slow their bulk loads while the node gets small calls of this kind.
	IsUrgent
	// OutlivesSpace has Confirmed run even if the call's space has been dropped.
	OutlivesSpace
	// ReadsDisk has the replicas fetch what the command needs before they apply it.
	ReadsDisk
	// WritesBags does the same, but only if the space has bags that are not in memory.
	WritesBags
	// SearchesAgain sends a call back to the waiters if it was applied without an outcome.
	SearchesAgain
	// AwaitsReceipts says that Applied itself waits for the messages that the command has posted.
	AwaitsReceipts
	// MayAwaitMatch says that a call may go on to wait for a match, so it must learn at a gate that its caller has given up.
	MayAwaitMatch
)

// Has reports whether a trait is set.
func (t Traits) Has(trait Traits) bool { return t&trait != 0 }

// Handlers has a row for each command that a feature serves.
type Handlers[F any] map[command.Kind]Handler[F, *Call]

// Typed adapts a function that takes the call's command too.
func Typed[F any, C command.Command](f func(F, *Call, C)) func(F, *Call) {
	return func(feature F, c *Call) { f(feature, c, c.Command.(C)) }
}
