package match

import (
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// A request may be sent twice, through two gateways or under one name. Once either copy
// is decided, the other must not go on waiting for a tuple.

// RequestID is a name, or a library slot.
type RequestID struct {
	space, client uint64
	slot          uint32
	Name          string
}

// RequestID is the same for all copies of the call's request.
func (c *Call) RequestID() RequestID {
	r := c.Request()
	if r.Name != "" {
		return RequestID{space: r.Space, Name: r.Name}
	}
	return RequestID{client: r.Client, slot: r.Slot}
}

// mayHaveTwin leaves out a Settle, which never blocks, and whose answer must wait for its messages.
func (c *Call) mayHaveTwin() bool {
	return c.Kind == command.KindTake || c.Kind == command.KindUpdate
}

func (l *Leader) rememberTwin(c *Call) {
	if c.mayHaveTwin() {
		id := c.RequestID()
		l.waiters.twins[id] = append(l.waiters.twins[id], c)
	}
}

func (l *Leader) forgetTwin(c *Call) {
	if !c.mayHaveTwin() {
		return
	}
	id := c.RequestID()
	if twins := l.waiters.twins[id]; len(twins) > 1 {
		l.waiters.twins[id] = slices.DeleteFunc(slices.Clone(twins), func(twin *Call) bool { return twin == c })
	} else {
		delete(l.waiters.twins, id)
	}
}

// AnswerTwins answers the queued copies of a request that has just been decided.
func (l *Leader) AnswerTwins(decided *Call) {
	if len(l.waiters.twins) == 0 || decided.Request() == nil {
		return
	}
	for _, twin := range l.waiters.twins[decided.RequestID()] {
		if outcome := l.Decided(twin); outcome.Status != command.Undecided {
			twin.unpark()
			l.answerRetry(twin, outcome)
		}
	}
}

// attemptID is the same for all copies of one attempt at a take. Every take looks it up, so it is small and hashes as plain memory.
// Two names may have the same, which only delays one of the takes.
type attemptID struct {
	// A name has its space as the owner, its hash as seq, and a slot that no client has.
	owner, seq    uint64
	slot, attempt uint32
}

func (c *Call) attemptID() attemptID {
	r := c.Request()
	if r.Name != "" {
		return attemptID{owner: r.Space, seq: xxhash.Sum64String(r.Name), slot: math.MaxUint32, attempt: r.Attempt}
	}
	return attemptID{owner: r.Client, seq: r.Seq, slot: r.Slot, attempt: r.Attempt}
}

// proposeBehindTwin reports whether another copy of a take is in the log. If so, it logs c with no tuples,
// which it would only keep from the caller's next take. Otherwise c is that copy until held ends.
func (l *Leader) proposeBehindTwin(c *Call, held *Reservation) bool {
	id := c.attemptID()
	if !l.waiters.picking[id] {
		l.waiters.picking[id], held.take = true, c
		return false
	}
	c.Pick = &command.Pick{Signature: held.bag.Signature(), From: math.MaxUint64, Priority: held.bag.Priority()}
	l.release(held)
	l.Propose(&c.Call)
	return true
}

// KeepBlockedTakers gives a new record to each blocked request with a stamp before this one.
func (l *Leader) KeepBlockedTakers(before uint64) {
	for place := l.waiters.all.Front(); place != nil; place = place.Next() {
		for taker := place.Value.(*group).takers.Front(); taker != nil; taker = taker.Next() {
			for r := range taker.Value.(*Call).Requests {
				if r.Client != 0 && r.Name == "" && r.Stamp < before {
					l.ProposeOwn(&command.Keep{Request: *r})
				}
			}
		}
	}
}
