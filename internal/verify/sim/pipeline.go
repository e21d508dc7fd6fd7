package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/client/supply"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// pipeline is a loop's unstarted jobs and background requests. The libraries' own planner decides what it sends and when.
type pipeline struct {
	sc      *screening
	c       *client
	planner *supply.Planner[*loopJob]
	// terms are those of every claim, and shard is where to ask.
	terms wire.Request
	shard uint32

	// open are not sent yet. unsettled counts them and the unanswered batches, of which returning hand jobs back.
	open                 []*loopBatch
	unsettled, returning int
	// asked counts the jobs that are expected ahead, and claims the unanswered claims.
	asked, claims int
	// lastReply is when a settle was last answered, and lastClaim a claim.
	lastReply, lastClaim time.Duration
	// longestJob and slowestReply bound the means that the planner has measured.
	longestJob, slowestReply time.Duration
	// recentReply bounds the planner's latency, and queuedAt is when it last showed a busy cluster, or 0.
	recentReply, quickestReply, queuedAt time.Duration

	waiting []*idleSlot
	// suspects counts the slots whose jobs run alone or wait to.
	suspects int
	stopped  bool
	// wasRenewed is set once a reply has renewed its stock.
	wasRenewed bool
	due        time.Duration
}

type idleSlot struct {
	task *world.Task
	job  *loopJob
}

// loopBatch is one settle. It has a group and a run for each job, and the run of a job that goes back is nil.
type loopBatch struct {
	request wire.Request
	jobs    []*loopJob
	runs    []*run
	opened  time.Duration
	// silence is how long the loop had then had no reply.
	silence time.Duration
	returns bool
}

func (p *pipeline) isOver() bool { return p.stopped || p.c.dead || p.sc.s.jobs.over }

func (p *pipeline) Conditions() supply.Conditions {
	return supply.Conditions{IsStopped: p.isOver(), IsAlone: p.suspects > 0, IsSending: p.unsettled > len(p.open), IsReturning: p.returning > 0}
}

// next waits for a job. It returns nil once the loop is over.
func (p *pipeline) next(t *world.Task) *loopJob {
	now := p.sc.s.Now()
	if _, ok := p.planner.Next(now); ok {
		p.sc.s.counts["jobs started from a stock"]++
		defer p.advance()
		return p.planner.Take(now)
	}
	slot := &idleSlot{}
	p.waiting = append(p.waiting, slot)
	p.planner.Wait(now)
	if p.advance(); slices.Contains(p.waiting, slot) {
		slot.task = t
		t.Park()
	}
	return slot.job
}

func (p *pipeline) Start(job *loopJob) {
	slot := p.waiting[0]
	if slot.job, p.waiting = job, p.waiting[1:]; slot.task != nil {
		slot.task.Wake(0)
	}
}

// advance sends what is due, and sets a timer for what will be.
func (p *pipeline) advance() {
	s := p.sc.s
	if p.isOver() {
		for p.planner.Dismiss(); len(p.waiting) > 0; {
			p.Start(nil)
		}
	}
	due := p.planner.Advance(s.Now())
	if p.planner.Stock()+p.asked > p.planner.Limit {
		s.Failf("a loop with a limit of %d has %d unstarted jobs, and has asked for %d", p.planner.Limit, p.planner.Stock(), p.asked)
	}
	if due < p.due {
		p.due = due
		s.After(due-s.Now(), func() {
			if p.due == due {
				p.due = supply.Never
				p.advance()
			}
		})
	}
}

// gather keeps the ending of a job that has run.
func (p *pipeline) gather(job *loopJob, ending wire.Ending) {
	p.add(job, ending)
	if p.planner.Gather(p.sc.s.Now()); p.isOver() {
		p.advance()
	}
}

// HasOldReads is false, since these loops make no reads of their own.
func (p *pipeline) HasOldReads(*loopJob, time.Duration) bool { return false }

func (p *pipeline) Return(job *loopJob) {
	p.sc.s.counts["unstarted jobs returned"]++
	if b := p.add(job, wire.EndReturn); !b.returns {
		b.returns = true
		p.returning++
	}
}

func (p *pipeline) add(job *loopJob, ending wire.Ending) *loopBatch {
	b := p.openOn(job.claim.Shard)
	tuples, updates := len(b.request.Tuples), len(b.request.Updates)
	var r *run
	if ending == wire.EndFinish {
		r = p.sc.s.addRun(&b.request, job.number)
	}
	b.jobs, b.runs = append(b.jobs, job), append(b.runs, r)
	b.request.Groups = append(b.request.Groups, wire.Group{
		Ending: ending, Claims: []uint64{job.claim.Secret},
		TupleBytes: uint32(len(b.request.Tuples) - tuples), Updates: uint32(len(b.request.Updates) - updates),
	})
	return b
}

// openOn returns a shard's unsent batch, which may be new.
func (p *pipeline) openOn(shard uint32) *loopBatch {
	if i := slices.IndexFunc(p.open, func(b *loopBatch) bool { return b.request.Shard == shard }); i >= 0 {
		return p.open[i]
	}
	p.open = append(p.open, p.begin(shard))
	return p.open[len(p.open)-1]
}

func (p *pipeline) begin(shard uint32) *loopBatch {
	p.unsettled++
	now := p.sc.s.Now()
	return &loopBatch{request: wire.Request{Op: wire.OpSettle, Space: p.terms.Space, Shard: shard}, opened: now, silence: now - p.lastReply}
}

func (p *pipeline) Send(ask supply.Ask) {
	s := p.sc.s
	var asking *loopBatch
	if !ask.IsEmpty() {
		asking = p.openOn(p.shard)
	}
	for _, b := range p.open {
		if waited := s.Now() - b.opened; waited > p.longestGathering(b) {
			s.Failf("a loop kept a finish for %v", waited)
		}
		if b == asking {
			p.send(b, ask)
		} else {
			p.send(b, supply.Ask{})
		}
	}
	p.open = nil
}

// longestGathering is the limit in docs/internals/worker-loop.md on how long a batch's first finish waits for others.
func (p *pipeline) longestGathering(b *loopBatch) time.Duration {
	period := min(p.longestJob/4, 700*time.Millisecond)
	wasBesideClaim, wasBusy := p.claims > 0 || p.lastClaim >= b.opened, p.isBusy() || p.queuedAt >= b.opened
	if p.wasRenewed || wasBesideClaim && wasBusy && p.planner.Slots > 1 {
		period = min(p.longestJob/4, loopLease)
	}
	limit := max(period+period/4, 40*time.Millisecond)
	if p.isOver() {
		limit = max(limit, 100*time.Millisecond)
	}
	behind := max(2*p.slowestReply, min(p.longestJob/2, 5*time.Second), 2*b.silence)
	if p.planner.Slots == 1 {
		behind = min(2*p.slowestReply, 5*time.Second-limit)
	}
	if isAnswered := p.unsettled == len(p.open); isAnswered { // The excuse has ended with the last reply.
		behind = min(behind, max(p.lastReply-b.opened, 0))
	}
	return limit + behind
}

// isBusy reports whether replies have lately been over 20 ms slower than twice the quickest.
func (p *pipeline) isBusy() bool {
	return p.recentReply > min(20*time.Millisecond+2*p.quickestReply, 500*time.Millisecond)
}

func (p *pipeline) noteReply(took time.Duration) {
	if p.lastReply = p.sc.s.Now(); p.isBusy() {
		p.queuedAt = p.lastReply
	}
	p.slowestReply, p.quickestReply = max(p.slowestReply, took), min(cmp.Or(p.quickestReply, took), took)
	p.recentReply = max(took, p.recentReply-(p.recentReply-took)/8)
}

func (p *pipeline) Ask(ask supply.Ask) { p.send(p.begin(p.shard), ask) }

func (p *pipeline) GiveUp() {
	p.sc.s.counts["asks given up"]++
	p.asked = 0
}

func (p *pipeline) send(b *loopBatch, ask supply.Ask) {
	s, request := p.sc.s, &b.request
	if !ask.IsEmpty() {
		request.Pattern, request.Reads, request.Max, request.Lease = p.terms.Pattern, p.terms.Reads, uint32(ask.Jobs), new(*p.terms.Lease)
		request.Lease.Ahead, request.Linger, request.LingerMillis = ask.IsAhead(), ask.Linger > 0, uint32(ask.Linger.Milliseconds())
	}
	if ask.Jobs > 0 {
		p.asked = ask.Jobs - ask.Needed
	}
	var renewed []*loopJob
	if ask.Renews {
		renewed = p.addRenewal(request)
	}
	before, sentAt := s.known(), s.Now()
	s.Spawn(func(t *world.Task) {
		reply := p.c.insist(t, *request)
		if ask.IsAhead() {
			p.sc.checkSurplus(len(reply.Claims), before)
		}
		if ask.Jobs > 0 {
			p.asked = 0
		}
		p.noteReply(s.Now() - sentAt)
		p.conclude(b, reply, &before)
		heard := supply.Reply{
			Ask: ask, Granted: len(reply.Claims), IsRenewed: reply.Renewed, IsDiverted: reply.Hint != nil && len(b.jobs) > 0, Took: s.Now() - sentAt,
		}
		if p.planner.Replied(heard, s.Now()); reply.Renewed {
			p.renew(renewed)
		} else {
			renewed = nil
		}
		if len(reply.Refusals) > 0 {
			p.planner.Halt(s.Now())
		}
		if reply.Hint != nil && p.planner.Follows(heard, s.Now()) {
			p.shard = reply.Hint.Shard
		}
		p.restock(p.receive(request, before, sentAt, reply, renewed...))
	})
}

// Claim gives up after a second, so that a loop which is over need not cancel it.
func (p *pipeline) Claim(jobs int) {
	s, request := p.sc.s, p.terms
	request.Op, request.Max = wire.OpClaim, uint32(jobs)
	p.claims++
	before, sentAt := s.known(), s.Now()
	s.Spawn(func(t *world.Task) {
		granted := p.receive(&request, before, sentAt, p.c.start(request, time.Second).wait(t))
		p.claims, p.lastClaim = p.claims-1, s.Now()
		if p.planner.Claimed(jobs, len(granted), s.Now()-sentAt, s.Now()); len(granted) > 0 {
			p.shard = granted[0].claim.Shard
		}
		if len(granted) > 1 {
			s.counts["claims for several slots"]++
		}
		p.restock(granted)
	})
}

func (p *pipeline) restock(jobs []*loopJob) {
	for _, job := range jobs {
		p.planner.Receive(job, job.arrived, p.sc.s.Now())
	}
	p.advance()
}

func (p *pipeline) Probe(job *loopJob) {
	p.sc.s.Spawn(func(t *world.Task) {
		p.end(t, job, wire.Request{Op: wire.OpRenew})
		p.planner.Probed(p.sc.s.Now())
		p.advance()
	})
}

// conclude enters a batch's endings in the ledger.
func (p *pipeline) conclude(b *loopBatch, reply *wire.Reply, before *knowledge) {
	s := p.sc.s
	for i, job := range b.jobs {
		code := reply.Code
		if at := slices.IndexFunc(reply.Refusals, func(r wire.Refusal) bool { return int(r.Index) == i }); at >= 0 {
			code = reply.Refusals[at].Code
			s.counts["background endings refused"]++
		}
		if code != "" && code != codeDied && code != string(errcode.ClaimLost) {
			s.Failf("group %d of a loop's settle was answered with %q", i, code)
		}
		p.c.forget(job.heldJob)
		if b.runs[i] != nil {
			s.endRun(b.runs[i], code, before)
		}
	}
	p.unsettled--
	if b.returns {
		p.returning--
	}
}
