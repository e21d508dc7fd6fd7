package gateway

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
	openedPerTurn = 2048 * shardBytesHeld
)

// tenant is a pool or a probe.
type tenant interface {
	// resume makes its calls, and suspend withdraws them and has it wait for another place, or end.
	resume()
	suspend()
	tenancy() tenancy
}

// tenancy is how much a tenant needs its place.
type tenancy struct {
	// idle has no waiter, and popular has several, or a worker.
	idle, popular bool
	// dry has heard from every shard that there is no match. restless has had a match or cannot reach a shard.
	dry, restless bool
}

// place is a tenant's standing. It is in at most one list.
type place struct {
	tenant  tenant
	bytes   int
	list    *list.List
	element *list.Element
	since   time.Duration
}

// places is the share of a gateway's memory for pools and probes.
type places struct {
	account
	// held is in the order of their turns' starts. Newcomers and returning tenants are served alternately.
	held, newcomers, returning list.List
	queuedBytes, queueLimit    int
	newcomersTurn              bool
}

func (ps *places) newPlace(t tenant, bytes int) place {
	return place{tenant: t, bytes: min(bytes, ps.limit/2)}
}

// resize is for a tenant whose shards have changed. If that overfills the share, the next tick makes room.
func (ps *places) resize(p *place, bytes int) {
	growth := min(bytes, ps.limit/2) - p.bytes
	p.bytes += growth
	if ps.holds(p) {
		ps.used += growth
	} else if p.list != nil {
		ps.queuedBytes += growth
	}
}

// hasRoomFor needs no more than half of the limit, which may have shrunk since the place was sized.
func (ps *places) hasRoomFor(p *place) bool { return ps.used+min(p.bytes, ps.limit/2) <= ps.limit }

func (ps *places) isQueueFull() bool { return ps.queuedBytes >= ps.queueLimit }

func (ps *places) holds(p *place) bool { return p.list == &ps.held }

// enter reports whether a tenant has its place at once. Otherwise it is resumed later.
func (ps *places) enter(p *place, now time.Duration) bool {
	if ps.queuedBytes > 0 || !ps.hasRoomFor(p) {
		ps.queue(p, &ps.newcomers)
		return false
	}
	ps.hold(p, now)
	return true
}

func (ps *places) hold(p *place, now time.Duration) {
	ps.leave(p)
	p.list, p.element, p.since = &ps.held, ps.held.PushBack(p), now
	ps.used += p.bytes
}

func (ps *places) queue(p *place, in *list.List) {
	ps.leave(p)
	p.list, p.element = in, in.PushBack(p)
	ps.queuedBytes += p.bytes
}

// hurry has a tenant that waits go next.
func (ps *places) hurry(p *place) {
	if p.list != nil && !ps.holds(p) {
		p.list.MoveToFront(p.element)
	}
}

// leave gives up a place, or the wait for one. It may be repeated.
func (ps *places) leave(p *place) {
	switch {
	case p.list == nil:
		return
	case ps.holds(p):
		ps.used -= p.bytes
	default:
		ps.queuedBytes -= p.bytes
	}
	p.list.Remove(p.element)
	p.list, p.element = nil, nil
}

// flush resumes the tenants that there is room for.
func (ps *places) flush(now time.Duration) {
	for opened := 0; ps.queuedBytes > 0 && opened < openedPerTurn; {
		next := ps.returning.Front()
		if next == nil || ps.newcomersTurn && ps.newcomers.Len() > 0 {
			next = ps.newcomers.Front()
		}
		p := next.Value.(*place)
		if !ps.hasRoomFor(p) {
			return
		}
		ps.newcomersTurn, opened = !ps.newcomersTurn, opened+p.bytes
		ps.hold(p, now)
		p.tenant.resume()
	}
}

// tick makes room. Idle pools leave a quarter of the share free, so that newcomers seldom wait for a tick.
func (ps *places) tick(now time.Duration) {
	if ps.used+ps.queuedBytes <= ps.limit/4*3 {
		return
	}
	var idle, spent []*place
	kept := 0
	for e := ps.held.Front(); e != nil; e = e.Next() {
		p := e.Value.(*place)
		switch t, age := p.tenant.tenancy(), now-p.since; {
		case t.popular && kept+p.bytes <= ps.limit/2:
			kept += p.bytes
		case t.idle:
			idle = append(idle, p)
		case t.dry && age >= shortTurn, t.restless && age >= longTurn:
			spent = append(spent, p)
		}
	}
	wanted := ps.queuedBytes
	for _, p := range idle {
		if ps.used+wanted > ps.limit/4*3 && ps.holds(p) {
			p.tenant.suspend()
		}
	}
	ended := 0
	for _, p := range spent {
		if wanted > 0 && ps.used+wanted > ps.limit && ended < openedPerTurn && ps.holds(p) {
			ended += p.bytes
			p.tenant.suspend()
		}
	}
}

// limitQueue bounds the queue by the share's full size.
func (ps *places) limitQueue(shareBytes int) { ps.queueLimit = queuedTurns * shareBytes }

// hasQueue reports whether any tenant waits for a place.
func (ps *places) hasQueue() bool { return ps.queuedBytes > 0 }

// requeue has a tenant whose turn has ended wait for the next.
func (ps *places) requeue(p *place) { ps.queue(p, &ps.returning) }

// isEntered reports whether the tenant has its place, or waits for it.
func (p *place) isEntered() bool { return p.list != nil }

// Bytes is the size of the place.
func (p *place) Bytes() int { return p.bytes }
