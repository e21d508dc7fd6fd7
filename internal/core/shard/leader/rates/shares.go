package rates

import (
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A wide bag's jobs must start while its home is down, but no shard can tell a dead home from one that is cut off and
// still grants. So every shard owns an equal share of such a bag's rate, and lends it to one keeper at a time. A bucket
// fills only by the shares that its keeper has borrowed. models/rate_shares.pml checks that no share counts twice.
//
// The keeper is the home. While that is silent, a shard asks the next one after it that answers, which then borrows too.
// A lender prefers the keeper that comes first in that order, so the shares go back once the home does.

// A slow bucket that nobody asks would so borrow for hours. Instead, a lender says how long its share has been free of
// other keepers, and the home counts the time between two loans afterwards. It then needs only a few loans for each permit.

// idleLoansPerPermit bounds what an unused bucket loses when a lender's leader changes.
const idleLoansPerPermit = 16

// A keeper counts a loan for loanTime from its request, and asks again after renewAfter. The lender allows for a faster clock.
const (
	loanTime, renewAfter = 1500 * time.Millisecond, 400 * time.Millisecond
	promiseTime          = loanTime + loanTime/50
)

// ownShare is what this shard has promised. An earlier leader's promise is to an unknown keeper.
type ownShare struct {
	keeper    uint32
	isUnknown bool
	endAt     time.Duration
	// keeperSince is when the last promise to any other keeper ended.
	keeperSince time.Duration
	// preferred is the first keeper in the order that has asked, and counts until preferredUntil.
	preferred      uint32
	preferredUntil time.Duration
}

// borrowed are the shares that a keeper has.
type borrowed struct {
	// loans are by lender. count of them are in force, at least until countUntil.
	loans      []loan
	count      int
	countUntil time.Duration
	// neededUntil is a while after the last ask for permits.
	neededUntil time.Duration
	// idleRenewAt is when it next borrows if it is not needed.
	idleRenewAt time.Duration
}

type loan struct {
	asking         *link.Call
	renewAt, endAt time.Duration
}

// isShared reports whether other shards than the home may give out the bag's permits.
func (l *Leader) isShared(b *bag) bool {
	if l.Links.View().ClusterVersion < wire.Version7 {
		return false
	}
	if l.Shard != b.Home {
		return true
	}
	span := l.Machine.Spans.Span(b.key.Space(), []byte(b.Signature))
	return span != nil && len(span.Parts) > 0
}

// shareOf returns the part of the bag's rate by which this leader's bucket fills now.
func (l *Leader) shareOf(b *bag) float64 {
	if l.Shard == b.Home && !l.isShared(b) {
		return 1
	}
	k, now := &b.borrowed, l.Now()
	if now >= k.countUntil {
		k.count, k.countUntil = 0, now+loanTime
		for _, each := range k.loans {
			if now < each.endAt {
				k.count, k.countUntil = k.count+1, min(k.countUntil, each.endAt)
			}
		}
	}
	return float64(k.count) / float64(l.Links.View().Shards)
}

// wantsLoans holds for as long as the bucket is asked, or has yet to gain its next permit.
func (l *Leader) wantsLoans(b *bag) bool {
	return l.Now() < b.borrowed.neededUntil || b.bucket.level < 1 && (l.Shard == b.Home || b.borrowed.count > 0)
}

// borrow renews the loans of a shared bag.
func (l *Leader) borrow(b *bag) {
	k, now := &b.borrowed, l.Now()
	isIdle := l.Shard == b.Home && now >= k.neededUntil && b.PerSecond*idleLoansPerPermit*renewAfter.Seconds() < 1
	if !l.wantsLoans(b) || isIdle && now < k.idleRenewAt || !l.isShared(b) {
		return
	}
	k.idleRenewAt = now + time.Duration(min(1/b.PerSecond/idleLoansPerPermit, time.Hour.Seconds())*float64(time.Second))
	if k.loans == nil {
		k.loans = make([]loan, l.Links.View().Shards)
	}
	for i := range k.loans {
		each, lender := &k.loans[i], uint32(i)
		if each.asking != nil || now < each.renewAt {
			continue
		}
		settle := func(isLent bool, freeFor time.Duration) {
			if each.asking = nil; isLent {
				l.fill(b, 0)
				l.fillGap(b, max(each.endAt, l.Now()-freeFor+freeFor/50), now)
				each.endAt, k.countUntil = now+loanTime, 0
			}
		}
		if each.renewAt = now + renewAfter; lender == l.Shard { // Its grants pass the barrier anyway.
			isLent := l.lend(b, l.Shard)
			settle(isLent, now-b.ownShare.keeperSince)
			continue
		}
		request := &command.BorrowShare{Space: b.key.Space(), Signature: b.Signature, Keeper: l.Shard}
		each.asking = l.Links.Call(lender, request, func(a *command.Answer) {
			settle(a.Outcome.Status == command.Done, time.Duration(a.Stock)*time.Millisecond)
		})
	}
}

// fillGap gives the home's bucket what one share has earned between two loans, as far as the bucket had room for it then.
func (l *Leader) fillGap(b *bag, from, to time.Duration) {
	if gap := to - max(from, b.bucket.noGapBefore); gap > 0 && l.Shard == b.Home && b.bucket.level < 1 {
		b.bucket.level = min(b.bucket.level+b.PerSecond*gap.Seconds()/float64(l.Links.View().Shards), 1)
	}
}

func (l *Leader) stopBorrowing(b *bag) {
	for _, each := range b.borrowed.loans {
		if each.asking != nil {
			l.Links.Withdraw(each.asking, nil)
		}
	}
	b.borrowed = borrowed{}
}

func (l *Leader) serveBorrow(c *kernel.Call, asked *command.BorrowShare) {
	if b := l.byBag[l.keyOf(asked.Space, asked.Signature)]; b != nil && l.lend(b, asked.Keeper) {
		c.Note = l.Now() - b.ownShare.keeperSince
		l.needs.AfterBarrier(c)
	} else {
		c.Answer(command.Outcome{Status: command.None})
	}
}

func (*Leader) answerBorrow(c *kernel.Call) {
	c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Stock: uint64(c.Note.(time.Duration).Milliseconds())})
}

// lend reports whether a keeper may count this shard's share. One that this shard cannot ask for permits may not.
func (l *Leader) lend(b *bag, keeper uint32) bool {
	s, now, shards := &b.ownShare, l.Now(), l.Links.View().Shards
	rank := func(shard uint32) uint32 { return (shard + shards - b.Home) % shards }
	if l.isSilent(keeper) || now < s.preferredUntil && rank(s.preferred) < rank(keeper) {
		return false
	}
	s.preferred, s.preferredUntil = keeper, now+loanTime
	if s.isUnknown || s.keeper != keeper {
		if now < s.endAt {
			return false
		}
		s.keeperSince = s.endAt
	}
	s.keeper, s.isUnknown, s.endAt = keeper, false, now+promiseTime
	return true
}

func (l *Leader) isSilent(shard uint32) bool { return shard != l.Shard && l.Links.IsStuck(shard) }
