// Package kernel is all that a feature of a shard's leader may use: the shard, its log and read
// barrier, the node's budget of work, and calls. Package leader puts the features together.
//
// Nothing here is safe for concurrent use. All of it runs in the node's turns.
package kernel

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// Node is what the leaders of one node share.
type Node struct {
	Env    env.Env
	Links  *link.Links
	Budget Budget
	// DiskFull reports whether a disk of a shard is below its reserve, OutOfRoom whether one is in its
	// last bytes, and MajorityOutOfRoom whether the shard has no majority without such disks.
	DiskFull, OutOfRoom, MajorityOutOfRoom func(shard uint32) bool
}

// Term is one term of a shard's leader.
type Term struct {
	*Node
	Log
	Shard   uint32
	Store   *store.Shard
	Machine *machine.Machine
	// Deposed is set once the term has ended. Work that resumes after that must do nothing.
	Deposed bool
}

// Log is the way into a shard's log and through its read barrier.
type Log interface {
	// NewCall makes a call that has no caller.
	NewCall(command.Command) *Call
	// Propose puts a call in the next entry. Its handler's Applied follows the commit.
	Propose(*Call)
	// ProposeOwn logs a command that no caller waits for.
	ProposeOwn(command.Command)
	// Holds reports whether a command of this kind has been proposed and not applied.
	Holds(command.Kind) bool
	// EndEntry has the next command start a new entry.
	EndEntry()
	// Confirm runs a call's Confirmed handler once this leader has proved that it still leads.
	Confirm(*Call)
	// ServeConfirmed goes on with a call that had passed the barrier, and then had to wait.
	ServeConfirmed(*Call)
	// MarkDirty has the features flushed at the end of this turn.
	MarkDirty()
}

// Now is the node's monotonic time.
func (n *Node) Now() time.Duration { return n.Env.Now() }

// WallMillis is the node's calendar time.
func (n *Node) WallMillis() uint64 { return uint64(max(n.Env.Wall().UnixMilli(), 0)) }

// StalledAfter is how long a wait for another shard must last before it counts as stalled.
const StalledAfter = time.Second

// RetriedWithin is how long a leader keeps the work of a long read whose caller has given up, for that caller's next try.
const RetriedWithin = 10 * time.Second

// HasStalled reports whether a wait that began at this time counts as stalled.
func (n *Node) HasStalled(since time.Duration) bool {
	return n.Now()-since >= StalledAfter*n.Links.View().TimeoutScale()
}

// ClaimsPerCommand bounds the claims in a command that a leader makes.
var ClaimsPerCommand = threshold.Of(4096, 2)

// MostLentBytes bounds each kind of growth that a node lets into a full disk.
const MostLentBytes = 4 * limits.BatchBytes

// DropFirst removes a queue's first item. It keeps the memory of a short queue, which would
// otherwise be made anew for nearly every item.
func DropFirst[T any](queue []T) []T {
	const shortQueue = 8
	if len(queue) <= shortQueue {
		return slices.Delete(queue, 0, 1)
	}
	clear(queue[:1])
	return queue[1:]
}
