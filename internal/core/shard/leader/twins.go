package leader

import (
	"math"
	"slices"
	"unique"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// A request may be sent twice, through two gateways or under one name. Once either copy
// is decided, the other must not go on waiting for a tuple.

// requestID is a name, or a library slot.
type requestID struct {
	space, client uint64
	slot          uint32
	name          string
}

func (c *call) requestID() requestID {
	r := c.Request()
	if r.Name != "" {
		return requestID{space: r.Space, name: r.Name}
	}
	return requestID{client: r.Client, slot: r.Slot}
}

// mayHaveTwin leaves out a Settle, which never blocks, and whose answer must wait for its messages.
func (c *call) mayHaveTwin() bool { return c.Kind == command.KindTake || c.Kind == command.KindUpdate }

func (l *leader) rememberTwin(c *call) {
	if c.mayHaveTwin() {
		id := c.requestID()
		l.waiters.twins[id] = append(l.waiters.twins[id], c)
	}
}

func (l *leader) forgetTwin(c *call) {
	if !c.mayHaveTwin() {
		return
	}
	id := c.requestID()
	if twins := l.waiters.twins[id]; len(twins) > 1 {
		l.waiters.twins[id] = slices.DeleteFunc(slices.Clone(twins), func(twin *call) bool { return twin == c })
	} else {
		delete(l.waiters.twins, id)
	}
}

// answerTwins answers the queued copies of a request that has just been decided.
func (l *leader) answerTwins(decided *call) {
	if len(l.waiters.twins) == 0 || decided.Request() == nil {
		return
	}
	for _, twin := range l.waiters.twins[decided.requestID()] {
		if outcome := l.decided(twin); outcome.Status != command.Undecided {
			twin.unpark()
			l.answerRetry(twin, outcome)
		}
	}
}

// attemptID is the same for all copies of one attempt at a take. Every take looks it up, so it is small and hashes as plain memory.
type attemptID struct {
	name unique.Handle[string]
	// owner is a name's space, or a slot's client.
	owner, seq    uint64
	slot, attempt uint32
}

func (c *call) attemptID() attemptID {
	r := c.Request()
	if r.Name != "" {
		return attemptID{name: unique.Make(r.Name), owner: r.Space, attempt: r.Attempt}
	}
	return attemptID{owner: r.Client, seq: r.Seq, slot: r.Slot, attempt: r.Attempt}
}

// proposeBehindTwin reports whether another copy of a take is in the log. If so, it logs c with no tuples,
// which it would only keep from the caller's next take. Otherwise c is that copy until held ends.
func (l *leader) proposeBehindTwin(c *call, held *reservation) bool {
	id := c.attemptID()
	if !l.waiters.picking[id] {
		l.waiters.picking[id], held.take = true, c
		return false
	}
	c.Pick = &command.Pick{Signature: held.bag.Signature(), From: math.MaxUint64, Priority: held.bag.Priority()}
	l.release(held)
	l.propose(c)
	return true
}
