package leader

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A move, or an out of groups, passes tuples on to other shards. The sender goes on booking those until their receiver does.

// postedRoom is the size of a space's tuples in the messages up to a receipt.
type postedRoom struct {
	command.Receipt
	bytes int64
	// arrivedAt is zero until they are known to be stored.
	arrivedAt time.Duration
	// seenBy is the serial of this shard's first booking since the receiver said that it had booked them, or zero.
	seenBy uint64
}

func (q *quota) post(receipt command.Receipt, bytes int64) {
	if bytes > 0 {
		q.posted, q.postedBytes = append(q.posted, postedRoom{Receipt: receipt, bytes: bytes}), q.postedBytes+bytes
	}
}

func (q *quota) notePosted(out *command.Out, receipts []command.Receipt) {
	if len(receipts) == 0 {
		return
	}
	bytes := map[uint32]int64{}
	for _, run := range out.Parcel.Runs {
		bytes[run.FanIn.Home] += int64(tuple.RowBytes(run.Tuples))
	}
	for _, receipt := range receipts {
		q.post(receipt, bytes[receipt.Shard])
	}
}

// noteMoved counts the messages of a move, with any others that are not counted yet.
func (l *leader) noteMoved(q *quota, receipts []command.Receipt) {
	for _, receipt := range receipts {
		counted := l.outbox.ArrivedOn(receipt.Shard)
		for _, p := range q.posted {
			if p.Shard == receipt.Shard {
				counted = max(counted, p.Position)
			}
		}
		_, receipt.Position = l.machine.Outboxes.Positions(receipt.Shard)
		q.post(receipt, l.machine.Outboxes.PostedBytes(receipt.Shard, q.space, counted))
	}
	l.bookIfChanged(q.space)
}

// inheritPosted counts what was in the outboxes before this leader enforced the quota.
func (l *leader) inheritPosted(q *quota) {
	for _, shard := range l.machine.Outboxes.Destinations() {
		_, posted := l.machine.Outboxes.Positions(shard)
		q.post(command.Receipt{Shard: shard, Position: posted}, l.machine.Outboxes.PostedBytes(shard, q.space, 0))
	}
}

// arrivedBytes is the part of postedBytes that the receivers may have booked too.
func (l *leader) arrivedBytes(q *quota) (bytes int64) {
	for i := range q.posted {
		p := &q.posted[i]
		if p.arrivedAt == 0 && l.outbox.ArrivedOn(p.Shard) >= p.Position {
			p.arrivedAt = l.now()
		}
		if p.arrivedAt != 0 {
			bytes += p.bytes
		}
	}
	return bytes
}

// askReceivers finds out whether what has arrived is booked there. Until then it counts twice, and writes near the limit wait.
func (l *leader) askReceivers(q *quota) {
	// Below this size, any write up to the whole quota fits all the same.
	if q.fits(q.most(l.ownSize(q)), q.limit) || l.arrivedBytes(q) == 0 {
		return
	}
	for _, p := range q.posted {
		if p.arrivedAt != 0 && p.seenBy == 0 && l.quotas.asking[p.Shard] == nil {
			l.askReceiver(p.Shard)
		}
	}
}

func (l *leader) askReceiver(shard uint32) {
	all, view, arrived := &l.quotas, l.quotas.view, l.outbox.ArrivedOn(shard)
	if all.asking == nil {
		all.asking = map[uint32]*link.Call{}
	}
	all.asking[shard] = l.term.Links.Call(shard, &command.Measure{Catalog: view.Version}, func(a *command.Answer) {
		delete(all.asking, shard)
		var sizes command.Sizes
		if _, err := sizes.UnmarshalMsg(a.Body); a.Outcome.Status != command.Done || err != nil {
			return
		}
		unbooked := slices.DeleteFunc(sizes, func(size command.Size) bool { return size.Ahead >= 0 })
		for _, space := range view.SpacesWithQuotas() {
			if q := all.bySpace[space.ID]; q != nil && !slices.ContainsFunc(unbooked, func(size command.Size) bool { return size.Space == q.space }) {
				l.noteBooked(q, command.Receipt{Shard: shard, Position: arrived})
			}
		}
	})
}

// noteBooked keeps the room for one more booking, since only the answer to that is sure to have the receiver's.
func (l *leader) noteBooked(q *quota, through command.Receipt) {
	all := &l.quotas
	for i := range q.posted {
		if p := &q.posted[i]; p.Shard == through.Shard && p.Position <= through.Position && p.seenBy == 0 {
			p.seenBy, all.isDue = all.serial+1, all.isDue || q.postedBytes > l.aheadBytes(q)
		}
	}
}

// unbookedBytes is how much of what this shard holds, or may yet admit, is not known to be in the log of shard 0.
func (l *leader) unbookedBytes(q *quota) int64 { return max(0, l.ownSize(q)+q.forWrites-q.booked) }

// handOverRoom stops booking what its receiver has booked. That has either said so, or has been heard long after the arrival.
func (l *leader) handOverRoom(q *quota) {
	all := &l.quotas
	q.posted = slices.DeleteFunc(q.posted, func(p postedRoom) bool {
		isOld := p.arrivedAt != 0 && all.bookedAt >= p.arrivedAt+(bookingSilence+bookEvery)*all.view.TimeoutScale()
		isBooked := p.seenBy != 0 && p.seenBy <= all.serial || isOld && !slices.Contains(all.silent, p.Shard)
		if isBooked {
			q.postedBytes -= p.bytes
		}
		return isBooked
	})
}
