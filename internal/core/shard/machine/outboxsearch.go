package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// OutboxSearch looks, in steps, for a job that is finished with effects still on their way. It misses
// none that was so when it began and still is. The zero value is ready for use.
type OutboxSearch struct {
	// shards have outboxes that are yet to be searched, the first after the message `passed`.
	shards   []uint32
	passed   uint64
	hasBegun bool
}

// jobBytesPerCost is how many bytes of a message's jobs can be searched for the cost of examining a tuple.
const jobBytesPerCost = 32

// Step goes on until it finds a match, the budget is spent or the search has ended.
func (s *OutboxSearch) Step(m *Machine, space uint64, pattern *tuple.Pattern, budget *int) (found, ended bool) {
	if !s.hasBegun {
		// Reports go on to the outboxes, so they are searched first.
		if m.holdsReportOf(space, pattern) || slices.Contains(m.groups.recount.Spaces, space) {
			return true, true
		}
		for shard, box := range m.outboxes {
			if len(box.messages) > 0 {
				s.shards = append(s.shards, shard)
			}
		}
		slices.Sort(s.shards)
		s.hasBegun, *budget = true, *budget-len(m.outboxes)/4
	}
	for ; len(s.shards) > 0; s.shards, s.passed = s.shards[1:], 0 {
		box := m.outboxes[s.shards[0]]
		for s.passed = max(s.passed, box.delivered); s.passed-box.delivered < uint64(len(box.messages)); s.passed++ {
			if *budget <= 0 {
				return false, false
			}
			posted := &box.messages[s.passed-box.delivered]
			*budget -= 1 + len(posted.Jobs)/jobBytesPerCost + len(posted.Bags)
			if posted.Message.Space == space && posted.hasJob(pattern) {
				return true, true
			}
		}
	}
	// Messages go on from the outboxes to the running ones, so those are searched last.
	return m.hasRunningJob(space, pattern), true
}
