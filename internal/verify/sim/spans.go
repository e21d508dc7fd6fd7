package sim

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// spans follows every shard's committed state, to check after each entry that a shard which holds anything of a
// bag is in its home's span. It looks at the replicas themselves, and believes no gateway or catalog.
type spans struct {
	// applied is the highest index that any replica of each shard has applied.
	applied map[uint32]uint64
	// logged has each shard's wide bags by space, as of that entry. A bag may widen before the checker knows of it.
	logged map[uint32]map[uint64][]command.WideBag
	// homes has the span of each wide bag, and parts the shards on which it has a part that has not closed.
	homes map[*knownBag]*command.WideBag
	parts map[*knownBag]map[uint32]bool
	// isRecovering is set while shards may have gone back in time, and have yet to list their parts again.
	isRecovering bool
}

func newSpans() spans {
	return spans{
		applied: map[uint32]uint64{}, logged: map[uint32]map[uint64][]command.WideBag{},
		homes: map[*knownBag]*command.WideBag{}, parts: map[*knownBag]map[uint32]bool{},
	}
}

// checkSpans is given each entry that a replica on v has applied.
func (v *server) checkSpans(shard uint32, index uint64, m *machine.Machine) {
	s, view := v.s, v.node.Cluster().View()
	if index <= s.spans.applied[shard] || m.Failed() {
		return
	}
	s.spans.applied[shard] = index
	s.values.note(shard, s.space, m)
	s.saving.note(shard, m)
	s.checkGates(shard, m)
	s.spans.noteWideBags(shard, m)
	for _, bag := range s.widths.bags {
		if !bag.findHome(view) {
			continue
		}
		if s.noteSpan(bag, s.spans.loggedSpan(bag)); *bag.home != shard {
			s.notePart(bag, shard, m)
		}
		for part := range uint32(s.shape.shards) {
			if span := s.spans.homes[bag]; s.spans.parts[bag][part] && !s.spans.isRecovering && !lists(span, part) {
				s.Failf("shard %d has a part of %v, which its span lacks: %+v", part, decodeAll(bag.signature.Pattern()), span)
			}
		}
	}
}

func (s *spans) noteWideBags(shard uint32, m *machine.Machine) {
	bags := map[uint64][]command.WideBag{}
	for _, space := range m.Spans.WideSpaces() {
		bags[space] = m.Spans.WideBags(space)
	}
	s.logged[shard] = bags
}

// loggedSpan returns the span that a bag had after its home's last entry, or nil.
func (s *spans) loggedSpan(bag *knownBag) *command.WideBag {
	bags := s.logged[*bag.home][bag.space]
	if i := slices.IndexFunc(bags, func(b command.WideBag) bool { return bytes.Equal(b.Signature, bag.signature) }); i >= 0 {
		return &bags[i]
	}
	return nil
}

// findHome reports false for a keyed bag, and while the space is unknown.
func (b *knownBag) findHome(view *topology.View) bool {
	if space, exists := view.SpaceByID(b.space); exists && b.home == nil {
		placement := view.Placement(space)
		if _, err := placement.BagOf(b.signature.Pattern()); err == nil {
			b.home = new(placement.Home(b.signature))
		}
	}
	return b.home != nil
}

func lists(span *command.WideBag, shard uint32) bool {
	return span != nil && slices.ContainsFunc(span.Parts, func(part command.Listed) bool { return part.Shard == shard })
}

func (s *simulation) noteSpan(bag *knownBag, span *command.WideBag) {
	switch before := s.spans.homes[bag]; {
	case before == nil && span != nil:
		s.counts["bags widened"]++
	case before != nil && span == nil && !s.spans.isRecovering:
		s.Failf("%v has become narrow again", decodeAll(bag.signature.Pattern()))
	}
	s.spans.homes[bag] = span
}

func (s *simulation) notePart(bag *knownBag, shard uint32, m *machine.Machine) {
	if s.spans.parts[bag] == nil {
		s.spans.parts[bag] = map[uint32]bool{}
	}
	parts, part := s.spans.parts[bag], m.Spans.Part(bag.space, bag.signature)
	holds := holds(m, store.NewBagKey(bag.space, wire.Waiting, bag.signature))
	switch {
	case part.Epoch != 0 && !part.IsClosed:
		if parts[shard] = true; holds {
			s.counts["entries beside tuples in a part"]++
		}
	case holds:
		s.Failf("shard %d holds tuples of %v outside its span, with the part %+v", shard, decodeAll(bag.signature.Pattern()), part)
	case parts[shard]:
		s.counts["parts closed"]++
		delete(parts, shard)
	}
}

// holds does not ask Machine.IsEmpty, which decides when a part closes.
func holds(m *machine.Machine, bag store.BagKey) bool {
	for claimed := range m.ClaimedBags() {
		if claimed.Plain() == bag && m.Claimed(claimed) > 0 {
			return true
		}
	}
	return m.Live(bag)+m.Live(bag.In(wire.Delayed))+m.Live(bag.In(wire.Parked)) > 0
}
