package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/caps"
	"github.com/shardline/shardline/internal/core/shard/stages"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// This file feeds package stages. Marks are stored from version 6 on. Before that, a replica
// makes them from what earlier releases keep, each time that it opens and when it reaches that version.

// Stages returns the marks, for reading.
func (m *Machine) Stages() *stages.Marks { return m.stages }

// Past says whether a pattern has had a job that is no longer waiting on this shard.
func (m *Machine) Past(space uint64, pattern *tuple.Pattern) uint8 {
	past := m.stages.Past(space, pattern)
	switch {
	case past == wire.PastSome || pattern.Selective() && slices.Contains(m.ledger.claimingPatterns, stages.HashPattern(space, pattern)):
		return wire.PastSome
	case m.Tallies.IsUntallied(base.NoSpace) && space < firstClockSpace:
		return wire.PastUnknown
	default:
		return past
	}
}

// firstClockSpace is above the ID of every space from before version 3, and below that of every later one.
const firstClockSpace = 1 << 32

// noteLeaving marks a bag that has just lost a tuple, so that a wait can tell that it has had one.
func (m *Machine) noteLeaving(bag store.BagKey) {
	if bag.Area() != wire.Loading {
		m.stages.NoteBag(bag)
	}
}

// noteMatched does the same for a pattern that has just taken or claimed a tuple of a bag.
func (m *Machine) noteMatched(bag store.BagKey, pattern []byte, by stages.Witness) {
	if space := bag.Space(); bag.Area() != wire.Loading && m.stages.HasRoom(space, by) {
		m.stages.NotePattern(space, m.Target(space, pattern).Pattern, by)
	}
}

func (m *Machine) noteStage(c *command.NoteStage, _ *command.Decision) command.Outcome {
	if m.Dropped(c.Space) {
		return command.SpaceDropped()
	}
	if err := m.stages.Link(c.Space, c.Pattern, c.After); err != nil {
		return command.Refuse(err)
	}
	if c.HasBegun {
		m.stages.NotePattern(c.Space, m.Target(c.Space, c.Pattern).Pattern, stages.ByWait)
	}
	return command.Outcome{Status: command.Done}
}

// LoadMarkers is the signature of the tuples that mark unfinished loads. See wire.Loading.
var LoadMarkers = tuple.AppendSignature(nil, []tuple.Field{{Kind: tuple.String, Data: []byte("loading")}, {Kind: tuple.String}, {Kind: tuple.String}})

var anyLoadMarker = tuple.MustParsePattern(LoadMarkers.Pattern())

// HasOpenJobs reports whether a space has a tuple here that is not parked, an unfinished load, or a message on its way from here.
func (m *Machine) HasOpenJobs(space uint64) bool {
	if m.claims.totalIn(space).count > 0 || m.Delays.HasDelayed(space) {
		return true
	}
	for priority := range uint8(limits.Priority + 1) {
		if _, found := m.store.NextBag(space, wire.Waiting.At(priority), nil, ""); found {
			return true
		}
	}
	_, isLoading := m.store.NextBag(space, wire.Loading, anyLoadMarker, "")
	return isLoading || slices.ContainsFunc(m.Outboxes.Destinations(), func(shard uint32) bool { return m.Outboxes.PostedBytes(shard, space, 0) > 0 })
}

func (m *Machine) saveStages() {
	if m.Version() >= wire.Version6 {
		m.stages.Save()
	}
}

func (m *Machine) loadStages() {
	if m.Version() >= wire.Version6 {
		m.stages = stages.Open(m.store)
	} else {
		m.inheritStages()
	}
}

// inheritStages starts the marks afresh from the state of an earlier version. It goes in order, so that all replicas agree.
func (m *Machine) inheritStages() {
	m.stages = stages.Open(m.store)
	bags := slices.Collect(m.ClaimedBags())
	bags = append(bags, m.Tallies.Keys()...)
	slices.Sort(bags)
	for _, bag := range bags {
		m.stages.NoteBag(bag)
		if m.Tallies.MayHaveLostRemovals() {
			m.stages.NoteLoss(bag.Space())
		}
	}
	for _, family := range m.Caps.ClaimedBagMarks() {
		m.stages.NoteHashes(family.Space, family.Shape, family.Hashes, len(family.Hashes) < caps.MarkedBags)
	}
	for space := range m.Tallies.AllUntallied() {
		if space != base.NoSpace && !m.Dropped(space) {
			m.stages.NoteLoss(space)
		}
	}
}

// claimingPatterns is how many hashes of narrow patterns versions 3 to 5 keep. The oldest makes room.
const claimingPatterns = 1024

// noteClaimingPattern keeps that list for the nodes of release 0.5, until the shard has version 6.
func (m *Machine) noteClaimingPattern(space uint64, encoded []byte) {
	if m.Version() < wire.Version3 || m.Version() >= wire.Version6 {
		return
	}
	hashes, pattern := m.ledger.claimingPatterns, m.Target(space, encoded).Pattern
	if hash := stages.HashPattern(space, pattern); pattern.Selective() && !slices.Contains(hashes, hash) {
		m.ledger.claimingPatterns = append(hashes[max(len(hashes)+1-claimingPatterns, 0):], hash)
	}
}
