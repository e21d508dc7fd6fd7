// Package probes shares the search for a match among the requests that have the same open pattern.
package probes

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/probe"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Requests with one pattern share a probe that starts after they came. Package probe has the rounds.

// workMemory is how long an unused queue remembers where it last found work.
const workMemory = time.Second

// silentHomeEvery is how often a probe looks whether the home of a wide bag has fallen silent.
const silentHomeEvery = 500 * time.Millisecond

// lacksAll is what a shard that need not be asked lacks.
const lacksAll = wire.LacksParked | wire.LacksOtherNumbers | wire.LacksLinks

// Room has the probes of one gateway.
type Room struct {
	*kernel.Gateway
	// Crowd paces the calls of probes and of reservation pools.
	Crowd  Crowd
	probes map[probeKey]*probeQueue
	unrest probe.Unrest
	// hasPlacedTakers reports whether a reservation pool for the query has a place in memory.
	hasPlacedTakers func(kernel.QueryKey) bool
}

// New does not call hasPlacedTakers, which reports whether a reservation pool for a query has a place in memory.
func New(g *kernel.Gateway, hasPlacedTakers func(kernel.QueryKey) bool) *Room {
	return &Room{Gateway: g, Crowd: Crowd{gateway: g, byBag: map[bagKey]*bagQueue{}}, probes: map[probeKey]*probeQueue{}, hasPlacedTakers: hasPlacedTakers}
}

// AwaitsMatch reports whether some request waits for a match of the query.
func (g *Room) AwaitsMatch(key kernel.QueryKey) bool {
	return g.probes[probeKey{key, UntilMatch}] != nil
}

// probeKey is what the requests that share a probe have in common.
type probeKey struct {
	kernel.QueryKey
	mode Mode
}

// Mode says what ends a probe.
type Mode uint8

const (
	// UntilMatch is round one alone, and ends with a match.
	UntilMatch Mode = iota + 1
	// Once ends with a match or None.
	Once
	// OnlyNone is Once for those who need only None, and ask again after a match. That match may have gone before they asked.
	OnlyNone
	// ForWork is OnlyNone, but takes claimed and finishing jobs for matches too.
	ForWork
)

// leavesMatch reports whether the next probe is likely to find what this one has found.
func (m Mode) leavesMatch() bool { return m == Once || m == ForWork }

// probeQueue is the probes of one query. At most one starts in a tick while another runs.
type probeQueue struct {
	running int
	next    *sharedProbe
	// workAt is the index of the shard on which the last probe found a match or work, if foundWork is set.
	workAt    int
	foundWork bool
	// started counts the probes.
	started int
}

// Scope is where a probe looks, and for what. The key's pattern is those of all its stages.
type Scope struct {
	key    probeKey
	stages []stage
}

// Key is the same for scopes with the same stages.
func (s *Scope) Key() kernel.QueryKey { return s.key.QueryKey }

// EmptyScope has no pattern yet.
func EmptyScope(space uint64, area wire.Area) Scope {
	return Scope{key: probeKey{QueryKey: kernel.QueryKey{Space: space, Area: area}}}
}

// ScopeOf is the matches of a request's pattern.
func ScopeOf(r *kernel.Request) Scope {
	return Scope{key: probeKey{QueryKey: r.QueryKey()}, stages: []stage{{r.Area, r.Text, r.KnownSpan()}}}
}

// PassOverPaused leaves the matches in paused bags out of the scope.
func (s *Scope) PassOverPaused() { s.key.IsForJobs = true }

// stage is a pattern and its span. A probe starts from the latest span that the gateway has heard of.
type stage struct {
	area    wire.Area
	pattern string
	span    span.Span
}

// Include widens the scope to the matches of another pattern.
func (s *Scope) Include(area wire.Area, pattern string, where span.Span) {
	s.key.Pattern += pattern // an encoded pattern shows where it ends, so the key stays unique
	s.stages = append(s.stages, stage{area, pattern, where})
}

// sharedProbe is one probe and the requests that wait for it.
type sharedProbe struct {
	Scope
	room  *Room
	queue *probeQueue

	members []probeMember
	// left counts the members that still wait.
	left int
	// rounds is nil while it has no calls. follower is set if it waits for a match.
	rounds   *probe.Probe
	follower *span.Follower
	started  bool
	// unchecked counts the answers whose change of epoch has yet to be explained. none waits for that.
	unchecked int
	none      *command.Outcome
	// lacks has what each shard has said in round two of a probe for work.
	lacks []wire.Lack
	// begun has the patterns of which round one has shown that they have had a job.
	begun []string
	// stageAt has the stage of each of the rounds' shards, and found is that of the last answer.
	stageAt []*stage
	found   stage
	// aside waits for a match on any shard while a home is silent.
	aside Seat
	// It starts only once it has a place.
	place memory.Place
	// Round one needs a turn. hasNewSpan is set until it starts again for that span, and hasTurn while it does.
	turn                Turn
	hasNewSpan, hasTurn bool
}

type probeMember struct {
	seat *Seat
	done func(*command.Outcome)
}

// Seat is an operation's place in a probe. The zero value is in none.
type Seat struct {
	probe *sharedProbe
	// index is among the members, where it may have been before.
	index int
	// lack and begun are set when a probe for work ends with None.
	lack  wire.Lack
	begun []string
	// found is set when it ends with work.
	found stage
}

// IsTaken reports whether the seat is in a probe.
func (s *Seat) IsTaken() bool { return s.probe != nil }

// Lack is what no shard has, once a probe for work has ended with None.
func (s *Seat) Lack() wire.Lack { return s.lack }

// SawBegun reports whether a probe for work that has ended with None saw, before its instant, that a pattern has had a job.
func (s *Seat) SawBegun(pattern string) bool { return slices.Contains(s.begun, pattern) }

// FoundIn returns the pattern that has work, once a probe for work has ended with some.
func (s *Seat) FoundIn() (area wire.Area, pattern string) { return s.found.area, s.found.pattern }

func (s *Seat) Needs(shards func(uint32) bool) bool {
	return s.probe != nil && s.probe.asksAny(shards)
}

func (s *Seat) Leave() {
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
	case p.place.IsEntered():
		p.Resume()
	}
}

// Join calls done with a match, None or a refusal, unless the seat is left first.
func (g *Room) Join(seat *Seat, scope Scope, mode Mode, done func(*command.Outcome)) {
	scope.key.mode = mode
	queue := g.probes[scope.key]
	if queue == nil {
		queue = &probeQueue{}
		g.probes[scope.key] = queue
	}
	p := queue.next
	if p == nil {
		p = &sharedProbe{Scope: scope, room: g, queue: queue}
		queue.next, p.place = p, g.Places.NewPlace(p, scope.fannedBytes())
		if queue.running > 0 {
			g.Later(0, p.start)
		}
	}
	p.seat(probeMember{seat, done})
	if queue.running == 0 {
		p.start()
	}
}

func (p *sharedProbe) seat(member probeMember) {
	member.seat.probe, member.seat.index = p, len(p.members)
	p.members, p.left = append(p.members, member), p.left+1
}

// takeMembers returns those that still wait, and leaves the probe without any. Their seats are still the probe's.
func (p *sharedProbe) takeMembers() (waiting []probeMember) {
	for i, member := range p.members {
		if member.seat.probe == p && member.seat.index == i {
			waiting = append(waiting, member)
		}
	}
	p.members, p.left = nil, 0
	return waiting
}

func (s *Scope) fannedBytes() (total int) {
	for _, stage := range s.stages {
		total += memory.FannedBytes(stage.span.Len(), len(stage.pattern))
	}
	return total
}

func (s *Scope) asksAny(shards func(uint32) bool) bool {
	return slices.ContainsFunc(s.stages, func(each stage) bool { return each.span.Any(shards) })
}

func (p *sharedProbe) start() {
	switch g := p.room; {
	case p.started || p.place.IsEntered():
	case p.left == 0:
		p.Resume()
	case p.key.mode == OnlyNone && p.queue.running == 0 && g.hasPlacedTakers(p.key.QueryKey):
		// The pool's takers wait for this probe, which therefore shares its turn.
		g.Places.Hold(&p.place, g.Env.Now())
		p.Resume()
	case g.Places.Enter(&p.place, g.Env.Now()):
		p.Resume()
	}
}

// Suspend has the members wait for the queue's next probe, which may be this one again.
func (p *sharedProbe) Suspend() {
	p.stopRounds()
	p.queue.running--
	places, next := &p.room.Places, p.queue.next
	if next == nil {
		next = &sharedProbe{Scope: p.Scope, room: p.room, queue: p.queue}
		p.queue.next, next.place = next, places.NewPlace(next, p.place.Bytes())
	}
	for _, member := range p.takeMembers() {
		next.seat(member)
	}
	places.Leave(&p.place)
	if !next.place.IsEntered() {
		places.Requeue(&next.place)
	}
}

func (p *sharedProbe) Tenancy() memory.Tenancy {
	t := memory.Tenancy{Popular: p.left > 1, Dry: p.key.mode == UntilMatch && p.rounds != nil && p.rounds.IsDry()}
	t.Restless = p.room.Places.HasQueue() && p.asksAny(p.room.Links.IsStuck)
	return t
}

func (p *sharedProbe) Resume() {
	p.started, p.queue.next = true, nil
	p.queue.running++
	p.queue.started++
	if p.left == 0 {
		p.finish(nil)
	} else {
		p.startRounds()
	}
}

// startRounds starts the probe, or starts it again because its span has changed.
func (p *sharedProbe) startRounds() {
	g := p.room
	if p.rounds != nil {
		p.rounds.Stop()
	}
	p.refreshStages()
	var shards []uint32
	var stages []*stage
	for i := range p.stages {
		each := &p.stages[i]
		shards = append(shards, each.span.Shards()...)
		stages = append(stages, slices.Repeat([]*stage{each}, each.span.Len())...)
	}
	p.rounds = &probe.Probe{Links: g.Links, Unrest: &g.unrest, Shards: shards, UntilMatch: p.follower != nil, IsForJobs: p.key.IsForJobs, Pace: p.pace, Done: p.answered}
	p.rounds.Watch = func(i int) *command.Watch {
		key := p.key
		key.Area, key.Pattern = stages[i].area, stages[i].pattern
		return &command.Watch{Query: key.Query(), InProgress: key.mode == ForWork}
	}
	if p.follower != nil {
		p.rounds.WithdrawWatches = g.withdrawWatches
	} else {
		p.rounds.Heard = func(i int, a *command.Answer) {
			if p.key.mode == ForWork && stages[i].area != wire.Loading {
				p.lacks[i] = wire.Lack(a.Lacks)
				if a.Outcome.Status == command.Dry && a.Past == wire.PastSome && !slices.Contains(p.begun, stages[i].pattern) {
					p.begun = append(p.begun, stages[i].pattern)
				}
			}
			if stages[i].span.IsStale(shards[i], a.Epoch) {
				p.checkSpans(stages, shards[i], a.Epoch)
			}
		}
	}
	if p.key.mode == ForWork {
		p.lacks = slices.Repeat([]wire.Lack{lacksAll}, len(shards))
	}
	p.unchecked, p.none, p.stageAt = 0, nil, stages
	p.rounds.Start()
	if (p.key.mode == Once || p.key.mode == OnlyNone) && len(p.stages[0].span.Homes()) > 0 {
		p.watchHomes(p.rounds)
	}
}

// watchHomes keeps a silent home from hiding the matches on parts that the gateway has not heard of. "None" still needs that home.
func (p *sharedProbe) watchHomes(rounds *probe.Probe) {
	g := p.room
	g.Later(silentHomeEvery, func() {
		switch {
		case p.rounds != rounds || p.aside.probe != nil:
		case slices.ContainsFunc(p.stages[0].span.Homes(), g.Links.IsStuck):
			g.Join(&p.aside, p.Scope, UntilMatch, p.finish)
		default:
			p.watchHomes(rounds)
		}
	})
}

func (p *sharedProbe) refreshStages() {
	g := p.room
	if p.key.mode == UntilMatch && p.follower == nil {
		p.follower = g.Spans.Follow(p.stages[0].span, p.spanChanged)
	}
	p.stages = slices.Clone(p.stages) // They came with a request, which may use them again.
	for i := range p.stages {
		p.stages[i].span = g.Spans.Current(p.stages[i].span)
	}
	if p.follower != nil {
		p.stages[0].span = p.follower.Span
	}
	g.Places.Resize(&p.place, p.fannedBytes())
}

func (p *sharedProbe) stopRounds() {
	if p.rounds != nil {
		p.rounds.Stop()
	}
	if p.follower != nil {
		p.follower.Stop()
	}
	p.rounds, p.follower, p.hasNewSpan = nil, nil, false
	p.room.Crowd.End(&p.turn)
	p.aside.Leave()
}

// pace begins with the shard that last had a match, since a wait asks again and again while there is work, and so does a reader that polls.
// A wait that knows of none may be over, and that has to be found out within the time-out of one request.
func (p *sharedProbe) pace(round probe.Round, ask func(index int)) probe.Pacer {
	switch g, patternBytes, count := p.room, len(p.key.Pattern), len(p.rounds.Shards); {
	case round == probe.Confirming:
		p.queue.foundWork = false
		return g.FanOutWide(0, count, ask)
	case p.queue.foundWork:
		return g.FanOutFrom(p.queue.workAt%count, p.rounds.Shards, patternBytes, ask)
	case p.key.mode == ForWork:
		return g.FanOutWide(patternBytes, count, ask)
	case p.hasTurn:
		return &queuedFanOut{probe: p, fanOut: g.FanOutPattern(patternBytes, count, ask)}
	default:
		if guided := p.locate(ask); guided != nil {
			return guided
		}
		return p.inTurn(count, func() *kernel.FanOut { return g.FanOutPattern(patternBytes, count, ask) })
	}
}

// checkSpans asks a home what has changed, while the probe goes on. That starts again only if a shard has
// joined its span, or if it waits for one that has left. stages has one for each of its shards.
func (p *sharedProbe) checkSpans(stages []*stage, home uint32, epoch uint64) {
	rounds, spans := p.rounds, p.room.Spans
	awaitsLeaver := func() bool {
		for i, shard := range rounds.Shards {
			if !rounds.IsDryAt(i) && !spans.Current(stages[i].span).Has(shard) {
				return true
			}
		}
		return false
	}
	p.unchecked++
	spans.Catch(p.key.Space, home, epoch, func(refusal *command.Outcome) {
		if p.rounds != rounds {
			return
		}
		switch p.unchecked--; {
		case refusal != nil:
			p.finish(refusal)
		case slices.ContainsFunc(p.stages, func(each stage) bool { return spans.HasGrown(each.span) }) || awaitsLeaver():
			p.startRounds()
		case p.unchecked == 0 && p.none != nil:
			p.finish(p.none)
		}
	})
}

func (p *sharedProbe) answered(index int, a *command.Answer) {
	p.queue.workAt, p.queue.foundWork = index, p.key.mode.leavesMatch() && a.Outcome.Status == command.Done
	if p.queue.foundWork {
		p.found = *p.stageAt[index]
	}
	switch {
	case a.Outcome.Status == command.Missed && p.key.IsForJobs:
		p.startRounds()
	case a.Outcome.Status == command.None && p.unchecked > 0:
		p.none = new(a.Outcome)
	default:
		p.finish(&a.Outcome)
	}
}

// lackOfAll is what no shard has, once a probe for work has found none.
func (p *sharedProbe) lackOfAll() wire.Lack {
	all := lacksAll
	for _, lack := range p.lacks {
		all &= lack
	}
	return all
}

func (p *sharedProbe) finish(outcome *command.Outcome) {
	p.stopRounds()
	p.room.Places.Leave(&p.place)
	p.queue.running--
	if p.queue.next != nil {
		p.queue.next.start()
	} else if p.queue.running == 0 {
		p.dropQueue()
	}
	p.tellMembers(outcome)
}

// tellMembers moves them to a probe that has ended, since one may end another's request, or ask again at once.
func (p *sharedProbe) tellMembers(outcome *command.Outcome) {
	members, ended, lack := p.takeMembers(), &sharedProbe{}, p.lackOfAll()
	for _, member := range members {
		member.seat.probe = ended
	}
	for _, member := range members {
		if member.seat.probe == ended {
			member.seat.probe, member.seat.lack, member.seat.begun, member.seat.found = nil, lack, p.begun, p.found
			member.done(outcome)
		}
	}
}

// dropQueue forgets a queue that has become idle, unless it is used again in time.
func (p *sharedProbe) dropQueue() {
	g, key, queue, started := p.room, p.key, p.queue, p.queue.started
	if !queue.foundWork {
		delete(g.probes, key)
		return
	}
	g.Later(workMemory, func() {
		if queue.started == started {
			delete(g.probes, key)
		}
	})
}
