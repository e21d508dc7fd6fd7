package groups

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A cancel that matches both a member and its last job must not start that job, whichever shard it reaches first.
// So the member's report carries the pattern, and the group's shard discards a last job that matches before it counts
// the member. If that job has yet to arrive, the pattern waits for it in a record. models/cancelled_group.pml checks this.

// NoteCancel is told that the present command has removed tuples for a cancel.
func (st *State) NoteCancel(pattern []byte) {
	if len(st.departures.groups) > 0 && st.Version() >= wire.Version7 {
		st.departures.cancelled = pattern
	}
}

// discardLastJobs comes before a report is counted.
func (st *State) discardLastJobs(report *command.GroupReport) {
	if len(report.Cancelled) == 0 || st.Dropped(report.Space) {
		return
	}
	pattern := tuple.MustParsePattern(report.Cancelled)
	for _, change := range report.Groups {
		if group := st.group(report.Space, change.ID); group.Bag != "" {
			st.discardIfMatched(store.BagKey(group.Bag), group.Seq, pattern)
		} else {
			key := base.NumberedKey(cancelsPrefix, change.ID)
			cancels := st.earlyCancels(report.Space, key)
			cancels.add(report.Cancelled)
			st.Store.Put(report.Space, key, st.Encode(&cancels))
		}
	}
}

// applyEarlyCancels follows the arrival of a last job.
func (st *State) applyEarlyCancels(bag store.BagKey, seq, group uint64) {
	if st.Version() < wire.Version7 || len(st.early) == 0 && st.recount.Base == 0 { // No report can have come first.
		return
	}
	key := base.NumberedKey(cancelsPrefix, group)
	for _, pattern := range st.earlyCancels(bag.Space(), key).Patterns {
		st.discardIfMatched(bag, seq, tuple.MustParsePattern([]byte(pattern)))
		st.Store.Delete(bag.Space(), key)
	}
}

func (st *State) earlyCancels(space uint64, key string) (cancels cancelsRecord) {
	if value, ok := st.Store.Get(space, key); ok {
		base.Decode(value, &cancels)
	}
	return cancels
}

func (st *State) discardIfMatched(bag store.BagKey, seq uint64, pattern *tuple.Pattern) {
	isMatched := false
	if pattern.Admits(bag.Signature()) {
		st.Store.Visit(bag, seq, seq+1, func(_ uint64, job []byte) { isMatched = pattern.Matches(job) })
	}
	if isMatched {
		st.kernel.Discard(bag, seq)
	}
}
