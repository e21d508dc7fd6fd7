//go:build linux

package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

var anyJob = shardline.Pattern{"job", shardline.Int}

func result(by string) shardline.Effects {
	return shardline.Effects{Outs: []shardline.Tuple{{"result", by}}}
}

func TestLiveWorkerKeepsItsJobThroughFailovers(t *testing.T) {
	c := start(t, 3)
	const lease = 2 * time.Second
	c.out("job", 1)
	worker := c.connect()
	claim, err := worker.Claim(c.inTime(), anyJob, shardline.WithLease(lease))
	require.NoError(t, err)
	for _, n := range c.Members { // one is its gateway, and one its shard's leader
		n.Kill()
		_, err = c.client.Claim(c.within(2*lease), anyJob)
		require.ErrorIs(t, err, shardline.ErrTimeout)
		c.Mend()
	}
	require.NoError(t, claim.Finish(c.inTime(), result("first")))
}

func TestLostWorkersJobReturnsAndItsFinishIsRefused(t *testing.T) {
	c := start(t, 3)
	c.out("job", 1)
	worker := c.connect()
	lost, err := worker.Claim(c.inTime(), anyJob, shardline.WithLease(limits.MinLease))
	require.NoError(t, err)
	rival, err := shardline.Connect(c.inTime(), c.Addrs()) // from another host
	require.NoError(t, err)
	defer func() { _ = rival.Close() }()
	c.Network.Cut(c.Clients()[:1], rig.Hosts(c.Members...))
	c.Network.Reset(c.Clients()[:1], rig.Hosts(c.Members...))

	claim, err := rival.Claim(c.within(limits.MinLease+verdict.Bound), anyJob)
	require.NoError(t, err)
	require.Equal(t, 1, claim.Failures)
	c.Network.Heal()
	require.ErrorIs(t, lost.Finish(c.inTime(), result("lost")), shardline.ErrClaimLost)
	require.NoError(t, claim.Finish(c.inTime(), result("rival")))
	require.EqualValues(t, 0, c.count("result", "lost").Waiting)
	require.EqualValues(t, 1, c.count("result", "rival").Waiting)
}

func TestJobThatKillsItsWorkersIsParked(t *testing.T) {
	c := start(t, 3)
	const tries = 3
	poison := shardline.Pattern{"job", 1}
	c.out(poison...)
	for try := range tries {
		worker := c.connect()
		claim, err := worker.Claim(c.within(limits.MinLease+verdict.Bound), poison, shardline.WithLease(limits.MinLease), shardline.WithTries(tries))
		require.NoError(t, err)
		require.Equal(t, try, claim.Failures)
		require.NotEmpty(t, claim.ID()) // so that Close only hangs up, as a death does
		require.NoError(t, worker.Close())
	}
	require.ErrorIs(t, c.client.Wait(c.within(limits.MinLease+verdict.Bound), anyJob), shardline.ErrParked)
	c.CutPower(c.Members...)
	c.Mend()
	c.out("job", 2)
	require.Equal(t, shardline.Counts{Waiting: 1, Parked: 1}, c.count(anyJob...))
	require.Equal(t, shardline.Tuple{"job", int64(2)}, c.served(c.take(c.client, anyJob)))
	for parked, err := range c.client.ScanParked(c.inTime(), anyJob) {
		require.NoError(t, err)
		require.Equal(t, tries, parked.Failures)
	}
	requeued, err := c.client.Requeue(c.inTime(), anyJob)
	require.NoError(t, err)
	require.Equal(t, 1, requeued)
	c.served(c.take(c.client, poison))
}
