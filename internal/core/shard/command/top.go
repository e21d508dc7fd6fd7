package command

import (
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Top TopOfEach

// Top reads the Max matches whose Field is highest, or else Lowest, and gives the best first.
type Top struct {
	Query
	Field, Max uint32
	Lowest     bool
}

// TopOfEach is a Top for the matches of several Patterns, as of one instant. They differ only by int against float, and an
// earlier one wins a tie. The Top's own pattern covers them all. It needs cluster version 5.
type TopOfEach struct {
	Top
	Patterns [][]byte
}

// Ranking returns what c asks for.
func (c *Top) Ranking() tuple.Ranking {
	return tuple.Ranking{Field: int(c.Field), Most: int(c.Max), Lowest: c.Lowest}
}

// BestOutcome returns the outcome of a Top, on one shard or on all. A refusal for size has tuples too: the best
// few that are over the limit. Better ones from other shards may yet take their place.
func BestOutcome(bests ...*tuple.Best) Outcome {
	outcome := Outcome{Status: Done}
	batch, count := tuple.MergeBests(bests)
	if len(batch) > limits.TopBytes {
		outcome = Refuse(errcode.New(errcode.TooLarge, "the best %d tuples are over the limit of %d bytes; ask for fewer", bests[0].Most, limits.TopBytes))
	}
	outcome.Tuples, outcome.Count = batch, uint64(count)
	return outcome
}

//revive:disable:exported

func (*Top) Kind() Kind       { return KindTop }
func (*TopOfEach) Kind() Kind { return KindTopOfEach }
