package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// quietShards plays leaders that have no work, and counts the probes of one stage.
type quietShards struct {
	*rig
	stage  []byte
	probes int
	// special, if it returns true, has dealt with a call.
	special func(*leaderCall) bool
}

func judgeQuietShards(t *testing.T, version uint32, stage []byte, judging wire.Judging, special func(*quietShards, *leaderCall) bool) (*quietShards, *wire.Verdict) {
	q := &quietShards{rig: newRig(t, version), stage: stage}
	q.special = func(call *leaderCall) bool { return special(q, call) }
	w := q.connect(1)
	w.send(wire.Request{Op: wire.OpWait, Pattern: stage, Judging: &judging})
	for range 50 {
		for q.endTurn(); len(q.calls) > 0; q.endTurn() {
			call := q.calls[0]
			q.calls = q.calls[1:]
			q.serve(call)
		}
		q.pass(100 * time.Millisecond)
	}
	return q, w.expectReply().Verdict
}

func (q *quietShards) serve(call *leaderCall) {
	if q.special(call) {
		return
	}
	switch c := call.command.(type) {
	case *command.Watch:
		if string(c.Pattern) == string(q.stage) {
			q.probes++
		}
		call.answer(command.Answer{Outcome: command.Outcome{Status: command.Dry}, Token: 1})
	case *command.Recheck, *command.FindOpenJobs:
		call.answer(status(command.None))
	default:
		call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done}, Past: wire.PastNone})
	}
}

func answerMarks(call *leaderCall, past uint8, facts command.StageFacts) bool {
	_, isAsked := call.command.(*command.AskStage)
	if isAsked {
		call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done}, Past: past, Body: wire.Append(nil, &facts)})
	}
	return isAsked
}

func TestAStageThatBeginsAfterAProbeGetsAnother(t *testing.T) {
	q, verdict := judgeQuietShards(t, wire.Version6, encode("job"), wire.Judging{ExpectsJobs: true}, func(q *quietShards, call *leaderCall) bool {
		return q.probes > 0 && answerMarks(call, wire.PastSome, command.StageFacts{})
	})
	require.Equal(t, wire.CampaignDone, verdict.Ending)
	require.Equal(t, 2, q.probes)
}

func TestAStageThatIsLinkedAfterAProbeJoinsTheNext(t *testing.T) {
	earlier, isProbed := encode("earlier"), false
	judgeQuietShards(t, wire.Version6, encode("job"), wire.Judging{}, func(q *quietShards, call *leaderCall) bool {
		if watch, ok := call.command.(*command.Watch); ok && string(watch.Pattern) == string(earlier) {
			isProbed = true
		}
		return answerMarks(call, wire.PastSome, command.StageFacts{After: [][]byte{earlier}[:min(q.probes, 1)]})
	})
	require.True(t, isProbed)
}

func TestAVerdictReadsLinksAgainUnlessAllShardsHaveSaidThatThereAreNone(t *testing.T) {
	for _, oneHasLinks := range []bool{false, true} {
		hasRechecked, readsAgain := false, false
		_, verdict := judgeQuietShards(t, wire.Version6, encode(tuple.String), wire.Judging{HasClaimed: true}, func(_ *quietShards, call *leaderCall) bool {
			switch call.command.(type) {
			case *command.AskStage:
				readsAgain = readsAgain || hasRechecked
			case *command.Recheck:
				lacks := wire.LacksParked | wire.LacksOtherNumbers | wire.LacksLinks
				if hasRechecked = true; oneHasLinks && call.shard == 3 {
					lacks &^= wire.LacksLinks
				}
				call.answer(command.Answer{Outcome: command.Outcome{Status: command.None}, Lacks: uint8(lacks)})
				return true
			}
			return false
		})
		require.Equal(t, wire.CampaignDone, verdict.Ending)
		require.Equal(t, oneHasLinks, readsAgain)
	}
}

func TestParkedJobsThatAreRequeuedAfterAProbeGetAnother(t *testing.T) {
	q, verdict := judgeQuietShards(t, wire.Version6, encode("job"), wire.Judging{HasClaimed: true}, func(q *quietShards, call *leaderCall) bool {
		_, isCount := call.command.(*command.Count)
		if isCount && q.probes == 1 {
			call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done, Count: 1}})
		} else if isCount {
			call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done}, Parked: 1})
		}
		return isCount
	})
	require.Equal(t, 2, q.probes)
	require.Equal(t, wire.Verdict{Ending: wire.CampaignParked, Message: `the campaign ended with parked jobs: 1 of ("job")`, Parked: 1, ParkedStages: `1 of ("job")`}, *verdict)
}

func TestTheMarksOfABagThatHasShrunkAreSoughtOnAllShards(t *testing.T) {
	stage := encode("job")
	_, verdict := judgeQuietShards(t, wire.Version6, stage, wire.Judging{ExpectsJobs: true}, func(q *quietShards, call *leaderCall) bool {
		homes, _ := q.placement.Candidates(tuple.MustParsePattern(stage))
		if call.shard == homes[0] {
			return answerMarks(call, wire.PastNone, command.StageFacts{HasShrunk: true})
		}
		return call.shard == (homes[0]+7)%q.placement.Shards && answerMarks(call, wire.PastSome, command.StageFacts{})
	})
	require.Equal(t, wire.CampaignDone, verdict.Ending)
}

func TestABoundedSearchForOtherNumbersOutlastsASilentShard(t *testing.T) {
	_, verdict := judgeQuietShards(t, wire.Version6, encode("job", tuple.Int), wire.Judging{HasClaimed: true, SearchMillis: 2000}, func(_ *quietShards, call *leaderCall) bool {
		return call.command.Kind() == command.KindCount && string(call.command.(*command.Count).Pattern) == string(encode("job", tuple.Float))
	})
	require.Equal(t, wire.CampaignDone, verdict.Ending)
}

func TestAVerdictAtVersion5AsksOnlyWhatRelease05Knows(t *testing.T) {
	for past, want := range map[uint8]string{wire.PastSome: wire.CampaignDone, wire.PastNone: wire.CampaignNoJobs, wire.PastUnknown: wire.CampaignPastUnknown} {
		_, verdict := judgeQuietShards(t, wire.Version5, encode("job"), wire.Judging{ExpectsJobs: true}, func(_ *quietShards, call *leaderCall) bool {
			require.LessOrEqual(t, command.Needs(call.command), uint32(wire.Version5))
			_, isCount := call.command.(*command.Count)
			if isCount {
				call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done}, Past: past})
			}
			return isCount
		})
		require.Equal(t, want, verdict.Ending)
	}
}

func TestAStageThatHadBegunBeforeAProbesInstantNeedsNoOther(t *testing.T) {
	q, verdict := judgeQuietShards(t, wire.Version6, encode("job"), wire.Judging{ExpectsJobs: true}, func(q *quietShards, call *leaderCall) bool {
		if watch, ok := call.command.(*command.Watch); ok && string(watch.Pattern) == string(q.stage) {
			q.probes++
			call.answer(command.Answer{Outcome: command.Outcome{Status: command.Dry}, Token: 1, Past: wire.PastSome})
			return true
		}
		return answerMarks(call, wire.PastSome, command.StageFacts{})
	})
	require.Equal(t, wire.CampaignDone, verdict.Ending)
	require.Equal(t, 1, q.probes)
}

// fleetOfWaits has waits for one stage, whose shard has work until the test says otherwise.
type fleetOfWaits struct {
	*quietShards
	hasWork    bool
	marksAsked int
	// heldMarks are the questions that the test has put off, if holdsMarks is set.
	holdsMarks bool
	heldMarks  []*leaderCall
}

func newFleetOfWaits(t *testing.T) *fleetOfWaits {
	f := &fleetOfWaits{quietShards: &quietShards{rig: newRig(t, wire.Version6), stage: encode("job")}, hasWork: true}
	f.special = func(call *leaderCall) bool {
		switch call.command.(type) {
		case *command.Watch:
			if f.hasWork {
				call.answer(status(command.Done))
			}
			return f.hasWork
		case *command.AskStage:
			if f.marksAsked++; f.holdsMarks {
				f.heldMarks = append(f.heldMarks, call)
				return true
			}
		}
		return answerMarks(call, wire.PastSome, command.StageFacts{})
	}
	return f
}

func (f *fleetOfWaits) join(id uint64, judging wire.Judging) *worker {
	w := f.connect(id)
	w.send(wire.Request{Op: wire.OpWait, Pattern: f.stage, Judging: &judging})
	f.run(0)
	return w
}

func (f *fleetOfWaits) run(ticks int) {
	for ; ; ticks-- {
		for f.endTurn(); len(f.calls) > 0; f.endTurn() {
			call := f.calls[0]
			f.calls = f.calls[1:]
			f.serve(call)
		}
		if ticks == 0 {
			return
		}
		f.pass(env.TickInterval)
	}
}

func TestAFleetsWaitsShareTheirQuestions(t *testing.T) {
	f := newFleetOfWaits(t)
	var fleet []*worker
	for id := range uint64(2000) {
		fleet = append(fleet, f.join(id+1, wire.Judging{HasClaimed: true}))
	}
	require.Equal(t, 1, f.marksAsked)
	f.run(100)
	f.hasWork = false
	f.run(100)
	for _, w := range fleet {
		require.Equal(t, wire.CampaignDone, w.expectReply().Verdict.Ending)
	}
	require.Less(t, f.marksAsked, 200)
}

func TestAWaitIsNotGivenAVerdictFromBeforeItsStart(t *testing.T) {
	f := newFleetOfWaits(t)
	early := f.join(1, wire.Judging{HasClaimed: true})
	f.hasWork, f.holdsMarks = false, true
	f.run(10)
	require.Len(t, f.heldMarks, 1)

	f.hasWork, f.holdsMarks = true, false
	late := f.join(2, wire.Judging{HasClaimed: true})
	answerMarks(f.heldMarks[0], wire.PastSome, command.StageFacts{})
	f.run(50)
	require.Equal(t, wire.CampaignDone, early.expectReply().Verdict.Ending)
	require.Empty(t, late.replies)
}

func TestAWaitIsNotGivenAVerdictOnOtherTerms(t *testing.T) {
	f := newFleetOfWaits(t)
	serve := f.special
	f.special = func(call *leaderCall) bool {
		if call.command.Kind() == command.KindCount {
			call.answer(command.Answer{Outcome: command.Outcome{Status: command.Done}, Parked: 1})
			return true
		}
		return serve(call)
	}
	var fleet []*worker
	for id := range uint64(1000) {
		fleet = append(fleet, f.join(id+1, wire.Judging{HasClaimed: true, AllowParked: id%2 == 0}))
	}
	f.hasWork = false
	f.run(100)
	for id, w := range fleet {
		require.Equal(t, []string{wire.CampaignDone, wire.CampaignParked}[id%2], w.expectReply().Verdict.Ending)
	}
}
