package quota

import (
	"maps"
	"time"

	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// A write that finds the allowance gone makes one ask, which lasts until it is granted or refused. Mostly the write waits
// with it. One that others may be queued behind leaves its ask instead, and collects the answer when it comes again.

// An ask that was left is kept this long without its write, and longer if it was refused, since it then holds no room.
const leftLife, leftRefusalLife = time.Second, time.Minute

// asks are those of one allowance.
type asks struct {
	// waiting can be neither granted nor refused yet. The booking under way is for the first `covered` of them.
	waiting []*ask
	covered int
	// forAsks is what is left of that booking's room for them. Results that arrive meanwhile do not use it up.
	forAsks int64
	// left are by their keys, answered or not.
	left map[uint64]*ask
}

// Write is one that waits with its ask.
type Write struct {
	Call  *kernel.Call
	Bytes int64
	// IsStep is set if it may be one of a series, such as the pieces of a value. Those never pass each other.
	IsStep bool
	// Grant gets the room. Then is called once it has, or the quota has ended, or with the reason for a refusal.
	Grant *Grant
	Then  func(refusal string)
}

type ask struct {
	Write
	since     time.Duration
	isStalled bool
	// These are for an ask that was left, which has no Call.
	refusal   string
	seenAt    time.Duration
	isDropped bool
}

// Ask is for a write that Spend has not admitted.
func (a *Allowance) Ask(w Write) { a.enqueue(&ask{Write: w}) }

func (a *Allowance) enqueue(k *ask) {
	k.since, a.waiting, a.leader.isDue = a.leader.Now(), append(a.waiting, k), true
	a.wake()
	a.leader.MarkDirty()
}

// Collect is Spend for a write that cannot wait, but will come again under the same key. If there is no room for it yet, it leaves an ask.
func (a *Allowance) Collect(g *Grant, key uint64, bytes int64) {
	k, now := a.left[key], a.leader.Now()
	switch {
	case k != nil && k.Grant.IsHeld():
		a.Forget(key)
		a.add(g, bytes)
	case k != nil && (k.refusal == "" || a.RefusalOf(key) != ""):
		k.seenAt = now
	case a.Spend(g, bytes):
		delete(a.left, key)
	default:
		k = &ask{Write: Write{Bytes: bytes, Grant: new(Grant)}, seenAt: now}
		k.Then = func(refusal string) { k.refusal, k.seenAt = refusal, a.leader.Now() }
		a.left[key] = k
		a.enqueue(k)
	}
}

// RefusalOf says why the ask that was left under a key has been refused, if that cause still holds. Otherwise it is empty.
func (a *Allowance) RefusalOf(key uint64) string {
	if k := a.left[key]; k != nil && k.refusal != "" && (a.keepsTooMuch() || !a.fits(a.least(a.own()), k.Bytes)) {
		return k.refusal
	}
	return ""
}

// Forget ends the ask that was left under a key.
func (a *Allowance) Forget(key uint64) {
	if k := a.left[key]; k != nil {
		k.isDropped = true
		k.Grant.Release()
		delete(a.left, key)
	}
}

// endsIfGivenUp reports whether nobody wants the ask's answer any more.
func (k *ask) endsIfGivenUp() bool { return k.isDropped || k.Call != nil && k.Call.EndsIfWithdrawn() }

// roomForAsks begins a booking. It leaves out the asks that are known not to fit, whose room would only get others refused.
func (a *Allowance) roomForAsks(own int64) int64 {
	a.covered, a.forAsks = len(a.waiting), 0
	for _, k := range a.waiting {
		if a.mayBook(own+a.forAsks, k.Bytes) {
			a.forAsks += k.Bytes
		}
	}
	return a.forAsks
}

// answerAsks grants or refuses those that the last booking was for, in order, as far as its answer allows.
// Those that fit pass those that can be neither granted nor refused.
func (a *Allowance) answerAsks() {
	var passed []*ask
	defer func() {
		if len(passed) > 0 {
			a.waiting, a.covered = append(passed, a.waiting...), a.covered+len(passed)
		}
	}()
	arrived, hasPassedStep := a.arrivedBytes(), false
	for ; a.covered > 0; a.covered-- {
		k, own := a.waiting[0], a.own()
		certain := own - arrived
		if a.confirmedAt >= k.since {
			certain = a.least(certain)
		}
		switch {
		case k.endsIfGivenUp():
		case hasPassedStep && k.IsStep:
			passed = append(passed, k)
		case a.keepsTooMuch():
			k.Then(a.refusalForKept())
		case a.mayBook(own, k.Bytes) && k.Bytes <= a.forAsks:
			a.forAsks -= k.Bytes
			a.add(k.Grant, k.Bytes)
			k.Then("")
		case !a.fits(certain, k.Bytes):
			k.Then(a.refusal(certain, "these tuples do not fit"))
		case a.mayBook(own, k.Bytes):
			a.leader.isDue = true
			return
		default:
			passed, hasPassedStep = append(passed, k), hasPassedStep || k.IsStep
		}
		a.waiting = kernel.DropFirst(a.waiting)
	}
}

// endAsks lets all writes go on, since their quota has ended.
func (a *Allowance) endAsks() {
	for _, k := range a.waiting {
		if !k.endsIfGivenUp() {
			k.Then("")
		}
	}
}

// tickAsks tells the gateways of the writes that have waited long, so that those hold up no other space's calls.
func (a *Allowance) tickAsks() {
	l := a.leader
	maps.DeleteFunc(a.left, func(_ uint64, k *ask) bool {
		age := l.Now() - k.seenAt
		if k.isDropped = age > l.scaled(leftRefusalLife) || k.refusal == "" && age > l.scaled(leftLife); k.isDropped {
			k.Grant.Release()
		}
		return k.isDropped
	})
	kept, covered := a.waiting[:0], a.covered
	for i, k := range a.waiting {
		switch {
		case k.endsIfGivenUp():
			if i < covered {
				a.covered--
			}
			continue
		case !l.HasStalled(k.since):
			l.isDue = true
		case !k.isStalled && k.Call != nil:
			k.isStalled = true
			k.Call.Ticket.AnswerStalled(l.awaitedShard())
		}
		kept = append(kept, k)
	}
	clear(a.waiting[len(kept):])
	a.waiting = kept
}
