package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
