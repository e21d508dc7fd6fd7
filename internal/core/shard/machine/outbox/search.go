package outbox

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Search looks, in steps, for a job that is finished with effects still on their way. It misses
// none that was so when it began and still is. The zero value is ready for use.
type Search struct {
	// shards have outboxes that are yet to be searched, the first after the message `passed`.
	shards   []uint32
	passed   uint64
	hasBegun bool
}

// jobBytesPerCost is how many bytes of a message's jobs can be searched for the cost of examining a tuple.
const jobBytesPerCost = 32

// Step goes on until it finds a match, the budget is spent or the search has ended.
func (s *Search) Step(st *State, space uint64, pattern *tuple.Pattern, budget *int) (found, ended bool) {
	if !s.hasBegun {
		// Reports go on to the outboxes, so they are searched first.
		if st.groups.HoldsWait(space, pattern) {
			return true, true
		}
		for shard, box := range st.byShard {
			if len(box.messages) > 0 {
				s.shards = append(s.shards, shard)
			}
		}
		slices.Sort(s.shards)
		s.hasBegun, *budget = true, *budget-len(st.byShard)/4
	}
	for ; len(s.shards) > 0; s.shards, s.passed = s.shards[1:], 0 {
		box := st.byShard[s.shards[0]]
		for s.passed = max(s.passed, box.delivered); s.passed-box.delivered < uint64(len(box.messages)); s.passed++ {
			if *budget <= 0 {
				return false, false
			}
			posted := &box.messages[s.passed-box.delivered]
			*budget -= 1 + len(posted.Jobs)/jobBytesPerCost + len(posted.Bags)
			if posted.Message.Space == space && posted.HasJob(pattern) {
				return true, true
			}
		}
	}
	// Messages go on from the outboxes to the running ones, so those are searched last.
	return st.hasRunningJob(space, pattern), true
}
