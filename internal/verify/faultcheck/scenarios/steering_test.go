//go:build linux

package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// hold claims a job, which then stays claimed whatever happens to the nodes.
func (c *cluster) hold(p shardline.Pattern, options ...shardline.Option) *shardline.Claim {
	c.t.Helper()
	claim, err := c.client.Claim(c.inTime(), p, append(options, shardline.Detached(), shardline.WithLease(time.Hour))...)
	require.NoError(c.t, err)
	return claim
}

func (c *cluster) fail(claim *shardline.Claim) {
	c.t.Helper()
	_, err := claim.Fail(c.inTime(), "broken")
	require.NoError(c.t, err)
}

// onlyHeld lists the one job that is claimed.
func (c *cluster) onlyHeld() shardline.HeldJob {
	c.t.Helper()
	var jobs []shardline.HeldJob
	for job, err := range c.client.Held(c.inTime(), anyJob) {
		require.NoError(c.t, err)
		jobs = append(jobs, job)
	}
	require.Len(c.t, jobs, 1)
	return jobs[0]
}

func TestDelaysAndTheAgesOfClaimsRunOnWhileThePowerIsOff(t *testing.T) {
	// A delay that started again would miss the bound.
	const outage = verdict.Bound + time.Second
	c := start(t, 3)
	c.out("job", 0)
	c.hold(anyJob)
	claimed := time.Now()
	delayed := func(number int, delay time.Duration) {
		require.NoError(t, c.client.Out(c.inTime(), shardline.Tuple{"job", number}, shardline.WithDelay(delay)))
	}
	delayed(2, time.Hour)
	delayed(3, time.Millisecond)
	c.served(c.take(c.client, shardline.Pattern{"job", 3}))
	delayed(1, outage) // The power goes as soon as this is confirmed.

	c.CutPower(c.Members...)
	time.Sleep(outage)
	c.Mend()
	require.Equal(t, shardline.Tuple{"job", int64(1)}, c.served(c.take(c.client, anyJob)))
	require.Equal(t, shardline.Counts{Claimed: 2, Delayed: 1}, c.count(anyJob...))
	leastAge := time.Since(claimed).Truncate(time.Second) - time.Second
	require.GreaterOrEqual(t, c.onlyHeld().Age, leastAge)
}

func TestReturnedJobsKeepTheirPlacesAndTriesThroughAPowerCut(t *testing.T) {
	const released, untouched, failed, takenBack = 0, 1, 2, 3
	c := start(t, 3)
	for number := range 4 {
		c.out("job", number)
	}
	require.NoError(t, c.hold(shardline.Pattern{"job", released}).Release(c.inTime()))
	c.fail(c.hold(shardline.Pattern{"job", failed}))
	c.hold(shardline.Pattern{"job", takenBack})
	_, err := c.client.TakeBack(c.inTime(), c.onlyHeld())
	require.NoError(t, err)

	c.CutPower(c.Members...)
	c.Mend()
	var order []int64
	failures := map[int64]int{}
	for range 4 {
		claim := c.hold(anyJob)
		order, failures[claim.Tuple.Int(1)] = append(order, claim.Tuple.Int(1)), claim.Failures
	}
	require.ElementsMatch(t, []int64{failed, takenBack}, order[:2])
	require.Equal(t, []int64{untouched, released}, order[2:])
	require.Equal(t, map[int64]int{released: 0, untouched: 0, failed: 1, takenBack: 0}, failures)
}

func TestAMoveKeepsTriesAndLeavesJobsThatAreNotWaiting(t *testing.T) {
	const claimed, parked, failed, delayed = 0, 1, 2, 3
	c := start(t, 3)
	for number := range delayed {
		c.out("job", number)
	}
	require.NoError(t, c.client.Out(c.inTime(), shardline.Tuple{"job", delayed}, shardline.WithDelay(time.Hour)))
	held := c.hold(shardline.Pattern{"job", claimed})
	c.fail(c.hold(shardline.Pattern{"job", parked}, shardline.WithTries(1)))
	c.fail(c.hold(shardline.Pattern{"job", failed}))
	moved, err := c.client.Move(c.inTime(), anyJob, shardline.WithPriority(5))
	require.NoError(t, err)
	require.Equal(t, 1, moved)

	c.CutPower(c.Members...)
	c.Mend()
	require.Equal(t, shardline.Counts{Waiting: 1, Claimed: 2, Delayed: 1, Parked: 1}, c.count(anyJob...))
	require.NoError(t, held.Release(c.inTime()))
	for _, want := range []struct{ number, priority, failures int }{{failed, 5, 1}, {claimed, 0, 0}} {
		claim := c.hold(anyJob)
		require.EqualValues(t, want.number, claim.Tuple.Int(1))
		require.Equal(t, want.priority, claim.Priority)
		require.Equal(t, want.failures, claim.Failures)
	}
}
