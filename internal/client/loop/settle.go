package loop

import (
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/depth"
	"github.com/shardline/shardline/internal/client/supply"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// settlementBytes bounds the effects of jobs that share a request. It keeps any request
// within the limit on tuples, which take two bytes at least.
const settlementBytes = 2 * limits.RequestTuples

// ending is the end of one claim: a finish, a return or a release.
type ending struct {
	claim   *claimed.Job
	kind    wire.Ending
	effects claimed.Effects
	run     jobRun
}

// settlement is one request: the endings of claims of one shard, and an ask for more jobs there.
type settlement struct {
	space   uint64
	shard   uint32
	endings []ending
	ask     supply.Ask
	// terms are those of the jobs that it asks for.
	terms *claimed.Terms
	// renewed are the unstarted jobs that it renews.
	renewed []*claimed.Job
	sentAt  time.Duration
	// returns is set if it hands unstarted jobs back, and isOverdue once the loop no longer expects its jobs.
	returns, isOverdue, isRepeated bool
	// isJoined says how it was last sent, and isApart that it may not be joined again; see joined.go.
	isJoined, isApart bool
	// backlog is its share of the pipeline's.
	backlog int
	// stored is made for whoever waits, and closed once the endings have taken effect or never will.
	stored  chan struct{}
	summary effectsSummary

	// The rest is the request's memory. The updates' parts are in operands.
	groups           []wire.Group
	secrets          []uint64
	updates          []wire.Update
	tuples, operands []byte
	joinedOperands   []byte
}

var settlements = sync.Pool{New: func() any { return new(settlement) }}

func (s *settlement) recycle() {
	clear(s.endings)
	*s = settlement{
		endings: s.endings[:0], groups: s.groups[:0], secrets: s.secrets[:0],
		updates: s.updates[:0], tuples: s.tuples[:0], operands: s.operands[:0], joinedOperands: s.joinedOperands,
	}
	settlements.Put(s)
}

// hidesJobs reports whether unstarted jobs may be claimed until s is answered.
func (s *settlement) hidesJobs() bool { return s.returns || s.ask.IsAhead() }

func (s *settlement) fits(e *ending) bool {
	return len(s.endings) < limits.BatchClaims && len(s.updates)+len(e.effects.Updates) <= limits.BatchClaims &&
		len(s.tuples)+len(s.operands)+e.effects.Size() <= settlementBytes
}

// add copies an ending, since its handler may reuse the effects' memory.
func (s *settlement) add(e *ending) {
	firstUpdate := len(s.updates)
	s.endings, s.updates = append(s.endings, *e), append(s.updates, e.effects.Updates...)
	e = &s.endings[len(s.endings)-1]
	e.effects.Tuples, e.effects.Updates = keep(&s.tuples, e.effects.Tuples), s.updates[firstUpdate:]
	for i := range e.effects.Updates {
		keepUpdate(&s.operands, &e.effects.Updates[i])
	}
	s.secrets = append(s.secrets, e.claim.ID.Secret)
	s.groups = append(s.groups, e.effects.Group(e.kind, s.secrets[len(s.secrets)-1:]))
}

// keepUpdate is keep for each part of an update.
func keepUpdate(memory *[]byte, u *wire.Update) {
	u.Pattern, u.Operand = keep(memory, u.Pattern), keep(memory, u.Operand)
	u.Expected, u.Initial = keep(memory, u.Expected), keep(memory, u.Initial)
}

// keep appends part to memory, and returns the copy.
func keep(memory *[]byte, part []byte) []byte {
	if len(part) == 0 {
		return nil
	}
	*memory = append(*memory, part...)
	return (*memory)[len(*memory)-len(part):]
}

// request returns what s sends. A lone slot's one finish goes as such, unless it asks ahead, since that costs its node less.
func (s *settlement) request(slots int) wire.Request {
	request := wire.Request{Op: wire.OpSettle}
	if !s.ask.IsEmpty() {
		request = s.terms.Request(wire.OpSettle)
	}
	request.Space, request.Tuples, request.Updates, request.Linger = s.space, s.tuples, s.updates, s.ask.Linger > 0
	if s.ask.Linger > depth.LeastNodeLinger {
		request.LingerMillis = uint32(s.ask.Linger.Milliseconds())
	}
	if slots == 1 && s.isLoneFinish() {
		request.Op, request.Claim = wire.OpFinish, &s.endings[0].claim.ID
		return request
	}
	if s.ask.IsAhead() {
		request.Lease = new(*request.Lease)
		request.Lease.Ahead = true
	}
	request.Shard, request.Groups, request.Max = s.shard, s.groups, uint32(s.ask.Jobs)
	return request
}

func (s *settlement) isLoneFinish() bool {
	return len(s.endings) == 1 && s.endings[0].kind == wire.EndFinish && s.ask.Jobs <= 1 && !s.ask.IsAhead()
}

// begin makes a settlement, which the loop's end will wait for.
func (p *pipeline) begin(space uint64, shard uint32) *settlement {
	s := settlements.Get().(*settlement)
	s.space, s.shard = space, shard
	p.unsettled = append(p.unsettled, s)
	p.loop.background.Add(1)
	return s
}

// openOn returns the latest unsent settlement of a shard, or nil.
func (p *pipeline) openOn(space uint64, shard uint32) *settlement {
	for _, s := range slices.Backward(p.open) {
		if s.space == space && s.shard == shard {
			return s
		}
	}
	return nil
}

// add puts an ending in an unsent settlement, and returns that. The caller tells the planner.
func (p *pipeline) add(e *ending) *settlement {
	s := p.openOn(e.claim.Terms.Space, e.claim.ID.Shard)
	if s == nil || !s.fits(e) {
		if s != nil {
			p.planner.Hurry()
		}
		s = p.begin(e.claim.Terms.Space, e.claim.ID.Shard)
		p.open = append(p.open, s)
	}
	s.add(e)
	if e.kind == wire.EndFinish {
		size := max(e.effects.Size(), finishBytes)
		s.backlog += size
		p.backlog += size
	}
	return s
}

func (p *pipeline) Return(job *claimed.Job) {
	if s := p.add(&ending{claim: job, kind: wire.EndReturn}); !s.returns {
		s.returns = true
		p.returning++
	}
}

func (p *pipeline) Send(ask supply.Ask) {
	if !ask.IsEmpty() {
		if s := p.openOn(p.terms.Space, p.shard); s != nil {
			s.ask = ask
		} else {
			p.Ask(ask)
		}
	}
	for _, s := range p.open {
		s.ask.Linger = ask.Linger
		p.send(s)
	}
	p.open = p.open[:0]
}

func (p *pipeline) Ask(ask supply.Ask) {
	s := p.begin(p.terms.Space, p.shard)
	s.ask = ask
	p.send(s)
}

// send leaves the request to another goroutine if there are several slots. Encoding it would double the stack of each in turn.
func (p *pipeline) send(s *settlement) {
	if s.terms = p.terms; s.ask.Jobs > 0 {
		p.asking = s
	}
	if s.sentAt = clock(); p.loop.Slots == 1 {
		p.queue(s)
	} else if p.outgoing = append(p.outgoing, s); len(p.outgoing) == 1 {
		go p.sendOutgoing()
	}
}

func (p *pipeline) sendOutgoing() {
	p.mu.Lock()
	defer p.unlockAndFlush()
	for _, s := range p.outgoing {
		p.queue(s)
	}
	p.outgoing = p.outgoing[:0]
}

// queue gives a settlement's request to the connection.
func (p *pipeline) queue(s *settlement) {
	p.unflushed = true
	request := s.request(p.loop.Slots)
	if s.ask.Renews {
		p.addRenewal(s, &request)
	}
	s.isJoined = !s.isApart && s.join(&request)
	p.loop.space.Session.Queue(p.loop.ending, &request, func(reply wire.Reply, err error) { p.settle(s, &reply, err) })
}

func (p *pipeline) GiveUp() {
	s := p.asking
	if s.isOverdue = true; len(s.endings) == 0 { // only the loop's end waits for it, and not for long
		p.forget(s)
		p.loop.background.Done()
	}
}

// settle takes in a settlement's reply. It runs on the connection's reader, so it leaves
// whatever may block to another goroutine.
func (p *pipeline) settle(s *settlement, reply *wire.Reply, err error) {
	l := p.loop
	var claims, rereads []claimed.Job
	if !reply.Renewed {
		s.renewed = nil
	}
	if len(reply.Claims)+len(s.renewed) > 0 {
		var malformed error
		claims, rereads, malformed = s.terms.DecodeRenewal(reply, len(s.renewed))
		l.stopOn(malformed)
	}
	refusals, refused := reply.Refusals, err != nil || len(reply.Refusals) > 0
	for i := range s.endings {
		if e := &s.endings[i]; !refused && e.kind == wire.EndFinish && !e.run.isNoted {
			l.noteSuccess(e.claim, &e.run) // before the next job can fail
		}
	}
	s.isApart = s.isApart || s.isJoined && len(refusals) > 0
	isRepeated := errcode.Is(err, errcode.Overloaded) && len(s.endings) > 1 || s.isJoined && s.isApart
	var isForgotten bool
	p.update(func(now time.Duration) {
		p.hear(s, reply, claims, rereads, refused, now)
		switch isForgotten = s.isOverdue && len(s.endings) == 0; {
		case isForgotten || isRepeated:
		case refused:
			if p.refused++; !l.passing(err) {
				p.planner.Halt(now) // what befell these claims has probably befallen the stock
			}
		default:
			p.forget(s)
		}
	})
	switch {
	case isForgotten:
	case isRepeated:
		go p.repeat(s, err)
	case refused:
		go func() {
			errs := p.endRefused(s, refusals, err)
			p.update(func(time.Duration) { p.forget(s) })
			p.conclude(s, errs)
			p.update(func(time.Duration) { p.refused-- })
		}()
	case l.Observe != nil:
		go p.conclude(s, nil)
	default:
		p.conclude(s, nil)
	}
}

// repeat sends a settlement again that was refused as one group, or that met an overload. A request for each ending would add to the load.
func (p *pipeline) repeat(s *settlement, heldUp error) {
	if l := p.loop; heldUp != nil {
		for _, e := range s.endings {
			if e.kind == wire.EndFinish && !s.isRepeated {
				l.background.Go(func() { l.report(e.claim, JobHeldUp, heldUp) })
			}
		}
		pace.Sleep(l.ending, retryPause)
	}
	p.update(func(time.Duration) {
		s.ask, s.isOverdue, s.isRepeated = supply.Ask{}, false, s.isRepeated || heldUp != nil
		p.send(s)
	})
}

// hear gives the planner a reply and its jobs.
func (p *pipeline) hear(s *settlement, reply *wire.Reply, claims, rereads []claimed.Job, refused bool, now time.Duration) {
	l := p.loop
	heard := supply.Reply{Ask: s.ask, Granted: len(claims), IsRenewed: reply.Renewed, IsDiverted: reply.Hint != nil && len(s.endings) > 0}
	heard.LeadsBack = reply.Hint != nil && p.hasLeft && reply.Hint.Shard == p.left
	if !refused {
		heard.Took = now - s.sentAt
	}
	if p.planner.Replied(heard, now); reply.Renewed {
		p.renew(s, rereads, now)
	}
	if reply.Hint != nil && !s.isOverdue && p.planner.Follows(heard, now) {
		p.left, p.hasLeft, p.shard = p.shard, !heard.LeadsBack, reply.Hint.Shard
	}
	if s.isOverdue && l.claiming.Err() != nil { // the loop may have ended
		l.space.Session.Abandon(s.space, reply.Claims)
		return
	}
	l.receive(claims, s.sentAt)
	p.restock(claims, now)
}

// conclude accounts for each ending of a settlement. They all succeeded if errs is nil.
func (p *pipeline) conclude(s *settlement, errs []error) {
	l := p.loop
	defer l.background.Done()
	for i, e := range s.endings {
		var err error
		if errs != nil {
			err = errs[i]
		}
		l.stopOn(l.concludeInBackground(e, err))
	}
	p.mu.Lock()
	wasFull := p.backlog >= backlogBytes
	p.backlog -= s.backlog
	p.mu.Unlock()
	s.recycle()
	if wasFull {
		p.update(func(time.Duration) {})
	}
}

// endRefused returns the error of each ending of a settlement that did not succeed whole. It
// repeats a refused one as a request of its own, which no other job can be to blame for.
func (p *pipeline) endRefused(s *settlement, refusals []wire.Refusal, whole error) []error {
	errs := slices.Repeat([]error{whole}, len(s.endings))
	for _, refusal := range refusals {
		if int(refusal.Index) < len(errs) {
			errs[refusal.Index] = claimed.RefusalError(refusal)
		}
	}
	var waiting sync.WaitGroup
	defer waiting.Wait()
	for i, e := range s.endings {
		switch err := errs[i]; {
		case err == nil || claimIsGone(err) || errcode.Is(err, errcode.OutcomeUnknown) && (!p.loop.passing(err) || p.loop.working.Err() != nil):
		case e.kind == wire.EndFinish:
			finish := func() {
				_, again := p.loop.finish(e.claim, e.effects, false)
				errs[i] = afterEarlierTry(again, err)
			}
			if p.loop.Lease.MaxAgeMillis > 0 && errcode.Is(err, errcode.DiskFull) { // Only its own retries keep a claim from aging.
				waiting.Go(finish)
			} else {
				finish()
			}
		default:
			errs[i] = p.loop.insistOnRelease(e.claim)
		}
	}
	return errs
}

// concludeInBackground accounts for an ending whose request returned err. An error is the loop's.
func (l *loop) concludeInBackground(e ending, err error) error {
	if e.kind == wire.EndRelease {
		return l.ended(e.claim, JobReleased, nil, err)
	}
	if e.kind == wire.EndReturn {
		l.letGo(e.claim, err)
		if claimIsGone(err) {
			return nil
		}
		return err
	}
	verdict, err := l.conclude(e.claim, e.run, err)
	if err != nil || !verdict.Broken {
		return err // the slots will meet the next failures, and pause, themselves
	}
	l.background.Go(func() { l.stopOn(l.obey(verdict)) })
	return nil
}
