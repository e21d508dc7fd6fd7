package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// countedBytes is how much of the tuples from before cluster version 4 a node's leaders count in a tick.
var countedBytes = threshold.Of[uint32](512<<10, 64)

func (l *leader) sizes() (sizes command.Sizes) {
	for _, space := range l.machine.Spaces() {
		sizes = append(sizes, l.machine.SizeOf(space))
	}
	return sizes
}

func (l *leader) answerMeasure(c *call, asked *command.Measure) {
	l.policies.Follow()
	if all := &l.quotas; asked.Catalog > 0 && (all.view.Version < asked.Catalog || len(all.bySpace) > 0 && all.bookedFor < asked.Catalog) {
		c.Answer(command.Outcome{Status: command.Missed})
		return
	}
	sizes := l.sizes()
	for i, size := range sizes {
		if q := l.quotas.bySpace[size.Space]; q != nil {
			sizes[i].Ahead = -l.unbookedBytes(q)
		}
	}
	c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Body: wire.Append(nil, sizes)})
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
