package machine

import (
	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An update, and a move within a space, replace tuples: to their users these stay, but they get another place
// in the order of a scan. A view hides that from its scan. The ledger counts replacements from version 3 on,
// so that a leader can tell whether a scan may go on without a view.

// shapeBucket is for the patterns that several signatures can match. shape is an arity, and then the types, or at most the first if a pattern leaves some open.
func shapeBucket(space uint64, shape []byte) bagBucket {
	return bagBucket{space, bagBuckets + uint16(xxhash.Sum64(shape)%bagBuckets)}
}

// nameBucket is for the patterns that give their first field, whose key is first, but leave a type open.
func nameBucket(space uint64, arity int, first []byte) bagBucket {
	return bagBucket{space, 2*bagBuckets + uint16((xxhash.Sum64(first)+uint64(arity))%bagBuckets)}
}

func shapeOf(pattern *tuple.Pattern) []byte {
	shape := []byte{byte(len(pattern.Fields))}
	for i := range pattern.Fields {
		if pattern.Fields[i].Kind == tuple.Any {
			return shape[:min(len(shape), 2)]
		}
		shape = append(shape, byte(pattern.Fields[i].Kind))
	}
	return shape
}

// removeReplaced removes the match of an update, and appends it to scratch. It returns its note, if it has one.
func (m *Machine) removeReplaced(bag store.BagKey, seq uint64, pattern, scratch []byte) []wire.Note {
	m.comebacks, m.replacedBy = m.comebacks[:0], pattern
	removed := command.Outcome{Tuples: scratch}
	m.remove(bag, command.Span{First: seq, End: seq + 1}, &removed)
	m.replacedBy = nil
	return removed.Notes
}

// removing comes just before a span's tuples leave their bag.
func (m *Machine) removing(bag store.BagKey, span command.Span) {
	replacedBy := m.replacedBy
	if m.caps.isDropping && m.Version() >= wire.Version5 { // A view hides the newcomers that have pushed them out.
		replacedBy = bag.Signature().Pattern()
	}
	if replacedBy != nil && m.Version() >= wire.Version3 {
		m.noteReplacement(bag, replacedBy)
	}
	if replacedBy != nil {
		m.Views.Replacing(bag, span)
	}
	m.unrank(bag, span)
	m.noteRelocating(bag, span)
	if m.OnRemove != nil {
		m.OnRemove(bag, span, m.replacedBy != nil || m.caps.isDropping)
	}
}

func (m *Machine) countInBuckets(bag store.BagKey, times uint64) {
	space, shape := bag.Space(), bag.Signature().Shape()
	for _, bucket := range [...]bagBucket{
		signatureBucket(bag), shapeBucket(space, shape), shapeBucket(space, shape[:1]), shapeBucket(space, shape[:2]),
		nameBucket(space, int(shape[0]), bag.Signature().First()),
	} {
		m.ledger.replacements.set(bucket, m.ledger.replacements.get(bucket)+times)
	}
}

// NoReplacements is what Replacements returns until it first grows.
const NoReplacements = 1

// Replacements returns a number that grows whenever a match of a pattern is replaced, and at some other times.
// It is zero while the shard does not count them.
func (m *Machine) Replacements(space uint64, area wire.Area, pattern *tuple.Pattern) uint64 {
	switch {
	case area != wire.Waiting:
		return NoReplacements
	case m.Version() < wire.Version3:
		return 0
	}
	// Each of these buckets counts every unlisted replacement of a match, so the least of them grows with those too.
	buckets := &m.ledger.replacements
	unlisted := buckets.get(shapeBucket(space, shapeOf(pattern)))
	if first := &pattern.Fields[0]; !first.Wild {
		unlisted = min(unlisted, buckets.get(nameBucket(space, len(pattern.Fields), first.AppendKey(nil))))
	}
	if bag := store.OnlyBag(space, area, pattern); bag != "" {
		unlisted = min(unlisted, buckets.get(signatureBucket(bag)))
	}
	return NoReplacements + m.ledger.replacers.overlapping(space, pattern) + unlisted
}

// OpenView begins a view at this instant, unless it is open.
func (m *Machine) OpenView(name command.ViewName, isLogged bool) {
	m.Views.Open(name, m.Replacements(name.Space, name.Area, tuple.MustParsePattern([]byte(name.Pattern))), isLogged)
}

func (m *Machine) dropReplacements(space uint64) {
	m.ledger.replacements.dropSpace(space)
	m.ledger.replacers.dropSpace(space)
}
