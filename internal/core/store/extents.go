package store

import "github.com/shardline/shardline/internal/protocol/tuple"

// MayBeLarge reports whether a bag is known to be too large to scan in a turn.
func (s *Shard) MayBeLarge(k BagKey) bool { return s.Bag(k).Live > s.engine.tuning.shortScan }

// CutBand splits values into the best ones and the rest.
func (s *Shard) CutBand(_ BagKey, _ tuple.Ranking, values tuple.Interval, _ *int) (band, rest tuple.Interval) {
	return values, tuple.NoNumber
}
