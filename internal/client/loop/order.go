package loop

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/order"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A campaign's only slot stores each result before its next job, so that it behaves like a plain loop however its jobs read.
// Jobs that two slots share have no order, so their slots go on at once. A loop of several slots knows that from the start.
// A loop of one asks the cluster, and relies on the answer until it holds no claim, as it must between two campaigns.
// Package order has the question, and decides when to ask it.

// askWait bounds a question. It leaves time for a listing that waits for a dead node.
const askWait = 2 * time.Second

// company is the ID of the space in which another slot has held one of a loop's jobs, or 0.
type company struct{ space atomic.Uint64 }

// forget follows a moment without claims, or the arrival of jobs from the space with this ID.
func (c *company) forget(unlessIn uint64) {
	if space := c.space.Load(); space != 0 && space != unlessIn {
		c.space.Store(0)
	}
}

// isLone reports whether the loop must take its slot for the campaign's only one. The calls of futures never have an order.
func (l *loop) isLone() bool {
	return l.Slots == 1 && l.Ahead == nil && !l.health.ServesCalls() && l.company.space.Load() == 0
}

// storesFirst reports whether a slot starts a job only once its last one is stored.
func (l *loop) storesFirst() bool { return l.isLone() || l.Ahead != nil && *l.Ahead == 0 }

// storesInSlot reports whether a slot does that by a request of its own. The jobs of a batch share their requests.
func (l *loop) storesInSlot() bool { return l.Batches.Size == 0 && l.storesFirst() }

// inOrder runs end, which sees to the ending of a run that began with job. A lone slot may first find that it has company.
func (l *loop) inOrder(job *claimed.Job, slot *Slot, end func()) {
	hasGrace := slot.defers && l.SignalGrace > 0
	if !l.isLone() || !hasGrace && l.ahead == nil { // Without either, it could not go on sooner.
		end()
		return
	}
	began := clock()
	if l.idling.BeginWait(began, job.Arrived-job.Requested, hasGrace) {
		if l.hasCompany(job.Terms.Space) {
			l.company.space.Store(job.Terms.Space)
		} else if share, isDue := l.idling.Advice(began); isDue {
			l.space.Session.Log("this is the campaign's only slot, so it stores each result before its next job, which has taken %.0f%% of its time; "+
				"to go on at once, run more jobs at a time, or set --ahead (ahead= in Python, WithAhead in Go)", 100*share)
		}
		l.idling.Asked(clock() - began)
	}
	end()
	l.idling.EndWait(clock() - began)
}

func (l *loop) hasCompany(space uint64) bool {
	if l.blocked.Load() > 0 || l.ahead != nil && l.ahead.mayGainJobs() || l.space.Session.MayHoldAbandoned(l.jobs.Encoded) {
		return false // It does not know how many jobs it holds.
	}
	ctx, cancel := context.WithTimeout(l.working, askWait)
	defer cancel()
	question := order.Question{Space: space, Pattern: l.jobs.Encoded, Own: int(l.hold(0))}
	return question.HasCompany(func(request *wire.Request) (wire.Reply, error) { return l.space.callAtOnce(ctx, request) })
}
