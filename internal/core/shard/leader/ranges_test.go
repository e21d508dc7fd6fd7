package leader_test

import (
	"bytes"
	"cmp"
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

var ints = tuple.Where(tuple.Int)

// keyRanges are what a query's key stands for if it is negative.
var keyRanges = map[int64]struct {
	field     any
	low, high int64
}{
	-1: {tuple.Int, 0, 1 << 62}, -2: {ints.Ge(2), 2, 1 << 62}, -3: {ints.Lt(2), 0, 1}, -4: {ints.Gt(0).Le(2.5), 1, 2},
}

// compareTop ranks by the key, in which many are equal, or by the serial.
func (p *property) compareTop(q query, waiting []item) {
	top := &command.Top{Query: queryOf(q.pattern()), Field: 1 + p.random.Uint32N(2), Max: 1 + p.random.Uint32N(6), Lowest: p.random.IntN(2) == 0}
	require.Equal(p.t, bestOf(waiting, top), itemsOf(p.do(top)))
}

func bestOf(waiting []item, top *command.Top) []item {
	best := slices.SortedStableFunc(slices.Values(waiting), func(a, b item) int {
		if !top.Lowest {
			a, b = b, a
		}
		return []int{cmp.Compare(a.key, b.key), cmp.Compare(a.serial, b.serial)}[top.Field-1]
	})
	return best[:min(len(best), int(top.Max))]
}

func (r *rig) blockOn(key, serial any) *command.Answer {
	return r.send(r.request(&command.Take{Pattern: encode("job", key, serial)}))
}

func TestOneOutWakesOneOfManyOverlappingRanges(t *testing.T) {
	r := newRig(t, 1)
	var takers []*command.Answer
	for i := range 2000 {
		takers = append(takers, r.blockOn(ints.Gt(-i), tuple.Int))
	}
	r.settle()
	for i := range 3 {
		before := r.host.Stats.Searches
		r.do(r.request(outOf(jobNumber(1), jobNumber(2))))
		require.Equal(t, []item{jobNumber(1), jobNumber(2)}, slices.Concat(itemsOf(takers[2*i]), itemsOf(takers[2*i+1])))
		require.EqualValues(t, 2, r.host.Stats.Searches-before)
	}
}

func TestATupleThatItsOldestTakerLeavesGoesToAnother(t *testing.T) {
	r := newRig(t, 1)
	swap := wire.Update{Kind: wire.Swap, Pattern: encode("job", ints.Lt(5), tuple.Int), Expected: encode("job", 1, 9), Operand: encode("job", 1, 8)}
	update := r.do(r.request(&command.Update{Update: swap}))
	var takers []*command.Answer
	for i := range 20 {
		takers = append(takers, r.blockOn(ints.Gt(-i), tuple.Int))
	}
	r.settle()
	r.do(r.request(outOf(jobNumber(1))))
	require.Equal(t, command.Done, update.Outcome.Status)
	require.False(t, update.Outcome.Changed)
	require.Equal(t, []item{jobNumber(1)}, itemsOf(takers[0]))
}

// No taker may stay blocked beside a match, whatever ranges wait and however the tuples come.
func TestBlockedRangesGetEveryMatch(t *testing.T) {
	for seed := range uint64(20) {
		r := newRig(t, seed)
		field := func() any {
			low := r.random.IntN(30)
			return []any{tuple.Int, low % 4, ints.Gt(low), ints.Le(low), ints.Ge(low).Lt(low + 3)}[r.random.IntN(5)]
		}
		blocked := map[*command.Answer]*tuple.Pattern{}
		for range 150 {
			for range r.random.IntN(8) {
				pattern := encode("job", field(), field())
				asked := []command.Command{r.request(&command.Take{Pattern: pattern}), &command.Read{Query: queryOf(pattern)}}
				blocked[r.send(asked[r.random.IntN(5)/4])] = tuple.MustParsePattern(pattern)
			}
			for range r.random.IntN(3) {
				items := make([]item, []int{1, 1, 1, 2, 3, 1, 2, 18}[r.random.IntN(8)])
				run := command.Run{Count: uint32(len(items))}
				for range items {
					run.Tuples = append(run.Tuples, encode("job", r.random.IntN(30), r.random.IntN(30))...)
				}
				r.send(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
			}
			r.settle()
			left := (&property{rig: r}).scan(command.Scan{Query: queryOf(anyJob.pattern()), Max: 1000})
			for answer, pattern := range blocked {
				if answer.Outcome.Status == command.Done {
					require.True(t, pattern.Matches(answer.Outcome.Tuples))
					delete(blocked, answer)
					continue
				}
				isMatch := func(it item) bool { return pattern.Matches(encode(it.tag, it.key, it.serial)) }
				require.False(t, slices.ContainsFunc(left, isMatch), "a call is blocked beside a match")
			}
		}
	}
}

func TestATopThatIsTooLargeIsRefused(t *testing.T) {
	r := newRig(t, 1)
	for i := range 5 {
		large := encode("a", i, bytes.Repeat([]byte{1}, limits.TupleBytes-20))
		r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: large}}}}))
	}
	top := &command.Top{Query: queryOf(encode("a", tuple.Int, tuple.Bytes)), Field: 1, Max: 4}
	require.EqualValues(t, 4, r.do(top).Outcome.Count)
	top.Max++
	require.EqualValues(t, errcode.TooLarge, r.do(top).Outcome.Code)
}

func TestTopAndRangesInADeepBag(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	run, all := command.Run{Count: deepTuples}, make([]item, deepTuples)
	for i := range all {
		all[i] = item{"a", int64(i / 7), r.random.Int64N(deepTuples / 3)}
		run.Tuples = append(run.Tuples, encode("a", all[i].key, all[i].serial)...)
	}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
	r.checkpoint()
	r.restart()
	for round := range 4 {
		r.loopReads.Store(0)
		for _, most := range []uint32{1, 10, 700} {
			for field := range uint32(2) {
				top := &command.Top{Query: queryOf(query{"a", -1}.pattern()), Field: 1 + field, Max: most, Lowest: round%2 == 0}
				require.Equal(t, bestOf(all, top), itemsOf(r.do(top)))
			}
		}
		// Few tuples of each band match this top, so it needs several.
		few := &command.Top{Query: queryOf(encode("a", ints.Lt(1000), tuple.Int)), Field: 2, Max: 10}
		require.Equal(t, bestOf(slices.DeleteFunc(slices.Clone(all), func(it item) bool { return it.key >= 1000 }), few), itemsOf(r.do(few)))
		// Taking the lowest scores leaves entries whose tuples have gone.
		low := encode("a", tuple.Int, ints.Lt(10+10*round))
		isHigh := func(it item) bool { return it.serial >= int64(10+10*round) }
		want := slices.DeleteFunc(slices.Clone(all), isHigh)
		require.Equal(t, want, (&property{rig: r}).scan(command.Scan{Query: queryOf(low), Max: 9, Split: true}))
		require.Zero(t, r.loopReads.Load())
		for len(want) > 0 {
			taken := itemsOf(r.do(r.request(&command.Take{Pattern: low, IfNone: command.Probe, Max: 1000})))
			require.NotEmpty(t, taken)
			require.Equal(t, want[:len(taken)], taken)
			want = want[len(taken):]
		}
		all = slices.DeleteFunc(all, func(it item) bool { return !isHigh(it) })
		if round == 1 {
			r.checkpoint()
		}
	}
}

func TestReplicasDoNotSearchADeepBagForARangeWhosePickHasGone(t *testing.T) {
	t.Parallel()
	r := newDeepRig(t)
	r.do(r.request(outOf(item{"a", -1, 0})))
	negativeOrFirst := encode("a", ints.Le(0), ints.Lt(1))
	offer := r.do(&command.Reserve{Query: queryOf(negativeOrFirst)})
	r.do(r.request(&command.Update{Update: wire.Update{Kind: wire.Add, Pattern: query{"a", 0}.pattern(), Field: 2, Operand: encode(5)}}))
	r.checkpoint()
	r.pass(100*time.Millisecond, 20*time.Millisecond) // which empties the cache
	r.loopReads.Store(0)
	require.Equal(t, []item{{"a", -1, 0}}, itemsOf(r.do(r.request(&command.Take{Pattern: negativeOrFirst, Token: offer.Token}))))
	require.Less(t, r.loopReads.Load(), int64(3))
}

func (r *rig) diskWaitsOf(commands ...command.Command) int {
	var answers []*command.Answer
	for _, c := range commands {
		answers = append(answers, r.send(c))
	}
	r.diskWaits = 0
	r.settle()
	for _, a := range answers {
		require.Equal(r.t, command.Done, a.Outcome.Status)
	}
	return r.diskWaits
}

// newColdScores stores random scores, and leaves `kept` of each batch of them.
func newColdScores(t *testing.T, batches, batch, kept int) *rig {
	r := newRig(t, 1)
	for range batches {
		run := command.Run{Count: uint32(batch)}
		for i := range batch {
			run.Tuples = append(run.Tuples, encode("a", r.random.Int64(), i)...)
		}
		r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
		r.do(r.request(&command.Take{Pattern: encode("a", tuple.Int, ints.Ge(kept)), IfNone: command.Probe, Max: run.Count}))
	}
	r.checkpoint()
	r.restart()
	return r
}

func TestATopOfAWholeColdBagReadsItOnce(t *testing.T) {
	const batches, kept = 100, 200
	require.Less(t, newColdScores(t, batches, 1000, kept).diskWaitsOf(topOfA(batches*kept)), 8)
}

func TestManySmallSearchesOfColdBlocksShareTheirTurns(t *testing.T) {
	var searches []command.Command
	for i := range 64 {
		searches = append(searches, &command.Count{Query: queryOf(encode("a", ints.Gt(1<<62).Lt(1<<62+2+i), tuple.Int))})
	}
	require.Less(t, newColdScores(t, 1, 40_000, 40_000).diskWaitsOf(searches...), 50)
}
