package link

import (
	"cmp"
	"math"
	"slices"
)

// Origin is whose turn a call takes while calls are held back. The zero Origin is the node itself.
type Origin struct {
	Space, Client uint64
	// Stamp is when the client first sent its request.
	Stamp uint64
	// Share is the space's. 0 stands for 1.
	Share int
}

// fairQueue is held calls, in deficit round robin between spaces, between a space's clients, and between a client's
// flows. A flow is the calls of one kind to one shard. So the reads and writes for the jobs that a client has
// do not wait behind its takes of further ones.
type fairQueue struct {
	parent *fairQueue
	key    uint64
	// size counts the calls here and below.
	size int
	// credit is negative while the queue has had more than its turn.
	credit int
	// share is set for a space.
	share int
	// usualUnits is the cost of the calls that its children have lately sent, weighted by that cost.
	usualUnits float64

	// A queue has either children, of which turns[0] goes next, or calls.
	children map[uint64]*fairQueue
	turns    []*fairQueue
	calls    *heldCalls
}

// turnCost is the credit that a child gets in each round, for each of its shares. A newcomer sends a whole call in its first turn.
// With less than that, those that stay would wait for as many rounds of newcomers as their last call had units.
func (q *fairQueue) turnCost() int { return max(int(math.Round(q.usualUnits)), 1) }

func (q *fairQueue) noteSent(units int) {
	const rememberedUnits = 1024
	q.usualUnits += (float64(units) - q.usualUnits) * min(float64(units)/rememberedUnits, 1)
}

func (q *fairQueue) push(call *Call) {
	flow := q.flowOf(call)
	if flow.calls == nil {
		flow.calls = &heldCalls{flow: flow}
	}
	flow.calls.add(call)
	flow.grow(1)
}

func (q *fairQueue) flowOf(call *Call) *fairQueue {
	space := q.child(call.origin.Space)
	space.share = call.origin.Share
	return space.child(call.origin.Client).child(uint64(call.stream.shard)<<8 | uint64(call.command.Kind()))
}

func (q *fairQueue) grow(calls int) {
	for ; q != nil; q = q.parent {
		if q.size += calls; q.size == 0 {
			q.children, q.turns, q.calls = nil, nil, nil
		}
	}
}

// moveFlows gives a stream's flows to another queue, in a time that does not depend on their length.
func (q *fairQueue) moveFlows(s *stream, to *fairQueue) {
	for _, child := range q.turns {
		child.moveFlows(s, to)
	}
	if calls := q.calls; calls != nil && calls.oldest().stream == s {
		q.grow(-calls.count)
		calls.flow = to.flowOf(calls.oldest())
		calls.flow.calls = calls
		calls.flow.grow(calls.count)
	}
}

func (q *fairQueue) child(key uint64) *fairQueue {
	child := q.children[key]
	if child == nil {
		if q.children == nil {
			q.children = map[uint64]*fairQueue{}
		}
		child = &fairQueue{parent: q, key: key}
		q.children[key], q.turns = child, append(q.turns, child)
	}
	return child
}

// pop removes the call whose turn it is. There must be one.
func (q *fairQueue) pop() *Call {
	for q.calls == nil {
		switch next := q.turns[0]; {
		case next.credit < 0:
			next.credit += q.turnCost() * max(next.share, 1)
			q.turns = append(q.turns[1:], next)
		case next.size == 0:
			delete(q.children, next.key)
			q.turns = q.turns[1:]
		default:
			q = next
		}
	}
	call := q.calls.oldest()
	for ; q.parent != nil; q = q.parent {
		if q.parent.noteSent(call.Units); len(q.parent.turns) > 1 {
			q.credit -= call.Units
		}
	}
	call.leaveQueue()
	return call
}

func (c *Call) leaveQueue() {
	calls := c.heldIn
	calls.remove(c)
	calls.flow.grow(-1)
}

// heldCalls is one flow's calls, by the age of their requests. A client that changes nodes sends
// its requests again in any order, and only the oldest can have won claims, whose leases are running.
type heldCalls struct {
	flow *fairQueue
	// calls has nil for each that has left. Those before first all have.
	calls        []*Call
	first, count int
	newestStamp  uint64
	isUnsorted   bool
}

func (h *heldCalls) add(call *Call) {
	if len(h.calls) > 2*h.count {
		h.pack()
	}
	h.isUnsorted, h.newestStamp = h.isUnsorted || call.origin.Stamp < h.newestStamp, max(h.newestStamp, call.origin.Stamp)
	call.heldIn, call.heldAt = h, len(h.calls)
	h.calls = append(h.calls, call)
	h.count++
}

func (h *heldCalls) remove(call *Call) {
	h.calls[call.heldAt], call.heldIn = nil, nil
	h.count--
}

func (h *heldCalls) oldest() *Call {
	if h.isUnsorted {
		h.pack()
	}
	for h.calls[h.first] == nil {
		h.first++
	}
	return h.calls[h.first]
}

func (h *heldCalls) pack() {
	h.calls = slices.DeleteFunc(h.calls, func(call *Call) bool { return call == nil })
	if h.isUnsorted {
		slices.SortFunc(h.calls, func(a, b *Call) int {
			return cmp.Or(cmp.Compare(a.origin.Stamp, b.origin.Stamp), cmp.Compare(a.id, b.id))
		})
	}
	for i, call := range h.calls {
		call.heldAt, h.newestStamp = i, call.origin.Stamp
	}
	h.first, h.isUnsorted = 0, false
}
