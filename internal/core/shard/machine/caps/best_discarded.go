package caps

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A cap drops a tuple because N others are better. If those are then taken, the bag no longer has the best of all that were
// written. So each bag remembers its best discarded value, which a top compares with its answer.
// What an earlier cap with another ranking has discarded may have had any value.

// noteDiscard takes the rank of a tuple that b's cap drops or keeps out.
func (b *cappedBag) noteDiscard(rank uint64) {
	if b.ranked.version() < wire.Version6 || b.isFloat && rank == math.MaxUint64 {
		return
	}
	i := b.discardIndex(b.Field, b.Lowest)
	if i < 0 {
		b.bestDiscards = append(b.bestDiscards, BestDiscard{Bag: string(b.key), Field: b.Field, Lowest: b.Lowest, Rank: rank})
	} else {
		b.bestDiscards[i].Rank = min(b.bestDiscards[i].Rank, rank)
	}
}

func (b *cappedBag) discardIndex(field uint32, isLowest bool) int {
	return slices.IndexFunc(b.bestDiscards, func(d BestDiscard) bool { return d.Field == field && d.Lowest == isLowest })
}

// BestDiscarded returns, as a tuple of one field, the best value that caps may have discarded from the
// bags that a pattern could match. It returns nil if there is none.
func (st *State) BestDiscarded(space uint64, pattern *tuple.Pattern, ranking tuple.Ranking) (best []byte) {
	var bags []store.BagKey
	for key, b := range st.byBag {
		if len(b.bestDiscards) > 0 && key.Space() == space && pattern.Admits(key.Signature()) {
			bags = append(bags, key)
		}
	}
	slices.Sort(bags)
	for _, key := range bags {
		b := st.byBag[key]
		kind := tuple.Kind(key.Signature().Shape()[1+ranking.Field])
		for _, d := range b.bestDiscards {
			switch isInForce := b.Keep > 0 && d.Field == b.Field && d.Lowest == b.Lowest; {
			case d.Field == uint32(ranking.Field) && d.Lowest == ranking.Lowest:
				best = ranking.BetterValue(best, ranking.Rank(tuple.Ordinal(d.Rank)).Tuple(kind))
			case !isInForce:
				best = ranking.BetterValue(best, wire.UnknownDiscard(ranking, kind))
			}
		}
	}
	return best
}
