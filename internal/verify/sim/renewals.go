package sim

import (
	"io"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// RunRenewals is RunLoops with jobs so long that the loops renew their stocks, and a bag that is deep enough for that between its dry spells.
func RunRenewals(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, func(s *simulation, t *world.Task) {
		operator := s.foundForJobs(t)
		sc := &screening{
			s: s, runsAlone: map[int64]uint32{}, usualLength: world.Pick(s.World, 4*time.Second, 9*time.Second),
			slots: []int{8, 16, 24}, bursts: []int{10, 250}, firstMishap: 25 * time.Second,
		}
		s.actor(s.newClient(), sc.raid)
		sc.play(t, operator)
	})
}

// raid now and then holds all the free jobs of a shard for a moment, so that its stocks are recalled.
func (sc *screening) raid(t *world.Task, c *client) {
	s := sc.s
	if t.Await(s.Between(0, 8*time.Second), func() bool { return s.stopped }) {
		return
	}
	claim := wire.Request{
		Op: wire.OpClaim, Space: s.space, Pattern: encode("job", tuple.Int), Max: limits.BatchClaims,
		Lease: &wire.Lease{Millis: uint64(loopLease.Milliseconds()), Tries: screeningTries, Shared: true},
	}
	jobs := s.claimed(&claim, s.known(), c.start(claim, time.Second).wait(t))
	if len(jobs) == 0 {
		return
	}
	t.Sleep(0, 500*time.Millisecond)
	back := wire.Request{Op: wire.OpSettle, Space: s.space, Shard: jobs[0].claim.Shard}
	for _, job := range jobs {
		back.Groups = append(back.Groups, wire.Group{Ending: wire.EndReturn, Claims: []uint64{job.claim.Secret}})
	}
	c.mustInsist(t, back)
	for _, job := range jobs {
		c.forget(job)
	}
}

// addRenewal has a request renew the unstarted jobs of its shard, and returns those.
func (p *pipeline) addRenewal(request *wire.Request) []*loopJob {
	jobs := slices.DeleteFunc(p.planner.Unstarted(), func(job *loopJob) bool { return job.claim.Shard != request.Shard })
	request.Stock = 1
	for _, job := range jobs {
		for _, template := range request.Reads {
			request.Rereads = append(request.Rereads, wire.FillTemplate(nil, template, encode("job", job.number)))
		}
	}
	return jobs
}

// renew follows a reply that has renewed these jobs.
func (p *pipeline) renew(jobs []*loopJob) {
	s := p.sc.s
	p.wasRenewed = true
	p.planner.Renew(func(job *loopJob) bool {
		if !slices.Contains(jobs, job) || p.c.conn == nil || p.c.conn.since > job.arrived {
			return false
		}
		s.counts["unstarted jobs renewed"]++
		job.arrived = s.Now()
		return true
	}, s.Now())
}

func (p *pipeline) recall() {
	p.sc.s.counts["unstarted jobs recalled"] += p.planner.Stock()
	p.planner.Recall(p.sc.s.Now())
	p.advance()
}
