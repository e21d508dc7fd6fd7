package store

import "github.com/shardline/shardline/internal/protocol/tuple"

// glanceBudget is about how many tuples MayMatch examines.
const glanceBudget = 1024

// MayMatch guesses, from memory alone, whether this node's replica of a group has a match in a bag. The replica
// may be behind, so false proves nothing. It takes what it costs from *budget.
func (s *Shard) MayMatch(group uint32, k BagKey, p *tuple.Pattern, budget *int) bool {
	other := s.engine.shards[group]
	if other == nil {
		return true
	}
	if other.recall(); other.mayBeCold(k) {
		return true
	}
	left, r := glanceBudget, &s.engine.glancer
	*r = Reader{neverWaits: true}
	_, hasNone := other.find(r, k, p, 0, &left, func(uint64, []byte) bool { return false })
	*budget -= glanceBudget - left
	return !hasNone
}

// givesUp comes before anything that r would have to wait for. If it reports true, r is Waiting for good.
func (r *Reader) givesUp() bool {
	r.waiting = r.waiting || r.neverWaits
	return r.neverWaits
}
