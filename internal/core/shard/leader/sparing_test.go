package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func newSparingRig(t *testing.T, jobs int) *rig {
	t.Helper()
	r := newRig(t, 1)
	r.startCampaign(jobs, 0)
	return r
}

// loseWorker claims a job for a worker that falls silent.
func (r *rig) loseWorker(lease wire.Lease) (uint64, *gatewayRig) {
	claim, g := r.claimAtGateway(lease)
	g.report(command.ConnectionLost, command.ClaimKnown, claim)
	return claim, g
}

func (r *rig) awaitJob(q query) *command.Answer {
	return r.do(r.request(&command.Take{Pattern: q.pattern(), Lease: &wire.Lease{}}))
}

func TestHowLongASilentWorkersClaimLasts(t *testing.T) {
	const one, six, spare = limits.DefaultLease, limits.LostGatewayLeases * limits.DefaultLease, limits.SpareTime
	const open, lost, known = command.ConnectionOpen, command.ConnectionLost, command.ClaimKnown
	for name, c := range map[string]struct {
		lease  wire.Lease
		script func(g *gatewayRig, claim uint64)
		lasts  time.Duration
	}{
		"by default":              {lasts: one + spare},
		"with a lease of its own": {lease: wire.Lease{Millis: uint64(one.Milliseconds())}, lasts: one},
		"with a maximum age":      {lease: wire.Lease{MaxAgeMillis: uint64(six.Milliseconds())}, lasts: six},
		"through elections, wrong clocks and checkpoints": {script: func(g *gatewayRig, _ uint64) {
			g.pass(2*one, beatGap)
			for i := range 45 {
				g.pass(4*time.Second, beatGap)
				g.skew = time.Duration(i%3-1) * time.Hour
				g.restart()
			}
			g.checkpoint()
			g.restart()
		}, lasts: one + spare - 200*time.Second},
		"if it comes back and falls silent again": {script: func(g *gatewayRig, claim uint64) {
			g.pass(spare, beatGap)
			g = g.next()
			g.report(open, command.ClaimListed, claim)
			g.report(lost, known, claim)
			g.restart()
		}, lasts: one + spare},
		"if it comes back and dies": {script: func(g *gatewayRig, claim uint64) {
			g.pass(six, beatGap)
			g = g.next()
			g.report(open, command.ClaimListed, claim)
			g.report(command.ConnectionClosed, known, claim)
			g.checkpoint()
			g.restart()
		}, lasts: one},
		"if it comes back and is sent away": {script: func(g *gatewayRig, claim uint64) {
			g = g.next()
			g.report(open, command.ClaimListed, claim)
			g.report(command.ConnectionSentAway, known, claim)
		}, lasts: six},
		"if its gateway is silent twice": {script: func(g *gatewayRig, claim uint64) {
			g = g.next()
			g.report(open, command.ClaimListed, claim)
			g.pass(spare, beatGap)
			g.beatFor(time.Second)
		}, lasts: six + spare},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSparingRig(t, 1)
			if claim, g := r.loseWorker(c.lease); c.script != nil {
				c.script(g, claim)
			}
			r.requireClaimLasts(c.lasts)
		})
	}
}

func TestAnUrgentJobIsNotSpared(t *testing.T) {
	r := newSparingRig(t, 0)
	r.do(r.request(outOf(item{"job", 1, 1 << priorityShift})))
	r.loseWorker(wire.Lease{})
	r.requireClaimLasts(limits.DefaultLease)
}

func TestSparedClaimsCostOnlyTheEntriesOfOneClock(t *testing.T) {
	r := newSparingRig(t, 100)
	for range 100 {
		r.loseWorker(wire.Lease{})
	}
	r.pass(2*limits.DefaultLease, beatGap)
	entries := len(r.log)
	r.pass(limits.SpareTime/2, beatGap)
	require.LessOrEqual(t, len(r.log)-entries, 2*int(limits.SpareTime/2/time.Second))
	require.Less(t, len(r.log[len(r.log)-1]), 32)
}

func TestASparedJobThatGrowsTooOldLosesNoTry(t *testing.T) {
	r := newSparingRig(t, 1)
	r.loseWorker(wire.Lease{Shared: true, MaxAgeMillis: 30_000})
	r.requireClaimLasts(30 * time.Second)
	require.Equal(t, []wire.Note{{Losses: 1}}, r.claim(1).Outcome.Notes)
}

func TestABackstopDoesNotEndASparedClaim(t *testing.T) {
	r := newSparingRig(t, 1)
	r.loseWorker(wire.Lease{Shared: true, MaxAgeMillis: 30_000, Backstop: true})
	r.requireClaimLasts(limits.DefaultLease + limits.SpareTime)
}

func TestABackstopCostsNoTry(t *testing.T) {
	r := newSparingRig(t, 1)
	r.claimAtGateway(wire.Lease{Shared: true, MaxAgeMillis: 5000, Backstop: true})
	r.requireClaimLasts(5 * time.Second)
	require.Equal(t, []wire.Note{{Losses: 1}}, r.claim(1).Outcome.Notes)
}

func TestAJobDoesNotAgeWhileItsResultsFindNoRoom(t *testing.T) {
	r := newSparingRig(t, 1)
	claim, _ := r.claimAtGateway(wire.Lease{MaxAgeMillis: 5000})
	finish := func() command.Outcome {
		return r.do(r.request(settleOne(wire.EndFinish, claim, outOf(item{"near", 0, 0}).(*command.Out).Parcel))).Outcome
	}
	r.diskFull = true
	for range 20 {
		require.EqualValues(t, errcode.DiskFull, finish().Code)
		r.pass(time.Second, beatGap)
	}
	r.diskFull = false
	require.Equal(t, command.Done, finish().Status)
}

func TestAWaitingWorkerGetsASilentOnesJobAfterOneLease(t *testing.T) {
	r := newSparingRig(t, 1)
	r.loseWorker(wire.Lease{})
	waiting := r.awaitJob(anyJob)
	r.pass(limits.DefaultLease-beatGap, beatGap)
	require.Equal(t, command.Undecided, waiting.Outcome.Status)
	r.pass(time.Second, beatGap)
	require.Equal(t, command.Done, waiting.Outcome.Status)
}

func TestOneWaitingWorkerBringsBackAllTheSparedJobsThatItMatches(t *testing.T) {
	const jobs = 2000
	r := newSparingRig(t, jobs)
	for range jobs {
		r.loseWorker(wire.Lease{})
	}
	r.do(r.request(&command.Take{Pattern: query{"other", -1}.pattern()}))
	r.awaitJob(query{"job", jobs})
	r.pass(2*limits.DefaultLease, beatGap)
	free := func() uint64 { return r.do(&command.Count{Query: queryOf(anyJob.pattern())}).Outcome.Count }
	require.Zero(t, free())

	one := r.awaitJob(query{"job", 7})
	r.pass(2*beatGap, beatGap)
	require.Equal(t, command.Done, one.Outcome.Status)
	require.Zero(t, free())

	r.awaitJob(anyJob)
	r.pass(2*beatGap, beatGap)
	require.EqualValues(t, jobs-2, free())
}

func TestAPoolsReserveBringsBackASparedJobOnlyIfItsTakersStarve(t *testing.T) {
	r := newSparingRig(t, 1)
	r.loseWorker(wire.Lease{})
	reserve := r.do(&command.Reserve{Query: queryOf(anyJob.pattern())})
	r.pass(2*limits.DefaultLease, beatGap)
	require.Equal(t, command.Answer{Outcome: command.Outcome{Status: command.Dry}, Spared: true}, *reserve)
	r.do(&command.Starved{Query: queryOf(anyJob.pattern())})
	require.Equal(t, command.Done, reserve.Outcome.Status)
}
