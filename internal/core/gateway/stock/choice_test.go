package stock

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/gatewaytest"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// fleet is the loops of one gateway, whose shards report what the test says.
type fleet struct {
	*Table
	node *gatewaytest.FakeNode
	// on has each loop's shard.
	on []uint32
}

const fleetShards, fleetLoops = 63, 4000

func newFleet(members int, jobs func(shard uint32) uint64) *fleet {
	node, g := gatewaytest.NewFakeNode(3)
	node.Catalog = topology.NewView(&catalog.State{Members: make([]catalog.Member, members)})
	f := &fleet{Table: &Table{room: New(g), stocks: map[uint32]*Stock{}, tours: tours{touredAt: 2 * time.Hour}}, node: node}
	f.on = slices.Repeat([]uint32{1}, fleetLoops)
	for shard := range uint32(fleetShards) {
		f.stock(shard).isCounted = true
		f.report(shard, jobs(shard))
	}
	return f
}

func (f *fleet) report(shard uint32, jobs uint64) {
	f.hearCount(f.stocks[shard], jobs)
	f.plan.isCurrent = false
}

// settle has each loop ask until it stays put. It returns how many have moved, and how many are on each shard.
func (f *fleet) settle() (moved int, loops map[uint32]int) {
	loops = map[uint32]int{}
	for loop, from := range f.on {
		for range 2 * rethinkEvery {
			if hint := f.HintForLoop(Claimant{uint64(loop), true}, f.on[loop], 0); hint != nil {
				f.on[loop] = hint.Shard
			}
		}
		if loops[f.on[loop]]++; f.on[loop] != from {
			moved++
		}
	}
	return moved, loops
}

func farShare(loops map[uint32]int) (share float64) {
	for shard, count := range loops {
		if shard%3 != 0 {
			share += float64(count) / fleetLoops
		}
	}
	return share
}

func even(uint32) uint64 { return 140_000 }

func TestLoopsSpreadOverTheNearShardsAndStayWhileThoseDrainUnevenly(t *testing.T) {
	f := newFleet(3, even)
	_, loops := f.settle()
	require.Zero(t, farShare(loops))
	require.Len(t, loops, fleetShards/3)
	require.Less(t, slices.Max(slices.Collect(maps.Values(loops))), fleetLoops*3/fleetShards*5/4)

	for shard := range uint32(fleetShards) {
		f.report(shard, uint64(100_000+shard*200))
	}
	moved, _ := f.settle()
	require.Zero(t, moved)
}

func TestAFullerShardGetsNoMoreThanItsShareOfTheJobs(t *testing.T) {
	for _, home := range []uint32{0, 2} {
		f := newFleet(3, even)
		f.report(home, 1_140_000)
		_, loops := f.settle()
		share := map[uint32]float64{0: 1.14 / (1.14 + 20*0.14), 2: (1.14 - 2*0.14) / (1.14 + 62*0.14)}[home]
		require.InEpsilon(t, share, float64(loops[home])/fleetLoops, 0.15)
	}
}

func TestANodeWithoutWorkersGetsThemFromOthersAsItFallsBehind(t *testing.T) {
	f, last := newFleet(3, even), 0.0
	for _, left := range []uint64{50_000, 20_000, 5000, 0} {
		for shard := range uint32(fleetShards) {
			if shard%3 != 2 {
				f.report(shard, left)
			}
		}
		_, loops := f.settle()
		require.Greater(t, farShare(loops), last)
		last = farShare(loops)
	}
	require.InDelta(t, 1, last, 1e-9)
}

func TestAFewOldJobsGetOneLoopBeforeManyNewOnes(t *testing.T) {
	f := newFleet(3, func(uint32) uint64 { return 0 })
	f.report(2, 5)
	f.node.Time += time.Second
	f.report(0, 100_000)
	f.on = slices.Repeat([]uint32{0}, fleetLoops)
	var hinted []uint32
	for loop := range uint64(100) {
		if hint := f.HintForLoop(Claimant{loop, true}, 0, 10); hint != nil {
			hinted = append(hinted, hint.Shard)
		}
	}
	require.Equal(t, []uint32{2}, hinted)
}

func TestALargeClustersGatewayGathersItsLoopsOnOneFarShard(t *testing.T) {
	f := newFleet(topology.LargeCluster+1, func(shard uint32) uint64 { return uint64(min(shard%3, 1) * 1000) })
	_, loops := f.settle()
	require.Len(t, loops, 1)

	favourite := f.on[0]
	f.report(favourite, 300)
	moved, _ := f.settle()
	require.Zero(t, moved)

	f.report(favourite, plenty-1)
	_, loops = f.settle()
	require.Len(t, loops, 1)
	require.Zero(t, loops[favourite], "all move on when the favourite runs low")
}

func TestAWorkerComesBackFromAFarShardHoweverLongItsJobWas(t *testing.T) {
	node, g := gatewaytest.NewFakeNode(3)
	node.Catalog = topology.NewView(&catalog.State{})
	s := &Table{room: New(g), stocks: map[uint32]*Stock{}, tours: tours{touredAt: 2 * time.Hour}}
	s.Hear(1, 1000)
	node.Time += time.Minute
	s.Hear(0, 1000)
	kept := 0
	for kept < rethinkEvery && s.KeepsWorker(Claimant{}, 1) {
		kept++
	}
	require.Less(t, kept, rethinkEvery)
	require.Zero(t, s.Redirect(Claimant{}, 1).Shard)
}
