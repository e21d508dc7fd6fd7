package leader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// acceptLoss takes the shard back to an earlier log.
func (r *rig) acceptLoss(log [][]byte) {
	r.close()
	r.log, r.applied = slices.Clone(log), len(log)
	r.now += time.Minute
	r.open()
	r.replica.Follow()
	r.replica.Lead(consensus.TermAfterLoss(1, r.Wall()))
	r.settle()
}

func (r *rig) finishFar(claim uint64, n int64) *command.Answer {
	answer := r.do(pack(nil, r.batch(0, finishOf(claim, n))))
	r.pass(time.Second/2, time.Second/10)
	return answer
}

func TestFinishesAfterAnAcceptedLossAreNotTakenForThoseThatWereLost(t *testing.T) {
	r := newRig(t, 1)
	claims := r.startCampaign(5, 5)
	r.finishFar(claims[0], 0)
	r.far.down = true
	r.finishFar(claims[1], 1)
	early := slices.Clone(r.log) // The second message is still in the outbox.
	r.far.down = false
	r.finishFar(claims[2], 2)
	r.finishFar(claims[3], 3)
	want := farResults(0, 1, 2, 3)

	for n := int64(4); n < 6; n++ { // The second loss also forgets the first.
		r.acceptLoss(early)
		require.Equal(t, command.Done, r.finishFar(claims[2], n).Outcome.Status)
		want = append(want, farResults(n)...)
		require.Equal(t, want, r.far.items)
	}

	r.far.down = true
	r.finishFar(claims[3], 6)
	r.acceptLoss(r.log)
	r.finishFar(claims[4], 7)
	r.checkpoint()
	r.far.down = false
	r.restart()
	r.pass(time.Second, time.Second/10)
	require.Equal(t, append(want, farResults(6, 7)...), r.far.items)
}

func TestFinishesGoOnAfterTheShardOfTheirResultsHasGoneBack(t *testing.T) {
	r := newRig(t, 1)
	claims := r.startCampaign(2, 2)
	r.finishFar(claims[0], 0)
	r.far.received, r.far.items = 0, nil
	require.Equal(t, command.Done, r.finishFar(claims[1], 1).Outcome.Status)
	require.Equal(t, farResults(1), r.far.items)
}

func TestASkipOnlyRaisesTheCountOfMessagesReceived(t *testing.T) {
	r := newRig(t, 1)
	for _, first := range []uint64{100, 50, 0} {
		require.EqualValues(t, 99, r.do(&command.Deliver{From: farShard, First: first}).Outcome.Count)
	}
}

func TestABagsVersionDoesNotRepeatAfterAnAcceptedLoss(t *testing.T) {
	r := newRig(t, 1)
	r.startCampaign(1, 0)
	early := slices.Clone(r.log)
	versionAfter := func(job int64) []command.BagVersion {
		r.do(r.request(outOf(jobNumber(job))))
		return r.do(&command.BagVersions{Space: space, Patterns: [][]byte{anyJob.pattern()}}).Versions
	}
	lost := versionAfter(1)
	r.acceptLoss(early)
	require.NotEqual(t, lost, versionAfter(2))
}
