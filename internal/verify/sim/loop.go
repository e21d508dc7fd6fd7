package sim

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/client/depth"
	"github.com/shardline/shardline/internal/client/losses"
	"github.com/shardline/shardline/internal/client/supply"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// These are the rules of docs/internals/worker-loop.md that packages supply and losses do not decide.
const (
	loopLease   = time.Second
	spreadDelay = time.Second
)

// loop is a worker that works ahead, as the libraries' loops do. This file has its slots, and
// pipeline.go its unstarted jobs and background requests.
type loop struct {
	pipeline
	// running counts the slots that have a job's turn.
	running int
	spread  losses.Spread
}

// loopJob is a job that a loop holds.
type loopJob struct {
	heldJob
	losses  uint32
	arrived time.Duration
}

// runLoop is the life of one worker, which ends when it dies or has stopped and holds nothing.
func (sc *screening) runLoop(t *world.Task) {
	s := sc.s
	slots, limit := world.Pick(s.World, sc.slots...), world.Pick(s.World, 1, 8, depth.Most, depth.Most)
	l := &loop{pipeline: pipeline{
		sc: sc, c: s.newClient(), due: supply.Never,
		terms: wire.Request{
			Space: s.space, Pattern: encode("job", tuple.Int), Reads: jobReads,
			Lease: &wire.Lease{Millis: uint64(loopLease.Milliseconds()), Tries: screeningTries, Shared: true},
		},
	}}
	l.planner = supply.New(&l.pipeline, supply.Config{Slots: slots, Limit: limit, StartLimit: loopLease, MayRenew: true})
	l.c.onRecall = l.recall
	l.spread.Slots = slots
	s.After(s.Between(0, sc.firstMishap), l.befall)
	for range slots {
		s.Spawn(func(t *world.Task) {
			l.serve(t)
			slots--
		})
	}
	t.Await(forever, func() bool { return slots == 0 })
	l.planner.Hurry()
	l.advance()
	t.Await(forever, func() bool { return l.unsettled+l.claims == 0 })
}

// befall cuts the worker off for about a lease, or preempts it with or without notice. A stopped
// worker stays connected, so a claim that it kept would never run out.
func (l *loop) befall() {
	switch s := l.sc.s; {
	case s.paused || l.isOver():
	case s.Chance(0.5):
		l.c.offlineUntil = s.Now() + s.Between(loopLease/2, 3*loopLease)
		l.c.hangUp()
		s.After(s.Between(0, 10*time.Second), l.befall)
	case s.Chance(0.5):
		s.counts["loops stopped"]++
		l.stopped = true
		l.advance()
	default:
		l.die()
	}
}

func (l *loop) die() {
	l.sc.s.counts["unstarted jobs lost with their loop"] += l.planner.Stock()
	l.c.die()
	l.advance()
}

func (l *loop) serve(t *world.Task) {
	for !l.isOver() {
		t.Await(forever, func() bool { return l.suspects == 0 })
		if job := l.next(t); job != nil {
			l.run(t, job)
		}
	}
}

// run runs a job if it may start. Its slot must then call next, which sends what is due.
func (l *loop) run(t *world.Task, job *loopJob) {
	s, isSuspect := l.sc.s, job.losses >= losses.Suspect
	if isSuspect {
		l.suspects++
		defer func() { l.suspects-- }()
	}
	l.awaitTurn(t, isSuspect)
	l.running++
	defer func() { l.running-- }()
	if !l.mayStart(t, job, isSuspect) {
		return
	}
	if !l.spread.Enter(int(job.losses)) {
		s.counts["often lost jobs postponed"]++
		l.end(t, job, wire.Request{Op: wire.OpRelease, DelayMillis: uint64(spreadDelay.Milliseconds())})
		l.c.forget(job.heldJob)
		return
	}

	began := s.Now()
	t.Sleep(0, l.sc.jobLength())
	l.spread.Leave(int(job.losses))
	if slices.Contains(l.sc.killers, job.number) {
		l.die()
	}
	const jobBytes = 100
	l.longestJob = max(l.longestJob, s.Now()-began)
	switch l.planner.Succeeded(s.Now()-began, jobBytes); {
	case l.c.dead:
	case l.stopped && s.Chance(0.5):
		s.counts["jobs cut short by a notice"]++
		l.gather(job, wire.EndRelease)
	case l.suspects > 0:
		l.finish(t, job)
	default:
		l.gather(job, wire.EndFinish)
	}
}

// awaitTurn keeps a suspect apart from the loop's other jobs and their finishes.
func (l *loop) awaitTurn(t *world.Task, isSuspect bool) {
	t.Await(forever, func() bool {
		if !isSuspect {
			return l.suspects == 0
		}
		l.planner.Halt(l.sc.s.Now())
		l.planner.Hurry()
		l.advance()
		return l.running == 0 && l.unsettled == 0
	})
}

// mayStart asks the cluster about a suspect, and about a job that has waited for a whole lease.
func (l *loop) mayStart(t *world.Task, job *loopJob, isSuspect bool) bool {
	switch {
	case l.isOver():
		l.end(t, job, wire.Request{Op: wire.OpRelease})
		l.c.forget(job.heldJob)
		return false
	case isSuspect:
		l.sc.s.counts["suspects run alone"]++
		l.sc.runsAlone[job.number]++
	case l.sc.s.Now()-job.arrived <= loopLease:
		return true
	}
	return l.end(t, job, wire.Request{Op: wire.OpRenew, Alone: isSuspect}).Code == ""
}

// finish waits for a job's finish.
func (l *loop) finish(t *world.Task, job *loopJob) {
	s, request := l.sc.s, wire.Request{Op: wire.OpFinish}
	r, before := s.addRun(&request, job.number), s.known()
	reply := l.end(t, job, request)
	l.c.forget(job.heldJob)
	s.endRun(r, reply.Code, &before)
}

// end makes a request about one claim, which only the claim's loss may refuse.
func (p *pipeline) end(t *world.Task, job *loopJob, request wire.Request) *wire.Reply {
	request.Space, request.Claim = p.terms.Space, &job.claim
	reply := p.c.insist(t, request)
	if reply.Code != "" && reply.Code != codeDied && reply.Code != string(errcode.ClaimLost) {
		p.sc.s.unexpected("a loop's "+opNames[request.Op], reply)
	}
	return reply
}

// receive checks the jobs of a reply, and the new reads of those that it has renewed.
// A request that was sent again may get its first answer, so their age then counts from the request.
func (p *pipeline) receive(request *wire.Request, before knowledge, sentAt time.Duration, reply *wire.Reply, renewed ...*loopJob) (jobs []*loopJob) {
	var reread []heldJob
	for _, job := range renewed {
		reread = append(reread, job.heldJob)
	}
	arrived := p.sc.s.Now()
	if p.c.conn == nil || p.c.conn.since > sentAt {
		arrived = sentAt
	}
	for _, held := range p.sc.s.claimed(request, before, reply, reread...) {
		jobs = append(jobs, &loopJob{heldJob: held, arrived: arrived})
	}
	for _, note := range reply.Notes {
		jobs[note.Index].losses = note.Losses
		p.sc.checkTries(jobs[note.Index].number, note)
	}
	return jobs
}
