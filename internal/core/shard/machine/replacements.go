package machine

import (
	"maps"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An update, and a move within a space, replace tuples: to their users these stay, but they get another place
// in the order of a scan. A leader hides that from its scans. The ledger counts replacements from version 3 on,
// so that a later leader can tell whether a scan may go on without that help.

// shapeBucket is for the patterns that several signatures can match. shape is an arity, and then the types unless a pattern leaves some open.
func shapeBucket(space uint64, shape []byte) bagBucket {
	return bagBucket{space, bagBuckets + uint16(xxhash.Sum64(shape)%bagBuckets)}
}

func shapeOf(pattern *tuple.Pattern) []byte {
	shape := []byte{byte(len(pattern.Fields))}
	for i := range pattern.Fields {
		if pattern.Fields[i].Kind == tuple.Any {
			return shape[:1]
		}
		shape = append(shape, byte(pattern.Fields[i].Kind))
	}
	return shape
}

// removeReplaced removes the match of an update, and appends it to scratch.
func (m *Machine) removeReplaced(bag store.BagKey, seq uint64, scratch []byte) {
	m.comebacks, m.isReplacing = m.comebacks[:0], true
	m.remove(bag, command.Span{First: seq, End: seq + 1}, &command.Outcome{Tuples: scratch})
	m.isReplacing = false
}

// removing comes just before a span's tuples leave their bag.
func (m *Machine) removing(bag store.BagKey, span command.Span) {
	if m.isReplacing && m.Version() >= wire.Version3 {
		m.ledger.replacements[signatureBucket(bag)]++
		shape := bag.Signature().Shape()
		m.ledger.replacements[shapeBucket(bag.Space(), shape)]++
		m.ledger.replacements[shapeBucket(bag.Space(), shape[:1])]++
	}
	if m.OnRemove != nil {
		m.OnRemove(bag, span, m.isReplacing)
	}
}

// Replacements returns a number that grows whenever a match of a pattern is replaced, and at some other times.
// It is zero while the shard does not count them.
func (m *Machine) Replacements(space uint64, area wire.Area, pattern *tuple.Pattern) uint64 {
	switch bag := store.OnlyBag(space, area, pattern); {
	case area != wire.Waiting:
		return 1
	case m.Version() < wire.Version3:
		return 0
	case bag != "":
		return 1 + m.ledger.replacements[signatureBucket(bag)]
	default:
		return 1 + m.ledger.replacements[shapeBucket(space, shapeOf(pattern))]
	}
}

func (m *Machine) dropReplacements(space uint64) {
	maps.DeleteFunc(m.ledger.replacements, func(bucket bagBucket, _ uint64) bool { return bucket.space == space })
}
