package sim

import (
	"io"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

const rateWindow = 10 * time.Second

// rateRun has workers of two tags on the bag "a", which has a rate. Each finish makes a new job. After a calm spell come faults,
// and an operator who requires tags, pauses the bag for a while, and moves jobs to another priority.
type rateRun struct {
	*simulation
	rate, jobs int
	// isScarce leaves fewer jobs than workers, some of which hang, so that second copies run.
	isScarce, isCalm bool
	// starts are the times at which workers have got jobs.
	starts []time.Duration
	// required is the bag's tag from the answer to a setting until the next is sent. changes counts those moments.
	required string
	changes  int
}

var ratedBag = encode("a", tuple.Int)

// RunRates is Run for a bag with a rate and a required tag.
func RunRates(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, func(s *simulation, t *world.Task) { (&rateRun{simulation: s}).play(t) })
}

func (r *rateRun) play(t *world.Task) {
	r.found(t)
	operator := r.newClient()
	r.space, r.pace = operator.createSpace(t, admin.Space{Name: "rated"}).ID, 20*time.Millisecond
	r.rate, r.isScarce, r.isCalm = world.Pick(r.World, 20, 60), r.Chance(0.25), true
	r.choose(t, operator, admin.BagChoice{Rate: float64(r.rate), Width: world.Pick(r.World, admin.Wide, admin.Wide, admin.Ordered)})
	for r.jobs < 6 || !r.isScarce && r.jobs < 60 {
		operator.insist(t, r.newJob())
	}
	for i := range 12 {
		r.actor(r.newClient(), func(t *world.Task, c *client) { r.work(t, c, []string{"v1", "v2"}[i%2]) })
	}
	r.paused = false
	t.Sleep(2*time.Second, 2*time.Second)
	before := len(r.starts)
	t.Sleep(rateWindow, rateWindow)
	if started := len(r.starts) - before; !r.isScarce && started*100 < 95*10*r.rate {
		r.Failf("only %d jobs started in 10 calm seconds, at a rate of %d", started, r.rate)
	}
	r.isCalm = false
	r.actor(operator, r.steer)
	r.raceFaults(t, func() {})
	r.stopped = true
	r.require(t.Await(progressTime, func() bool { return r.busy == 0 }), "requests are stuck at the end", r.openCalls)
	r.choose(t, operator, admin.BagChoice{RequiredTag: new("")})
	operator.insist(t, r.newJob())
	if reply := operator.start(wire.Request{Op: wire.OpClaim, Space: r.space, Pattern: ratedBag}, progressTime).wait(t); len(reply.Claims) == 0 {
		r.unexpected("a claim after the last pause was due to end", reply)
	}
}

func (r *rateRun) choose(t *world.Task, c *client, choice admin.BagChoice) {
	if reply := c.set(t, bagSetting(r.space, ratedBag, choice)); reply.Code != "" {
		r.unexpected("a bag's setting", reply)
	}
}

func (r *rateRun) newJob() wire.Request {
	r.jobs++
	schedule := wire.Schedule{Priority: world.Pick[uint8](r.World, 0, 0, 0, 3)}
	return wire.Request{Op: wire.OpOut, Space: r.space, Tuples: schedule.Before(encode("a", r.jobs))}
}

func (r *rateRun) steer(t *world.Task, c *client) {
	switch r.Rand.IntN(4) {
	case 0:
		c.admin(t, admin.Pause, admin.PauseChange{Name: "rated", Pattern: ratedBag, ForMillis: 300})
		r.counts["pauses that end by themselves"]++
	case 1:
		reply := c.do(t, wire.Request{Op: wire.OpMove, Space: r.space, Pattern: ratedBag, Max: 3, ToPriority: new(uint8(r.Rand.IntN(3)))})
		r.counts["jobs moved under a rate"] += int(reply.Count)
	default:
		tag := world.Pick(r.World, "", "v1", "v2")
		r.required, r.changes = "", r.changes+1
		r.choose(t, c, admin.BagChoice{RequiredTag: &tag})
		r.required, r.changes = tag, r.changes+1
	}
	t.Sleep(0, 2*time.Second)
}

func (r *rateRun) work(t *world.Task, c *client, tag string) {
	pattern, lease := world.Pick(r.World, ratedBag, ratedBag, encode(tuple.String, tuple.Int)), &wire.Lease{Tag: tag, Tries: 1000, SecondCopies: r.isScarce}
	claim := wire.Request{Op: wire.OpClaim, Space: r.space, Pattern: pattern, Lease: lease, Max: world.Pick[uint32](r.World, 1, 1, 3), Offers: r.isScarce}
	for claims := r.ask(t, c, claim, r.Between(time.Second, 3*time.Second)); len(claims) > 0; {
		c.claims = slices.Clone(claims)
		if t.Sleep(0, r.pace); r.isScarce && r.Chance(0.02) {
			t.Sleep(2*time.Second, 3*time.Second)
		}
		finish := r.newJob()
		if finish.Op, finish.Claim = wire.OpFinish, &claims[0]; len(claims) == 1 && r.Chance(0.6) {
			finish.Pattern, finish.Lease = pattern, lease
		}
		claims = append(claims[1:], r.ask(t, c, finish, forever)...)
	}
	c.claims = nil
}

// ask makes a request that may claim jobs, and checks those against the tag and the rate.
func (r *rateRun) ask(t *world.Task, c *client, request wire.Request, patience time.Duration) []wire.ClaimID {
	sentIn := r.changes
	reply := c.start(request, patience).wait(t)
	for reply.Code == string(errcode.DiskFull) && request.Op == wire.OpFinish {
		t.Sleep(100*time.Millisecond, 300*time.Millisecond)
		reply = c.do(t, request)
	}
	if request.Lease == nil {
		return nil
	}
	switch isShutOut := r.required != "" && r.required != request.Lease.Tag; {
	case reply.Code == string(errcode.WrongTag) && (r.isCalm || sentIn == r.changes && r.changes%2 == 0 && !isShutOut):
		r.unexpected("a claim whose tag is allowed", reply)
	case reply.Code == string(errcode.WrongTag):
		r.counts["claims refused for their tag"]++
		t.Sleep(0, 300*time.Millisecond)
	case len(reply.Claims) > 0 && isShutOut && sentIn == r.changes:
		r.Failf("a worker with the tag %s got a job, while its bag required %s", request.Lease.Tag, r.required)
	}
	if len(reply.Notes) > 0 && reply.Notes[0].IsSecondCopy {
		r.counts["second copies under a rate"]++
	}
	r.starts = append(r.starts, slices.Repeat([]time.Duration{r.Now()}, len(reply.Claims))...)
	if first, _ := slices.BinarySearch(r.starts, r.Now()-rateWindow); (len(r.starts)-first)*100 > 105*10*r.rate {
		r.Failf("%d jobs started in 10 s, which passes the rate of %d", len(r.starts)-first, r.rate)
	}
	return reply.Claims
}
