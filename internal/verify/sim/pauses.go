package sim

import (
	"io"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// pauseRun has workers on the bags "a" and "b", and an operator who keeps pausing the first. Each finish makes a new job.
type pauseRun struct {
	*simulation
	// pause counts the pauses, and inForce is its value from the answer to one until the next unpause is sent, and otherwise 0.
	pause, inForce int
	// mayBePaused is set from the sending of a pause until the next unpause is answered.
	mayBePaused bool
	// madeIn is what inForce was when each job was sent.
	madeIn []int
}

var pausedBag = encode("a", tuple.Int)

// pausedFamily are the patterns by which that bag is paused, in turn.
var pausedFamily = [][]byte{encode("a", tuple.Float), pausedBag}

// RunPauses is Run for a bag that is paused and unpaused.
func RunPauses(seed uint64, log io.Writer) (Report, error) {
	return perform(seed, log, func(s *simulation, t *world.Task) { (&pauseRun{simulation: s}).play(t) })
}

func (p *pauseRun) play(t *world.Task) {
	operator := p.foundWithSpace(t, "paused")
	for range world.Pick(p.World, 2, 50) {
		operator.insist(t, p.outOf("a"))
	}
	operator.insist(t, p.outOf("b"))
	for range 5 {
		p.actor(p.newClient(), p.work)
	}
	p.actor(operator, p.toggle)
	p.raceFaults(t, func() {})
	p.stopped = true
	p.require(t.Await(progressTime, func() bool { return p.busy == 0 }), "requests are stuck at the end", p.openCalls)
}

func (p *pauseRun) outOf(bag any) wire.Request {
	p.madeIn = append(p.madeIn, p.inForce)
	schedule := wire.Schedule{Priority: world.Pick[uint8](p.World, 0, 0, 0, 3)}
	return wire.Request{Op: wire.OpOut, Space: p.space, Tuples: schedule.Before(encode(bag, len(p.madeIn)-1))}
}

// toggle also checks that a paused bag can be taken from, and that an unpaused one can be claimed from.
func (p *pauseRun) toggle(t *world.Task, c *client) {
	var take wire.Request
	if p.mayBePaused {
		p.inForce = 0
		p.change(t, c, admin.Unpause)
		p.mayBePaused, take.Op = false, wire.OpClaim
	} else {
		p.mayBePaused = true
		p.change(t, c, admin.Pause)
		p.pause++
		p.inForce, take.Op = p.pause, world.Pick(p.World, wire.OpIn, wire.OpInp)
	}
	take.Space, take.Pattern = p.space, pausedBag
	c.insist(t, p.outOf("a"))
	reply := c.insist(t, take)
	if reply.Count == 0 && reply.Code != string(errcode.Overloaded) {
		p.unexpected("a take after a pause or its end", reply)
	}
	for _, claim := range reply.Claims {
		c.insist(t, wire.Request{Op: wire.OpFinish, Space: p.space, Claim: &claim})
	}
	c.claims = nil
	t.Sleep(0, world.Pick(p.World, 10*time.Millisecond, 2*time.Second))
}

// change may first give up the opposite command, which reaches its node before or after this one.
func (p *pauseRun) change(t *world.Task, c *client, command string) {
	pattern := pausedFamily[p.pause%2]
	if opposite := admin.Pause; p.Chance(0.5) {
		if command == admin.Pause {
			opposite = admin.Unpause
		}
		p.abandonSetting(t, pauseSetting(opposite, "paused", pattern), world.Pick(p.World, 0, 20*time.Millisecond, time.Second))
	}
	if reply := c.set(t, pauseSetting(command, "paused", pattern)); reply.Code != "" {
		p.unexpected(command, reply)
	}
}

func (p *pauseRun) work(t *world.Task, c *client) {
	pattern := world.Pick(p.World, pausedBag, pausedBag, encode("a", tuple.Any), encode(tuple.String, tuple.Int))
	request := wire.Request{Op: wire.OpClaim, Space: p.space, Pattern: pattern, Offers: p.Chance(0.2)}
	if p.Chance(0.2) {
		request.Name = p.newName()
	}
	for patience := p.Between(0, 3*time.Second); ; patience = forever {
		sentIn := p.inForce
		reply := c.start(request, patience).wait(t)
		if reply.Code == string(errcode.DiskFull) && request.Op == wire.OpFinish {
			reply = c.insist(t, request)
		}
		if c.claims = reply.Claims; len(reply.Claims) == 0 {
			return
		}
		job := decodeAll(reply.Tuples)[0]
		p.checkClaim(job, sentIn)
		t.Sleep(0, p.pace)
		request = p.outOf(job[0])
		if request.Op, request.Claim = wire.OpFinish, &reply.Claims[0]; p.Chance(0.6) {
			request.Pattern = pattern
		}
	}
}

func (p *pauseRun) checkClaim(job []any, sentIn int) {
	switch {
	case p.inForce == 0:
	case job[0] == "b":
		p.counts["claims beside a paused bag"]++
	case sentIn == p.inForce || p.madeIn[job[1].(int64)] == p.inForce:
		p.Failf("%v was claimed while its bag was paused", job)
	}
}
