package store

import (
	"maps"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// model is what a Shard should be, written in the plainest way.
type model struct {
	appended uint64
	bags     map[BagKey]modelBag
	records  map[modelRecord]string
	// bulk has the bulk records, with "" for those that have gone.
	bulk map[modelRecord]string
}

type modelBag struct {
	tail   uint64
	tuples []numbered
}

type numbered struct {
	seq   uint64
	tuple string
}

type modelRecord struct {
	space uint64
	key   string
}

func newModel() *model {
	return &model{bags: map[BagKey]modelBag{}, records: map[modelRecord]string{}, bulk: map[modelRecord]string{}}
}

func (m *model) clone() *model {
	c := &model{appended: m.appended, bags: map[BagKey]modelBag{}, records: maps.Clone(m.records), bulk: maps.Clone(m.bulk)}
	for k, b := range m.bags {
		c.bags[k] = modelBag{b.tail, slices.Clone(b.tuples)}
	}
	return c
}

func (m *model) info(k BagKey) BagInfo {
	if b, exists := m.bags[k]; exists {
		return BagInfo{Live: uint64(len(b.tuples)), Tail: b.tail}
	}
	return BagInfo{Tail: m.appended + 1}
}

func (m *model) append(k BagKey, tuples [][]byte) (first uint64) {
	first = m.info(k).Tail
	b := m.bags[k]
	for i, t := range tuples {
		b.tuples = append(b.tuples, numbered{first + uint64(i), string(t)})
	}
	b.tail = first + uint64(len(tuples))
	m.bags[k] = b
	m.appended += uint64(len(tuples))
	return first
}

func (m *model) position(k BagKey, seq uint64) int {
	tuples := m.bags[k].tuples
	return sort.Search(len(tuples), func(i int) bool { return tuples[i].seq >= seq })
}

func (m *model) from(k BagKey, seq uint64) []numbered { return m.bags[k].tuples[m.position(k, seq):] }

func (m *model) span(k BagKey, from uint64, maxCount, maxBytes int) (first, end uint64, count, bytes int) {
	first, end = m.info(k).Tail, m.info(k).Tail
	for _, t := range m.from(k, from) {
		if count == 0 {
			first = t.seq
		} else if count == maxCount || bytes+len(t.tuple) > maxBytes {
			break
		}
		end, count, bytes = t.seq+1, count+1, bytes+len(t.tuple)
	}
	return first, end, count, bytes
}

func (m *model) collect(k BagKey, from, end uint64, remove bool) (out []byte, count int) {
	b, i, j := m.bags[k], m.position(k, from), m.position(k, end)
	for _, t := range b.tuples[i:j] {
		out = append(out, t.tuple...)
	}
	if remove && j > i {
		b.tuples = slices.Delete(b.tuples, i, j)
		m.bags[k] = b
		if len(b.tuples) == 0 {
			delete(m.bags, k)
		}
	}
	return out, j - i
}

func (m *model) matches(k BagKey, p *tuple.Pattern, from, end uint64) (found []numbered) {
	for _, t := range m.from(k, from) {
		if t.seq < end && p.Matches([]byte(t.tuple)) {
			found = append(found, t)
		}
	}
	return found
}

func (m *model) keys() []BagKey { return slices.Sorted(maps.Keys(m.bags)) }

func (m *model) nextBag(space uint64, area wire.Area, p *tuple.Pattern, after BagKey) BagKey {
	for _, k := range m.keys() {
		if k > after && k.Space() == space && k.Area() == area && (p == nil || p.Admits(k.Signature())) {
			return k
		}
	}
	return ""
}

func (m *model) spaces() (ids []uint64) {
	for _, k := range m.keys() {
		ids = append(ids, k.Space())
	}
	return slices.Compact(ids)
}

func (m *model) drop(space uint64) {
	maps.DeleteFunc(m.bags, func(k BagKey, _ modelBag) bool { return k.Space() == space })
	maps.DeleteFunc(m.records, func(r modelRecord, _ string) bool { return r.space == space })
	for r := range m.bulk {
		if r.space == space {
			m.bulk[r] = ""
		}
	}
}
