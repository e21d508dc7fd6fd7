package rates

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/store"
)

// An ask is withdrawn once no claim has wanted a permit for wantedFor. A second copy waits for one for copyWait.
const wantedFor, copyWait = 100 * time.Millisecond, 500 * time.Millisecond

// permits are what one leader holds of a bag's rate.
type permits struct {
	// lots are oldest first, and have held in all.
	lots []lot
	held int
	// returned is what the keeper has yet to be told, as in command.AskPermits.
	returned int64
	// spent counts the jobs since the last ask.
	spent int
	// asking has a call for the keeper, and one for each silent shard before it, which shows when that is back.
	asking   []*link.Call
	wantedAt time.Duration
	// wasLate is set if the last permits were long on their way.
	wasLate bool
	copies  []waitingCopy
}

func (p *permits) hasPermitWork() bool {
	return len(p.lots)+len(p.asking)+len(p.copies) > 0 || p.returned != 0
}

type lot struct {
	count int
	endAt time.Duration
}

type waitingCopy struct {
	done  func(mayStart bool)
	endAt time.Duration
}

// Left returns how many more jobs of a bag may be picked now.
func (l *Leader) Left(key store.BagKey) int {
	b := l.byBag[key.Plain()]
	if b == nil {
		return math.MaxInt
	}
	l.expire(b)
	return max(b.held-l.needs.Picked(b.key), 0)
}

// expire gives old permits back. One that a pick relies on stays spent, so if that claim comes late, it is paid for twice:
// once in the seconds before it, and once in those after it.
func (l *Leader) expire(b *bag) {
	for ; len(b.lots) > 0 && l.Now() >= b.lots[0].endAt; b.lots = kernel.DropFirst(b.lots) {
		old := b.lots[0].count
		b.held -= old
		b.returned += int64(old - min(old, max(l.needs.Picked(b.key)-b.held, 0)))
	}
}

// Spend pays for claims that have been applied, or that are answered again.
func (l *Leader) Spend(key store.BagKey, jobs int) {
	b := l.byBag[key.Plain()]
	if b == nil {
		return
	}
	l.expire(b)
	for b.spent += jobs; jobs > 0 && len(b.lots) > 0; {
		paid := min(jobs, b.lots[0].count)
		if jobs, b.held, b.lots[0].count = jobs-paid, b.held-paid, b.lots[0].count-paid; b.lots[0].count == 0 {
			b.lots = kernel.DropFirst(b.lots)
		}
	}
	b.returned -= int64(jobs)
	l.wake(b)
}

// Want says that claims wait for so many permits. It must be repeated for as long as they do.
func (l *Leader) Want(key store.BagKey, jobs int) {
	b := l.byBag[key.Plain()]
	if b == nil {
		return
	}
	b.wantedAt = l.Now()
	l.wake(b)
	keeper := l.keeperOf(b)
	if slices.ContainsFunc(b.asking, func(c *link.Call) bool { return c.Shard() == keeper }) {
		return
	}
	// A gateway asks for one offer at a time, however many workers it has. So a busy shard asks for as many more as it has just used.
	ask, sentAt := &command.AskPermits{Space: b.key.Space(), Signature: b.Signature, Jobs: uint64(jobs + b.spent)}, l.Now()
	b.spent = 0
	b.asking = append(b.asking, l.Links.Call(keeper, ask, func(a *command.Answer) {
		b.asking = slices.DeleteFunc(b.asking, func(c *link.Call) bool { return c.Shard() == keeper })
		l.receive(b, int(a.Outcome.Count), l.Now()-sentAt-time.Duration(a.Stock)*time.Millisecond)
	}))
}

// keeperOf returns the bag's home, or the first shard after it that answers.
func (l *Leader) keeperOf(b *bag) uint32 {
	keeper := b.Home
	for l.isSilent(keeper) && l.isShared(b) {
		keeper = (keeper + 1) % l.Links.View().Shards
	}
	return keeper
}

// receive takes in permits. Those that were held up would come together with later ones, so they go back, unless the way is always so slow.
func (l *Leader) receive(b *bag, count int, onTheWay time.Duration) {
	l.wake(b)
	wasLate := b.wasLate
	if b.wasLate = onTheWay > permitLife; b.wasLate && !wasLate {
		b.returned += int64(count)
		return
	}
	b.lots, b.held = append(b.lots, lot{count, l.Now() + permitLife}), b.held+count
	l.serveCopies(b)
	l.needs.Permitted()
}

func (l *Leader) stopAsking(b *bag, isNeedless func(shard uint32) bool) {
	b.asking = slices.DeleteFunc(b.asking, func(c *link.Call) bool {
		if !isNeedless(c.Shard()) {
			return false
		}
		l.Links.Withdraw(c, func(a *command.Answer) {
			b.returned += int64(a.Outcome.Count)
			l.wake(b)
		})
		return true
	})
}

// AwaitCopy pays for a second copy of a bag's job, which no search picks. It calls done once, at once if the bag has no rate.
func (l *Leader) AwaitCopy(key store.BagKey, done func(mayStart bool)) {
	b := l.byBag[key.Plain()]
	if b == nil {
		done(true)
		return
	}
	b.copies = append(b.copies, waitingCopy{done, l.Now() + copyWait})
	l.wake(b)
	l.serveCopies(b)
}

func (l *Leader) serveCopies(b *bag) {
	for len(b.copies) > 0 {
		oldest, mayStart := b.copies[0], l.Left(b.key) > 0
		if mayStart {
			l.Spend(b.key, 1)
		} else if l.Now() < oldest.endAt {
			l.Want(b.key, len(b.copies))
			return
		}
		b.copies = kernel.DropFirst(b.copies)
		oldest.done(mayStart)
	}
}

func (l *Leader) tickPermits(b *bag) {
	l.expire(b)
	l.serveCopies(b)
	keeper, isWanted := l.keeperOf(b), l.Now()-b.wantedAt <= wantedFor
	l.stopAsking(b, func(shard uint32) bool { return !l.isSilent(shard) && (!isWanted || shard != keeper) })
	if b.returned != 0 {
		l.Links.Call(keeper, &command.AskPermits{Space: b.key.Space(), Signature: b.Signature, Returned: b.returned}, nil)
		b.returned = 0
	}
}
