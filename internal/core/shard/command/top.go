package command

import (
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Ranking returns what c asks for.
func (c *Top) Ranking() tuple.Ranking {
	return tuple.Ranking{Field: int(c.Field), Most: int(c.Max), Lowest: c.Lowest}
}

// BestOutcome returns the outcome of a Top, on one shard or on all.
func BestOutcome(best *tuple.Best) Outcome {
	if best.Bytes() > limits.TopBytes {
		return Refuse(errcode.New(errcode.TooLarge, "the best %d tuples are over the limit of %d bytes; ask for fewer", best.Most, limits.TopBytes))
	}
	batch, count := best.Batch()
	return Outcome{Status: Done, Tuples: batch, Count: uint64(count)}
}
