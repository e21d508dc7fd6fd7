package machine

import (
	"maps"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/tallies"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (r *savingRig) tupleOf(values ...any) []byte {
	encoded, err := tuple.Append(nil, values...)
	require.NoError(r.tb, err)
	return encoded
}

// allocatedBy stands for the work of f, which must start no other.
func allocatedBy(f func()) uint64 {
	var before, after runtime.MemStats
	least := ^uint64(0)
	for range 5 { // the store's own goroutines allocate now and then
		runtime.ReadMemStats(&before)
		f()
		runtime.ReadMemStats(&after)
		least = min(least, after.TotalAlloc-before.TotalAlloc)
	}
	return least
}

func TestSavingDoesNotGoThroughThePrioritiesOfFinishedCampaigns(t *testing.T) {
	const spaces, jobs = 30, 3000
	for _, version := range []uint32{wire.Version2, wire.Version3} {
		r := newSavingRig(t, version)
		for space := range uint64(spaces) {
			for id := range jobs {
				r.NotePriority(r.BagOf(1+space, wire.Waiting.At(5), r.tupleOf(id, "CCO")))
			}
		}
		r.checkpoint()
		require.Less(t, allocatedBy(r.Save), uint64(spaces*base.BagBuckets), "that is a byte for each bucket")
		r.checkpoint()
		if _, ledgerBytes := r.stored(ledgerKey); version >= wire.Version3 {
			require.Less(t, ledgerBytes, 1000, "each checkpoint writes this anew")
		}
	}
}

func TestARestartFindsThePrioritiesOfTheLastCheckpoint(t *testing.T) {
	for seed := range uint64(4) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newSavingRig(t, wire.Version2)
		bagOf := func(space uint64, id int) store.BagKey { return r.BagOf(space, wire.Waiting, r.tupleOf(id, "CCO")) }
		changeSome := func() {
			for range random.IntN(4) {
				if space := 1 + random.Uint64N(4); random.IntN(12) == 0 {
					r.DropPriorities(space)
				} else {
					r.NotePriority(bagOf(space, random.IntN(8)).At(uint8(1 + random.IntN(9))))
				}
			}
		}
		state := func() (all []base.Priorities) {
			for i := range 32 {
				all = append(all, r.Priorities(uint64(1+i/8), bagOf(uint64(1+i/8), i%8)))
			}
			return all
		}
		saved := state()
		for round := range 40 {
			if round >= 15 {
				r.LogVersion = wire.Version3
			}
			changeSome()
			captured := state()
			r.diskFull = round > 0 && random.IntN(4) == 0
			r.beginCheckpoint()
			changeSome()
			r.endCheckpoint()
			if !r.diskFull {
				saved = captured
			}
			if random.IntN(3) == 0 {
				r.restart()
				require.Equal(t, saved, state(), "seed %d, round %d", seed, round)
			}
		}
	}
}

func TestAfterARestartOneNoteCostsNoLookUpForEachTuple(t *testing.T) {
	if threshold.Small {
		t.Skip("notes are then read only a few ahead")
	}
	const jobs = 20_000
	r := newSavingRig(t, wire.Version3)
	job := r.tupleOf("job", 1)
	bag := r.BagOf(1, wire.Waiting, job)
	first := r.insert(bag, 1, job)
	for range jobs - 1 {
		r.insert(bag, 1, job)
	}
	r.putNote(bag, first+jobs-1, wire.Note{Failures: 1})
	r.checkpoint()
	r.restart()
	for name, read := range map[string]func(*command.Outcome){
		"a span": func(page *command.Outcome) { r.Copy(bag, command.Span{First: first, End: first + jobs}, page) },
		"matches": func(page *command.Outcome) {
			for i := range uint64(jobs) {
				r.CopyMatch(bag, first+i, job, page)
			}
		},
	} {
		// Each look-up in the store makes a key.
		require.Less(t, testing.AllocsPerRun(2, func() {
			var page command.Outcome
			read(&page)
			require.Equal(t, []wire.Note{{Index: jobs - 1, Failures: 1}}, page.Notes)
		}), float64(jobs/10), name)
	}
}

func TestNotesStayWithTheirJobsWhereverTheyAreKept(t *testing.T) {
	random, r := rand.New(rand.NewPCG(1, 0)), newSavingRig(t, wire.Version3)
	bag, failures := r.BagOf(1, wire.Waiting, r.tupleOf("job", 0)), map[uint64]uint32{}
	for round := range 3000 {
		tail := r.store.Bag(bag).Tail
		from := tail - min(tail-1, random.Uint64N(60))
		span := command.Span{First: from, End: from + 1 + random.Uint64N(2)*random.Uint64N(30)}
		var got, want command.Outcome
		r.store.Visit(bag, span.First, span.End, func(seq uint64, _ []byte) {
			if failures[seq] > 0 {
				want.Notes = append(want.Notes, wire.Note{Index: uint32(want.Count), Failures: failures[seq]})
			}
			want.Count++
		})
		switch choice := random.IntN(100); {
		case choice < 1:
			r.endCheckpoint()
			r.checkpoint()
			r.restart()
		case choice < 3:
			r.endCheckpoint()
			r.beginCheckpoint()
		case choice < 60:
			if seq := r.insert(bag, 1, r.tupleOf("job", round)); choice%2 == 0 {
				failures[seq] = uint32(1 + round)
				r.putNote(bag, seq, wire.Note{Failures: failures[seq]})
			}
		case choice < 66:
			r.remove(bag, span, &got)
			require.Equal(t, want.Notes, got.Notes)
		default:
			r.Copy(bag, span, &got)
			require.Equal(t, want.Notes, got.Notes)
		}
	}
	r.endCheckpoint()
}

func (r *savingRig) finishJob(space uint64, job []byte) store.BagKey {
	r.serial++
	bag := r.BagOf(space, wire.Waiting, job)
	r.Stamp = r.serial
	r.addClaims(bag, 0, &wire.Lease{}, &command.Outcome{Count: 1, Secret: r.serial, Tuples: job})
	claim := r.Claim(r.serial)
	r.tallyFinished([]*Claim{claim})
	r.removeClaim(claim)
	return bag
}

func TestJobsThatBeginWithAnIDLeaveRoomToCountLaterCampaigns(t *testing.T) {
	for name, space := range map[string]uint64{"another space": 2, "the same space": 1} {
		t.Run(name, func(t *testing.T) {
			r, id := newSavingRig(t, wire.Version2), 0
			finishWithIDs := func(count int) {
				for range count {
					id++
					r.finishJob(1, r.tupleOf(id, "dock"))
				}
			}
			finishWithIDs(2 * tallies.MostBags)
			r.LogVersion = wire.Version3
			const done = 5
			var bag store.BagKey
			for n := range done {
				bag = r.finishJob(space, r.tupleOf("job", n))
				finishWithIDs(tallies.MostBags)
			}
			require.NotEmpty(t, r.JobLengths(bag))
			r.checkpoint()
			r.restart()
			finished := maps.Collect(r.Tallies.Finished())
			require.EqualValues(t, done, finished[bag])
			require.LessOrEqual(t, len(finished), tallies.MostBags)
		})
	}
}
