package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// watcher is one reader of the rig's shard.
type watcher struct {
	rig *rig
	command.Follow
}

func (r *rig) watch(pattern []byte) *watcher {
	return &watcher{r, command.Follow{Query: queryOf(pattern), Position: wire.Append(nil, &command.Position{}), Max: limits.BatchTuples, Bytes: limits.BatchBytes}}
}

// ask first greets the leader, which may be new.
func (w *watcher) ask() *command.Answer {
	greeted := w.rig.do(&command.Follow{Query: w.Query, At: w.At})
	if greeted.Outcome.Status != command.Done {
		return greeted
	}
	w.At = greeted.Shown.Followed.At
	return w.rig.do(&w.Follow)
}

// page returns nil if the leader has nothing yet.
func (w *watcher) page() []item { return w.accept(w.ask()) }

func (w *watcher) accept(a *command.Answer) []item {
	if a.Outcome.Status == command.Undecided {
		return nil
	}
	require.Equal(w.rig.t, command.Done, a.Outcome.Status, a.Outcome.Message)
	w.Position, w.At = a.Shown.Followed.Position, a.Shown.Followed.At
	return itemsOf(a)
}

func (w *watcher) rest() (items []item) {
	for page := w.page(); page != nil; page = w.page() {
		items = append(items, page...)
	}
	return items
}

func (w *watcher) refusal() errcode.Code { return errcode.Code(w.ask().Outcome.Code) }

func TestAWatchBesideSteeringSeesEachTupleOnce(t *testing.T) {
	t.Parallel()
	patterns := [][]byte{anyA, encode("a", 1, tuple.Int), encode("a", tuple.Where(tuple.Int).Ge(1), tuple.Int), encode(tuple.String, tuple.Int, tuple.Int)}
	for seed := range 3 * len(patterns) {
		r, pattern := newRig(t, uint64(seed)), patterns[seed%len(patterns)]
		w := r.watch(pattern)
		var got []item
		for serial := int64(0); serial < 1000; {
			switch r.random.IntN(12) {
			case 0:
				r.checkpoint()
				r.restart()
			case 1:
				r.do(r.request(&command.Take{Pattern: patterns[r.random.IntN(len(patterns))], Max: 40, IfNone: command.Probe}))
			case 2, 3, 4, 5:
				r.diskFull = r.random.IntN(2) == 0
				r.do(r.request(moveTo(uint8(r.random.IntN(3)), patterns[r.random.IntN(len(patterns))], 30)))
			case 6, 7, 8:
				w.Max = 1 + r.random.Uint32N(40)
				got = append(got, w.page()...)
			default:
				var items []item
				for range 20 {
					items, serial = append(items, item{[]string{"a", "a", "b"}[r.random.IntN(3)], serial % 3, serial}), serial+1
				}
				r.diskFull = false
				r.do(r.request(outOf(items...)))
			}
		}
		got = append(got, w.rest()...)
		once := map[item]bool{}
		for _, it := range got {
			require.False(t, once[it], "seed %d has repeated %v", seed, it)
			once[it] = true
		}
		require.Subset(t, got, itemsOf(r.do(&command.Top{Query: queryOf(pattern), Field: 2, Max: 1020})), "seed %d", seed)
	}
}

func TestAWatchReadsALargeBagFromTheDiskInOrder(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	items, out := r.newScores(2*int(longBag), 0)
	r.do(r.request(out))
	r.checkpoint()
	require.True(t, slices.Equal(items, r.watch(anyA).rest()))

	bar := lowest(items, 100)[99].key
	w := r.watch(encode("a", tuple.Where(tuple.Int).Le(bar), tuple.Int))
	for range 3 {
		require.Equal(t, slices.DeleteFunc(items, func(it item) bool { return it.key > bar }), w.rest())
		items, out = r.newScores(2*int(longBag), 0)
		r.do(r.request(out))
		r.checkpoint()
	}
}

func TestAWatchSleepsUntilThereIsANewTuple(t *testing.T) {
	r := newRig(t, 1)
	w := r.watch(anyA)
	after := func(c command.Command) []item {
		waiting := w.ask()
		require.Equal(t, command.Undecided, waiting.Outcome.Status)
		r.do(c)
		return w.accept(waiting)
	}
	require.Equal(t, []item{{"a", 1, 0}}, after(r.request(outOf(item{"a", 1, 0}))))
	require.Empty(t, after(r.request(moveTo(5, anyA, 1))))
	updated := []item{{"a", 1, 1}}
	require.Equal(t, updated, after(r.request(addOne("a", 1))))

	take := r.request(&command.Take{Pattern: anyA})
	require.Empty(t, after(take))
	require.Equal(t, updated, after(undoOf(take, 0)))

	claim := r.do(r.request(&command.Take{Pattern: anyA, Lease: &wire.Lease{}})).Outcome.Secret
	require.Equal(t, updated, after(r.request(settleOne(wire.EndRelease, claim))))

	require.Empty(t, after(r.request(delayedOut(time.Second, 1, encode("a", 2, 0)))))
	r.pass(2*time.Second, time.Second/2)
	require.Equal(t, []item{{"a", 2, 0}}, w.page())
}

func TestAWatchWithoutMatchesHearsOfItsProgress(t *testing.T) {
	r := newRig(t, 1)
	w := r.watch(encode("a", 1, tuple.Int))
	waiting := w.ask()
	r.pass(time.Minute, time.Second)
	require.Equal(t, command.Undecided, waiting.Outcome.Status)
	r.do(r.request(outOf(item{"a", 2, 0})))
	r.pass(time.Minute, time.Second)
	require.NotEqual(t, w.Position, waiting.Shown.Followed.Position)
}

func TestOnlyAnAbsentReaderLosesItsPlaceToManyMoves(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	w := r.watch(anyA)
	r.do(r.request(outOf(item{"a", 1, 0}, item{"b", 1, 0})))
	w.page()
	waiting := w.ask()
	for i := range limits.WatchedMoves + 1 {
		r.do(r.request(moveTo(uint8(1-i%2), encode("b", 1, 0), 1)))
	}
	r.do(r.request(outOf(item{"a", 2, 0})))
	require.Equal(t, errcode.ScanLost, w.refusal())
	require.Equal(t, []item{{"a", 2, 0}}, w.accept(waiting))
}

func TestOnlyAPositionThatHasSeenLostEntriesIsRefused(t *testing.T) {
	r := newRig(t, 1)
	late := r.watch(anyA)
	r.do(r.request(outOf(item{"a", 0, 0})))
	late.page()
	r.checkpoint()
	early, kept := *late, slices.Clone(r.log)
	r.do(r.request(outOf(item{"a", 1, 0})))
	late.page()
	r.acceptLoss(kept)
	others := []item{{"a", 2, 0}, {"a", 3, 0}}
	r.do(r.request(outOf(others...)))
	require.Equal(t, errcode.ScanLost, late.refusal())
	require.Equal(t, others, early.rest())
}

func FuzzPosition(f *testing.F) {
	key := "\x00" + string(bagA.Signature)
	f.Add(wire.Append(nil, &command.Position{Bags: []command.Seen{{Key: key, Spans: []command.Span{{First: 0, End: 2}}}}}))
	f.Add(wire.Append(nil, &command.Position{Moves: 1, Bags: []command.Seen{{}, {Key: key[:3]}}}))
	f.Fuzz(func(t *testing.T, position []byte) {
		r := newRig(t, 1)
		for _, pattern := range [][]byte{anyA, encode(tuple.Any, tuple.Int, 0)} {
			w := r.watch(pattern)
			w.page()
			r.do(r.request(outOf(item{"a", 1, 0}, item{"a", 2, 0})))
			r.do(r.request(moveTo(1, anyA, 1)))
			w.Position = position
			require.Contains(t, []errcode.Code{"", errcode.Invalid, errcode.ScanLost}, w.refusal())
		}
	})
}
