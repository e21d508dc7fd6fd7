package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// countedBytes is how much of the tuples from before cluster version 4 a node's leaders count in a tick.
var countedBytes = threshold.Of[uint32](512<<10, 64)

// countOldTuples has one leader take a step at counting the tuples from before cluster version 4.
func (h *Host) countOldTuples() {
	for _, l := range h.leaders {
		if l.hasCountedAll || l.machine.Version() < wire.Version4 || l.log.holds(command.KindCountOn) {
			continue
		}
		for _, size := range l.machine.Sizes() {
			if size.IsPartial {
				l.proposeOwn(&command.CountOn{Space: size.Space, Bytes: countedBytes})
				return
			}
		}
		l.hasCountedAll = true
	}
}
