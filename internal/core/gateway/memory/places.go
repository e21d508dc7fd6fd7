package memory

import (
	"container/list"
	"time"
)

// A reservation pool or a probe keeps a call and a copy of its pattern at each of its shards, so it needs
// a place in a share of memory. When that is full, patterns take turns: idle pools close, and those that have
// found nothing for longest give up their calls and queue again. Each turn searches every shard anew, so a
// match that stays is still found. Patterns that have several waiters, or workers, keep their places, in up to half of the share.

const (
	// A pattern that has found nothing keeps its place for shortTurn, and one that finds matches or
	// waits for a shard that is down keeps it for longTurn.
	shortTurn, longTurn = 400 * time.Millisecond, time.Second
	// queuedTurns bounds the queue, and so the time in which every pattern has had a turn.
	queuedTurns = 7
	// openedPerTurn bounds the memory, and so the calls, that a turn of the loop gives to the queue.
	openedPerTurn = 2048 * ShardBytesHeld
)

// tenant is a reservation pool or a probe, which needs a place.
type tenant interface {
	// Resume makes its calls, and suspend withdraws them and has it wait for another place, or end.
	Resume()
	Suspend()
	Tenancy() Tenancy
}

// Tenancy is how much a tenant needs its place.
type Tenancy struct {
	// Idle has no waiter, and Popular has several, or a worker.
	Idle, Popular bool
	// Dry has heard from every shard that there is no match. Restless has had a match or cannot reach a shard.
	Dry, Restless bool
}

// Place is the memory that a tenant holds or waits for. It is in at most one list.
type Place struct {
	tenant  tenant
	bytes   int
	list    *list.List
	element *list.Element
	since   time.Duration
}

// Places is the share of a gateway's memory for pools and probes.
type Places struct {
	Account
	// held is in the order of their turns' starts. Newcomers and returning tenants are served alternately.
	held, newcomers, returning list.List
	queuedBytes, queueLimit    int
	// So are the oldest and the newest of the newcomers, so that a crowd keeps no later one waiting.
	newcomersTurn, newestsTurn bool
	// hasGrown is set if a place has been taken or enlarged since the last tick.
	hasGrown bool
}

// NewPlace returns a place that its tenant has yet to enter.
func (ps *Places) NewPlace(t tenant, bytes int) Place {
	return Place{tenant: t, bytes: min(bytes, ps.Limit/2)}
}

// Resize is for a tenant whose shards have changed. If that overfills the share, the next tick makes room.
func (ps *Places) Resize(p *Place, bytes int) {
	growth := min(bytes, ps.Limit/2) - p.bytes
	p.bytes += growth
	if ps.Holds(p) {
		ps.Used, ps.hasGrown = ps.Used+growth, ps.hasGrown || growth > 0
	} else if p.list != nil {
		ps.queuedBytes += growth
	}
}

// hasRoomFor needs no more than half of the limit, which may have shrunk since the place was sized.
func (ps *Places) hasRoomFor(p *Place) bool { return ps.Used+min(p.bytes, ps.Limit/2) <= ps.Limit }

// AdmitsAtOnce reports whether a tenant of this size would not have to queue.
func (ps *Places) AdmitsAtOnce(bytes int) bool {
	return ps.queuedBytes == 0 && ps.Used+bytes <= ps.Limit
}

// IsQueueFull reports whether new patterns should be refused.
func (ps *Places) IsQueueFull() bool { return ps.queuedBytes >= ps.queueLimit }

// Holds reports whether a tenant has its place now.
func (ps *Places) Holds(p *Place) bool { return p.list == &ps.held }

// Enter reports whether a tenant has its place at once. Otherwise it is resumed later.
func (ps *Places) Enter(p *Place, now time.Duration) bool {
	if ps.queuedBytes > 0 || !ps.hasRoomFor(p) {
		ps.queue(p, &ps.newcomers)
		return false
	}
	ps.Hold(p, now)
	return true
}

// Hold gives a tenant its place at once, even if there is no room.
func (ps *Places) Hold(p *Place, now time.Duration) {
	ps.Leave(p)
	p.list, p.element, p.since = &ps.held, ps.held.PushBack(p), now
	ps.Used, ps.hasGrown = ps.Used+p.bytes, true
}

func (ps *Places) queue(p *Place, in *list.List) {
	ps.Leave(p)
	p.list, p.element = in, in.PushBack(p)
	ps.queuedBytes += p.bytes
}

// Hurry has a tenant that waits go next.
func (ps *Places) Hurry(p *Place) {
	if p.list != nil && !ps.Holds(p) {
		p.list.MoveToFront(p.element)
	}
}

// Leave gives up a place, or the wait for one. It may be repeated.
func (ps *Places) Leave(p *Place) {
	switch {
	case p.list == nil:
		return
	case ps.Holds(p):
		ps.Used -= p.bytes
	default:
		ps.queuedBytes -= p.bytes
	}
	p.list.Remove(p.element)
	p.list, p.element = nil, nil
}

// Flush resumes the tenants that there is room for.
func (ps *Places) Flush(now time.Duration) {
	for opened := 0; ps.queuedBytes > 0 && opened < openedPerTurn; {
		next := ps.returning.Front()
		isNewcomer := next == nil || ps.newcomersTurn && ps.newcomers.Len() > 0
		if isNewcomer && ps.newestsTurn {
			next = ps.newcomers.Back()
		} else if isNewcomer {
			next = ps.newcomers.Front()
		}
		p := next.Value.(*Place)
		if !ps.hasRoomFor(p) {
			return
		}
		ps.newestsTurn = ps.newestsTurn != isNewcomer
		ps.newcomersTurn, opened = !ps.newcomersTurn, opened+p.bytes
		ps.Hold(p, now)
		p.tenant.Resume()
	}
}

// Tick makes room. Idle pools leave a quarter of the share free, so that newcomers seldom wait for a tick.
func (ps *Places) Tick(now time.Duration) {
	isWanted := ps.hasGrown || ps.queuedBytes > 0 // Otherwise a crowd that only waits would be walked at every tick.
	if ps.hasGrown = false; !isWanted || ps.Used+ps.queuedBytes <= ps.Limit/4*3 {
		return
	}
	var idle, spent []*Place
	kept := 0
	for e := ps.held.Front(); e != nil; e = e.Next() {
		p := e.Value.(*Place)
		switch t, age := p.tenant.Tenancy(), now-p.since; {
		case t.Popular && kept+p.bytes <= ps.Limit/2:
			kept += p.bytes
		case t.Idle:
			idle = append(idle, p)
		case t.Dry && age >= shortTurn, t.Restless && age >= longTurn:
			spent = append(spent, p)
		}
	}
	wanted := ps.queuedBytes
	for _, p := range idle {
		if ps.Used+wanted > ps.Limit/4*3 && ps.Holds(p) {
			p.tenant.Suspend()
		}
	}
	ended := 0
	for _, p := range spent {
		if wanted > 0 && ps.Used+wanted > ps.Limit && ended < openedPerTurn && ps.Holds(p) {
			ended += p.bytes
			p.tenant.Suspend()
		}
	}
}

// LimitQueue bounds the queue by the share's full size.
func (ps *Places) LimitQueue(shareBytes int) { ps.queueLimit = queuedTurns * shareBytes }

// HasQueue reports whether any tenant waits for a place.
func (ps *Places) HasQueue() bool { return ps.queuedBytes > 0 }

// Requeue has a tenant whose turn has ended wait for the next.
func (ps *Places) Requeue(p *Place) { ps.queue(p, &ps.returning) }

// IsEntered reports whether the tenant has its place, or waits for it.
func (p *Place) IsEntered() bool { return p.list != nil }

// Bytes is the size of the place.
func (p *Place) Bytes() int { return p.bytes }
