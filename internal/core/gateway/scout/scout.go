// Package scout finds second copies for a gateway's idle workers. All the waiting claims of one pattern share a scout, which
// asks the pattern's shards for their stragglers, so its cost does not grow with the number of idle slots. Package straggler
// makes the decisions. A scout reserves nothing: if two gateways offer one job, the later attempt misses, and its claim waits on.
package scout

import (
	"cmp"
	"container/list"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/straggler"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	shortestPeriod = straggler.ShortestPeriod * time.Millisecond
	// A round goes on without the shards that have not answered within roundTimeout.
	roundTimeout = time.Second
	// restPerJob spaces the rounds of a large fleet, whose shards renew their findings slowly, and send long ones.
	restPerJob, longestRest = 2 * time.Microsecond, 2 * time.Second
	// hurriedRest is the longest while sick workers have more jobs than one round can list.
	hurriedRest = 500 * time.Millisecond
	// A scout without takers keeps what it knows for this long.
	linger = 10 * time.Second
	// One job is shown to at most takersPerJob takers at a time, and one turn makes at most looksPerTurn such comparisons.
	takersPerJob, looksPerTurn = 64, 16384
	// A job that has waited suits nearly any taker, but a copy on a sick machine holds up the whole fleet. So it picks among choicesPerJob.
	choicesPerJob = 4
)

// Gateway is what scouts need of theirs.
type Gateway struct {
	Links *link.Links
	Now   func() time.Duration
	// After runs a function once about so much time has passed, and no sooner than the next tick.
	After func(time.Duration, func())
	// FindHosts calls done with the hosts of those clients that some node knows.
	FindHosts func(clients []uint64, done func(map[uint64]string))
}

// Taker is a claim that waits for a job, and would take a second copy.
type Taker interface {
	// Shards are those that may have its jobs, and IsIdle reports whether they have all said that none is free.
	Shards() []uint32
	IsIdle() bool
	Worker() Worker
	// OfferCopy has it leave its seat, and make the attempt.
	OfferCopy(*Offer)
}

// Worker is a taker's client.
type Worker struct {
	ID          uint64
	Host        string
	HasFinished bool
}

// Offer is a job that a taker is to copy.
type Offer struct {
	Shard uint32
	straggler.Job
	scout *scout
	// foundAt is when the scout first knew of it, and host is its holder's, if that is known.
	foundAt time.Duration
	host    string
	// taker is the one that it has gone to.
	taker straggler.Taker
}

// Command returns the one that makes an attempt on the offer, in a cluster of this version.
func (o *Offer) Command(attempt command.Request, lease wire.Lease, version uint32) *command.ClaimCopy {
	limits := o.scout.limits
	return &command.ClaimCopy{
		Request: attempt, Holder: o.Holder, Replaces: o.Copy, Lease: lease,
		Yields: !limits.Relieves(&o.Job, o.taker), Ousts: limits.Ousts(&o.Job),
		IsProven: o.taker.HasFinished && !o.IsOnGoodWorker && version >= wire.Version7,
	}
}

// Missed tells the scout that its list of that shard's jobs is stale, as it is when another gateway has the same.
// The job goes last from then on. Its save may have a tag that no taker has, and must not keep others from their copies.
func (o *Offer) Missed() {
	s := o.scout
	s.offers = slices.DeleteFunc(s.offers, func(other *Offer) bool { return other.Shard == o.Shard })
	s.missedAt[o.Holder] = s.gateway.Now()
}

// Scouts are a gateway's.
type Scouts struct {
	gateway Gateway
	all     map[key]*scout
}

type key struct {
	space   uint64
	pattern string
}

// New returns scouts that have no takers.
func New(g Gateway) *Scouts { return &Scouts{g, map[key]*scout{}} }

type scout struct {
	*Scouts
	key    key
	takers list.List
	limits straggler.Limits
	// offers are the jobs of the last round that have yet to find a taker, and slow has the workers that it found to be.
	offers []*Offer
	slow   straggler.Suspects
	// missedAt is by holder, for the jobs of the last round.
	missedAt map[uint64]time.Duration
	// idleSince is when it first found a taker idle, and usedAt when it last had one.
	idleSince, usedAt time.Duration
	isOfferDue        bool
}

// Seat is a taker's place with a scout. The zero Seat is none.
type Seat struct {
	scout *scout
	place *list.Element
}

// Join seats a taker, unless it has a seat.
func (all *Scouts) Join(seat *Seat, space uint64, pattern string, taker Taker) {
	if seat.scout != nil {
		return
	}
	s := all.all[key{space, pattern}]
	if s == nil {
		s = &scout{Scouts: all, key: key{space, pattern}, limits: straggler.Unknown, missedAt: map[uint64]time.Duration{}}
		all.all[s.key] = s
		all.gateway.After(shortestPeriod, s.beginRound)
	}
	*seat = Seat{s, s.takers.PushBack(taker)}
	s.offerSoon()
}

// Leave gives up the seat, if it is one.
func (seat *Seat) Leave() {
	if s := seat.scout; s != nil {
		s.takers.Remove(seat.place)
		*seat, s.usedAt = Seat{}, s.gateway.Now()
	}
}

// beginRound asks the shards, if a slot is idle. The oldest taker speaks for all.
func (s *scout) beginRound() {
	g, oldest := &s.gateway, s.takers.Front()
	switch {
	case oldest == nil && g.Now()-s.usedAt > linger:
		delete(s.all, s.key)
		return
	case oldest == nil || !oldest.Value.(Taker).IsIdle():
		s.offers, s.idleSince = nil, 0
		g.After(shortestPeriod, s.beginRound)
		return
	case s.idleSince == 0:
		s.idleSince = g.Now()
	}
	r := &round{scout: s, slow: straggler.Suspects{}}
	ask := &command.FindStragglers{Query: command.Query{Space: s.key.space, Pattern: []byte(s.key.pattern)}, Limits: s.limits}
	ask.SlowWorkers, ask.SickWorkers = s.slow.Lists()
	for _, shard := range oldest.Value.(Taker).Shards() {
		if !g.Links.IsStuck(shard) {
			r.calls = append(r.calls, g.Links.Call(shard, ask, func(a *command.Answer) { r.answered(shard, a) }))
		}
	}
	g.After(roundTimeout, r.end)
}

// round is one survey of all the shards.
type round struct {
	scout *scout
	calls []*link.Call
	// found has the sums of the answers so far.
	answers  int
	found    straggler.Findings
	offers   []*Offer
	slow     straggler.Suspects
	hasEnded bool
	// hasMoreSick is set if some shard may have left out jobs of sick workers.
	hasMoreSick bool
}

func (r *round) answered(shard uint32, a *command.Answer) {
	var found straggler.Findings
	if a.Outcome.Status == command.Done && found.Decode(a.Body) == nil {
		r.found.Add(&found)
		r.slow.Add(found.SlowWorkers, found.SickWorkers)
		r.hasMoreSick = r.hasMoreSick || found.MayHaveMoreSick()
		for _, job := range found.Behind {
			r.offers = append(r.offers, &Offer{Shard: shard, Job: job, scout: r.scout, foundAt: r.scout.gateway.Now()})
		}
	}
	if r.answers++; r.answers == len(r.calls) {
		r.end()
	}
}

// end judges the jobs again, since the shards have chosen them by the limits of the round before.
func (r *round) end() {
	if r.hasEnded {
		return
	}
	s, g, limits := r.scout, &r.scout.gateway, r.found.Limits()
	r.hasEnded = true
	for _, call := range r.calls {
		if call.Waiting() {
			g.Links.Withdraw(call, nil)
		}
	}
	offers := slices.DeleteFunc(r.offers, func(o *Offer) bool { return !limits.Wants(&o.Job) })
	s.order(offers)
	s.describeHolders(offers, func() {
		// A slot that has just become idle is served quickly, and one that stays so cheaply.
		period := min(time.Duration(limits.Period())*time.Millisecond, g.Now()-s.idleSince)
		hasNewLimits := limits.Late < s.limits.Late/2
		s.offers, s.slow, s.limits = offers, r.slow, limits
		hasOffered := s.offer() > 0
		if hasOffered || hasNewLimits {
			period = 0
		}
		g.After(max(period, r.rest(hasNewLimits || hasOffered && r.hasMoreSick)), s.beginRound)
	})
}

// rest is the least time before the next round.
func (r *round) rest(isHurried bool) time.Duration {
	longest := longestRest
	if isHurried {
		longest = hurriedRest
	}
	return min(max(time.Duration(r.found.Spent.From(0))*restPerJob, shortestPeriod), longest)
}

// order puts first the jobs that are furthest behind, but for those on which an attempt has missed.
func (s *scout) order(offers []*Offer) {
	missedAt := map[uint64]time.Duration{}
	for _, o := range offers {
		if at, hasMissed := s.missedAt[o.Holder]; hasMissed {
			missedAt[o.Holder] = at
		}
	}
	s.missedAt = missedAt
	slices.SortFunc(offers, func(a, b *Offer) int {
		return cmp.Or(cmp.Compare(missedAt[a.Holder], missedAt[b.Holder]), straggler.Compare(a.Job, b.Job))
	})
}

// describeHolders completes offers with what the last round knew of their jobs, and asks for the hosts of the others.
func (s *scout) describeHolders(offers []*Offer, done func()) {
	known, unknown := map[[2]uint64]*Offer{}, map[uint64][]*Offer{}
	for _, o := range s.offers {
		known[[2]uint64{o.Holder, o.Copy}] = o
	}
	for _, o := range offers {
		if earlier := known[[2]uint64{o.Holder, o.Copy}]; earlier != nil {
			o.foundAt, o.host = earlier.foundAt, earlier.host
		} else {
			unknown[o.Worker] = append(unknown[o.Worker], o)
		}
	}
	if len(unknown) == 0 {
		done()
		return
	}
	s.gateway.FindHosts(slices.Sorted(maps.Keys(unknown)), func(hosts map[uint64]string) {
		for worker, some := range unknown {
			for _, o := range some {
				o.host = hosts[worker]
			}
		}
		done()
	})
}

// offerSoon gives a new taker a tick in which to learn that it is idle.
func (s *scout) offerSoon() {
	if len(s.offers) > 0 && !s.isOfferDue {
		s.isOfferDue = true
		s.gateway.After(0, func() {
			s.isOfferDue = false
			s.offer()
		})
	}
}

// offer gives each job to the best of the first few takers that suit it, and returns how many it has given. The others go to the back.
func (s *scout) offer() (offered int) {
	offers, looks, now := s.offers, 0, s.gateway.Now()
	s.offers = nil
	for _, o := range offers {
		var chosen Taker
		choices, leastDoubt := 0, math.MaxInt
		for left := min(s.takers.Len(), takersPerJob); left > 0 && leastDoubt > 0 && choices < choicesPerJob && looks < looksPerTurn; left, looks = left-1, looks+1 {
			taker := s.takers.Front().Value.(Taker)
			s.takers.MoveToBack(s.takers.Front())
			w := taker.Worker()
			_, isSlow := s.slow[w.ID]
			seen := straggler.Taker{Worker: w.ID, SharesHost: w.Host == o.host, HasFinished: w.HasFinished, IsSlow: isSlow}
			if s.limits.Suits(&o.Job, seen, uint64((now-o.foundAt).Milliseconds())) && taker.IsIdle() {
				if choices++; seen.Doubt(&o.Job) < leastDoubt {
					chosen, o.taker, leastDoubt = taker, seen, seen.Doubt(&o.Job)
				}
			}
		}
		if chosen == nil {
			s.offers = append(s.offers, o)
		} else {
			chosen.OfferCopy(o)
			offered++
		}
	}
	return offered
}
