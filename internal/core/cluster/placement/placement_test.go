package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

func healthy(uint64) Health { return Health{Up: true, Steady: true} }

func members(count, hosts int) []catalog.Member {
	list := make([]catalog.Member, count)
	for i := range list {
		list[i] = catalog.Member{ID: uint64(i + 1), Addr: fmt.Sprintf("host%d:%d", i%hosts, i)}
	}
	return list
}

// converge carries out plans until there is none, and counts the moves.
func converge(t *testing.T, s *catalog.State, health func(uint64) Health) (_ *catalog.State, moves int) {
	t.Helper()
	for range 1000 {
		changes := MoveReplicas(s, health, make([]Shard, len(s.Groups)))
		if len(changes) == 0 {
			return s, moves
		}
		moves += len(changes)
		for _, c := range changes {
			settled := &catalog.Configuration{Replicas: make([]catalog.Replica, len(c.Voters))}
			changes = append(changes, catalog.Change{Kind: catalog.Settle, Group: c.Group, Epoch: c.Epoch + 1, Settled: settled})
		}
		s, _ = s.Apply(changes)
	}
	require.FailNow(t, "the moves do not end")
	return nil, 0
}

func TestReplicasEndUpEvenAndOnDifferentHosts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		hosts, replicas := 5+random.IntN(4), []int{1, 3, 5}[random.IntN(3)]
		all := members(hosts*(1+random.IntN(4)), hosts)
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		s, _ := converge(t, catalog.New(1, all, Initial(all[:replicas], 2+random.IntN(100), replicas)), healthy)

		var counts []int
		for _, member := range all {
			counts = append(counts, s.Holding(member.ID))
		}
		assert.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 2)
		for _, group := range s.Groups {
			used := map[uint64]bool{}
			for _, id := range group.Voters {
				used[(id-1)%uint64(hosts)] = true
			}
			assert.Len(t, used, replicas)
		}
	}
}

func TestOnlyWhatMustMoveMoves(t *testing.T) {
	all := members(4, 4)
	s := catalog.New(1, all, Initial(all[:3], 64, 3))
	s, moves := converge(t, s, healthy)
	assert.Equal(t, 48, moves)

	for want, health := range map[int]Health{0: {}, 48: {Lost: true}} {
		_, moves = converge(t, s, func(id uint64) Health {
			if id == 2 {
				return health
			}
			return healthy(id)
		})
		assert.Equal(t, want, moves)
	}
}

func TestAWideBagsShardFirstLeavesItsLeader(t *testing.T) {
	all := members(9, 9)
	s := catalog.New(1, all, Initial(all[:3], 64, 3))
	shards := slices.Repeat([]Shard{{Leader: 3, Load: 10, Spread: true}}, len(s.Groups))
	assert.NotContains(t, MoveReplicas(s, healthy, shards)[0].Voters, uint64(3))
}

func TestFullDiskIsGivenNothing(t *testing.T) {
	all := members(4, 4)
	_, moves := converge(t, catalog.New(1, all, Initial(all[:3], 8, 3)), func(id uint64) Health { return Health{Up: true, DiskFull: id == 4} })
	assert.Zero(t, moves)
}

func TestLeadersSettleUnderWobblingLoad(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	all := members(3, 3)
	s := catalog.New(1, all, Initial(all, 65, 3))
	for range 200 {
		loads, shards := make([]float64, 65), make([]Shard, 65)
		for range 1 + random.IntN(64) {
			loads[random.IntN(64)] = 1000 + 100000*random.Float64()
		}
		for i := range shards {
			shards[i] = Shard{Leader: 1, Level: true}
		}
		moved := map[uint32]int{}
		for range 100 {
			for i := range shards {
				shards[i].Load = loads[i] * (0.95 + random.Float64()/10)
			}
			for _, h := range MoveLeaders(s, healthy, shards) {
				shards[h.Group].Leader = h.To
				moved[h.Group]++
			}
		}
		for group, times := range moved {
			assert.LessOrEqual(t, times, 2, "shard %d flaps", group)
		}
	}
}

func TestLeaderStaysIfItsNodeIsNotTheBottleneck(t *testing.T) {
	all := members(3, 3)
	s := catalog.New(1, all, Initial(all, 5, 3))
	shards := []Shard{{Leader: 1, Load: 240_000}, {Leader: 2, Load: 114_000}, {Leader: 2, Load: 15_300}, {Leader: 3, Load: 30_000}, {}}
	assert.Empty(t, MoveLeaders(s, healthy, shards))
	shards[0].Load = 90_000
	assert.Equal(t, []Handover{{Group: 2, From: 2, To: 3}}, MoveLeaders(s, healthy, shards))
}

func TestLeadersStayOnANodeWithTimeToSpare(t *testing.T) {
	all := members(3, 3)
	s := catalog.New(1, all, Initial(all, 5, 3))
	assert.Empty(t, MoveLeaders(s, healthy, []Shard{{Leader: 1, Load: 8000}, {Leader: 1, Load: 4000}, {Leader: 1, Load: 2000}, {Leader: 2}, {}}))
}

func TestShardsOfAKeyedBagArePlacedByCounting(t *testing.T) {
	all := members(3, 3)
	s := catalog.New(1, all, Initial(all, 13, 3))
	shards := make([]Shard, 13)
	for g := range 12 {
		shards[g] = Shard{Leader: uint64(g%3 + 1), Load: []float64{30_000, 10_000, 10_000}[g%3]}
	}
	assert.Empty(t, MoveLeaders(s, healthy, shards))
	shards[0].Load = 50_000
	assert.Contains(t, MoveLeaders(s, healthy, shards), Handover{Group: 0, From: 1, To: 2}, "one that stands out still moves")
}

func TestEveryNodeOfAGrownClusterLeadsItsShare(t *testing.T) {
	for _, nodes := range []int{4, 6, 12, 24, 32, 60} {
		all := members(nodes, nodes)
		s, _ := converge(t, catalog.New(1, all, Initial(all[:3], 65, 3)), healthy)
		shards, led := make([]Shard, 65), map[uint64]int{}
		for g := range shards {
			shards[g].Leader = slices.Min(s.Groups[g].Voters)
		}
		for moving := true; moving; {
			handovers := MoveLeaders(s, healthy, shards)
			for _, h := range handovers {
				shards[h.Group].Leader = h.To
			}
			moving = len(handovers) > 0
		}
		for _, shard := range shards[:64] {
			led[shard.Leader]++
		}
		for _, member := range all {
			assert.InDelta(t, 64/float64(nodes), led[member.ID], 0.99, "of %d nodes", nodes)
		}
	}
}

func TestWorkingShardsMoveToNewNodesAFewAtATime(t *testing.T) {
	all := members(9, 9)
	s := catalog.New(1, all, Initial(all[:3], 64, 3))
	assert.Greater(t, len(MoveReplicas(s, healthy, make([]Shard, 64))), 30)
	working := slices.Repeat([]Shard{{Load: BusyLoad}}, 64)
	assert.Len(t, MoveReplicas(s, healthy, working), 3, "one from each founder")
	withOneLost := func(id uint64) Health { return Health{Up: id != 2, Lost: id == 2} }
	assert.Greater(t, len(MoveReplicas(s, withOneLost, working)), 30, "repairs do not wait")
}
