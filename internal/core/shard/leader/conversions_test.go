package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var anyFloatSum = encode("a", tuple.Int, tuple.Float)

func (w *wideRig) count(shard uint32, pattern []byte) int {
	return int(w.at(shard, &command.Count{Query: queryOf(pattern)}).Outcome.Count)
}

func (w *wideRig) putSums(count int) {
	run := command.Run{Count: uint32(count)}
	for key := range count {
		run.Tuples = append(run.Tuples, encode("a", key, key)...)
	}
	w.at(0, w.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
}

func TestAFirstFloatsFinishLastsUntilEverySumIsAFloat(t *testing.T) {
	const sums = 40_000
	for _, from := range []uint32{0, 2} {
		w := newWideRig(t, 1, 3)
		w.putSums(sums)
		w.put(1, item{"a", -1, 1})
		finish := w.finishing(from, byValue(wire.Add, 0, 0.5))
		w.shards[1].frozen = true
		answer := w.at(from, finish)
		w.pass(100 * time.Millisecond)
		require.Equal(t, command.Undecided, answer.Outcome.Status)

		w.restart()
		isAtWork := func() bool {
			w.pass(200 * time.Millisecond)
			return w.at(from, &command.Watch{Query: queryOf(anyJobTuple), InProgress: true}).Outcome.Status == command.Done
		}
		require.True(t, isAtWork())
		w.shards[1].frozen = false
		require.False(t, isAtWork())
		require.Equal(t, []int{sums, 1}, []int{w.count(0, anyFloatSum), w.count(1, anyFloatSum)})
		require.Zero(t, w.count(0, anyA)+w.count(1, anyA))
	}
}

func TestATopOfBothKindsSeesEachSumOnceWhileTheyBecomeFloats(t *testing.T) {
	const sums = 40_000
	for _, turns := range []int{0, 2, 6} {
		w := newWideRig(t, 1, 1)
		w.putSums(sums)
		w.start(0, w.finishing(0, byValue(wire.Add, 0, 0.5)))
		w.shards[0].slow = turns == 0
		for range turns {
			w.turn()
		}
		top := command.Top{Query: queryOf(encode("a", tuple.Int, tuple.Any)), Field: 2, Max: 2 * sums}
		answer := w.start(0, &command.TopOfEach{Top: top, Patterns: [][]byte{anyFloatSum, anyA}})
		w.turn()
		w.turn()
		w.shards[0].slow = false
		w.pass(2 * time.Second)
		require.EqualValues(t, sums, answer.Outcome.Count)
	}
}

func TestSumsTakeTheirCapAlongWhenTheyBecomeFloats(t *testing.T) {
	w := newWideRig(t, 1, 1)
	w.at(0, &command.SetCap{Bag: bagA, Cap: command.Cap{Serial: 1, Keep: 2, Field: 2}})
	w.finish(byValue(wire.Add, 1, 10), byValue(wire.Add, 2, 2.5), byValue(wire.Add, 3, 30))
	w.requireFamily(0, [2]any{int64(1), 10.0}, [2]any{int64(3), 30.0})

	w.at(0, &command.SetCap{Bag: bagA, Cap: command.Cap{Serial: 2}})
	w.finish(byValue(wire.Add, 4, 1))
	require.Equal(t, 3, w.count(0, anyFloatSum))
}

func TestNoSumIsDroppedByACapThatHasBeenChanged(t *testing.T) {
	w := newWideRig(t, 1, 1)
	w.at(0, &command.SetCap{Bag: bagA, Cap: command.Cap{Serial: 1, Keep: 2, Field: 2}})
	w.finish(byValue(wire.Add, 1, 10), byValue(wire.Add, 2, 2.5))
	w.at(0, &command.SetCap{Bag: bagA, Cap: command.Cap{Serial: 2, Keep: 2, Field: 2, Lowest: true}})
	w.finish(byValue(wire.Add, 3, 1))
	require.Equal(t, 3, w.count(0, anyFloatSum))
}

func TestACapOnFloatsDropsNoInts(t *testing.T) {
	w, floats := newWideRig(t, 1, 1), bagA
	floats.Signature, _ = tuple.MustParsePattern(anyFloatSum).Signature()
	w.at(0, &command.SetCap{Bag: floats, Cap: command.Cap{Serial: 1, Keep: 2, Field: 2}})
	w.finish(byValue(wire.Add, 1, 10), byValue(wire.Add, 2, 20), byValue(wire.Add, 3, 30))
	w.requireFamily(0, [2]any{int64(1), int64(10)}, [2]any{int64(2), int64(20)}, [2]any{int64(3), int64(30)})
}

func TestAResentFinishWaitsForItsConversionToo(t *testing.T) {
	w := newWideRig(t, 1, 3)
	sums := command.Run{Count: 40_000}
	for key := range int(sums.Count) {
		sums.Tuples = append(sums.Tuples, encode("narrow", key, key)...)
	}
	w.at(0, w.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{sums}}}))
	finish := w.finishing(0, rule.ByValue(wire.Add, 2, tuple.Fields(encode("narrow", 0, 0.5), nil)))
	w.start(0, finish)
	w.turn()
	resent := w.start(0, finish)
	for resent.Outcome.Status == command.Undecided {
		if !w.turn() {
			w.tick()
		}
	}
	ints := tuple.AppendSignature(nil, tuple.Fields(encode("narrow", 0, 0), nil))
	require.Zero(t, w.shards[0].store.Bag(store.NewBagKey(space, wire.Waiting, ints)).Live)
}
