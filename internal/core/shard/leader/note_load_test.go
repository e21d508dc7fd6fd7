package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestABatchIsChargedForItsNotes(t *testing.T) {
	const jobs = 3 * machine.LeastNoted
	cancel := command.Take{Pattern: anyJob.pattern(), Max: limits.BatchTuples, IfNone: command.Probe, Move: command.Discard()}
	for name, c := range map[string]command.Command{"take": &cancel, "step": &command.Step{Ship: command.Ship{Take: cancel}, Bytes: limits.BatchBytes}} {
		for _, areTried := range []bool{false, true} {
			r := newRig(t, 1)
			r.reach(wire.LatestVersion)
			r.startCampaign(jobs, 0)
			if areTried {
				first := r.claim(jobs).Outcome.Secret
				for i := range uint64(jobs) {
					r.send(r.request(settleOne(wire.EndFail, first+i)))
				}
				r.settle()
			}
			require.EqualValues(t, map[bool]int{false: jobs, true: machine.LeastNoted}[areTried], r.do(r.request(c)).Outcome.Count, name)
		}
	}
}

func TestOnlyTheBatchesThatHaveNotesAreSmall(t *testing.T) {
	const tried, plain = 3 * machine.LeastNoted, 4 * machine.LeastNoted
	if threshold.Small {
		t.Skip("small thresholds index too few notes")
	}
	cancel := command.Take{Pattern: anyJob.pattern(), Max: limits.BatchTuples, IfNone: command.Probe, Move: command.Discard()}
	for name, c := range map[string]command.Command{"take": &cancel, "step": &command.Step{Ship: command.Ship{Take: cancel}, Bytes: limits.BatchBytes}} {
		r := newRig(t, 1)
		r.reach(wire.LatestVersion)
		r.startCampaign(tried+plain, 0)
		first := r.claim(tried).Outcome.Secret
		for i := range uint64(tried) {
			r.send(r.request(settleOne(wire.EndFail, first+i)))
		}
		r.settle()
		r.startCampaign(plain, 0)
		var sizes []int
		for left := tried + 2*plain; left > 0; left -= sizes[len(sizes)-1] {
			sizes = append(sizes, int(r.do(r.request(c)).Outcome.Count))
			require.NotZero(t, sizes[len(sizes)-1], name)
		}
		require.Equal(t, map[string][]int{
			"take": {machine.LeastNoted, machine.LeastNoted, machine.LeastNoted + 2*plain}, // Returned jobs go first.
			"step": {plain + machine.LeastNoted, machine.LeastNoted, machine.LeastNoted, plain},
		}[name], sizes, name)
	}
}

func TestAStepsBatchesAreSmallOnlyWhereTheNotesAreAfterARestartToo(t *testing.T) {
	const tried, plain = 3 * machine.LeastNoted, 4 * machine.LeastNoted
	r := newRig(t, 1)
	r.reach(wire.LatestVersion)
	r.startCampaign(tried+plain, 0)
	first := r.claim(tried).Outcome.Secret
	for i := range uint64(tried) {
		r.send(r.request(settleOne(wire.EndFail, first+i)))
	}
	r.settle()
	r.startCampaign(plain, 0)
	r.checkpoint()
	r.restart()
	cancel := command.Take{Pattern: anyJob.pattern(), Max: limits.BatchTuples, IfNone: command.Probe, Move: command.Discard()}
	for _, size := range []int{plain + machine.LeastNoted, machine.LeastNoted, machine.LeastNoted, plain} {
		require.EqualValues(t, size, r.do(r.request(&command.Step{Ship: command.Ship{Take: cancel}, Bytes: limits.BatchBytes})).Outcome.Count)
	}
}
