package machine

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// SizeOf measures a space's tuples on this shard, be they waiting, delayed, claimed or parked, its saves and its pieces of values.
func (m *Machine) SizeOf(space uint64) command.Size {
	stored := m.store.Usage(space)
	values := m.ValueBytes(space) + m.ValueBytes(command.StateSpace(space))
	return command.Size{Space: space, Bytes: stored.Bytes + int64(m.claims.totalIn(space).tupleBytes) + int64(values), IsPartial: stored.IsPartial}
}

// Sizes measures each of Spaces.
func (m *Machine) Sizes() (sizes command.Sizes) {
	for _, space := range m.Spaces() {
		sizes = append(sizes, m.SizeOf(space))
	}
	return sizes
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
	if m.LogVersion < wire.Version4 && c.Number >= wire.Version4 {
		m.loadUsage(nil)
	}
	reaches5 := m.LogVersion < wire.Version5 && c.Number >= wire.Version5
	reaches6 := m.LogVersion < wire.Version6 && c.Number >= wire.Version6
	if m.LogVersion = max(m.LogVersion, c.Number); reaches5 {
		m.noteEarlierClaims()
	}
	if c.Number >= wire.Version6 {
		m.Groups.FreeAllReports()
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

// BagVersion returns the version of a bag with all its priorities, or zero for "". An insert raises
// a tail for good, even if its bag was empty, and between inserts the tuples only become fewer.
func (m *Machine) BagVersion(bag store.BagKey) (version command.BagVersion) {
	if bag == "" {
		return version
	}
	version.Tail = m.Outboxes.LastLoss()
	for part := range m.EachPriority(bag) {
		info := m.store.Bag(part)
		version = command.BagVersion{Tail: version.Tail + info.Tail, Live: version.Live + info.Live}
	}
	return version
}

// Size counts a bag's tuples on this shard, but for the parked ones.
func (m *Machine) Size(bag store.BagKey) (count uint64) {
	for bag := range m.EachPriority(bag) {
		count += m.store.Bag(bag).Live
		if m.Delays.HasDelayed(bag.Space()) {
			count += m.store.Bag(bag.In(wire.Delayed)).Live
		}
		if claimed := m.claims.bag(bag); claimed != nil {
			count += uint64(claimed.count)
		}
	}
	return count
}

// IsEmpty reports whether this shard has none of a bag's tuples, be they waiting, delayed, claimed or parked.
func (m *Machine) IsEmpty(bag store.BagKey) bool {
	return m.Size(bag) == 0 && m.Live(bag.In(wire.Parked)) == 0
}

// HasDrained reports whether this shard holds none of a bag's tuples, and has no message on its way that a wait for
// them or their move would ask about. Any message without jobs may be a move's.
func (m *Machine) HasDrained(bag store.BagKey) bool {
	if !m.IsEmpty(bag) {
		return false
	}
	pattern := tuple.MustParsePattern(bag.Signature().Pattern())
	return !m.Outboxes.MayBeAwaited(bag.Space(), pattern) && !m.Groups.HoldsReportOf(bag.Space(), pattern)
}

// showsJobs reports whether a bag has jobs that are claimed, finished, parked or to be tried again.
func (m *Machine) showsJobs(bag store.BagKey) bool {
	return m.Claimed(bag) > 0 || m.Tallies.FinishedIn(bag) > 0 || m.Live(bag.In(wire.Parked)) > 0 || m.HasRetries(bag)
}

// noteEarlierClaims goes in order, so that all replicas have the same marks in their ledgers.
func (m *Machine) noteEarlierClaims() {
	var bags []store.BagKey
	for bag := range m.ClaimedBags() {
		if m.Claimed(bag.Plain()) > 0 {
			bags = append(bags, bag)
		}
	}
	for bag := range m.Tallies.Finished() {
		bags = append(bags, bag)
	}
	slices.Sort(bags)
	for _, bag := range bags {
		m.Caps.NoteClaimed(bag)
	}
}
