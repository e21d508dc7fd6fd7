package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// pause only keeps the copy for later leaders, since it is they who choose the jobs of a claim.
func (m *Machine) pause(c *command.Pause) {
	if !m.Dropped(c.Space) && c.Replaces(m.ledger.pauses[c.Space]) {
		m.ledger.pauses[c.Space] = *c
	}
}

// Pauses returns the latest of each space that has had one, in the order of the spaces.
func (m *Machine) Pauses() []command.Pause {
	return slices.SortedFunc(maps.Values(m.ledger.pauses), func(a, b command.Pause) int { return cmp.Compare(a.Space, b.Space) })
}

func (m *Machine) loadPauses(records []command.Pause) {
	m.ledger.pauses = map[uint64]command.Pause{}
	for _, record := range records {
		m.ledger.pauses[record.Space] = record
	}
}
