package sim

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/client/depth"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// longestGathering is the promised limit on how long a finish waits for others.
const longestGathering = 40 * time.Millisecond

// pipeline is a loop's unstarted jobs and background requests. The Go library's own gauge decides what it sends and when.
type pipeline struct {
	sc    *screening
	c     *client
	gauge depth.Gauge
	limit int
	// terms are those of every claim. shard is where to claim ahead, once hasSource is set.
	terms     wire.Request
	shard     uint32
	hasSource bool

	stock []*loopJob
	asked int
	// gathered is not sent yet. unsettled counts it and the unanswered batches, of which returning hand jobs back.
	gathered             *loopBatch
	unsettled, returning int

	// waiting are the slots that expect a job from the stock, and blocked counts those that claim their own.
	waiting                     []*world.Task
	blocked                     int
	probing, stopped            bool
	lastStart, haltedUntil, due time.Duration
}

// loopBatch is one settle. It has a group and a run for each job, and the run of a returned job is nil.
type loopBatch struct {
	request wire.Request
	jobs    []*loopJob
	runs    []*run
	opened  time.Duration
	returns bool
}

func (p *pipeline) isOver() bool { return p.stopped || p.c.dead || p.sc.s.jobs.over }

func (p *pipeline) isHalted() bool { return p.isOver() || p.sc.s.Now() < p.haltedUntil }

func (p *pipeline) halt() {
	p.haltedUntil = p.sc.s.Now() + haltLength
	p.advance()
}

// resume begins to claim ahead where a slot's own finish has found a job.
func (p *pipeline) resume(job *loopJob) {
	p.shard, p.hasSource, p.lastStart = job.claim.Shard, true, p.sc.s.Now()
	p.advance()
}

// next returns an unstarted job. It waits for one that was asked for, and otherwise returns nil.
func (p *pipeline) next(t *world.Task) *loopJob {
	for {
		p.returnUnfit()
		if len(p.stock) > 0 {
			job := p.stock[0]
			p.stock, p.lastStart = p.stock[1:], p.sc.s.Now()
			p.sc.s.counts["jobs started from a stock"]++
			p.advance()
			return job
		}
		p.waiting = append(p.waiting, t)
		p.advance()
		if p.asked == 0 {
			p.waiting = p.waiting[:len(p.waiting)-1]
			return nil
		}
		t.Park()
	}
}

// finishLater gathers a job's finish, unless the slot has no job to go on with. The slot must then call next.
func (p *pipeline) finishLater(job *loopJob, took time.Duration) bool {
	const jobBytes = 100
	p.gauge.Job(took, jobBytes)
	if len(p.stock)+p.asked == 0 && (p.gathered == nil || !p.gauge.InBursts()) {
		return false
	}
	p.gather(job, wire.EndFinish)
	return true
}

func (p *pipeline) gather(job *loopJob, ending wire.Ending) {
	if p.gathered != nil && p.gathered.request.Shard != job.claim.Shard {
		p.sendGathered(0)
	}
	if p.gathered == nil {
		p.gathered = p.begin(job.claim.Shard)
	}
	b := p.gathered
	tuples, updates := len(b.request.Tuples), len(b.request.Updates)
	var r *run
	if ending == wire.EndFinish {
		r = p.sc.s.addRun(&b.request, job.number)
	}
	b.jobs, b.runs, b.returns = append(b.jobs, job), append(b.runs, r), b.returns || r == nil
	b.request.Groups = append(b.request.Groups, wire.Group{
		Ending: ending, Claims: []uint64{job.claim.Secret},
		TupleBytes: uint32(len(b.request.Tuples) - tuples), Updates: uint32(len(b.request.Updates) - updates),
	})
}

func (p *pipeline) begin(shard uint32) *loopBatch {
	p.unsettled++
	return &loopBatch{request: wire.Request{Op: wire.OpSettle, Space: p.terms.Space, Shard: shard}, opened: p.sc.s.Now()}
}

func (p *pipeline) returnUnfit() {
	if len(p.stock) > 0 && (p.isHalted() || p.sc.s.Now()-p.stock[0].arrived >= loopLease) {
		p.returnStock()
	}
}

func (p *pipeline) returnStock() {
	p.sc.s.counts["unstarted jobs returned"] += len(p.stock)
	for ; len(p.stock) > 0; p.stock = p.stock[1:] {
		p.gather(p.stock[0], wire.EndReturn)
	}
}

func (p *pipeline) state() *depth.State {
	state := &depth.State{
		Stock: len(p.stock), Asked: p.asked, SlotWaits: len(p.waiting) > 0, LastStart: p.lastStart,
		MayAsk: p.hasSource && !p.isHalted() && p.blocked == 0 && p.returning == 0,
	}
	if b := p.gathered; b != nil {
		state.Gathered, state.GatheredAt, state.Urgent = len(b.jobs), b.opened, b.returns || p.isHalted()
		state.MayAsk = state.MayAsk && !b.returns
	}
	return state
}

// advance sends what is due, and sets a timer for what will be.
func (p *pipeline) advance() {
	s := p.sc.s
	p.returnUnfit()
	step := p.gauge.Plan(p.state(), s.Now())
	if step.Ask > 0 && (step.Apart || p.gathered.request.Shard != p.shard) {
		p.send(p.begin(p.shard), step.Ask)
		step.Ask = 0
	}
	if step.Send {
		p.sendGathered(step.Ask)
	}
	if len(p.stock)+p.asked > p.limit {
		s.Failf("a loop with a limit of %d has %d unstarted jobs, and has asked for %d", p.limit, len(p.stock), p.asked)
	}
	if due := min(p.watchStock(), p.gauge.Deadline(p.state(), s.Now())); due < p.due {
		p.due = due
		s.After(due-s.Now(), func() {
			if p.due == due {
				p.due = depth.Never
				p.advance()
			}
		})
	}
}

// watchStock returns jobs that have waited too long, once their shard has answered a question. It says when to look again.
func (p *pipeline) watchStock() time.Duration {
	if len(p.stock) == 0 {
		return depth.Never
	}
	s, oldest, hold := p.sc.s, p.stock[0], p.gauge.Hold()
	if s.Now() < oldest.arrived+hold {
		return oldest.arrived + hold
	}
	if !p.probing {
		p.probing = true
		s.Spawn(func(t *world.Task) {
			p.end(t, oldest, wire.Request{Op: wire.OpRenew})
			p.probing = false
			if len(p.stock) > 0 && s.Now() >= p.stock[0].arrived+hold {
				p.returnStock()
			}
			p.advance()
		})
	}
	return oldest.arrived + loopLease
}

func (p *pipeline) sendGathered(ask int) {
	s, b := p.sc.s, p.gathered
	if waited := s.Now() - b.opened; waited > longestGathering {
		s.Failf("a loop kept a finish for %v", waited)
	}
	p.gathered = nil
	p.send(b, ask)
}

func (p *pipeline) send(b *loopBatch, ask int) {
	s, request := p.sc.s, &b.request
	p.asked += ask
	if ask > 0 {
		request.Pattern, request.Reads, request.Max, request.Lease = p.terms.Pattern, p.terms.Reads, uint32(ask), new(*p.terms.Lease)
		request.Lease.Ahead = true
	}
	if b.returns {
		p.returning++
	}
	before, sentAt := s.known(), s.Now()
	s.Spawn(func(t *world.Task) {
		reply := p.c.insist(t, *request)
		p.sc.checkSurplus(len(reply.Claims), before)
		p.conclude(b, reply, &before)
		p.restock(b, p.receive(request, before, sentAt, reply), reply.Hint)
		if len(reply.Refusals) > 0 {
			p.haltedUntil = s.Now() + haltLength // what befell these claims has probably befallen the stock
		} else {
			p.gauge.Reply(s.Now()-sentAt, s.Now())
		}
		p.advance()
		for _, slot := range p.waiting {
			slot.Wake(0)
		}
		p.waiting = nil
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

func (p *pipeline) restock(b *loopBatch, jobs []*loopJob, hint *wire.Attempt) {
	asked := int(b.request.Max)
	p.asked, p.stock = p.asked-asked, append(p.stock, jobs...)
	if hint != nil {
		p.shard = hint.Shard
	}
	if asked > 0 && (len(jobs) > 0 || hint == nil || len(b.jobs) == 0) {
		p.gauge.Grant(asked, len(jobs), p.sc.s.Now())
	}
}
