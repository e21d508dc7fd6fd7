package gateway

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// One pass over the shards cannot prove "none": a match may appear on a shard already
// asked and vanish from one not yet asked. So round one leaves a watch on each shard,
// and any match answers it. Round two starts when all have said Dry, and has each
// leader confirm, through a read barrier, that its watch still waits. Then no shard
// held a match at the instant between the rounds. models/ checks this.
//
// A watch ends with its leader, and while leaders keep moving, some shard's would end in
// every try. So then round one logs a mark with each watch, which any leader can confirm.
//
// Requests with one pattern share a probe that starts after they came.

// unsettledTime is how long after a stream has started again that probes log marks.
const unsettledTime = 3 * time.Second

// workMemory is how long an unused queue remembers where it last found work.
const workMemory = 10 * waitPollEvery

type probeMode uint8

const (
	// probeUntilMatch is round one alone, and ends with a match.
	probeUntilMatch probeMode = iota + 1
	// probeOnce ends with a match or None.
	probeOnce
	// probeWork is probeOnce, but takes claimed and finishing jobs for matches too.
	probeWork
)

// probeQueue is the probes of one query. At most one starts in a tick while another runs.
type probeQueue struct {
	running int
	next    *probe
	// workAt is the index of the shard on which a probe for work last found some, if foundWork is set.
	workAt    int
	foundWork bool
	// started counts the probes.
	started int
}

// probeScope is where a probe looks, and for what.
type probeScope struct {
	key    queryKey
	shards []uint32
	// patterns is nil if every shard is asked for the key's pattern. Otherwise it has one for each
	// entry of shards, where a shard may occur several times.
	patterns []string
}

// include widens the scope to the matches of another pattern.
func (s *probeScope) include(pattern string, where span.Span) {
	s.key.pattern += pattern // an encoded pattern shows where it ends, so the key stays unique
	s.shards = append(s.shards, where.Shards()...)
	s.patterns = append(s.patterns, slices.Repeat([]string{pattern}, where.Len())...)
}

// queryAt is what the shard at this index is asked.
func (s *probeScope) queryAt(index int) command.Query {
	key := s.key
	if s.patterns != nil {
		key.pattern = s.patterns[index]
	}
	return key.query()
}

type probe struct {
	probeScope
	gateway *Gateway
	queue   *probeQueue

	members []probeMember
	// left counts the members that still wait.
	left    int
	fan     *fanOut
	calls   []*link.Call
	tokens  []uint64
	pending int
	started bool
	// It starts only once it has a place.
	place place
}

type probeMember struct {
	seat *probeSeat
	done func(*command.Outcome)
}

// probeSeat is an operation's place in a probe. The zero value is in none.
type probeSeat struct{ probe *probe }

func (s *probeSeat) needs(shards func(uint32) bool) bool {
	return s.probe != nil && slices.ContainsFunc(s.probe.shards, shards)
}

func (s *probeSeat) leave() {
	p := s.probe
	if p == nil {
		return
	}
	s.probe = nil
	p.left--
	switch {
	case p.left > 0:
	case p.started:
		p.finish(nil)
	case p.place.list != nil:
		p.resume()
	}
}

// probeFor calls done with a match, None or a refusal, unless the seat is left first.
func (g *Gateway) probeFor(seat *probeSeat, scope probeScope, mode probeMode, done func(*command.Outcome)) {
	scope.key.mode = mode
	queue := g.probes[scope.key]
	if queue == nil {
		queue = &probeQueue{}
		g.probes[scope.key] = queue
	}
	p := queue.next
	if p == nil {
		p = &probe{probeScope: scope, gateway: g, queue: queue}
		queue.next, p.place = p, g.places.newPlace(p, scope.fannedBytes())
		if queue.running > 0 {
			g.after(0, p.start)
		}
	}
	seat.probe, p.members, p.left = p, append(p.members, probeMember{seat, done}), p.left+1
	if queue.running == 0 {
		p.start()
	}
}

func (s *probeScope) fannedBytes() int {
	if s.patterns == nil {
		return fannedBytes(len(s.shards), len(s.key.pattern))
	}
	total := 0
	for _, pattern := range s.patterns {
		total += fannedBytes(1, len(pattern))
	}
	return total
}

func (p *probe) start() {
	g, pattern := p.gateway, p.key
	pattern.mode = 0
	switch pool := g.pools[pattern]; {
	case p.started || p.place.list != nil:
	case p.left == 0:
		p.resume()
	case pool != nil && g.places.holds(&pool.place) && p.key.mode == probeOnce && p.queue.running == 0:
		// The pool's takers wait for this probe, which therefore shares its turn.
		g.places.hold(&p.place, g.env.Now())
		p.resume()
	case g.places.enter(&p.place, g.env.Now()):
		p.resume()
	}
}

// suspend has the members wait for the queue's next probe, which may be this one again.
func (p *probe) suspend() {
	p.withdraw()
	p.queue.running--
	places, next := &p.gateway.places, p.queue.next
	if next == nil {
		next = &probe{probeScope: p.probeScope, gateway: p.gateway, queue: p.queue}
		p.queue.next, next.place = next, places.newPlace(next, p.place.bytes)
	}
	for _, member := range p.members {
		if member.seat.probe == p {
			member.seat.probe, next.members, next.left = next, append(next.members, member), next.left+1
		}
	}
	places.leave(&p.place)
	if next.place.list == nil {
		places.queue(&next.place, &places.returning)
	}
}

func (p *probe) tenancy() tenancy {
	t := tenancy{popular: p.left > 1, dry: p.key.mode == probeUntilMatch && p.pending == 0}
	t.restless = p.gateway.places.queuedBytes > 0 && slices.ContainsFunc(p.shards, p.gateway.links.IsStuck)
	return t
}

func (p *probe) resume() {
	p.started, p.queue.next = true, nil
	p.queue.running++
	p.queue.started++
	if p.left == 0 {
		p.finish(nil)
	} else {
		p.roundOne()
	}
}

func (p *probe) roundOne() {
	unsettled := p.tokens != nil || p.gateway.links.RestartedWithin(unsettledTime)
	p.withdraw()
	p.tokens, p.pending = make([]uint64, len(p.shards)), len(p.shards)
	marked := p.key.mode != probeUntilMatch && len(p.shards) > 1 && unsettled
	p.fan = p.fanOut(func(i int) {
		watch := &command.Watch{Query: p.queryAt(i), InProgress: p.key.mode == probeWork, Marked: marked}
		p.calls = append(p.calls, p.gateway.links.Call(p.shards[i], watch, func(a *command.Answer) {
			if a.Outcome.Status != command.Dry {
				p.queue.workAt, p.queue.foundWork = i, p.key.mode == probeWork && a.Outcome.Status == command.Done
				p.finish(&a.Outcome)
				return
			}
			// A watch says Dry again to each new leader. Round two carries the tokens that
			// it started with, so a later one cannot confirm it.
			first := p.tokens[i] == 0
			p.tokens[i] = a.Token
			if first {
				p.fan.advance()
				p.pending--
				if p.pending == 0 && p.key.mode != probeUntilMatch {
					p.roundTwo()
				}
			}
		}))
	})
}

// fanOut begins with the shard that last had work, since a wait asks again and again while there is some.
// A wait that knows of none may be over, and that has to be found out within the time-out of one request.
func (p *probe) fanOut(ask func(index int)) *fanOut {
	switch g, patternBytes := p.gateway, len(p.key.pattern); {
	case p.queue.foundWork:
		return g.fanOutFrom(p.queue.workAt, patternBytes, len(p.shards), ask)
	case p.key.mode == probeWork:
		return g.fanOutWide(patternBytes, len(p.shards), ask)
	default:
		return g.fanOutPattern(patternBytes, len(p.shards), ask)
	}
}

func (p *probe) roundTwo() {
	p.queue.foundWork = false
	none := &command.Outcome{Status: command.None}
	if len(p.shards) == 1 {
		p.finish(none)
		return
	}
	pending, tokens := len(p.shards), slices.Clone(p.tokens)
	p.fan = p.gateway.fanOutWide(0, len(p.shards), func(i int) {
		recheck := &command.Recheck{Space: p.key.space, Token: tokens[i]}
		p.calls = append(p.calls, p.gateway.links.Call(p.shards[i], recheck, func(a *command.Answer) {
			p.fan.advance()
			pending--
			if a.Outcome.Status != command.None {
				p.roundOne()
			} else if pending == 0 {
				p.finish(none)
			}
		}))
	})
}

func (p *probe) withdraw() {
	if p.fan != nil {
		p.fan.stop()
	}
	for _, call := range p.calls {
		p.gateway.links.Withdraw(call, nil)
	}
	p.calls = nil
}

func (p *probe) finish(outcome *command.Outcome) {
	p.withdraw()
	p.gateway.places.leave(&p.place)
	p.queue.running--
	if p.queue.next != nil {
		p.queue.next.start()
	} else if p.queue.running == 0 {
		p.dropQueue()
	}
	for _, member := range p.members {
		if member.seat.probe == p {
			member.seat.probe = nil
			member.done(outcome)
		}
	}
}

// dropQueue forgets a queue that has become idle, unless it is used again in time.
func (p *probe) dropQueue() {
	g, key, queue, started := p.gateway, p.key, p.queue, p.queue.started
	if !queue.foundWork {
		delete(g.probes, key)
		return
	}
	g.after(workMemory, func() {
		if queue.started == started {
			delete(g.probes, key)
		}
	})
}
