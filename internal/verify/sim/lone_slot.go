package sim

import (
	"io"
	"time"

	"github.com/shardline/shardline/internal/client/order"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// loneLease is long enough for a worker's successor to meet its claim.
const loneLease = 3 * time.Second

// RunLoneSlot is Run for a campaign with one slot, whose worker is often killed and started again. The libraries' own question
// must never find company for it, since its jobs would then miss each other's results. It must find a second slot, on any shard.
func RunLoneSlot(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, (*simulation).playLoneSlot)
}

func (s *simulation) playLoneSlot(t *world.Task) {
	operator, isWorking := s.foundForJobs(t), true
	s.actor(s.newClient(), s.addJob)
	s.Spawn(func(t *world.Task) {
		for reader := s.newClient(); !s.stopped; {
			s.workAlone(t, s.newClient(), reader)
		}
		isWorking = false
	})
	s.wreak(t)
	s.paused = true
	s.mend(t)
	s.stopped = true
	s.require(t.Await(campaignTime, func() bool { return s.busy == 0 && !isWorking }), "requests are stuck at the end", s.openCalls)

	slots, held := []*client{s.newClient(), s.newClient()}, []heldJob{}
	for i, c := range slots {
		for s.addJob(t, operator); len(held) == i; {
			held = append(held, s.claimBriefly(t, c, loneLease)...)
		}
	}
	if !s.hasCompany(t, slots[0]) || !s.hasCompany(t, slots[1]) {
		s.Failf("two slots hold jobs, and one has found no company")
	}
	for i, c := range slots {
		s.finishJob(t, c, held[i])
		s.Spawn(func(t *world.Task) {
			for !s.jobs.over {
				for _, job := range s.claimBriefly(t, c, loneLease) {
					s.finishJob(t, c, job)
				}
			}
		})
	}
	s.finishCampaign(t, operator)
	s.auditCampaign(t, operator)
}

// workAlone is the life of one worker. Its jobs read through another client, as they might over HTTP.
func (s *simulation) workAlone(t *world.Task, c, reader *client) {
	for !s.stopped && !c.dead {
		for _, job := range s.claimBriefly(t, c, loneLease) {
			stored := s.jobs.accepted
			if results := reader.do(t, wire.Request{Op: wire.OpCount, Space: s.space, Pattern: encode("result", tuple.Int, tuple.Int, 0)}); int64(results.Count) < stored {
				s.unexpected("a job's count of its slot's results", results)
			}
			if !s.paused && s.Chance(0.2) {
				s.counts["lone workers killed"]++
				c.die()
			} else if s.hasCompany(t, c) {
				s.Failf("a campaign's only slot has found company")
			} else {
				s.finishJob(t, c, job)
			}
		}
	}
	c.die()
	t.Await(forever, func() bool { return s.Now() > c.sentUntil }) // Until then, it still has a connection.
}

// hasCompany is for a slot that holds one job.
func (s *simulation) hasCompany(t *world.Task, c *client) bool {
	return order.Question{Space: s.space, Pattern: encode("job", tuple.Int), Own: 1}.HasCompany(func(request *wire.Request) (wire.Reply, error) {
		if request.Op == wire.OpHeld {
			s.counts["claims listed by a slot"]++
		}
		reply := c.do(t, *request)
		return *reply, reply.Err()
	})
}
