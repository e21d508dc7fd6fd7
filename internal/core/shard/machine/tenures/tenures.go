package tenures

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A restore, a recovery or a copy of all folders may give a shard another history, which uses the same numbers for
// other tuples. So once a shard has been watched, each leader begins with a random ID, and the replicas count its entries.
// One leader writes only one sequence of entries, so that ID and a count name one state in all histories.

// State counts the entries of a shard's recent leaders.
type State struct {
	// latest has the last instant of each, oldest first.
	latest []command.Instant
}

// Begin starts to count the entries of a new leader.
func (st *State) Begin(c *command.BeginTenure) {
	tenures := st.latest
	if n := len(tenures); n > 0 {
		tenures[n-1].Entries-- // This entry is not its own.
	}
	st.latest = append(tenures[max(len(tenures)-limits.WatchedLeaders, 0):], command.Instant{Tenure: c.ID})
}

// CountEntry comes before each entry is applied.
func (st *State) CountEntry() {
	if n := len(st.latest); n > 0 {
		st.latest[n-1].Entries++
	}
}

// Instant names the shard's state. It is zero unless the shard has been watched.
func (st *State) Instant() command.Instant {
	if n := len(st.latest); n > 0 {
		return st.latest[n-1]
	}
	return command.Instant{}
}

// HasPassed reports whether the shard is known to have been in a state.
func (st *State) HasPassed(at command.Instant) bool {
	return slices.ContainsFunc(st.latest, func(last command.Instant) bool { return last.Tenure == at.Tenure && last.Entries >= at.Entries })
}

// Save returns this package's share of the ledger record.
func (st *State) Save() []command.Instant { return slices.Clone(st.latest) }

// Load restores what Save returned.
func (st *State) Load(latest []command.Instant) { st.latest = latest }
