package leader

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A move, or an out of groups, passes tuples on to other shards. The sender goes on booking those until their receiver does.

// booksPosted is false while a leader of an earlier release may enforce quotas, since that would count arrived members twice.
func booksPosted(view *topology.View) bool {
	return view != nil && view.ClusterVersion >= wire.Version5
}

// postedRoom is the size of a space's tuples in the messages up to a receipt.
type postedRoom struct {
	command.Receipt
	bytes int64
	// arrivedAt is zero until they are known to be stored.
	arrivedAt time.Duration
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
		counted := l.sender(receipt.Shard).arrived
		for _, p := range q.posted {
			if p.Shard == receipt.Shard {
				counted = max(counted, p.Position)
			}
		}
		_, receipt.Position = l.machine.Outbox(receipt.Shard)
		q.post(receipt, l.machine.PostedBytes(receipt.Shard, q.space, counted))
	}
	l.bookIfChanged(q.space)
}

// inheritPosted counts what was in the outboxes before this leader enforced the quota.
func (l *leader) inheritPosted(q *quota) {
	for _, shard := range l.machine.Destinations() {
		_, posted := l.machine.Outbox(shard)
		q.post(command.Receipt{Shard: shard, Position: posted}, l.machine.PostedBytes(shard, q.space, 0))
	}
}

// arrivedBytes is the part of postedBytes that the receivers may have booked too.
func (l *leader) arrivedBytes(q *quota) (bytes int64) {
	for i := range q.posted {
		p := &q.posted[i]
		if p.arrivedAt == 0 && l.sender(p.Shard).arrived >= p.Position {
			p.arrivedAt = l.now()
		}
		if p.arrivedAt != 0 {
			bytes += p.bytes
		}
	}
	return bytes
}

// handOverRoom stops booking what arrived so long ago that its receiver has either booked it or counts as silent.
func (l *leader) handOverRoom(q *quota) {
	all := &l.quotas
	q.posted = slices.DeleteFunc(q.posted, func(p postedRoom) bool {
		isBooked := p.arrivedAt != 0 && all.bookedAt >= p.arrivedAt+(bookingSilence+bookEvery)*all.view.TimeoutScale() && !slices.Contains(all.silent, p.Shard)
		if isBooked {
			q.postedBytes -= p.bytes
		}
		return isBooked
	})
}
