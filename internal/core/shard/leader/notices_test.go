package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (r *rig) sendNoticedFinish(claim uint64) *command.Answer {
	c := finishAndClaim(claim, anyJob.pattern())
	c.WantNotice, c.Lease.Shared = true, true // the rig sends only what needs it in version 2
	return r.send(r.request(c))
}

func TestOnlyReadsThatCouldSeeANoticedClaimWaitForIt(t *testing.T) {
	r := newRig(t, 1)
	finish := r.sendNoticedFinish(r.startCampaign(2, 1)[0])
	others := []command.Command{
		&command.Read{Query: queryOf(encode("param", tuple.Int)), IfNone: command.Probe},
		&command.BagVersions{Space: space, Patterns: [][]byte{encode("param", tuple.Int)}},
	}
	jobs := []command.Command{
		&command.Read{Query: queryOf(anyJob.pattern()), IfNone: command.Probe},
		&command.Read{Query: queryOf(encode(tuple.Any, tuple.Int, tuple.Int)), IfNone: command.Probe},
		&command.BagVersions{Space: space, Patterns: [][]byte{encode("param", tuple.Int), anyJob.pattern()}},
		&command.Count{Query: queryOf(anyJob.pattern())},
	}
	var answers []*command.Answer
	for _, read := range append(others, jobs...) {
		answers = append(answers, r.send(read))
	}
	for range 2 { // the barrier passes, and nothing commits
		for r.links.Flush() {
		}
		r.host.Flush()
		r.replica.Confirmed(r.ticket)
	}
	r.links.Flush()
	require.Equal(t, command.Dry, finish.Outcome.Status)
	for i, answer := range answers {
		require.Equal(t, i >= len(others), answer.Outcome.Status == command.Undecided, "whether read %d waits", i)
	}
	r.settle()
	require.True(t, finish.Noticed)
	require.Equal(t, command.None, answers[len(others)].Outcome.Status)
}

func TestANoticeDoesNotHoldForAJobThatIsYoungerThanIt(t *testing.T) {
	for _, priority := range []uint8{0, 5} {
		for _, isReplaced := range []bool{false, true} {
			r := newRig(t, 1)
			claim := r.startCampaign(1, 1)[0]
			// Each bag numbers its own tuples, so the job of priority 0 gets the number of the second one here.
			r.do(r.request(outOf(jobNumber(1).with(priority), jobNumber(2), jobNumber(3).with(priority))))
			r.claim(1)
			if isReplaced {
				r.send(r.request(&command.Update{Update: wire.Update{Kind: wire.Add, Pattern: anyJob.pattern(), Field: 2, Operand: encode(1)}}))
			}
			finish := r.sendNoticedFinish(claim)
			r.settle()
			require.EqualValues(t, 1, finish.Outcome.Count)
			if isReplaced {
				require.False(t, finish.Noticed, "the claim counts as older than its job")
			} else {
				require.True(t, finish.Noticed)
			}
		}
	}
}
