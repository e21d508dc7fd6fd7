package machine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/tallies"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// pass stores a job, and has a pattern take it, or with isClaim claim and finish it.
func (r *savingRig) pass(space uint64, job, pattern []byte, isClaim bool) {
	r.serial++
	bag := r.BagOf(space, wire.Waiting, job)
	seq := r.insert(bag, 1, job)
	take := &command.Take{Request: command.Request{Space: space}, Pattern: pattern}
	if isClaim {
		take.Lease = &wire.Lease{}
	}
	taken := r.take(take, &command.Pick{Signature: bag.Signature(), Spans: []command.Span{{First: seq, End: seq + 1}}, Secret: r.serial})
	require.EqualValues(r.tb, 1, taken.Count)
	if claim := r.Claim(r.serial); claim != nil {
		r.tallyFinished([]*Claim{claim})
		r.removeClaim(claim)
	}
}

func (r *savingRig) pastOf(space uint64, pattern ...any) uint8 {
	return r.Past(space, tuple.MustParsePattern(r.tupleOf(pattern...)))
}

func (r *savingRig) reopen() {
	r.checkpoint()
	r.restart()
}

func TestRandomHistoriesGetTheModelsAnswerOrARefusal(t *testing.T) {
	const bags, steps = 5000, 24000
	for seed := range uint64(6) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newSavingRig(t, wire.Version5)
		upgradeAt := []int{0, 0, 300, steps / 4, steps / 2, steps}[seed]
		// The first space has one crowded family, and the second many small ones. The third is emptied now and then.
		spaces, had := []uint64{1, 2, 3}, map[uint64][][]byte{}
		someJob := func(kind int) []any {
			id := random.IntN([]int{bags, 40, 40}[kind])
			if kind == 0 {
				return []any{id, random.IntN(3)}
			}
			return []any{[]any{fmt.Sprint("stage ", id), id}[id%2], []any{random.IntN(3), "text", 0.5}[random.IntN(3)]}
		}
		loosen := func(job []any) []byte {
			pattern := slices.Clone(job)
			for i, field := range tuple.Fields(r.tupleOf(job...), nil) {
				switch choice := random.IntN(8); {
				case choice == 0:
					pattern[i] = tuple.Any
				case choice == 1 && field.Kind == tuple.Int:
					pattern[i] = tuple.Where(tuple.Int).Ge(job[i])
				case choice == 2 || choice < 7 && i > 0:
					pattern[i] = field.Kind
				}
			}
			return r.tupleOf(pattern...)
		}
		answers := map[uint8]int{}
		for step := range steps {
			if step == upgradeAt {
				r.reachVersion(&command.Version{Number: wire.Version6})
			}
			kind := max(random.IntN(16)-13, 0)
			job := someJob(kind)
			r.pass(spaces[kind], r.tupleOf(job...), loosen(job), random.IntN(2) == 0)
			had[spaces[kind]] = append(had[spaces[kind]], r.tupleOf(job...))
			switch random.IntN(3000) {
			case 0:
				r.reopen()
			case 1, 2:
				r.drop(spaces[2])
				spaces[2]++
			}
			if step%8 > 0 {
				continue
			}
			kind = random.IntN(3)
			pattern := tuple.MustParsePattern(loosen(someJob(kind)))
			want := wire.PastNone
			if slices.ContainsFunc(had[spaces[kind]], pattern.Matches) {
				want = wire.PastSome
			}
			got := r.Past(spaces[kind], pattern)
			answers[got]++
			if mayRefuse := kind == 0 || upgradeAt > 0 || pattern.Selective() || pattern.Ranged != 0; got != wire.PastUnknown || !mayRefuse {
				require.Equal(t, want, got, "seed %d, step %d, space %d: %v", seed, step, spaces[kind], pattern.Fields)
			}
		}
		require.Len(t, answers, 3, "seed %d must meet every answer", seed)
	}
}

func TestACrowdOfBagsLeavesOtherPastsAlone(t *testing.T) {
	r, long := newSavingRig(t, wire.Version6), strings.Repeat("long", tallies.KeyBytes)
	pass := func(isClaim bool, name string, field any) {
		r.pass(1, r.tupleOf(name, field), r.tupleOf(name, tuple.Any), isClaim)
	}
	pass(false, "cancelled", 1)
	pass(false, long, 1)
	for n := range 5000 {
		pass(false, fmt.Sprint("reply-", n), 1)
		pass(n < 1100, fmt.Sprint("reply-", n), "ok")
	}
	pass(true, "late", 1)
	r.reopen()
	require.Equal(t, wire.PastSome, r.pastOf(1, "cancelled", tuple.Int))
	require.Equal(t, wire.PastSome, r.pastOf(1, long, tuple.Int))
	require.Equal(t, wire.PastSome, r.pastOf(1, "late", tuple.Any), "its worker's pattern has a mark")
	require.Equal(t, wire.PastUnknown, r.pastOf(1, "unmarked", tuple.Int))
	require.Equal(t, wire.PastNone, r.pastOf(1, "dock", tuple.Float))
	require.Equal(t, wire.PastNone, r.pastOf(2, "dock", tuple.Int))
}

func TestMarksAreStoredFromVersion6AndGoWithTheirSpace(t *testing.T) {
	r := newSavingRig(t, wire.Version5)
	isStored := func() bool {
		_, found := r.store.Get(1, "S")
		return found
	}
	r.pass(1, r.tupleOf("job", "dock", 1), r.tupleOf("job", "dock", tuple.Int), true)
	waiting := r.tupleOf("waiting", 1)
	r.insert(r.BagOf(1, wire.Waiting, waiting), 1, waiting)
	r.reopen()
	require.False(t, isStored())
	r.reachVersion(&command.Version{Number: wire.Version6})
	r.remove(r.BagOf(1, wire.Waiting, waiting), command.Span{End: r.store.Horizon()}, &command.Outcome{})
	r.reopen()
	require.Equal(t, wire.PastSome, r.pastOf(1, "job", "dock", tuple.Int))
	require.Equal(t, wire.PastSome, r.pastOf(1, "waiting", tuple.Int))
	require.Equal(t, wire.PastUnknown, r.pastOf(1, "job", "score", tuple.Int))
	require.True(t, isStored())
	r.drop(1)
	r.reopen()
	require.False(t, isStored())
}

func TestOpenJobsAreThoseThatAreNotParked(t *testing.T) {
	r := newSavingRig(t, wire.Version6)
	job := r.tupleOf("job", 1)
	for space, area := range []wire.Area{wire.Parked, wire.Waiting, wire.Waiting.At(9)} {
		r.insert(r.BagOf(uint64(space+1), area, job), 1, job)
		require.Equal(t, area != wire.Parked, r.HasOpenJobs(uint64(space+1)), area)
	}
	for i, tag := range []string{"input", "loading"} { // A load's other notes can outlast its marker.
		note := r.tupleOf(tag, "job", "text")
		r.insert(r.BagOf(4, wire.Loading, note), 1, note)
		require.Equal(t, i == 1, r.HasOpenJobs(4), tag)
	}
	r.pass(5, job, job, true)
	require.False(t, r.HasOpenJobs(5))
	r.addClaims(r.BagOf(5, wire.Waiting, job), 0, &wire.Lease{}, &command.Outcome{Count: 1, Secret: 99, Tuples: job})
	require.True(t, r.HasOpenJobs(5))
	r.Delays.Insert(r.BagOf(6, wire.Waiting, job), 1, job, 1000, 0)
	require.True(t, r.HasOpenJobs(6))
}
