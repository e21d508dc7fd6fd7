package store

import (
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These tests count how often a search waits, since each wait costs a turn of the loop however busy that is.

// turn runs the work that has been started, but none that its end starts.
func (r *rig) turn() {
	for range len(r.pending) {
		r.step(0)
		r.step(0)
	}
}

// walkAll returns the bags of an area, and how often it has waited.
func (r *rig) walkAll(area wire.Area, p *tuple.Pattern) (bags []BagKey, waits int) {
	var reader Reader
	for at := BagKey(""); ; {
		next, found := reader.NextBag(r.shard, 1, area, p, at)
		switch {
		case reader.Waiting():
			waits++
			r.settle()
		case found:
			at, bags = next, append(bags, next)
		default:
			return bags, waits
		}
	}
}

func (r *rig) storeAt(priority uint8, values ...any) BagKey {
	t := encode(values...)
	k := keyOf(1, t).At(priority)
	r.shard.Append(k, 1, t)
	return k
}

func (r *rig) emptyCache() {
	r.checkpoint()
	r.engine.tuning.cacheBytes = 0
	r.tick()
	r.tick()
}

func TestAnOpenSearchWaitsOnlyForColdBagsOfItsTypes(t *testing.T) {
	const priorities = 10
	for name, cool := range map[string]func(*rig){"evicted": (*rig).emptyCache, "reopened": func(r *rig) { r.checkpoint(); r.reopen() }} {
		t.Run(name, func(t *testing.T) {
			r := memoryRig(t, 64<<20)
			for priority := range uint8(priorities) {
				r.storeAt(priority, 1, 1.5)
			}
			want := r.storeAt(3, 1, "wanted")
			cool(r)
			var found []BagKey
			waits := 0
			for priority := range uint8(priorities) {
				bags, waited := r.walkAll(wire.Waiting.At(priority), pattern(tuple.Int, tuple.String))
				found, waits = append(found, bags...), waits+waited
			}
			require.Equal(t, []BagKey{want}, found)
			require.LessOrEqual(t, waits, 2)
		})
	}
}

func TestAShapeWhoseBagsHaveGoneIsWaitedForOnce(t *testing.T) {
	r, p := memoryRig(t, 64<<20), pattern(tuple.Int, tuple.String)
	r.storeAt(0, 1, 1.5)
	gone := r.storeAt(0, 1, "gone")
	r.emptyCache()
	r.shard.Remove(gone, 0, math.MaxUint64, nil)
	r.checkpoint()
	r.walkAll(wire.Waiting, p)
	_, waits := r.walkAll(wire.Waiting, p)
	require.Zero(t, waits)

	back := r.storeAt(0, 2, "back")
	r.emptyCache()
	bags, _ := r.walkAll(wire.Waiting, p)
	require.Equal(t, []BagKey{back}, bags)
}

func TestASpaceWithTooManyShapesStillFindsEachBag(t *testing.T) {
	const arity = 11
	r := memoryRig(t, 64<<20)
	var want []BagKey
	for i := range mostColdShapes + 10 {
		values := slices.Repeat([]any{1}, arity)
		for field := range values {
			if i>>field&1 == 1 {
				values[field] = 1.5
			}
		}
		want = append(want, r.storeAt(0, values...))
	}
	slices.Sort(want)
	for _, cool := range []func(){r.emptyCache, r.reopen} {
		cool()
		bags, _ := r.walkAll(wire.Waiting, pattern(slices.Repeat([]any{tuple.Any}, arity)...))
		require.Equal(t, want, bags)
	}
}

const wideTuples = 4000

// newWideRig has ("w", i, 1 KiB) on disk, which is far more than a piece of sifting reads at first.
func newWideRig(t *testing.T) (*rig, BagKey) {
	tuning := newTuning(64 << 20)
	tuning.blockBytes, tuning.blockTuples, tuning.shortScan, tuning.segmentTuples = 512, 4, 4, 64
	r := newRig(t, vfs.NewCrashableMem(), "store", tuning)
	var k BagKey
	for i := range wideTuples {
		k = r.storeAt(0, "w", i, make([]byte, 1024))
	}
	r.checkpoint()
	r.reopen()
	return r, k
}

// turnsToFind returns how many matches a range has, and how many turns their search took.
func (r *rig) turnsToFind(k BagKey, least int64) (matches, turns int) {
	var reader Reader
	p := pattern("w", tuple.Where(tuple.Int).Ge(least), tuple.Bytes)
	for from, done := uint64(0), false; !done; {
		budget := math.MaxInt
		from, done = reader.Find(r.shard, k, p, from, &budget, func(uint64, []byte) bool { matches++; return true })
		for ; reader.Waiting(); turns++ {
			r.turn()
		}
	}
	return matches, turns
}

func TestALongSearchByARangeTakesFewTurns(t *testing.T) {
	r, k := newWideRig(t)
	matches, turns := r.turnsToFind(k, wideTuples-1)
	require.Equal(t, 1, matches)
	require.Less(t, turns, 25)
}

func TestDenseMatchesAreNotSiftedOneByOne(t *testing.T) {
	r, k := newWideRig(t)
	matches, turns := r.turnsToFind(k, 0)
	require.Equal(t, wideTuples, matches)
	require.Less(t, turns, wideTuples/10)
}

func TestReadsOffTheLoopReuseAViewOnlyWhileItIsCurrent(t *testing.T) {
	r := memoryRig(t, 64<<20)
	used := func() (used *view) {
		r.engine.readOffLoop(func(v *view) error { used = v; return nil }, func() {})
		r.settle()
		return used
	}
	first := used()
	require.Same(t, first, used())
	r.engine.readOffLoop(func(*view) error { return nil }, func() {})
	r.engine.refreshView()
	r.settle()
	require.NotSame(t, first, used())
}

func TestAScanReadsAheadWhileAnotherHasTheBagsWindow(t *testing.T) {
	r, k := newWideRig(t)
	r.shard.liveBag(k).ahead.busy = true
	var reader Reader
	waits := 0
	for from := uint64(1000); from < 2000; waits++ {
		budget := math.MaxInt
		from, _ = reader.Find(r.shard, k, pattern("w", tuple.Int, tuple.Bytes), from, &budget, func(uint64, []byte) bool { return true })
		r.settle()
	}
	require.Less(t, waits, 200)
}
