package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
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
