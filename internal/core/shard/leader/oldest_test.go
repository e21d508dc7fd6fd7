package leader_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// absentKey is that of no tuple in a deep rig.
const absentKey = deepTuples + 1

func keepMax(key, score int64) command.Command {
	update := wire.Update{Kind: wire.KeepMax, Pattern: query{"a", key}.pattern(), Field: 2, Operand: encode("a", key, score)}
	return &command.Update{Update: update}
}

// scores takes all the matches of a key, and returns their last fields, oldest first.
func (r *rig) scores(key int64) (scores []int64) {
	for {
		taken := itemsOf(r.do(r.request(&command.Take{IfNone: command.Probe, Pattern: query{"a", key}.pattern()})))
		if len(taken) == 0 {
			return scores
		}
		scores = append(scores, taken[0].serial)
	}
}

func TestConcurrentUpdatesEachChangeTheOldestMatch(t *testing.T) {
	t.Parallel()
	matches := outOf(item{"a", absentKey, 0}, item{"a", absentKey, 1}, item{"a", absentKey, 2})
	sendUpdates := func(r *rig) {
		for _, score := range []int64{9, 7, 8} {
			r.send(r.request(keepMax(absentKey, score)))
		}
		r.settle()
	}
	scripts := map[string]func(*rig){
		"the matches come first": func(r *rig) { r.do(r.request(matches)); sendUpdates(r) },
		"the updates wait":       func(r *rig) { sendUpdates(r); r.do(r.request(matches)) },
		"the oldest is on offer": func(r *rig) {
			r.do(r.request(matches))
			offer := r.do(&command.Reserve{Query: queryOf(query{"a", absentKey}.pattern())})
			sendUpdates(r)
			r.do(&command.Decline{Token: offer.Token})
		},
	}
	for name, script := range scripts {
		for _, deep := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", deep ", deep), func(t *testing.T) {
				r := newRig(t, 1)
				if deep {
					r = newDeepRig(t)
				}
				script(r)
				require.Equal(t, []int64{9, 7, 8}, r.scores(absentKey))
			})
		}
	}
}

func TestATakeWhoseMatchWasJustUpdatedGetsTheNextOldest(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.request(outOf(item{"a", 1, 0}, item{"a", 1, 1}, item{"a", 1, 2})))
	r.send(r.request(keepMax(1, 9)))
	var takes []*command.Answer
	for range 3 {
		takes = append(takes, r.send(r.request(&command.Take{Pattern: query{"a", 1}.pattern()})))
	}
	r.settle()
	for i, score := range []int64{1, 2, 9} {
		require.Equal(t, []item{{"a", 1, score}}, itemsOf(takes[i]))
	}
}

// A gateway drops a finish's keep-best if it loses to the answer of this read.
func TestAReadThatDoesNotBlockGetsTheOldestMatchWhileNewerOnesArrive(t *testing.T) {
	t.Parallel()
	r := newDeepRig(t)
	const key = deepTuples - 1
	read := r.send(&command.Read{Query: queryOf(query{"a", key}.pattern()), IfNone: command.Probe})
	for r.host.Stats.Reads == 0 {
		r.turn()
	}
	require.Equal(t, command.Undecided, read.Outcome.Status, "the search has only begun")
	r.send(r.request(outOf(item{"a", key, 100})))
	r.settle()
	require.Equal(t, []item{{"a", key, 0}}, itemsOf(read))
}

func TestAFinishWaitsForTheSearchForItsNextJob(t *testing.T) {
	t.Parallel()
	r := newDeepRig(t)
	for key, want := range map[int64][]item{deepTuples - 1: {{"a", deepTuples - 1, 0}}, absentKey: nil} {
		r.restart()
		claim := r.do(r.request(&command.Take{Pattern: query{"a", -1}.pattern(), Lease: &wire.Lease{}}))
		finish := r.do(r.request(finishAndClaim(claim.Outcome.Secret, query{"a", key}.pattern())))
		require.Equal(t, command.Done, finish.Outcome.Status)
		require.Equal(t, want, itemsOf(finish))
	}
}

func TestAnUpdateGetsThroughPrioritiesThatDoNotStayInTheCache(t *testing.T) {
	t.Parallel()
	const priorities, matchless = 10, 7
	out := func(r *rig, priority uint8, count int, t []byte) {
		run := command.Run{Count: uint32(count), Tuples: bytes.Repeat(t, count), Schedule: wire.Schedule{Priority: priority}}
		r.send(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{run}}}))
	}
	for _, hasLateMatch := range []bool{false, true} {
		r, large := newRig(t, 1), encode("large", make([]byte, 900<<10))
		r.raiseVersion()
		out(r, 0, 1, large)
		for priority := range uint8(priorities) {
			out(r, priority, 1000, encode("a", matchless, 0))
		}
		if !hasLateMatch {
			out(r, 0, 1, encode("a", 1, 0))
		}
		r.settle()
		r.checkpoint()
		r.restart()
		update := r.send(r.request(keepMax(1, 9)))
		for turn := 0; update.Outcome.Status == command.Undecided; turn++ {
			require.Less(t, turn, 20*priorities)
			if hasLateMatch && turn == priorities/2 { // in a bag that the search has passed
				out(r, priorities-1, 1, encode("a", 1, 0))
			}
			r.turn()
			for range 2 { // the large tuple fills the cache, so that the other bags leave
				r.shard.Read(store.OnlyBag(space, wire.Waiting, tuple.MustParsePattern(large)), 0, math.MaxUint64, nil)
				r.engine.Tick()
			}
		}
		require.Equal(t, []int64{9}, r.scores(1))
	}
}
