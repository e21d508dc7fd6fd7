package loop

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A campaign's only slot stores each result before its next job, so that it behaves like a plain loop however its jobs read.
// Jobs that two slots share have no order, so their slots go on at once. A loop of several slots knows that from the start.
// A loop of one asks the cluster, and relies on the answer until it holds no claim, as it must between two campaigns.
// Any doubt keeps the order. See journal/order-of-results.md.

const (
	// A lone slot asks for company whenever it has idled for askAfter, plus askSpacing times as long as its last question took.
	askAfter, askSpacing = 100 * time.Millisecond, 20
	// askWait bounds a question. It leaves time for a listing that waits for a dead node.
	askWait = 2 * time.Second
	// listedSlots is how many other slots' claims are worth listing, to see whether all their workers are gone.
	listedSlots = 64
	// A lone slot says how to stop idling once that has taken adviceAfter, and adviceShare of its time.
	adviceAfter, adviceShare = 3 * time.Second, 0.05
)

// order is what a loop of one slot knows about being alone. All but companyIn belong to that slot.
type order struct {
	// companyIn is the ID of the space in which another slot has held one of the loop's jobs, or 0.
	companyIn atomic.Uint64
	// began is when the slot first waited for its results, and lastWait is how long it did so last.
	began, lastWait time.Duration
	// idled is the sum of the waits that have held up a job. The next question is due when it reaches askAt.
	idled, askAt time.Duration
	hasAdvised   bool
}

// isLone reports whether the loop must take its slot for the campaign's only one. The calls of futures never have an order.
func (l *loop) isLone() bool {
	return l.Slots == 1 && l.Ahead == nil && !l.health.ServesCalls() && l.order.companyIn.Load() == 0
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
	o, began := &l.order, clock()
	if o.began == 0 {
		if o.began = began; !hasGrace { // A question costs nothing during the grace.
			o.askAt = askAfter
		}
	}
	if job.Arrived-job.Requested <= 2*o.lastWait { // The job was already in its bag during the last wait.
		o.idled += o.lastWait
	}
	if o.idled >= o.askAt {
		if l.hasCompany(job.Terms.Space) {
			o.companyIn.Store(job.Terms.Space)
		} else {
			l.adviseOnIdling()
		}
		o.askAt = o.idled + askAfter + askSpacing*(clock()-began)
	}
	end()
	o.lastWait = clock() - began
}

// hasCompany reports whether live workers hold more of the loop's jobs than it does itself.
func (l *loop) hasCompany(space uint64) bool {
	if l.blocked.Load() > 0 || l.ahead != nil && l.ahead.mayGainJobs() || l.space.Session.MayHoldAbandoned(l.jobs.Encoded) {
		return false // It does not know how many it holds.
	}
	own := uint64(l.hold(0))
	ctx, cancel := context.WithTimeout(l.working, askWait)
	defer cancel()
	counts, err := l.space.callAtOnce(ctx, &wire.Request{Op: wire.OpCount, Space: space, Pattern: l.jobs.Encoded})
	switch claims := counts.Claimed - counts.Delayed; {
	case err != nil || claims <= own:
		return false
	case claims-own > uint64(listedSlots*max(l.Batches.Size, 1)):
		return true
	}
	// A worker that was killed and started again finds its own earlier claims.
	var live uint64
	for request := (wire.Request{Op: wire.OpHeld, Space: space, Pattern: l.jobs.Encoded}); ; {
		page, err := l.space.callAtOnce(ctx, new(request))
		for _, claim := range page.Held {
			if !claim.Gone {
				live++
			}
		}
		if request.Cursor = page.Cursor; live > own || err != nil || len(page.Cursor) == 0 {
			return live > own
		}
	}
}

// forgetCompany follows a moment without claims, or the arrival of jobs from another space than the one with this ID.
func (o *order) forgetCompany(unlessIn uint64) {
	if space := o.companyIn.Load(); space != 0 && space != unlessIn {
		o.companyIn.Store(0)
	}
}

func (l *loop) adviseOnIdling() {
	o := &l.order
	if share := float64(o.idled) / float64(clock()-o.began); !o.hasAdvised && o.idled >= adviceAfter && share >= adviceShare {
		o.hasAdvised = true
		l.space.Session.Log("this is the campaign's only slot, so it stores each result before its next job, which has taken %.0f%% of its time; "+
			"to go on at once, run more jobs at a time, or set --ahead (ahead= in Python, WithAhead in Go)", 100*share)
	}
}
