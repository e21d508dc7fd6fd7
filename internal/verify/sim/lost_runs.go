package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// lostRuns is a campaign in which some runs hang until they are told that their claims are lost. An operator takes jobs back,
// and workers are cut off for longer than their leases. Every such run must be told, and no other.
type lostRuns struct {
	s *simulation
	// hung are the claims of the runs that hang.
	hung []wire.ClaimID
}

// RunLostRuns is Run for that campaign.
func RunLostRuns(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, (*simulation).playLostRuns)
}

// foundForJobs founds a cluster with a space for a campaign, and returns its operator.
func (s *simulation) foundForJobs(t *world.Task) *client {
	s.found(t)
	s.space, s.pace = 1, 300*time.Millisecond
	operator := s.newClient()
	if s.shape.keyed {
		s.space = operator.createSpace(t, admin.Space{Name: "keyed", Keys: map[string]int{"job": 1, "result": 1}}).ID
	}
	return operator
}

func (s *simulation) addJob(t *world.Task, c *client) {
	c.mustInsist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: encode("job", s.jobs.loaded)})
	s.jobs.loaded++
}

// claimBriefly waits for a job for up to a second.
func (s *simulation) claimBriefly(t *world.Task, c *client, lease time.Duration) []heldJob {
	request := wire.Request{
		Op: wire.OpClaim, Space: s.space, Pattern: encode("job", tuple.Int), Lease: &wire.Lease{Millis: uint64(lease.Milliseconds()), Tries: 1000},
	}
	return s.claimed(&request, s.known(), c.start(request, time.Second).wait(t))
}

func (s *simulation) finishJob(t *world.Task, c *client, job heldJob) (isAccepted bool) {
	request := wire.Request{Op: wire.OpFinish, Space: s.space, Claim: &job.claim}
	r, before := s.addRun(&request, job.number), s.known()
	s.endRun(r, c.insist(t, request).Code, &before)
	c.forget(job)
	return r.accepted
}

func (s *simulation) playLostRuns(t *world.Task) {
	operator, lr := s.foundForJobs(t), &lostRuns{s: s}
	s.actor(s.newClient(), s.addJob)
	s.actor(s.newClient(), lr.takeOneBack)
	for range 2 + s.Rand.IntN(3) {
		lr.startWorker()
	}
	for range 1 + s.Rand.IntN(2) {
		s.paused = false
		s.wreak(t)
		s.paused = true
		s.mend(t)
	}
	s.stopped = true
	s.require(t.Await(progressTime, func() bool { return s.busy == 0 }), "requests are stuck at the end", s.openCalls)
	for _, claim := range slices.Clone(lr.hung) {
		lr.takeBack(t, operator, claim)
	}
	s.require(t.Await(progressTime, func() bool { return len(lr.hung) == 0 }), "runs were not told of their losses", func() string { return fmt.Sprint(lr.hung) })
	s.finishCampaign(t, operator)
	s.auditCampaign(t, operator)
}

func (lr *lostRuns) takeOneBack(t *world.Task, c *client) {
	if len(lr.hung) > 0 {
		lr.takeBack(t, c, world.Pick(lr.s.World, lr.hung...))
	}
}

func (lr *lostRuns) takeBack(t *world.Task, c *client, claim wire.ClaimID) {
	groups := []wire.Group{{Ending: wire.EndTakeBack, Claims: []uint64{claim.Secret}}}
	c.mustInsist(t, wire.Request{Op: wire.OpSettle, Space: lr.s.space, Shard: claim.Shard, Groups: groups})
}

// startWorker starts a few slots on one connection.
func (lr *lostRuns) startWorker() {
	s, lost := lr.s, map[wire.ClaimID]bool{}
	c := &client{}
	c.onLoss = func(claim wire.ClaimID) {
		lost[claim] = true
		c.forget(heldJob{claim: claim})
	}
	s.startClient(c)
	for range 1 + s.Rand.IntN(4) {
		s.Spawn(func(t *world.Task) {
			for !s.jobs.over {
				for _, job := range s.claimBriefly(t, c, loopLease) {
					lr.run(t, c, job, func() bool { return lost[job.claim] })
				}
			}
		})
	}
}

func (lr *lostRuns) run(t *world.Task, c *client, job heldJob, isLost func() bool) {
	s := lr.s
	if !s.paused && s.Chance(0.1) {
		c.offlineUntil = s.Now() + s.Between(loopLease/2, 3*loopLease)
		c.hangUp()
	}
	if !s.paused && s.Chance(0.4) {
		lr.hung = append(lr.hung, job.claim)
		t.Await(forever, isLost)
		lr.hung = slices.DeleteFunc(lr.hung, func(claim wire.ClaimID) bool { return claim == job.claim })
		s.counts["hung runs stopped"]++
	} else if t.Await(s.Between(0, s.pace), isLost) {
		s.counts["runs stopped"]++
	} else {
		s.finishJob(t, c, job)
		return
	}
	c.forget(job)
	if reply := c.insist(t, wire.Request{Op: wire.OpRelease, Space: s.space, Claim: &job.claim}); reply.Code != string(errcode.ClaimLost) {
		s.unexpected("the release of a claim that was said to be lost", reply)
	}
}
