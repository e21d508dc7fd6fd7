package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Until cluster version 5, the leader of bookingShard keeps the bookings only in its memory. From then on, see ledger.go.

// gatherBookings is how long it waits for a first word from every shard, before it answers without some.
const gatherBookings = time.Second

// countedBytes is how much of the tuples from before cluster version 4 a node's leaders count in a tick.
var countedBytes = threshold.Of[uint32](512<<10, 64)

type bookings struct {
	byShard map[uint32]command.Sizes
	// totals are by space.
	totals map[uint64]command.Size
	// firstAt and lastAt are when the first and the latest came.
	firstAt, lastAt time.Duration
	unanswered      []*call
}

func (b *bookings) add(sizes command.Sizes, sign int64) {
	for _, size := range sizes {
		total := b.totals[size.Space]
		total = command.Size{Space: size.Space, Bytes: total.Bytes + sign*size.Bytes, Ahead: total.Ahead + sign*size.Ahead}
		if b.totals[size.Space] = total; total.Bytes == 0 {
			delete(b.totals, size.Space)
		}
	}
}

func (l *leader) serveBook(c *call, asked *command.Book) {
	if l.logVersion() >= wire.Version5 { // The other shards no longer book here.
		c.answer(command.Outcome{Status: command.Missed})
		return
	}
	b := &l.bookings
	if b.byShard == nil {
		b.byShard, b.totals, b.firstAt = map[uint32]command.Sizes{}, map[uint64]command.Size{}, l.now()
	}
	b.add(b.byShard[asked.Shard], -1)
	b.add(asked.Sizes, 1)
	b.byShard[asked.Shard], b.unanswered, b.lastAt = asked.Sizes, append(b.unanswered, c), l.now()
	l.answerBookings()
}

// answerBookings says Missed if some shard has never been heard.
func (l *leader) answerBookings() {
	b, status := &l.bookings, command.Done
	if len(b.unanswered) == 0 {
		return
	}
	if view := l.host.links.View(); len(b.byShard) < int(view.Shards) {
		if status = command.Missed; l.now()-b.firstAt < gatherBookings*view.TimeoutScale() {
			return
		}
	}
	for _, c := range b.unanswered {
		own, others := b.byShard[c.Command.(*command.Book).Shard], command.Sizes{}
		b.add(own, -1)
		for _, space := range slices.Sorted(maps.Keys(b.totals)) {
			others = append(others, b.totals[space])
		}
		b.add(own, 1)
		c.reply(&command.Answer{Outcome: command.Outcome{Status: status}, Body: wire.Append(nil, others)})
	}
	b.unanswered = nil
}

// tickBookings forgets them once they have ceased, because no space has a quota any more.
func (l *leader) tickBookings() {
	l.answerBookings()
	if b := &l.bookings; len(b.unanswered) == 0 && len(l.quotas.bySpace) == 0 && l.now()-b.lastAt > gatherBookings {
		*b = bookings{}
	}
}

func (l *leader) sizes() (sizes command.Sizes) {
	for _, space := range l.machine.Spaces() {
		sizes = append(sizes, l.machine.SizeOf(space))
	}
	return sizes
}

func (l *leader) answerMeasure(c *call, asked *command.Measure) {
	l.followSettings()
	if all := &l.quotas; asked.Catalog > 0 && (all.view.Version < asked.Catalog || len(all.bySpace) > 0 && all.bookedFor < asked.Catalog) {
		c.answer(command.Outcome{Status: command.Missed})
		return
	}
	sizes := l.sizes()
	for i, size := range sizes {
		if q := l.quotas.bySpace[size.Space]; q != nil && booksPosted(l.quotas.view) {
			sizes[i].Ahead = -l.unbookedBytes(q)
		}
	}
	c.reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Body: wire.Append(nil, sizes)})
}

// countOldTuples has one leader take a step at counting the tuples from before cluster version 4.
func (h *Host) countOldTuples() {
	for _, l := range h.leaders {
		if l.hasCountedAll || l.machine.Version() < wire.Version4 || l.log.holds(command.KindCountOn) {
			continue
		}
		for _, size := range l.sizes() {
			if size.IsPartial {
				l.proposeOwn(&command.CountOn{Space: size.Space, Bytes: countedBytes})
				return
			}
		}
		l.hasCountedAll = true
	}
}
