package placement

import (
	"slices"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// A finish goes from its job's leader to its results' leader and back. That is a round trip, unless one node
// leads both. Nobody reports which shards work together, but a light load has few busy ones, so all are gathered.
const (
	// gatheredLoad is the most that their node may carry. It is well below crowdedLoad, so that they stay.
	gatheredLoad = crowdedLoad * 2 / 3
	mostGathered = 8
)

// gather returns the handovers that bring busy shards to the node which leads most of their load.
func gather(s *catalog.State, shards []Shard, movable []uint32, isBusy func(Shard) bool, mayLead func(id uint64) bool) (handovers []Handover) {
	busy := slices.DeleteFunc(slices.Clone(shards[:s.Shards]), func(shard Shard) bool { return !isBusy(shard) })
	if len(busy) > mostGathered || slices.ContainsFunc(busy, func(shard Shard) bool { return !shard.Level }) {
		return nil
	}
	var to uint64
	busyLoad := map[uint64]float64{}
	for _, shard := range busy {
		busyLoad[shard.Leader] += shard.Load
		if mayLead(shard.Leader) && (to == 0 || busyLoad[shard.Leader] > busyLoad[to]) {
			to = shard.Leader
		}
	}
	total := 0.0
	for _, shard := range shards[:s.Shards] {
		if shard.Leader == to || isBusy(shard) {
			total += shard.Load
		}
	}
	if total > gatheredLoad {
		return nil
	}
	for _, g := range movable {
		if shard := shards[g]; isBusy(shard) && shard.Leader != to && slices.Contains(s.Groups[g].Voters, to) {
			handovers = append(handovers, Handover{Group: g, From: shard.Leader, To: to, Gathers: true})
		}
	}
	return handovers
}
