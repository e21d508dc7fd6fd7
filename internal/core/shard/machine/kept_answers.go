package machine

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A named take's record keeps its tuples until it is acknowledged. From version 5 on the ledger adds up their sizes, so that a quota can bound them.
// It does the same for named claims and updates, but leaves out small answers, whose callers thus need acknowledge nothing.

// KeptBytes is the size of the tuples that a space's named requests keep on this shard.
func (m *Machine) KeptBytes(space uint64) int64 { return int64(m.ledger.kept[space]) }

func (m *Machine) countKept(c command.Command, outcome *command.Outcome) {
	if take, isTake := c.(*command.Take); isTake && take.Name != "" && take.Lease == nil && len(outcome.Tuples) > 0 && m.Version() >= wire.Version5 {
		m.ledger.kept[take.Space] += keptBytesOf(outcome)
	}
}

// countCopy is for the outcome of a claim or an update, before it is recorded.
func (m *Machine) countCopy(c *command.Request, outcome *command.Outcome) {
	if c.Name == "" || len(outcome.Tuples) == 0 || outcome.IsCopy || m.Version() < wire.Version5 {
		return
	}
	outcome.IsCopy = true
	if bytes := keptBytesOf(outcome); bytes > 0 {
		m.ledger.kept[c.Space] += bytes
	}
}

func keptBytesOf(outcome *command.Outcome) uint64 {
	if outcome.IsCopy {
		return uint64(max(0, outcome.RowBytes()-limits.UncountedCopyBytes))
	}
	return uint64(outcome.RowBytes())
}

// leadsToCopy reports whether a record is one that command.AnyCopy may see.
func (m *Machine) leadsToCopy(prefix string, outcome *command.Outcome) bool {
	return m.Version() >= wire.Version5 && (prefix == homePrefix || outcome.IsCopy || outcome.Status == command.Missed)
}

// uncountKept may get a take from before version 5, which was never counted.
func (m *Machine) uncountKept(space uint64, outcome *command.Outcome) {
	if bytes := keptBytesOf(outcome); bytes < m.ledger.kept[space] {
		m.ledger.kept[space] -= bytes
	} else {
		delete(m.ledger.kept, space)
	}
}

func (m *Machine) keptCounters() (counters []base.SpaceCounter) {
	for _, space := range slices.Sorted(maps.Keys(m.ledger.kept)) {
		counters = append(counters, base.SpaceCounter{Space: space, Value: m.ledger.kept[space]})
	}
	return counters
}

func (m *Machine) loadKept(counters []base.SpaceCounter) {
	m.ledger.kept = map[uint64]uint64{}
	for _, counter := range counters {
		m.ledger.kept[counter.Space] = counter.Value
	}
}

// NameKey is the key of a named request's record.
func NameKey(name string) string { return namePrefix + name }

// TuplesOfName returns the mixed batch that such a record keeps. The record may be nil.
func TuplesOfName(record []byte) []byte {
	var named namedRecord
	if record != nil {
		base.Decode(record, &named)
	}
	return named.Outcome.Tuples
}
