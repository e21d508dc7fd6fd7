package leader_test

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// keepLowest ranks bag A by its keys.
func keepLowest(serial uint64, keep int) *command.SetCap {
	return &command.SetCap{Bag: bagA, Cap: command.Cap{Serial: serial, Keep: uint32(keep), Field: 1, Lowest: true}}
}

func lowest(items []item, keep int) []item {
	sorted := slices.SortedStableFunc(slices.Values(items), func(a, b item) int { return cmp.Compare(a.key, b.key) })
	return sorted[:min(keep, len(sorted))]
}

// newScores returns new tuples of bag A, and an Out with one run of them.
func (r *rig) newScores(count int, priority uint8) (items []item, out *command.Out) {
	run := command.Run{Count: uint32(count), Schedule: wire.Schedule{Priority: priority}}
	for range count {
		it := item{"a", r.random.Int64() - math.MaxInt64/2, 0}
		items, run.Tuples = append(items, it), append(run.Tuples, encode(it.tag, it.key, it.serial)...)
	}
	return items, &command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}
}

func asColumns(rows []byte) []byte {
	mixed, rest := (&tuple.Transposer{Eager: true}).Append(nil, rows)
	return append(mixed, rest...)
}

func topOfA(most int) *command.Top {
	return &command.Top{Query: queryOf(anyA), Field: 1, Max: uint32(most), Lowest: true}
}

func TestACappedBagBehavesLikeTheModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		r, keep := newRig(t, seed), 20
		var model []item
		r.do(keepLowest(1, keep))
		for step := range uint64(150) {
			switch r.random.IntN(9) {
			case 0:
				keep = 1 + r.random.IntN(40)
				require.Equal(t, command.Done, r.do(keepLowest(2+step, keep)).Outcome.Status)
			case 1, 2:
				take := r.request(&command.Take{Pattern: anyA, Max: 1 + r.random.Uint32N(30), IfNone: command.Probe})
				taken := itemsOf(r.do(take))
				model = slices.DeleteFunc(model, func(it item) bool { return slices.Contains(taken, it) })
				if step%2 == 0 {
					items, out := r.newScores(5, 0)
					r.do(r.request(out))
					r.do(undoOf(take, 0))
					model = append(lowest(append(model, items...), keep), taken...)
				}
			case 3:
				r.do(r.request(moveTo(uint8(r.random.IntN(3)), anyA, 7)))
			case 4:
				r.checkpoint()
			case 5:
				r.restart()
			case 6:
				items, out := r.newScores(50, 0)
				r.do(r.request(delayedOut(time.Second, len(items), out.Parcel.Runs[0].Tuples)))
				r.pass(2*time.Second, 500*time.Millisecond)
				model = append(model, items...)
			default:
				items, out := r.newScores(1+r.random.IntN(1+r.random.IntN(600)), uint8(r.random.IntN(3)))
				if run := &out.Parcel.Runs[0]; step%2 == 0 {
					run.Tuples = asColumns(run.Tuples)
				}
				r.do(r.request(out))
				model = append(model, items...)
			}
			model = lowest(model, keep)
			require.ElementsMatch(t, model, itemsOf(r.do(topOfA(1000))), "seed %d, step %d", seed, step)
		}
	}
}

func TestACapDropsNaNFirstAndThenTheNewestOfEquals(t *testing.T) {
	r, pattern := newRig(t, 1), encode("f", tuple.Int, tuple.Float)
	signature, _ := tuple.MustParsePattern(pattern).Signature()
	for serial, isLowest := range []bool{true, false} {
		r.do(&command.SetCap{Bag: command.Bag{Space: space, Signature: signature}, Cap: command.Cap{Serial: uint64(1 + serial), Keep: 2, Field: 2, Lowest: isLowest}})
		for id, score := range []float64{math.NaN(), 1, 1, 1, math.NaN()} {
			r.store(1, encode("f", id, score))
		}
		left := r.do(r.request(&command.Take{Pattern: pattern, Max: 10})).Outcome.Tuples
		require.Equal(t, slices.Concat(encode("f", 1, 1.0), encode("f", 2, 1.0)), left)
	}
}

func TestALargeBagIsTrimmedInStepsThatOutliveItsLeaderAndAFullDisk(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	model, out := r.newScores(threshold.Of(100_000, 300), 0)
	r.do(r.request(out))
	r.checkpoint()
	set := r.send(keepLowest(1, 10))
	for range 3 {
		r.turn()
	}
	left := r.shard.Bag(store.NewBagKey(space, wire.Waiting, bagA.Signature)).Live
	require.Less(t, left, uint64(len(model)))
	require.Greater(t, left, uint64(len(model)/2))
	require.Equal(t, command.Undecided, set.Outcome.Status)

	best := lowest(model, 11)
	r.send(r.request(&command.Take{Pattern: encode("a", model[len(model)-1].key, 0), IfNone: command.Probe}))
	r.diskFull = true
	r.failOver(true)
	r.settle()
	require.Equal(t, best[:10], itemsOf(r.do(topOfA(1000))))
}

func TestTopIsExactWhileBetterTuplesPushItsMatchesOut(t *testing.T) {
	t.Parallel()
	r, keep := newRig(t, 1), int(longBag)
	r.do(keepLowest(1, keep))
	model, out := r.newScores(keep, 0)
	r.do(r.request(out))
	top := r.send(topOfA(keep))
	r.turn()
	_, out = r.newScores(keep, 0)
	r.do(r.request(out)) // It is applied just after the first step of the top.
	require.True(t, slices.Equal(lowest(model, keep), itemsOf(top)), "it has %d tuples", top.Outcome.Count)
}

func TestNobodyClaimsFromACappedBag(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(2, 0)
	bagOf := func(pattern []byte) command.Bag {
		signature, _ := tuple.MustParsePattern(pattern).Signature()
		return command.Bag{Space: space, Signature: signature}
	}
	bag, other := bagOf(anyJobTuple), query{"a", -1}.pattern()
	r.do(r.request(outOf(item{"a", 1, 1})))
	claim := r.do(r.request(&command.Take{Pattern: other, IfNone: command.Probe, Lease: new(wire.Lease)})).Outcome.Secret
	require.True(t, r.do(&command.Describe{Bag: bagOf(other)}).Shown.Description.HasJobs)

	r.do(&command.SetCap{Bag: bag, Cap: command.Cap{Serial: 1, Keep: 5, Field: 1}})
	require.Equal(t, command.Refused, r.claim(1).Outcome.Status)
	finished := r.do(r.request(finishAndClaim(claim, anyJobTuple))).Outcome
	require.Equal(t, command.Done, finished.Status)
	require.Zero(t, finished.Count)

	r.do(&command.SetCap{Bag: bag, Cap: command.Cap{Serial: 2}})
	r.do(&command.SetCap{Bag: bag, Cap: command.Cap{Serial: 1, Keep: 5, Field: 1}})
	require.EqualValues(t, 2, r.claim(5).Outcome.Count)
}

func TestPartsGetTheirHomesCap(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.put(1, item{"a", 2, 0})
	w.put(1, item{"a", 1, 0})
	w.at(0, keepLowest(1, 1))
	require.Equal(t, []item{{"a", 1, 0}}, w.held(1, wire.Waiting))

	w.at(1, w.takeOnce(anyA))
	w.order(1, command.Drain)
	w.pass(time.Second)
	w.at(0, keepLowest(2, 0))
	w.order(1, command.Open)
	w.put(1, item{"a", 2, 0})
	w.put(1, item{"a", 1, 0})
	require.Len(t, w.held(1, wire.Waiting), 2)
}

// BenchmarkCappedOuts times one shard's leader, for each tuple.
func BenchmarkCappedOuts(b *testing.B) {
	const batch = 4096
	for _, form := range []struct {
		name                string
		keep                int
		isColumns, isRising bool
	}{{"uncapped", 0, false, false}, {"rows", 10_000, false, false}, {"columns", 10_000, true, false}, {"all win", 10_000, false, true}} {
		b.Run(form.name, func(b *testing.B) {
			r := newRig(b, 1)
			r.do(keepLowest(1, form.keep))
			for done := 0; done < b.N; done += batch {
				b.StopTimer()
				_, out := r.newScores(batch, 0)
				run := &out.Parcel.Runs[0]
				if form.isRising {
					run.Tuples = nil
					for i := range batch {
						run.Tuples = append(run.Tuples, encode("a", -done-i, 0)...)
					}
				}
				if form.isColumns {
					run.Tuples = asColumns(run.Tuples)
				}
				asked := r.request(out)
				r.log, r.applied = nil, 0
				b.StartTimer()
				r.do(asked)
			}
		})
	}
}

func TestALargeCapKeepsLittleInMemoryAndBehavesLikeTheModel(t *testing.T) {
	t.Parallel()
	page := threshold.Of(4096, 2)
	r, keep := newRig(t, 1), 6*page
	r.do(keepLowest(1, keep))
	var model []item
	take := func(most int) {
		taken := map[item]bool{}
		for _, it := range itemsOf(r.do(r.request(&command.Take{Pattern: anyA, Max: uint32(most), IfNone: command.Probe}))) {
			taken[it] = true
		}
		require.NotEmpty(t, taken)
		left := len(model) - len(taken)
		model = slices.DeleteFunc(model, func(it item) bool { return taken[it] })
		require.Zero(t, len(model)-left, "a loser was kept")
	}
	for step := range 40 {
		switch {
		case step == 20:
			keep = 5 * page
			r.do(keepLowest(2, keep))
		case step > 5 && r.random.IntN(3) == 0:
			take(1 + r.random.IntN(2*page))
		default:
			items, out := r.newScores(page+r.random.IntN(2*page), uint8(r.random.IntN(2)))
			r.do(r.request(out))
			model = append(model, items...)
		}
		slices.SortFunc(model, func(a, b item) int { return cmp.Compare(a.key, b.key) })
		if model = model[:min(keep, len(model))]; step%3 == 0 {
			r.checkpoint()
			inMemory, _ := r.shard.Get(space, "K"+string(bagA.Signature))
			require.InDelta(t, 20*page+50, len(inMemory), float64(20*page+49))
		}
		if step%4 == 0 {
			r.restart()
		}
	}
	for len(model) > 0 {
		take(keep)
	}
	require.Empty(t, itemsOf(r.do(topOfA(1))))
	r.checkpoint()
	r.shard.Records(space, "Q", func(key string, _ []byte) { t.Errorf("the record %q is left", key) })
}
