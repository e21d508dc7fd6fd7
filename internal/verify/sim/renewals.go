package sim

import (
	"io"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// RunRenewals is RunLoops with jobs so long that the loops renew their stocks, and a bag that is deep enough for that between its dry spells.
func RunRenewals(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, func(s *simulation, t *world.Task) {
		operator := s.foundForJobs(t)
		sc := &screening{
			s: s, runsAlone: map[int64]uint32{}, usualLength: world.Pick(s.World, 4*time.Second, 9*time.Second),
			slots: []int{3, 8, 16}, bursts: []int{10, 250}, firstMishap: 25 * time.Second,
		}
		sc.play(t, operator)
	})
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
