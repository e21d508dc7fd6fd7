package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// campaignAt returns 64 shards that three nodes lead in turn, of which the first have these loads.
func campaignAt(loads ...float64) (*catalog.State, []Shard) {
	all, shards := members(3, 3), make([]Shard, 65)
	for g := range shards {
		shards[g] = Shard{Leader: uint64(g%3 + 1), Level: true}
	}
	for g, load := range loads {
		shards[g].Load = load
	}
	return catalog.New(1, all, Initial(all, 65, 3)), shards
}

func TestBusyLeadersGatherOnlyUnderALightLevelLoad(t *testing.T) {
	s, shards := campaignAt(5000, 9000, 3000)
	assert.Equal(t, []Handover{{Group: 0, From: 1, To: 2, Gathers: true}, {Group: 2, From: 3, To: 2, Gathers: true}}, MoveLeaders(s, healthy, shards))

	shards[2].Level = false
	assert.Empty(t, MoveLeaders(s, healthy, shards), "the load may be a burst, or may have ended")

	s, shards = campaignAt(15_000, 27_000, 9000)
	assert.Empty(t, MoveLeaders(s, healthy, shards), "one node would soon be crowded")
}

func TestBusyLeadersDoNotGatherOnAnUnsteadyNode(t *testing.T) {
	s, shards := campaignAt(5000, 9000, 3000)
	health := func(id uint64) Health { return Health{Up: true, Steady: id != 2} }
	for _, h := range MoveLeaders(s, health, shards) {
		assert.EqualValues(t, 1, h.To)
	}
}

func TestGatheredLeadersSettleAndPartWhenCrowded(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 100 {
		scale := 1000 + 30_000*random.Float64()
		s, shards := campaignAt()
		settle := func(scale float64) (moves int) {
			for range 30 {
				for g, share := range []float64{1, 1, 0.3} {
					shards[g].Load = scale * share * (0.9 + random.Float64()/5)
				}
				for _, h := range MoveLeaders(s, healthy, shards) {
					shards[h.Group].Leader = h.To
					if h.Group < 3 {
						moves++
					}
				}
			}
			return moves
		}
		assert.LessOrEqual(t, settle(scale), 2)
		settle(200_000)
		assert.NotEqual(t, shards[0].Leader, shards[1].Leader)
	}
}

func TestTheSharesOfAWideBagMoveNoLeader(t *testing.T) {
	s, shards := campaignAt(100_000, 100_000, 100_000)
	shards[1].Leader, shards[3].Leader = shards[3].Leader, shards[1].Leader
	movesBusy := func() bool {
		return slices.ContainsFunc(MoveLeaders(s, healthy, shards), func(h Handover) bool { return h.Group < 2 })
	}
	assert.True(t, movesBusy())
	shards[0].Spread, shards[1].Spread = true, true
	assert.False(t, movesBusy())
}
