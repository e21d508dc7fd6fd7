package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAShardRemembersTheValuesOfFinishedJobsAcrossARestart(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(2, 0)
	r.do(r.request(command.SettleOne(command.Request{}, wire.EndPassOver, r.claim(1).Outcome.Secret, command.EncodePassOver(1, 1))))
	claim := r.claim(1).Outcome
	r.do(r.request(settleOne(wire.EndFinish, claim.Secret)))
	r.checkpoint()
	r.restart()
	require.Equal(t, wire.PastSome, r.pastOfJob(1))
	require.Equal(t, wire.PastNone, r.pastOfJob(7))
}

func TestJobsThatFinishedBeforeVersion3LeaveTheirValuesUnknown(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(3, 0)
	r.do(r.request(settleOne(wire.EndFinish, r.claim(1).Outcome.Secret)))
	r.restartFromVersion(wire.Version2)
	r.do(r.request(settleOne(wire.EndRelease, r.claim(1).Outcome.Secret)))
	r.do(r.request(settleOne(wire.EndFinish, r.claim(1).Outcome.Secret)))
	r.checkpoint()
	r.restart()
	require.Equal(t, wire.PastUnknown, r.pastOfJob(0))
	require.Equal(t, wire.PastSome, r.pastOfJob(2))
}

func (r *rig) pastOfJob(number int64) uint8 {
	pattern, err := tuple.Append(nil, "job", number, tuple.Int)
	require.NoError(r.t, err)
	return r.do(&command.Count{Query: queryOf(pattern)}).Past
}
