package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A delayed tuple waits in the Delayed area, and each run of them has a timer. Timers are tuples of
// the Timers area whose first field is the time at which they are due. So the store keeps them in
// order of time, and on disk when they are many.
//
// The machine has no clock. A new timer therefore holds only its delay, and the time 0. The next
// Promote starts it, and a later one moves its tuples to the waiting area, as an out would store them.

const (
	// timerStep is how finely times are kept, in milliseconds. The timers of one step share a bag.
	timerStep = 20
	// A timer costs as much of a Promote's budget as timerCost tuples, and bytesPerCost bytes as much as one.
	timerCost, bytesPerCost = 8, 64
)

// timer says when the tuples of a span fall due. Some of them may have been cancelled.
type timer struct {
	due, delay uint64
	bag        store.BagKey
	span       command.Span
	// comebacks is set for jobs that are to be served ahead of their bag. See returnedSpan.
	comebacks uint8
}

func (t *timer) fields() []tuple.Field {
	number := func(n uint64) tuple.Field { return tuple.Field{Kind: tuple.Int, Bits: n} }
	return []tuple.Field{
		number(t.due), number(t.delay), {Kind: tuple.Bytes, Data: []byte(t.bag)},
		number(t.span.First), number(t.span.End), number(uint64(t.comebacks)),
	}
}

// timersAt returns the bag of the timers that are due at one time.
func timersAt(space, due uint64) store.BagKey {
	return store.NewBagKey(space, wire.Timers, tuple.AppendSignature(nil, (&timer{due: due}).fields()))
}

func (m *Machine) putTimer(t *timer) {
	m.store.Append(timersAt(t.bag.Space(), t.due), 1, tuple.AppendFields(nil, t.fields()))
	m.ledger.timers[t.bag.Space()]++
}

// firstTimer returns the oldest timer of a bag, and its number there.
func (m *Machine) firstTimer(timers store.BagKey) (t timer, seq uint64, ok bool) {
	seq, end, count, _ := m.store.Span(timers, 0, 1, 0)
	encoded, _ := m.store.Read(timers, seq, end, nil)
	if count == 0 || len(encoded) == 0 {
		return t, 0, false
	}
	f := tuple.Fields(encoded, nil)
	return timer{f[0].Bits, f[1].Bits, store.BagKey(f[2].Data), command.Span{First: f[3].Bits, End: f[4].Bits}, uint8(f[5].Bits)}, seq, true
}

func (m *Machine) deleteTimer(timers store.BagKey, seq uint64) {
	m.store.Remove(timers, seq, seq+1, nil)
	subtract(m.ledger.timers, timers.Space(), 1)
}

// insertDelayed stores tuples that are to appear in a waiting bag later. It returns where they are until then.
func (m *Machine) insertDelayed(bag store.BagKey, count int, batch []byte, millis uint64, comebacks uint8) (store.BagKey, uint64) {
	bag = bag.In(wire.Delayed)
	first := m.insert(bag, count, batch)
	m.ledger.delayed[bag.Space()] += uint64(count)
	m.putTimer(&timer{delay: millis, bag: bag, span: command.Span{First: first, End: first + uint64(count)}, comebacks: comebacks})
	return bag, first
}

// HasDelayed reports whether a space has a delayed tuple here.
func (m *Machine) HasDelayed(space uint64) bool { return m.ledger.delayed[space] > 0 }

// TimedSpaces returns, in order, the spaces that have a timer.
func (m *Machine) TimedSpaces() []uint64 {
	if len(m.ledger.timers) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(m.ledger.timers))
}

// NextDue is the time from which a Promote has work in a space that has a timer. Timers whose
// tuples have all been cancelled are due at once.
func (m *Machine) NextDue(space uint64) uint64 {
	timers, ok := m.store.NextBag(space, wire.Timers, nil, "")
	if !ok || !m.HasDelayed(space) {
		return 0
	}
	return dueOf(timers)
}

// BudgetToStart is the least with which a Promote starts all of a space's new timers.
func (m *Machine) BudgetToStart(space uint64) uint32 {
	return uint32(m.Live(timersAt(space, 0)) * timerCost)
}

func dueOf(timers store.BagKey) uint64 { return tuple.FieldAt(timers.Signature().Pattern(), 0).Bits }

// Time is that of the latest Promote.
func (m *Machine) Time() command.ShardTime { return m.ledger.time }

func (m *Machine) promote(c *command.Promote) {
	m.ledger.time = c.At
	if m.OnTime != nil {
		m.OnTime()
	}
	m.startTimers(c)
	for budget := int(c.Budget); budget > 0; budget -= timerCost {
		timers, t, seq, ok := m.dueTimer(c)
		if !ok {
			return
		}
		cost, ended := m.moveDue(&t, budget)
		if ended {
			m.deleteTimer(timers, seq)
		}
		budget -= cost
	}
}

// startTimers gives new timers their times, and joins those that follow each other.
func (m *Machine) startTimers(c *command.Promote) {
	var joined timer
	unstarted := timersAt(c.Space, 0)
	for budget := int(cmp.Or(c.Budget, m.BudgetToStart(c.Space))); budget > 0; budget -= timerCost {
		t, seq, ok := m.firstTimer(unstarted)
		if !ok {
			break
		}
		m.deleteTimer(unstarted, seq)
		t.due = ((c.At.Now+t.delay)/timerStep + 1) * timerStep
		if t.due == joined.due && t.bag == joined.bag && t.span.First == joined.span.End && t.comebacks == joined.comebacks {
			joined.span.End = t.span.End
			continue
		}
		if joined.due != 0 {
			m.putTimer(&joined)
		}
		joined = t
	}
	if joined.due != 0 {
		m.putTimer(&joined)
	}
}

// dueTimer returns the first started timer if it is due, with its bag and its number there.
func (m *Machine) dueTimer(c *command.Promote) (timers store.BagKey, t timer, seq uint64, ok bool) {
	timers, ok = m.store.NextBag(c.Space, wire.Timers, nil, timersAt(c.Space, 0))
	if !ok || dueOf(timers) > c.At.Now && m.HasDelayed(c.Space) {
		return "", t, 0, false
	}
	t, seq, ok = m.firstTimer(timers)
	return timers, t, seq, ok
}

// dueSpan returns as many of a timer's remaining tuples as a budget allows, and whether those are its last.
func (m *Machine) dueSpan(t *timer, budget int) (span command.Span, last bool) {
	first, end, count, _ := m.store.Span(t.bag, t.span.First, min(budget, int(t.span.End-t.span.First)), budget*bytesPerCost)
	return command.Span{First: first, End: min(end, t.span.End)}, count == 0 || end >= t.span.End
}

// moveDue makes some of a timer's tuples wait, with their notes.
func (m *Machine) moveDue(t *timer, budget int) (cost int, ended bool) {
	span, ended := m.dueSpan(t, budget)
	var haul command.Outcome
	m.remove(t.bag, span, &haul)
	if haul.Count == 0 {
		return 0, ended
	}
	bag := t.bag.In(wire.Waiting)
	first := m.insertHaul(bag, &haul)
	if t.comebacks > 0 {
		m.returned.add(bag, returnedSpan{first, first + haul.Count, t.comebacks})
	}
	return max(int(haul.Count), len(haul.Tuples)/bytesPerCost), ended
}

// insertHaul stores tuples that were removed from another bag, with their notes.
func (m *Machine) insertHaul(bag store.BagKey, haul *command.Outcome) (first uint64) {
	first = m.insert(bag, int(haul.Count), haul.Tuples)
	for _, note := range haul.Notes {
		seq := first + uint64(note.Index)
		note.Index = 0
		m.putNote(bag, seq, note)
	}
	return first
}

func (m *Machine) dropDelays(space uint64) {
	delete(m.ledger.delayed, space)
	delete(m.ledger.timers, space)
}
