package link

import (
	"cmp"
	"container/heap"
)

// Origin is whose turn a call takes while calls are held back. The zero Origin is the node itself.
type Origin struct {
	Space, Client uint64
	// Stamp is when the client first sent its request.
	Stamp uint64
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

	// A queue has either children, of which turns[0] goes next, or calls.
	children map[uint64]*fairQueue
	turns    []*fairQueue
	calls    *heldCalls
}

// turnCost is the credit that a queue gets in each round.
const turnCost = 1

func (q *fairQueue) push(call *Call) {
	flow := q.flowOf(call)
	if flow.calls == nil {
		flow.calls = &heldCalls{flow: flow}
	}
	heap.Push(flow.calls, call)
	flow.grow(1)
}

func (q *fairQueue) flowOf(call *Call) *fairQueue {
	return q.child(call.origin.Space).child(call.origin.Client).child(uint64(call.stream.shard)<<8 | uint64(call.command.Kind()))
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
		q.grow(-calls.Len())
		calls.flow = to.flowOf(calls.oldest())
		calls.flow.calls = calls
		calls.flow.grow(calls.Len())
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
			next.credit += turnCost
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
		if len(q.parent.turns) > 1 {
			q.credit -= call.cost
		}
	}
	call.leaveQueue()
	return call
}

func (c *Call) leaveQueue() {
	calls := c.heldIn
	heap.Remove(calls, c.heldAt)
	calls.flow.grow(-1)
}

// heldCalls is a heap of one flow's calls, by the age of their requests. A client that changes nodes sends
// its requests again in any order, and only the oldest can have won claims, whose leases are running.
type heldCalls struct {
	calls []*Call
	flow  *fairQueue
}

func (h *heldCalls) oldest() *Call { return h.calls[0] }

func (h *heldCalls) Len() int { return len(h.calls) }

func (h *heldCalls) Less(i, j int) bool {
	a, b := h.calls[i], h.calls[j]
	return cmp.Or(cmp.Compare(a.origin.Stamp, b.origin.Stamp), cmp.Compare(a.id, b.id)) < 0
}

func (h *heldCalls) Swap(i, j int) {
	h.calls[i], h.calls[j] = h.calls[j], h.calls[i]
	h.calls[i].heldAt, h.calls[j].heldAt = i, j
}

func (h *heldCalls) Push(item any) {
	call := item.(*Call)
	call.heldIn, call.heldAt, h.calls = h, len(h.calls), append(h.calls, call)
}

func (h *heldCalls) Pop() any {
	last := len(h.calls) - 1
	call := h.calls[last]
	call.heldIn, h.calls[last], h.calls = nil, nil, h.calls[:last]
	return call
}
