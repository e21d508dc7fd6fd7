package probes

import (
	"container/list"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/link"
)

// A search leaves a call at each of its shards, and no window of the link counts those. Thousands of searches that
// begin or end together would so put a million calls before all other requests.
//
// So a search asks its shards only while few such calls are unanswered. The others queue by bag, and bags take turns.
// A bag's newest and oldest search go alternately, so that neither a newcomer nor the oldest waits for a crowd.
// No match is missed meanwhile, since each call begins by looking for one.
//
// The calls of searches that have ended are withdrawn a few in each tick, and one more for each new call.
// So they never add to the memory that searches hold.

const (
	// mostUnanswered is how many first calls may be under way before searches queue.
	mostUnanswered = 2048
	// withdrawnPerTick is how many calls may be withdrawn at once, and so many more in each tick.
	withdrawnPerTick = 1024
	// A search stops counting after longestTurn, so that shards that are down hold up no other.
	longestTurn = 200 * time.Millisecond
)

// Crowd paces the calls of a gateway's probes and reservation pools.
type Crowd struct {
	gateway *kernel.Gateway

	// asking are the turns that have unanswered calls, oldest first.
	asking     list.List
	unanswered int
	// order has the queues of byBag, the next first.
	byBag map[bagKey]*bagQueue
	order list.List

	// leaving are the calls that have yet to be withdrawn. withdrawn counts those that count against this tick.
	leaving   [][]*link.Call
	withdrawn int
	isTicking bool
}

type bagKey struct {
	space     uint64
	signature string
}

type bagQueue struct {
	key          bagKey
	turns        list.List
	place        *list.Element
	isNewestNext bool
}

// Turn is a search's right to ask its shards, or its place in the queue for that. The zero Turn is neither.
type Turn struct {
	// queue is nil unless it waits. place is in that, or among the asking.
	queue *bagQueue
	place *list.Element
	start func()
	// calls are those that it is going to make, or that are unanswered.
	calls int
	since time.Duration
}

// IsQueued reports whether the search waits for its turn.
func (t *Turn) IsQueued() bool { return t.queue != nil }

// Ask calls start, now or in a later Flush, for a search that will make so many calls. One that is queued keeps its place.
func (c *Crowd) Ask(t *Turn, space uint64, where span.Span, calls int, start func()) {
	if !t.IsQueued() {
		c.End(t)
	}
	t.start, t.calls = start, calls
	switch {
	case t.IsQueued():
	case calls <= 1 || c.order.Len() == 0 && c.unanswered < mostUnanswered:
		c.begin(t)
	default:
		t.queue = c.queueOf(bagKey{space, string(where.Signature())})
		t.place = t.queue.turns.PushBack(t)
	}
}

func (c *Crowd) queueOf(key bagKey) *bagQueue {
	q := c.byBag[key]
	if q == nil {
		q = &bagQueue{key: key}
		q.place, c.byBag[key] = c.order.PushBack(q), q
	}
	return q
}

func (c *Crowd) begin(t *Turn) {
	start := t.start
	if t.start = nil; t.calls > 0 {
		t.place, t.since = c.asking.PushBack(t), c.gateway.Env.Now()
		c.unanswered += t.calls
	}
	c.allowWithdrawals(t.calls)
	start()
}

// Heard follows the first answer to each of a search's calls.
func (c *Crowd) Heard(t *Turn) {
	if t.place != nil && !t.IsQueued() {
		if t.calls, c.unanswered = t.calls-1, c.unanswered-1; t.calls == 0 {
			c.End(t)
		}
	}
}

// End gives up a turn, or the wait for it. It may be repeated.
func (c *Crowd) End(t *Turn) {
	if q := t.queue; q != nil {
		if q.turns.Remove(t.place); q.turns.Len() == 0 {
			c.order.Remove(q.place)
			delete(c.byBag, q.key)
		}
	} else if t.place != nil {
		c.asking.Remove(t.place)
		c.unanswered -= t.calls
	}
	*t = Turn{}
}

// Flush starts the searches that there is room for.
func (c *Crowd) Flush() {
	for c.asking.Len() > 0 {
		oldest := c.asking.Front().Value.(*Turn)
		if c.gateway.Env.Now()-oldest.since < longestTurn {
			break
		}
		c.End(oldest)
	}
	for c.order.Len() > 0 && c.unanswered < mostUnanswered {
		q := c.order.Front().Value.(*bagQueue)
		c.order.MoveToBack(q.place)
		next := q.turns.Front()
		if q.isNewestNext = !q.isNewestNext; !q.isNewestNext {
			next = q.turns.Back()
		}
		t := next.Value.(*Turn)
		asked := Turn{start: t.start, calls: t.calls}
		c.End(t)
		*t = asked
		c.begin(t)
	}
}

// Withdraw gives up calls, of which some may be nil, and keeps their list. Until one is withdrawn, meanwhile gets its answers.
func (c *Crowd) Withdraw(calls []*link.Call, meanwhile func(*link.Call) link.Handler) {
	if c.withdrawn < withdrawnPerTick {
		c.withdrawNow(calls)
		return
	}
	for _, call := range calls {
		if call != nil {
			call.Redirect(meanwhile(call))
		}
	}
	c.leaving = append(c.leaving, calls)
}

func (c *Crowd) withdrawNow(calls []*link.Call) {
	for _, call := range calls {
		if call != nil && call.Waiting() {
			c.gateway.Links.Withdraw(call, nil)
			c.withdrawn++
		}
	}
	c.keepTicking()
}

func (c *Crowd) allowWithdrawals(calls int) {
	for c.withdrawn = max(c.withdrawn-calls, 0); c.withdrawn < withdrawnPerTick && len(c.leaving) > 0; {
		c.withdrawNow(c.leaving[0])
		c.leaving[0], c.leaving = nil, c.leaving[1:]
	}
}

func (c *Crowd) keepTicking() {
	if c.withdrawn > 0 && !c.isTicking {
		c.isTicking = true
		c.gateway.Later(0, func() {
			c.isTicking = false
			c.allowWithdrawals(withdrawnPerTick)
			c.keepTicking()
		})
	}
}
