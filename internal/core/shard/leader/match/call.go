package match

import (
	"container/list"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Call is a kernel.Call with what it looks for, where it waits and what it holds.
type Call struct {
	kernel.Call

	IfNone command.IfNone
	// want is how many tuples a taker asks for, and lease is set if it claims them.
	want  int
	Lease *wire.Lease
	// Token is that of the reservation which a Take has come for, or which a Reserve is offered.
	Token uint64

	leader *Leader

	// group is that of the call's pattern, and place is where it waits there, if it does.
	group *group
	place *list.Element
	// parkedBytes is what it counts for while it has a place.
	parkedBytes int
	// held is the reservation of a take on its way through the log.
	held *Reservation
	// pickedBytes is the size of what a large take has picked.
	pickedBytes int
	// promise is an offer of an Out's tuple that did not wait for it to be stored.
	promise *Reservation
	// shipping is set on the Take that a Ship has become.
	shipping *shipping
	// filling is set on a move that searches on for the rest of its batch.
	filling *filling
	// lastAwaited is the Serial of the last shipment that a probe waits for, or 0.
	lastAwaited uint64
	// lastInstant is that of the last round of updates which a call without a match waits for.
	lastInstant uint64
	// preSearches counts the searches that a Settle or Deliver waits for.
	preSearches int
	// watch is the token of a Watch whose caller has been told that there is no match yet.
	watch uint64

	// follows is the notice whose Settle a read must wait for, or nil. isNoticed says that a Settle's early notice holds.
	follows   *earlyNotice
	isNoticed bool

	// isForJobs is set on a call that looks for matches on behalf of claims.
	isForJobs bool
	// isQueued is set on the Reserve that a Queue has become.
	isQueued bool
	// inProgress is a Watch's, and isSeek is set on the Watch that a Seek has become.
	inProgress, isSeek bool
	// blocked is set once the call has found no match.
	blocked bool
}

// BelongTo begins a call that has just been made.
func (c *Call) BelongTo(l *Leader) { c.leader, c.want = l, 1 }

// HasSearched reports whether the call has looked for a match.
func (c *Call) HasSearched() bool { return c.group != nil }

// IsSearching reports whether the call waits for a match, or for a search that must precede its entry.
func (c *Call) IsSearching() bool { return c.preSearches > 0 || c.place != nil }
