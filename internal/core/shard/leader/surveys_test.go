package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/straggler"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// surveyRig has this many jobs running, all for a second.
func surveyRig(t *testing.T, jobs int) *wideRig {
	w := newWideRig(t, 1, 1)
	w.startJobs(0, jobs)
	return w
}

func (w *wideRig) startJobs(shard uint32, jobs int) {
	for range jobs / 1000 {
		w.at(shard, w.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1000, Tuples: slices.Repeat(encode("job", 1, 1), 1000)}}}}))
		w.at(shard, w.request(&command.Take{Pattern: anyJobTuple, Max: 1000, Lease: &wire.Lease{Millis: 3600_000, SecondCopies: true}}))
	}
	w.pass(time.Second)
}

// survey asks for several gateways at once, and returns the last answer, and the turns until the node was idle again.
func (w *wideRig) survey(gateways int, late uint64, slow ...uint64) (found straggler.Findings, turns int) {
	var answer *command.Answer
	for range gateways {
		limits := straggler.Limits{Late: late, Quiet: straggler.Never, Mean: 10_000}
		answer = w.start(0, &command.FindStragglers{Query: queryOf(anyJobTuple), Limits: limits, SlowWorkers: slow})
	}
	for ; w.turn(); turns++ {
	}
	require.NoError(w.t, found.Decode(answer.Body))
	return found, turns
}

func TestGatewaysShareASurveyAndItsRest(t *testing.T) {
	w := surveyRig(t, 100_000)
	first, alone := w.survey(1, 500)
	w.pass(time.Second)
	found, together := w.survey(20, 500)
	require.LessOrEqual(t, together, alone+1, "each gateway has had a walk of its own")
	require.EqualValues(t, 100_000, found.Spent.From(0))

	w.at(0, w.request(&command.ClaimCopy{Holder: found.Behind[0].Holder, Lease: wire.Lease{Millis: 3600_000, SecondCopies: true}}))
	w.at(0, w.request(settleOne(wire.EndFinish, found.Behind[1].Holder)))
	later, resting := w.survey(20, 500)
	require.Less(t, resting, alone/2, "a walk has had no rest")
	require.Len(t, later.Behind, len(first.Behind))
	require.Equal(t, found.Behind[2].Holder, later.Behind[0].Holder, "jobs that need no copy any more are still listed")
}

func TestTheShardsOfOneNodeShareItsTimeForSurveys(t *testing.T) {
	w := newWideRig(t, 1, 2)
	w.startJobs(1, 80_000)
	w.startJobs(0, 20_000)
	w.survey(1, 500)
	walksAgain := func() bool {
		w.pass(time.Second / 2)
		w.survey(1, 60_000)
		found, _ := w.survey(1, 60_000)
		return len(found.Behind) == 0 // No job is late by the new limits.
	}
	require.False(t, walksAgain())
	require.True(t, walksAgain())
}

func TestAWalkWithoutLimitsIsFollowedByNoRest(t *testing.T) {
	w := surveyRig(t, 20_000)
	w.at(0, &command.FindStragglers{Query: queryOf(anyJobTuple), Limits: straggler.Unknown})
	w.survey(1, 500)
	found, _ := w.survey(1, 500)
	require.Equal(t, straggler.MostListed, len(found.Behind))
}

func TestAWorkerThatIsSlowOnAnotherShardIsSoHere(t *testing.T) {
	w := surveyRig(t, 1000)
	found, _ := w.survey(1, 60_000)
	require.Empty(t, found.Behind)
	w.pass(time.Second)
	found, _ = w.survey(1, 60_000, w.seq)
	require.NotEmpty(t, found.Behind)
	require.Empty(t, found.SlowWorkers, "a suspicion must not keep itself alive")
}
