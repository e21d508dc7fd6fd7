package match

import (
	"encoding/binary"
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

// attemptID is the same for all copies of one attempt at a take. Every take looks it up, so it is only a hash.
// Two takes may have the same, which only delays one of them.
type attemptID uint64

func (c *Call) attemptID() attemptID {
	r := c.Request()
	owner, seq, slot := r.Client, r.Seq, r.Slot
	if r.Name != "" { // No client has this slot.
		owner, seq, slot = r.Space, xxhash.Sum64String(r.Name), math.MaxUint32
	}
	var key [24]byte
	binary.LittleEndian.PutUint64(key[:], owner)
	binary.LittleEndian.PutUint64(key[8:], seq)
	binary.LittleEndian.PutUint64(key[16:], uint64(slot)<<32|uint64(r.Attempt))
	return attemptID(xxhash.Sum64(key[:]))
}

// proposeBehindTwin reports whether another copy of a take is in the log. If so, it logs c with no tuples,
// which it would only keep from the caller's next take. Otherwise c is that copy until held ends.
func (l *Leader) proposeBehindTwin(c *Call, held *Reservation) bool {
	id, before := c.attemptID(), len(l.waiters.picking)
	if l.waiters.picking[id] = true; len(l.waiters.picking) > before {
		held.take = c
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
