package machine

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// take removes what the leader picked. With nothing left to remove, a take that
// may wait stays undecided, and the leader tries again.
func (m *Machine) take(c *command.Take, pick *command.Pick) command.Outcome {
	if c.Lease != nil && m.hasMostClaims() {
		return command.Refuse(errcode.New(errcode.Overloaded,
			"shard %d already has %d claims, which is its limit", m.shard, limits.ShardClaims))
	}
	haul, picked := command.Outcome{Status: command.Done}, m.openPick(c.Space, c.Area, c.Pattern, pick, false)
	m.takePicked(&picked, 0, &haul)
	bag := picked.bag
	switch {
	case haul.Count == 0 && c.Patience == command.Once:
		return command.Outcome{Status: command.Missed}
	case haul.Count == 0:
		return command.Outcome{}
	case c.Requeue:
		m.insert(inArea(bag, wire.Waiting), int(haul.Count), haul.Tuples)
		return command.Outcome{Status: command.Done, Count: haul.Count}
	case c.Lease != nil:
		haul.Secret = pick.Secret
		m.addClaims(bag, c.Lease, &haul)
	default:
		m.tallyRemoval(bag, haul.Count)
	}
	return haul
}

// picked is what is left of a leader's pick.
type picked struct {
	*command.Pick
	bag     store.BagKey
	pattern []byte
	// shared is set if several requests take from the pick in turn. They have had the spans before
	// number `span`, and that one's tuples before `next`.
	shared, opened bool
	span           int
	next           uint64
}

func (m *Machine) openPick(space uint64, area wire.Area, pattern []byte, pick *command.Pick, shared bool) picked {
	return picked{Pick: pick, bag: m.bag(space, area, pick.Signature), pattern: pattern, shared: shared}
}

// takePicked moves a pick's tuples to haul: all of them, or if the pick is shared, the next `most`.
// If all are gone, the first request gets the match that the pick names in their place.
func (m *Machine) takePicked(p *picked, most int, haul *command.Outcome) {
	m.comebacks = m.comebacks[:0]
	first := !p.opened
	p.opened = true
	if p.shared {
		m.takeShare(p, most, haul)
	} else {
		haul.Tuples = slices.Grow(haul.Tuples, int(p.Bytes))
		for _, span := range p.Spans {
			m.remove(p.bag, span, haul)
		}
	}
	if haul.Count > 0 || !first {
		return
	}
	if seq, ok := m.firstMatch(p.bag, m.target(p.bag.Space(), p.pattern).pattern, p.From); ok {
		m.remove(p.bag, command.Span{First: seq, End: seq + 1}, haul)
	}
}

func (m *Machine) takeShare(p *picked, most int, haul *command.Outcome) {
	for p.span < len(p.Spans) && int(haul.Count) < most {
		span := p.Spans[p.span]
		first, end, count, _ := m.store.Span(p.bag, max(span.First, p.next), most-int(haul.Count), math.MaxInt32)
		p.next = span.End
		if count > 0 && first < span.End {
			p.next = min(end, span.End)
			m.remove(p.bag, command.Span{First: first, End: p.next}, haul)
		}
		if p.next == span.End {
			p.span, p.next = p.span+1, 0
		}
	}
}

// firstMatch searches without a budget, so that all replicas find the same tuple.
func (m *Machine) firstMatch(bag store.BagKey, pattern *tuple.Pattern, from uint64) (seq uint64, found bool) {
	budget := math.MaxInt
	m.store.Find(bag, pattern, from, &budget, func(at uint64, _ []byte) bool {
		seq, found = at, true
		return false
	})
	return seq, found
}

// remove moves a span's tuples, and the notes on them, to haul.
func (m *Machine) remove(bag store.BagKey, span command.Span, haul *command.Outcome) {
	m.unbeaten.update.Pattern = nil
	m.visitNotes(bag, span, haul, func(key string) { m.deleteNote(bag, key) })
	var count int
	haul.Tuples, count = m.store.Remove(bag, span.First, span.End, haul.Tuples)
	if times := m.returned.remove(bag, span); times > 0 {
		m.comebacks = append(m.comebacks, comeback{haul.Count, haul.Count + uint64(count), times})
	}
	haul.Count += uint64(count)
}

// Copy adds a span's tuples, and the notes on them, to page.
func (m *Machine) Copy(bag store.BagKey, span command.Span, page *command.Outcome) {
	m.visitNotes(bag, span, page, func(string) {})
	var count int
	page.Tuples, count = m.store.Read(bag, span.First, span.End, page.Tuples)
	page.Count += uint64(count)
}

func inArea(bag store.BagKey, area wire.Area) store.BagKey {
	return store.NewBagKey(bag.Space(), area, bag.Signature())
}
