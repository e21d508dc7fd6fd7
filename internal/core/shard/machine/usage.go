package machine

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// SizeOf measures a space's tuples on this shard, be they waiting, delayed, claimed or parked, its saves and its pieces of values.
func (m *Machine) SizeOf(space uint64) command.Size {
	stored := m.store.Usage(space)
	values := m.ValueBytes(space) + m.ValueBytes(command.StateSpace(space))
	return command.Size{Space: space, Bytes: stored.Bytes + int64(m.claims.totalIn(space).tupleBytes) + int64(values), IsPartial: stored.IsPartial}
}

// Spaces returns, in order, those that have tuples, claims or pieces here.
func (m *Machine) Spaces() []uint64 {
	spaces := m.store.Spaces()
	for space := range m.pieces.bytes {
		if space = command.OwnSpace(space); !m.Dropped(space) {
			spaces = append(spaces, space)
		}
	}
	for space, claims := range m.claims.spaces {
		if claims.count > 0 {
			spaces = append(spaces, space)
		}
	}
	slices.Sort(spaces)
	return slices.Compact(spaces)
}

// SpacesWithValues is Spaces, followed by those of large states that have pieces here.
func (m *Machine) SpacesWithValues() []uint64 {
	states := slices.DeleteFunc(slices.Sorted(maps.Keys(m.pieces.bytes)), func(space uint64) bool { return !command.IsStateSpace(space) })
	return append(m.Spaces(), states...)
}

// reachVersion counts all tuples anew at version 4, since no earlier checkpoint has their size.
func (m *Machine) reachVersion(c *command.Version) {
	if m.ledger.version < wire.Version4 && c.Number >= wire.Version4 {
		m.loadUsage(nil)
	}
	reaches5 := m.ledger.version < wire.Version5 && c.Number >= wire.Version5
	reaches6 := m.ledger.version < wire.Version6 && c.Number >= wire.Version6
	if m.ledger.version = max(m.ledger.version, c.Number); reaches5 {
		m.noteEarlierClaims()
	}
	if c.Number >= wire.Version6 {
		m.freeAllReports()
	}
	if reaches6 {
		m.inheritStages()
	}
}

func (m *Machine) usageRecords() (records []usageRecord) {
	if m.Version() < wire.Version4 {
		return nil
	}
	for _, space := range m.store.Spaces() {
		u := m.store.Usage(space)
		records = append(records, usageRecord{space, u.Bytes, u.IsPartial, string(u.Bag), u.From, u.End})
	}
	return records
}

func (m *Machine) loadUsage(records []usageRecord) {
	for _, space := range m.store.Spaces() {
		m.store.SetUsage(space, store.Usage{IsPartial: true})
	}
	for _, r := range records {
		m.store.SetUsage(r.Space, store.Usage{Bytes: r.Bytes, IsPartial: r.IsPartial, Bag: store.BagKey(r.Bag), From: r.From, End: r.End})
	}
}

// PostedBytes is the size of a space's messages in the outbox for a shard, after a position.
func (m *Machine) PostedBytes(shard uint32, space, after uint64) (bytes int64) {
	box := m.outbox(shard)
	messages := box.messages[min(after-min(after, box.delivered), uint64(len(box.messages))):]
	for i := range messages {
		if message := &messages[i].Message; message.Space == space {
			bytes += int64(message.Size())
		}
	}
	return bytes
}
