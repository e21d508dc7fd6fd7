package delays

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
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

// State counts a shard's delayed tuples and their timers, which are all in the store.
type State struct {
	wiring

	// OnTime, if set, is called when a Promote is applied.
	OnTime func()

	// delayed and timers are by space.
	delayed, timers map[uint64]uint64
	time            command.ShardTime
}

// timer says when the tuples of a span fall due. Some of them may have been cancelled.
type timer struct {
	due, delay uint64
	bag        store.BagKey
	span       command.Span
	// comebacks is set for jobs that are to be served ahead of their bag. See package returned.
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

func (st *State) putTimer(t *timer) {
	st.Store.Append(timersAt(t.bag.Space(), t.due), 1, tuple.AppendFields(nil, t.fields()))
	st.timers[t.bag.Space()]++
}

// firstTimer returns the oldest timer of a bag, and its number there.
func (st *State) firstTimer(timers store.BagKey) (t timer, seq uint64, ok bool) {
	seq, end, count, _ := st.Store.Span(timers, 0, 1, 0)
	encoded, _ := st.Store.Read(timers, seq, end, nil)
	if count == 0 || len(encoded) == 0 {
		return t, 0, false
	}
	f := tuple.Fields(encoded, nil)
	return timer{f[0].Bits, f[1].Bits, store.BagKey(f[2].Data), command.Span{First: f[3].Bits, End: f[4].Bits}, uint8(f[5].Bits)}, seq, true
}

func (st *State) deleteTimer(timers store.BagKey, seq uint64) {
	st.Store.Remove(timers, seq, seq+1, nil)
	base.Subtract(st.timers, timers.Space(), 1)
}

// Insert stores tuples that are to appear in a waiting bag later. It returns where they are until then.
func (st *State) Insert(bag store.BagKey, count int, batch []byte, millis uint64, comebacks uint8) (store.BagKey, uint64) {
	bag = bag.In(wire.Delayed)
	first := st.kernel.Insert(bag, count, batch)
	st.delayed[bag.Space()] += uint64(count)
	st.putTimer(&timer{delay: millis, bag: bag, span: command.Span{First: first, End: first + uint64(count)}, comebacks: comebacks})
	return bag, first
}

// HasDelayed reports whether a space has a delayed tuple here.
func (st *State) HasDelayed(space uint64) bool { return st.delayed[space] > 0 }

// TimedSpaces returns, in order, the spaces that have a timer.
func (st *State) TimedSpaces() []uint64 {
	if len(st.timers) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(st.timers))
}

// NextDue is the time from which a Promote has work in a space that has a timer. Timers whose
// tuples have all been cancelled are due at once.
func (st *State) NextDue(space uint64) uint64 {
	timers, ok := st.Store.NextBag(space, wire.Timers, nil, "")
	if !ok || !st.HasDelayed(space) {
		return 0
	}
	return dueOf(timers)
}

// BudgetToStart is the least with which a Promote starts all of a space's new timers.
func (st *State) BudgetToStart(space uint64) uint32 {
	return uint32(st.Live(timersAt(space, 0)) * timerCost)
}

func dueOf(timers store.BagKey) uint64 { return tuple.FieldAt(timers.Signature().Pattern(), 0).Bits }

// Time is that of the latest Promote.
func (st *State) Time() command.ShardTime { return st.time }

// Promote starts new timers, and moves the tuples that are due to their waiting bags.
func (st *State) Promote(c *command.Promote) {
	st.time = c.At
	if st.OnTime != nil {
		st.OnTime()
	}
	st.startTimers(c)
	for budget := int(c.Budget); budget > 0; budget -= timerCost {
		timers, t, seq, ok := st.dueTimer(c)
		if !ok {
			return
		}
		cost, ended := st.moveDue(&t, budget)
		if ended {
			st.deleteTimer(timers, seq)
		}
		budget -= cost
	}
}

// startTimers gives new timers their times, and joins those that follow each other.
func (st *State) startTimers(c *command.Promote) {
	var joined timer
	unstarted := timersAt(c.Space, 0)
	for budget := int(cmp.Or(c.Budget, st.BudgetToStart(c.Space))); budget > 0; budget -= timerCost {
		t, seq, ok := st.firstTimer(unstarted)
		if !ok {
			break
		}
		st.deleteTimer(unstarted, seq)
		t.due = ((c.At.Now+t.delay)/timerStep + 1) * timerStep
		if t.due == joined.due && t.bag == joined.bag && t.span.First == joined.span.End && t.comebacks == joined.comebacks {
			joined.span.End = t.span.End
			continue
		}
		if joined.due != 0 {
			st.putTimer(&joined)
		}
		joined = t
	}
	if joined.due != 0 {
		st.putTimer(&joined)
	}
}

// dueTimer returns the first started timer if it is due, with its bag and its number there.
func (st *State) dueTimer(c *command.Promote) (timers store.BagKey, t timer, seq uint64, ok bool) {
	timers, ok = st.Store.NextBag(c.Space, wire.Timers, nil, timersAt(c.Space, 0))
	if !ok || dueOf(timers) > c.At.Now && st.HasDelayed(c.Space) {
		return "", t, 0, false
	}
	t, seq, ok = st.firstTimer(timers)
	return timers, t, seq, ok
}

// dueSpan returns as many of a timer's remaining tuples as a budget allows, and whether those are its last.
func (st *State) dueSpan(t *timer, budget int) (span command.Span, last bool) {
	first, end, count, _ := st.Store.Span(t.bag, t.span.First, min(budget, int(t.span.End-t.span.First)), budget*bytesPerCost)
	return command.Span{First: first, End: min(end, t.span.End)}, count == 0 || end >= t.span.End
}

// moveDue makes some of a timer's tuples wait, with their notes.
func (st *State) moveDue(t *timer, budget int) (cost int, ended bool) {
	span, ended := st.dueSpan(t, budget)
	var haul command.Outcome
	st.kernel.Remove(t.bag, span, &haul)
	if haul.Count == 0 {
		return 0, ended
	}
	bag := t.bag.In(wire.Waiting)
	first := st.kernel.InsertHaul(bag, &haul)
	if t.comebacks > 0 {
		st.returned.Mark(bag, first, first+haul.Count, t.comebacks)
	}
	return max(int(haul.Count), len(haul.Tuples)/bytesPerCost), ended
}

// DropSpace forgets a space.
func (st *State) DropSpace(space uint64) {
	delete(st.delayed, space)
	delete(st.timers, space)
}

// InsertHeld stores one tuple in a delayed bag without a timer. It waits there for ReleaseHeld.
func (st *State) InsertHeld(bag store.BagKey, job []byte) (seq uint64) {
	seq = st.kernel.Insert(bag, 1, job)
	st.delayed[bag.Space()]++
	return seq
}

// ReleaseHeld moves such a tuple to its waiting bag, unless it has been cancelled.
func (st *State) ReleaseHeld(bag store.BagKey, seq uint64) {
	st.moveDue(&timer{bag: bag, span: command.Span{First: seq, End: seq + 1}}, 1)
}

// NoteRemoved is told of the tuples that have left a delayed bag.
func (st *State) NoteRemoved(space uint64, count int) {
	base.Subtract(st.delayed, space, uint64(count))
}

// Save returns this package's share of the ledger record.
func (st *State) Save() (counters []DelayCounter, time *command.ShardTime) {
	for _, space := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(st.TimedSpaces(), maps.Keys(st.delayed))))) {
		counters = append(counters, DelayCounter{space, st.delayed[space], st.timers[space]})
	}
	if st.time != (command.ShardTime{}) {
		time = new(st.time)
	}
	return counters, time
}

// Load restores what Save returned.
func (st *State) Load(counters []DelayCounter, time *command.ShardTime) {
	st.delayed, st.timers = map[uint64]uint64{}, map[uint64]uint64{}
	for _, c := range counters {
		if st.delayed[c.Space] = c.Tuples; c.Timers > 0 {
			st.timers[c.Space] = c.Timers
		}
	}
	if time != nil {
		st.time = *time
	}
}
