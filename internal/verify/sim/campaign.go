package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// campaign is the ledger of jobs, ("job", number). A finish writes ("result", number,
// run, part) for each part, adds one to ("total", n) and offers its number to ("best", n).
type campaign struct {
	// loaded counts the jobs whose out was acknowledged.
	loaded int
	// runs are the finishes that were sent, by their number.
	runs []*run
	// accepted counts the runs that were acknowledged.
	accepted int64
	params
	// parks is set if a few failures park a job.
	parks, over bool
	// mixesNumbers adds the updates of numbers.go to each job.
	mixesNumbers bool
}

type run struct {
	job               int64
	accepted, refused bool
}

const parts = 3

func (s *simulation) startCampaign() {
	s.jobs.parks = s.Chance(0.3)
	s.actor(s.newClient(), s.load)
	s.actor(s.newClient(), s.awaitCampaign)
	s.actor(s.newClient(), s.changeSetting)
	for range 2 + s.Rand.IntN(4) {
		s.Spawn(func(t *world.Task) {
			for !s.jobs.over {
				s.work(t, s.newClient())
			}
		})
	}
}

func (s *simulation) load(t *world.Task, c *client) {
	s.prepareParams(t, c)
	if reply := c.insist(t, wire.Request{Op: wire.OpOut, Space: s.space, Tuples: s.someSchedule().Before(encode("job", s.jobs.loaded))}); reply.Code != "" {
		s.unexpected("the out of a job", reply)
	}
	s.jobs.loaded++
	t.Sleep(0, s.pace)
}

// work is the life of one worker.
func (s *simulation) work(t *world.Task, c *client) {
	claim := wire.Request{
		Op: wire.OpClaim, Space: s.space, Pattern: encode("job", world.Pick(s.World, tuple.Int, tuple.Int, tuple.Any)),
		Lease: &wire.Lease{Millis: 1000, Tries: 1000, Shared: c.id&2 != 0},
	}
	if s.Chance(0.7) {
		claim.Reads = jobReads
	}
	if s.jobs.parks {
		claim.Lease.Tries = 2
	}
	for !c.dead && !s.jobs.over {
		if !s.paused && s.Chance(0.02) {
			s.counts["workers killed"]++
			s.After(s.someTimeout(), c.die)
		}
		claim.Max = world.Pick[uint32](s.World, 0, 0, 2, 4)
		before := s.known()
		call := c.start(claim, world.Pick(s.World, s.someTimeout(), 3*time.Second))
		call.rightlyBlocked = func() bool { return true } // the campaign's end shows whether claims wake
		for held := s.claimed(&claim, before, call.wait(t)); len(held) > 0; {
			t.Sleep(0, s.pace)
			switch {
			case s.Chance(0.3):
				held = s.settleInGroups(t, c, held, &claim)
			case s.Chance(0.5):
				held = s.settleInOneTurn(t, c, held, &claim)
			default:
				held = append(held[1:], s.settle(t, c, held[0], &claim)...)
			}
		}
	}
}

type heldJob struct {
	claim  wire.ClaimID
	number int64
}

// claimed checks a reply that may have jobs. before is what was known when its request began.
func (s *simulation) claimed(request *wire.Request, before knowledge, reply *wire.Reply, renewed ...heldJob) (held []heldJob) {
	jobs := decodeAll(reply.Tuples)
	if reply.Code != "" && reply.Code != codeDied && reply.Code != string(errcode.Timeout) || len(jobs) != len(reply.Claims) {
		s.unexpected("a claim", reply)
		return nil
	}
	for i, job := range jobs {
		held = append(held, heldJob{reply.Claims[i], job[1].(int64)})
	}
	if len(request.Reads) > 0 {
		s.checkReads(slices.Concat(held, renewed), before, reply.Reads)
	}
	return held
}

// settle ends a claim one way or another, and returns the next job if it claimed one.
func (s *simulation) settle(t *world.Task, c *client, job heldJob, next *wire.Request) []heldJob {
	defer c.forget(job)
	request := wire.Request{Op: world.Pick(s.World, wire.OpRelease, wire.OpFail), Space: s.space, Claim: &job.claim}
	if !s.paused && s.Chance(0.1) {
		request.DelayMillis = s.someSchedule().DelayMillis
		if reply := c.do(t, request); reply.Code != "" && reply.Code != codeDied && reply.Code != string(errcode.ClaimLost) {
			s.unexpected("handing a job back", reply)
		}
		return nil
	}
	if !s.paused && s.Chance(0.02) { // cut off for about as long as the lease
		c.offlineUntil = s.Now() + s.Between(500*time.Millisecond, 2*time.Second)
		c.hangUp()
	}
	request.Op = wire.OpFinish
	r := s.addRun(&request, job.number)
	if s.Chance(0.4) {
		request.Pattern, request.Lease, request.Reads = next.Pattern, next.Lease, next.Reads
	} else if s.Chance(0.3) {
		request.Name = s.newName()
	}
	result, before := encode("result", job.number, len(s.jobs.runs)-1, parts-1), s.known()
	reply := c.insist(t, request)
	s.endRun(r, reply.Code, &before)
	if r.refused {
		return nil
	}
	held := s.claimed(&request, before, reply)
	if r.accepted && s.Chance(0.3) {
		if read := c.do(t, wire.Request{Op: wire.OpRdp, Space: s.space, Pattern: result}); read.Count != 1 && read.Code != codeDied {
			s.unexpected("a read of a finished job's result", read)
		}
	}
	return held
}

func (c *client) forget(job heldJob) {
	c.claims = slices.DeleteFunc(c.claims, func(id wire.ClaimID) bool { return id == job.claim })
}

// addRun appends a job's effects to a request.
func (s *simulation) addRun(request *wire.Request, job int64) *run {
	if s.schedules.used {
		request.Tuples = wire.Append(request.Tuples, &wire.Schedule{Priority: s.someSchedule().Priority})
	}
	for part := range parts {
		request.Tuples = append(request.Tuples, encode("result", job, len(s.jobs.runs), part)...)
	}
	if s.jobs.mixesNumbers {
		request.Updates = append(request.Updates, mixedUpdates(job)...)
	}
	request.Updates = append(request.Updates,
		wire.Update{Kind: wire.Add, Pattern: encode("total", tuple.Int), Field: 1, Operand: encode(1), Initial: encode("total", 0)},
		wire.Update{Kind: wire.KeepMax, Pattern: encode("best", tuple.Int), Field: 1, Operand: encode("best", job), Initial: encode("best", -1)})
	s.jobs.runs = append(s.jobs.runs, &run{job: job})
	return s.jobs.runs[len(s.jobs.runs)-1]
}

// endRun notes how a run was answered. The same request's reads must see one that was accepted.
func (s *simulation) endRun(r *run, code string, before *knowledge) {
	r.accepted, r.refused = code == "", code == string(errcode.ClaimLost) || code == string(errcode.Invalid)
	if r.accepted {
		s.jobs.accepted++
		before.total++
	}
}

// awaitCampaign checks that a wait does not end before the results are in.
func (s *simulation) awaitCampaign(t *world.Task, c *client) {
	loaded := s.jobs.loaded
	wait := c.start(wire.Request{Op: wire.OpWait, Space: s.space, Pattern: encode("job", tuple.Int)}, s.someTimeout())
	if wait.wait(t).Code != "" || s.jobs.parks || loaded == 0 {
		return
	}
	s.counts["waits ended"]++
	reply := c.do(t, wire.Request{Op: wire.OpRdp, Space: s.space, Pattern: encode("total", tuple.Int)})
	if total := decodeAll(reply.Tuples); len(total) != 1 || total[0][1].(int64) < int64(loaded) {
		s.Failf("a wait that began with %d jobs loaded ended with a total of %v", loaded, total)
	}
}

func (s *simulation) finishCampaign(t *world.Task, c *client) {
	jobs, deadline := encode("job", tuple.Int), s.Now()+campaignTime
	s.require(t.Await(progressTime, func() bool { return s.busy == 0 }), "requests are stuck at the end", s.openCalls)
	for requeued := true; requeued; {
		if reply := c.start(wire.Request{Op: wire.OpWait, Space: s.space, Pattern: jobs}, deadline-s.Now()).wait(t); reply.Code != "" {
			count := c.do(t, wire.Request{Op: wire.OpCount, Space: s.space, Pattern: jobs})
			s.Failf("the campaign did not end: %d jobs waiting, %d claimed; %s", count.Count, count.Claimed, s.openCalls())
		}
		requeued = false
		for request := (wire.Request{Op: wire.OpRequeue, Space: s.space, Pattern: jobs, Max: 100, Walk: true}); ; {
			reply := c.do(t, request)
			s.counts["jobs requeued"] += int(reply.Count)
			requeued, request.Cursor = requeued || reply.Count > 0, reply.Cursor
			if len(reply.Cursor) == 0 {
				break
			}
		}
	}
	s.jobs.over = true
}

func (s *simulation) auditCampaign(t *world.Task, c *client) {
	results := c.scan(t, "result", tuple.Int, tuple.Int, tuple.Int)
	written := make([]int, len(s.jobs.runs)) // a worker may have sent a late finish during the scan
	for _, result := range results {
		written[result[2].(int64)] += 1 << (8 * result[3].(int64))
	}
	const allParts = 1 | 1<<8 | 1<<16
	counted := make([]int, s.jobs.loaded)
	for number, r := range s.jobs.runs {
		switch {
		case written[number] == allParts && !r.refused:
			counted[r.job]++
		case written[number] != 0 || r.accepted:
			s.Failf("run %d, %+v, left the results %06x", number, *r, written[number])
		}
	}
	for job, times := range counted {
		if times != 1 {
			s.Failf("job %d was counted %d times", job, times)
		}
	}
	s.counts["jobs"] += s.jobs.loaded
	if s.jobs.loaded > 0 {
		s.expectOnly(t, c, "total", s.jobs.loaded)
		s.expectOnly(t, c, "best", s.jobs.loaded-1)
	}
	if s.jobs.loaded > 0 && s.jobs.mixesNumbers {
		s.auditMixedNumbers(t, c)
	}
}

// expectOnly checks that (name, value) is the one tuple of its signature.
func (s *simulation) expectOnly(t *world.Task, c *client, name string, value int) {
	tuples := c.scan(t, name, tuple.Int)
	s.require(len(tuples) == 1 && tuples[0][1] == int64(value), "the books do not balance", func() string {
		return fmt.Sprintf("%s should be %d, and is %v", name, value, tuples)
	})
}
