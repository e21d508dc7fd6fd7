package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A restore, a recovery or a copy of all folders may give a shard another history, which uses the same numbers for
// other tuples. So once a shard has been watched, each leader begins with a random ID, and the replicas count its entries.
// One leader writes only one sequence of entries, so that ID and a count name one state in all histories.

func (m *Machine) beginTenure(c *command.BeginTenure) {
	tenures := m.ledger.tenures
	if n := len(tenures); n > 0 {
		tenures[n-1].Entries-- // This entry is not its own.
	}
	m.ledger.tenures = append(tenures[max(len(tenures)-limits.WatchedLeaders, 0):], command.Instant{Tenure: c.ID})
}

func (m *Machine) countEntry() {
	if n := len(m.ledger.tenures); n > 0 {
		m.ledger.tenures[n-1].Entries++
	}
}

// Instant names the shard's state. It is zero unless the shard has been watched.
func (m *Machine) Instant() command.Instant {
	if n := len(m.ledger.tenures); n > 0 {
		return m.ledger.tenures[n-1]
	}
	return command.Instant{}
}

// HasPassed reports whether the shard is known to have been in a state.
func (m *Machine) HasPassed(at command.Instant) bool {
	return slices.ContainsFunc(m.ledger.tenures, func(last command.Instant) bool { return last.Tenure == at.Tenure && last.Entries >= at.Entries })
}
