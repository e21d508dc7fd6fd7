package match

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// HandOff serves the oldest taker that waits for an out's lone tuple, without waiting for
// the out to commit. A directed take is logged right behind it, so both cost one round of
// consensus. An open take gets its offer now, if the leader is known to have its majority.
func (l *Leader) HandOff(out *Call, asked *command.Out, confirmed bool) {
	parcel := &asked.Parcel
	if l.waiters.takers == 0 || len(parcel.Runs) != 1 || parcel.Runs[0].Count != 1 || parcel.Runs[0].Schedule.DelayMillis > 0 {
		return
	}
	bag := l.Machine.BagOf(asked.Space, asked.Area.At(parcel.Runs[0].Schedule.Priority), parcel.Runs[0].Tuples)
	var oldest *group
	l.waiters.eachMatch(bag, parcel.Runs[0].Tuples, func(g *group, _ []byte, _ uint64) {
		if g.takers.Len() > 0 && (oldest == nil || g.oldest() < oldest.oldest()) {
			oldest = g
		}
	})
	if oldest == nil || l.isPaced(oldest) || !oldest.free.Exhausted() || l.Machine.MayBeOutranked(bag, oldest.Pattern) {
		return
	}
	switch c := oldest.takers.Front().Value.(*Call); {
	case c.Kind == command.KindTake && len(l.offersBefore(oldest, place{bag, l.Store.Bag(bag).Tail}, 1, false)) == 0:
		c.unpark()
		l.countWakeUp(c)
		c.Pick = &command.Pick{Signature: bag.Signature(), From: l.Store.Bag(bag).Tail, Secret: l.SecretFor(c), Priority: bag.Priority()}
		l.Propose(&c.Call)
	case c.Kind == command.KindReserve && confirmed && !out.DiskFull:
		out.promise = &Reservation{group: oldest, bag: bag, tail: l.Store.Bag(bag).Tail}
		oldest.users++
		c.unpark()
		l.countWakeUp(c)
		c.Token = l.offer(c, out.promise)
		l.ServeConfirmed(&c.Call)
	}
}

// keepPromise reserves an out's tuple, now stored, for the offer that went ahead of it. A
// commit that came sooner names no tuple, and takes the first one stored since the offer.
func (l *Leader) keepPromise(out *Call) {
	if held := out.promise; held != nil && !held.ended {
		budget := kernel.SearchBudget
		l.reserve(held.group, held, 1, &budget)
	}
}
