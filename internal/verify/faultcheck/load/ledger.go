package load

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// ledger accounts for each tuple of one bag, by its number.
//
// A "none" is false if some tuple was stored before the probe began and was taken
// only by a request first sent after the probe ended. Who takes a tuple is not known
// until later, so each probe names one stored tuple as its witness, and the take of
// that tuple, or the final drain, settles it.
type ledger struct {
	*verdict.Verdict
	name string

	mu       sync.Mutex
	next     int64
	accounts map[int64]*account
	// newest is the latest tuple to be acknowledged, and the likeliest to stay.
	newest *account
	// Taken tuples are kept for a while. A number below next with no account was
	// taken, at forgottenBy or earlier.
	taken       []int64
	forgottenBy time.Duration
}

type account struct {
	stored bool
	take   *span
	// none is the last probe that found nothing although it began after the out.
	none *span
}

const takenKept = 20_000

func newLedger(v *verdict.Verdict, name string) *ledger {
	return &ledger{Verdict: v, name: name, accounts: map[int64]*account{}}
}

// open numbers a tuple that is about to be sent.
func (l *ledger) open() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accounts[l.next] = &account{}
	l.next++
	return l.next - 1
}

func (l *ledger) acknowledged(id int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if a := l.accounts[id]; a != nil && a.take == nil {
		a.stored, l.newest = true, a
	}
}

// backlog is how many tuples are not known to be taken.
func (l *ledger) backlog() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.accounts) - len(l.taken)
}

// probe is called before a probe is sent, and its result if the answer is "none".
func (l *ledger) probe() (none func(span)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	witness := l.newest
	return func(s span) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if witness != nil && (witness.none == nil || s.end < witness.none.end) {
			witness.none = &s
			l.settle(witness)
		}
	}
}

func (l *ledger) settle(a *account) {
	if a.none != nil && a.take != nil && a.none.end < a.take.call {
		l.Violate(verdict.TrueNone, "%s: a probe during %v found none, but a tuple stored before it was taken during %v", l.name, a.none, a.take)
	}
}

func (l *ledger) took(id int64, s span) {
	l.Add("tuples taken", 1)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch a := l.accounts[id]; {
	case id < 0 || id >= l.next:
		l.Violate(verdict.Intact, "%s: tuple %d was taken during %v but never written", l.name, id, s)
	case a == nil:
		l.Violate(verdict.Once, "%s: tuple %d was taken before %v and again during %v", l.name, id, l.forgottenBy, s)
	case a.take != nil:
		l.Violate(verdict.Once, "%s: tuple %d was taken during %v and again during %v", l.name, id, a.take, s)
	default:
		a.take = &s
		l.settle(a)
		l.taken = append(l.taken, id)
		if len(l.taken) > takenKept {
			l.forgottenBy = max(l.forgottenBy, l.accounts[l.taken[0]].take.end)
			delete(l.accounts, l.taken[0])
			l.taken = l.taken[1:]
		}
	}
}

func (l *ledger) saw(id int64, s span) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch a := l.accounts[id]; {
	case id < 0 || id >= l.next:
		l.Violate(verdict.Intact, "%s: tuple %d was read during %v but never written", l.name, id, s)
	case a == nil && l.forgottenBy < s.call, a != nil && a.take != nil && a.take.end < s.call:
		l.Violate(verdict.Once, "%s: tuple %d was read during %v, after it had been taken", l.name, id, s)
	}
}

// audit follows the final drain.
func (l *ledger) audit() {
	l.mu.Lock()
	defer l.mu.Unlock()
	lost := slices.DeleteFunc(slices.Sorted(maps.Keys(l.accounts)), func(id int64) bool {
		return !l.accounts[id].stored || l.accounts[id].take != nil
	})
	if len(lost) > 0 {
		l.Violate(verdict.Durable, "%s: %d acknowledged tuples were never taken and are gone, such as %v", l.name, len(lost), lost[:min(10, len(lost))])
	}
}
