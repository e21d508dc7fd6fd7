package match

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Claims whose pattern meets a bag with a rate wait in a group of their own, as for a paused bag. While the leader has no
// permit for that bag, the group's search for free matches puts it aside, just as if others had reserved all its jobs.

// Rates has the permits to start the jobs of bags. Package rates documents it.
type Rates interface {
	Meets(space uint64, pattern *tuple.Pattern) bool
	Left(store.BagKey) int
	Want(bag store.BagKey, jobs int)
	Spend(bag store.BagKey, jobs int)
}

// asideLead is a place that a group's search has put aside.
type asideLead struct {
	group *group
	bag   store.BagKey
	from  uint64
}

// isPaced reports whether g is a group of claims that may get the jobs of a bag with a rate.
func (l *Leader) isPaced(g *group) bool {
	return g.Paused != nil && l.needs.Rates.Meets(g.Space, g.Pattern)
}

// Picked counts the reserved tuples of a bag, with all its priorities.
func (l *Leader) Picked(bag store.BagKey) (count int) {
	for part := range l.Machine.EachPriority(bag) {
		count += l.reservations.bags[part].count()
	}
	return count
}

// putAside drops the current lead of g until its bag has a permit.
func (l *Leader) putAside(g *group, want int) {
	at := g.free.Leads[0]
	g.free.DropCurrent()
	if l.Store.Bag(at.Bag).Live <= uint64(l.reservations.bags[at.Bag].count()) { // A job that comes, or comes free, is a new lead.
		return
	}
	l.needs.Rates.Want(at.Bag, want)
	if i := slices.IndexFunc(l.aside, func(a asideLead) bool { return a.group == g && a.bag == at.Bag }); i >= 0 {
		l.aside[i].from = min(l.aside[i].from, at.From)
		return
	}
	g.users++
	l.aside = append(l.aside, asideLead{g, at.Bag, at.From})
}

// TakeUpLeads gives the groups back the leads that have a permit now, or for which nobody waits.
func (l *Leader) TakeUpLeads() {
	l.aside = slices.DeleteFunc(l.aside, func(a asideLead) bool {
		g := a.group
		if g.takers.Len() > 0 && l.needs.Rates.Left(a.bag) == 0 {
			l.needs.Rates.Want(a.bag, max(g.takers.Len(), g.takers.Front().Value.(*Call).want))
			return false
		}
		if !g.Paused.Hides(a.bag) {
			g.free.Add(a.bag, a.from)
		}
		if g.takers.Len() > 0 {
			l.wake(g)
		}
		l.leave(g)
		return true
	})
}

// payFor follows a claim that has been applied.
func (l *Leader) payFor(held *Reservation) {
	l.needs.Rates.Spend(held.bag, held.count)
	for _, part := range held.more {
		l.payFor(part)
	}
}

// payAgain is for a claim whose first answer was lost. Its jobs start only now, perhaps with many others of a node that has failed.
func (l *Leader) payAgain(c *Call, outcome *command.Outcome) {
	if claim := l.Machine.Claim(outcome.Secret); c.Lease != nil && claim != nil {
		l.needs.Rates.Spend(claim.Bag(), int(outcome.Count))
	}
}
