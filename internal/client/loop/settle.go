package loop

import (
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// settlementBytes bounds the effects of jobs that share a request. It keeps any request
// within the limit on tuples, which take two bytes at least.
const settlementBytes = 2 * limits.RequestTuples

// ending is the end of one claim: a finish or a return.
type ending struct {
	claim   *claimed.Job
	kind    wire.Ending
	effects claimed.Effects
	run     jobRun
}

// settlement is one settle request: the endings of claims of one shard, and how many jobs it asks for.
type settlement struct {
	space   uint64
	shard   uint32
	endings []ending
	asked   int
	// terms are those of the jobs that it asks for.
	terms          *claimed.Terms
	opened, sentAt time.Duration
	// urgent is set if it must be sent at once, and returns if it hands jobs back.
	urgent, returns bool
	// isOverdue is set once the loop no longer expects its jobs.
	isOverdue bool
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
}

var settlements = sync.Pool{New: func() any { return new(settlement) }}

func (s *settlement) recycle() {
	clear(s.endings)
	*s = settlement{
		endings: s.endings[:0], groups: s.groups[:0], secrets: s.secrets[:0],
		updates: s.updates[:0], tuples: s.tuples[:0], operands: s.operands[:0],
	}
	settlements.Put(s)
}

func (s *settlement) fits(e *ending) bool {
	return s.space == e.claim.Terms.Space && s.shard == e.claim.ID.Shard &&
		len(s.endings) < limits.BatchClaims && len(s.updates)+len(e.effects.Updates) <= limits.BatchClaims &&
		len(s.tuples)+len(s.operands)+e.effects.Size() <= settlementBytes
}

// add copies an ending, since its handler may reuse the effects' memory.
func (s *settlement) add(e ending) {
	firstUpdate := len(s.updates)
	for _, u := range e.effects.Updates {
		s.updates = append(s.updates, keepUpdate(&s.operands, u))
	}
	e.effects = claimed.Effects{Tuples: keep(&s.tuples, e.effects.Tuples), Updates: s.updates[firstUpdate:]}
	s.secrets = append(s.secrets, e.claim.ID.Secret)
	s.groups = append(s.groups, e.effects.Group(e.kind, s.secrets[len(s.secrets)-1:]))
	s.endings = append(s.endings, e)
}

// keepUpdate is keep for each part of an update.
func keepUpdate(memory *[]byte, u wire.Update) wire.Update {
	u.Pattern, u.Operand = keep(memory, u.Pattern), keep(memory, u.Operand)
	u.Expected, u.Initial = keep(memory, u.Expected), keep(memory, u.Initial)
	return u
}

// keep appends part to memory, and returns the copy.
func keep(memory *[]byte, part []byte) []byte {
	if len(part) == 0 {
		return nil
	}
	*memory = append(*memory, part...)
	return (*memory)[len(*memory)-len(part):]
}

// begin opens a settlement.
func (p *pipeline) begin(space uint64, shard uint32) *settlement {
	s := settlements.Get().(*settlement)
	s.space, s.shard, s.opened = space, shard, clock()
	p.open, p.unsettled = s, append(p.unsettled, s)
	return s
}

// add puts an ending in the open settlement, after sending one that it does not fit in.
func (p *pipeline) add(e ending) {
	if p.open != nil && !p.open.fits(&e) {
		p.send()
	}
	if p.open == nil {
		p.begin(e.claim.Terms.Space, e.claim.ID.Shard)
	}
	p.open.add(e)
	if e.kind == wire.EndFinish {
		size := max(e.effects.Size(), finishBytes)
		p.open.backlog += size
		p.backlog += size
	}
}

// send sends the open settlement. Requests leave in the order of their jobs.
func (p *pipeline) send() {
	s, terms := p.open, p.terms
	request := wire.Request{Op: wire.OpSettle}
	if s.asked > 0 {
		lease := *terms.Lease
		lease.Ahead = true
		request = terms.Request(wire.OpSettle)
		request.Max, request.Lease, p.asking = uint32(s.asked), &lease, s
	}
	request.Space, request.Shard, request.Groups, request.Tuples, request.Updates = s.space, s.shard, s.groups, s.tuples, s.updates
	p.open = nil
	p.asked += s.asked
	s.terms, s.sentAt, p.unflushed = terms, clock(), true
	p.loop.background.Add(1)
	p.loop.space.Session.Queue(p.loop.ending, &request, func(reply wire.Reply, err error) { p.settle(s, &reply, err) })
}

// settle takes in a settlement's reply. It runs on the connection's reader, so it leaves
// whatever may block to another goroutine.
func (p *pipeline) settle(s *settlement, reply *wire.Reply, err error) {
	if done := p.hearAsk(s, reply); done {
		return
	}
	l := p.loop
	var claims []claimed.Job
	if len(reply.Claims) > 0 {
		var malformed error
		claims, malformed = s.terms.Decode(reply)
		l.stopOn(malformed)
		l.hold(int64(len(claims)))
	}
	refusals, refused := reply.Refusals, err != nil || len(reply.Refusals) > 0
	p.update(func(now time.Duration) {
		p.restock(s, claims, reply.Hint, now)
		if refused {
			p.halt(now) // what befell these claims has probably befallen the stock
			return
		}
		p.gauge.Reply(now-s.sentAt, now)
		p.forget(s)
	})
	switch {
	case refused:
		go func() {
			errs := p.endRefused(s, refusals, err)
			p.update(func(time.Duration) { p.forget(s) })
			p.conclude(s, errs)
		}()
	case l.Observe != nil:
		go p.conclude(s, nil)
	default:
		p.conclude(s, nil)
	}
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

// restock takes in the jobs that s was granted.
func (p *pipeline) restock(s *settlement, claims []claimed.Job, hint *wire.Attempt, now time.Duration) {
	p.asked -= s.asked
	arrived := p.loop.arrival(s.sentAt)
	for i := range claims {
		claims[i].Requested, claims[i].Arrived = s.sentAt, arrived
		p.stock = append(p.stock, &claims[i])
	}
	if hint != nil {
		p.shard = hint.Shard
	}
	// With a hint, the node may not have looked for jobs here.
	if s.asked > 0 && (len(claims) > 0 || hint == nil || len(s.endings) == 0) {
		p.gauge.Grant(s.asked, len(claims), now)
	}
}

// forget notes that s will change nothing more.
func (p *pipeline) forget(s *settlement) {
	p.unsettled = slices.DeleteFunc(p.unsettled, func(other *settlement) bool { return other == s })
	if s.stored != nil {
		close(s.stored)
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
	for i, e := range s.endings {
		switch err := errs[i]; {
		case err == nil || claimIsGone(err) || errcode.Is(err, errcode.OutcomeUnknown) && (!p.loop.passing(err) || p.loop.working.Err() != nil):
		case e.kind == wire.EndFinish:
			_, again := p.loop.finish(e.claim, e.effects, false)
			errs[i] = afterEarlierTry(again, err)
		default:
			errs[i] = p.loop.insistOnRelease(e.claim)
		}
	}
	return errs
}

// concludeInBackground accounts for an ending whose request returned err. An error is the loop's.
func (l *loop) concludeInBackground(e ending, err error) error {
	if e.kind == wire.EndReturn {
		l.letGo(e.claim, err)
		if claimIsGone(err) {
			return nil
		}
		return err
	}
	verdict, err := l.conclude(e.claim, e.run, err)
	if err != nil || !verdict.Broken {
		return err // the pipeline has halted, so the slots will meet the next failures, and pause, themselves
	}
	l.background.Go(func() { l.stopOn(l.obey(verdict)) })
	return nil
}
