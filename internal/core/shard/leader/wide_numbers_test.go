package leader_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// byValue is the update of --add or --keep-max for a result of bag A's family.
func byValue(kind wire.UpdateKind, key, value any) wire.Update {
	return rule.ByValue(kind, 2, tuple.Fields(encode("a", key, value), nil))
}

func relativeOfA(key, value any) command.Bag {
	return command.Bag{Space: space, Signature: tuple.AppendSignature(nil, tuple.Fields(encode("a", key, value), nil))}
}

func (w *wideRig) finish(updates ...wire.Update) {
	answer := w.at(0, w.finishing(0, updates...))
	w.pass(100 * time.Millisecond)
	require.Equal(w.t, command.Done, answer.Outcome.Status)
}

// putRelative gives a tuple's bag a part on a shard, and writes it there.
func (w *wideRig) putRelative(shard uint32, key, value any) {
	w.at(0, &command.Widen{Bag: relativeOfA(key, value)})
	w.at(0, &command.Enlist{Bag: relativeOfA(key, value), Shards: []uint32{shard}, Order: command.Open})
	out := &command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encode("a", key, value)}}}}
	require.Equal(w.t, command.Done, w.at(shard, attempt(1, w.request(out))).Outcome.Status)
}

// requireFamily checks the keys and values of all the family's waiting tuples on a shard.
func (w *wideRig) requireFamily(shard uint32, want ...[2]any) {
	w.t.Helper()
	var found [][2]any
	held := w.shards[shard].store
	for _, relative := range []command.Bag{bagA, relativeOfA(0, 0.0), relativeOfA(0.0, 0), relativeOfA(0.0, 0.0)} {
		bag := store.NewBagKey(space, wire.Waiting, relative.Signature)
		for rest, _ := held.Read(bag, 0, held.Bag(bag).Tail, nil); len(rest) > 0; {
			values, after, err := tuple.Decode(rest)
			require.NoError(w.t, err)
			found, rest = append(found, [2]any(values[1:])), after
		}
	}
	require.ElementsMatch(w.t, want, found)
}

func TestIntsAndFloatsMakeOneSumAtTheHomeOfWideInts(t *testing.T) {
	w := newWideRig(t, 1, 2)
	for _, value := range []any{1, 0.5, 2} {
		w.finish(byValue(wire.Add, 7, value))
	}
	w.finish(byValue(wire.Add, 8, 1), byValue(wire.Add, 8.0, 0.5), byValue(wire.Add, 8, 1))
	w.requireFamily(0, [2]any{7.0, 3.5}, [2]any{8.0, 2.5})
	require.Len(t, w.at(0, &command.Spans{Space: space}).Wide.Bags, 1)
}

func TestASumOnAPartBecomesAFloatThere(t *testing.T) {
	w := newWideRig(t, 1, 3)
	w.put(1, item{"a", 7, 10})
	w.put(2, item{"a", 8, 20})
	floats := encode("a", tuple.Int, tuple.Float)
	blocked := w.at(0, w.request(&command.Take{Pattern: floats, IfNone: command.Wait}))
	w.finish(byValue(wire.Add, 7, 1), byValue(wire.Add, 7, 0.5), byValue(wire.Add, 7, 2))
	w.requireFamily(1, [2]any{int64(7), 13.5})
	require.Equal(t, command.Wide, blocked.Outcome.Status)

	w.finish(byValue(wire.Add, 8.0, 1))
	w.finish(byValue(wire.Add, 7, 1), byValue(wire.Add, 9, 1))
	w.replay()
	w.pass(time.Second)
	w.requireFamily(0, [2]any{9.0, 1.0})
	w.requireFamily(1, [2]any{7.0, 14.5})
	w.requireFamily(2, [2]any{8.0, 21.0})
	var parts []int
	for _, span := range w.at(0, &command.Spans{Space: space}).Wide.Bags {
		parts = append(parts, len(span.Parts))
	}
	require.Equal(t, []int{2, 0, 2}, parts)
}

func TestABestTupleOnAPartMeetsIntsAndFloats(t *testing.T) {
	const large = int64(1<<60 + 1)
	w := newWideRig(t, 1, 2)
	w.put(1, item{"a", 1, 10})
	w.finish(byValue(wire.KeepMax, 2, 9.5))
	w.requireFamily(1, [2]any{int64(1), 10.0})
	w.finish(byValue(wire.KeepMax, 3.5, 11), byValue(wire.KeepMax, large, 12), byValue(wire.KeepMax, 4, 12.0))
	w.requireFamily(0)
	w.requireFamily(1, [2]any{large, 12.0})
}

func TestAConversionOnAPartRunsOnceThroughRestartsAtEachStep(t *testing.T) {
	for steps := range 30 {
		w := newWideRig(t, 1, 2)
		w.put(1, item{"a", 7, 10})
		finish := w.finishing(1, byValue(wire.Add, 7, 1), byValue(wire.Add, 7, 0.5))
		w.start(1, finish)
		for range steps {
			w.turn()
		}
		w.restart()
		answer := w.at(1, finish)
		w.pass(time.Second)
		require.Equal(t, command.Done, answer.Outcome.Status)
		w.requireFamily(0)
		w.requireFamily(1, [2]any{int64(7), 11.5})
	}
}

func TestNoSumStartsWhileItsTupleMovesBetweenBags(t *testing.T) {
	for name, move := range map[string]func(w *wideRig){
		"to a new part of the floats": func(w *wideRig) { w.putRelative(1, 7, 10.0) },
		"through a new bag at the home": func(w *wideRig) {
			passing := encode("a", 7.0, 10)
			w.at(0, w.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: passing}}}}))
			w.shards[0].slow = true
			w.at(0, w.takeOnce(passing))
			w.shards[2].frozen = false
			w.settle()
			w.put(1, item{"a", 7, 10})
			w.shards[0].slow = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWideRig(t, 1, 3)
			w.put(2, item{"a", 7, 10})
			w.shards[2].frozen = true
			w.start(2, w.takeOnce(counter(7)))
			w.at(0, w.finishing(0, byValue(wire.Add, 7, 0.5)))
			move(w)
			w.shards[2].frozen = false
			w.pass(time.Second)
			w.requireFamily(0)
			w.requireFamily(1, [2]any{int64(7), 10.5})
		})
	}
}

func TestANarrowBagSaysNoNoneBetweenASumsInstantAndItsEntry(t *testing.T) {
	w := newWideRig(t, 1, 2)
	probe := func(name string) *command.Outcome {
		return &w.at(0, &command.Read{Query: queryOf(encode(name, 7, tuple.Float)), IfNone: command.Probe}).Outcome
	}
	w.shards[1].frozen = true
	w.at(0, w.finishing(0, byValue(wire.Add, 7, 0.5)))
	require.Equal(t, command.None, probe("a").Status)
	w.shards[0].slow, w.shards[1].frozen = true, false
	w.settle()
	created := probe("a")
	require.Equal(t, command.None, probe("b").Status)
	require.Equal(t, command.Undecided, created.Status)
	w.shards[0].slow = false
	w.settle()
	require.Equal(t, encode("a", 7, 0.5), created.Tuples)
}

func TestAFloatTakesUpASumThatHasOverflowedOnAPart(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.put(1, item{"a", 7, math.MaxInt64})
	w.finish(byValue(wire.Add, 7, math.MaxInt64))
	require.Len(t, w.held(0, wire.Parked), 2)
	w.finish(byValue(wire.Add, 7, 0.5))
	require.Empty(t, w.held(0, wire.Parked))
	w.requireFamily(0, [2]any{int64(7), float64(1 << 64)})
	w.requireFamily(1)
}
