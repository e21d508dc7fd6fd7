package gateway

import (
	"container/list"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// task is a request that is running.
type task struct {
	*Request
	client  *Client
	gateway *Gateway
	began   time.Duration
	calls   []*link.Call

	// hunt is where the task waits for an offer, at place, and probe where it waits to
	// learn whether there is a match.
	hunt  *hunt
	place *list.Element
	probe *probe
	read  *sharedRead
	// supply is set for an unnamed open claim.
	supply *supply
	// offered is the attempt that the client has yet to accept.
	offered *wire.Attempt
	// attempt is the number of an open take's last attempt.
	attempt uint32

	// onCancel is what a cancel does now. If it is nil, the task runs on.
	onCancel func(*task)
	ended    bool
}

func (t *task) start() {
	if t.unknownSpace {
		t.learnSpace()
		return
	}
	switch t.Op {
	case wire.OpSpace:
		t.resolveSpace()
	case wire.OpAdmin:
		t.administer()
	case wire.OpOut:
		t.out()
	case wire.OpFinish, wire.OpRelease, wire.OpFail, wire.OpRenew:
		if t.challenge != nil {
			t.enterContest()
		} else {
			t.settleClaim()
		}
	case wire.OpUpdate:
		t.callCancellable(t.parcels[0].Shard, &command.Update{Request: t.identity(), Update: t.Updates[0]})
	case wire.OpIn, wire.OpInp, wire.OpClaim, wire.OpRequeue:
		if t.directed {
			t.callCancellable(t.shards[0], t.takeCommand())
		} else {
			t.startOpenTake()
		}
	case wire.OpAcknowledge:
		t.acknowledge()
	default:
		t.startReading()
	}
}

func (t *task) startReading() {
	if t.onCancel = (*task).timeOut; t.Cancel {
		t.timeOut()
		return
	}
	switch t.Op {
	case wire.OpCount:
		t.count()
	case wire.OpScan:
		t.scan()
	case wire.OpWait:
		t.wait()
	default:
		t.startRead()
	}
}

// repeat takes in a copy of the request that cancels it or accepts an offer.
func (t *task) repeat(r *Request) {
	cancels := r.Cancel && !t.Cancel
	t.Cancel = t.Cancel || r.Cancel
	switch {
	case t.offered != nil && r.Attempt != nil && *r.Attempt == *t.offered:
		t.Attempt, t.Stamp, t.offered = r.Attempt, r.Stamp, nil
		t.commit(*r.Attempt)
	case t.unknownSpace:
	case cancels && t.onCancel != nil:
		t.onCancel(t)
	}
}

// identity returns the request's IDs.
func (t *task) identity() command.Request {
	return command.Request{Space: t.Space, Client: t.client.id, Slot: t.Slot, Seq: t.Seq, Stamp: t.Stamp, Name: t.Name, Digest: t.digest}
}

func (t *task) takeCommand() *command.Take {
	take := &command.Take{Request: t.identity(), Area: t.Area, Pattern: t.Pattern, Max: t.batch(t.Max)}
	if t.probes() {
		take.Patience = command.Probe
	}
	switch t.Op {
	case wire.OpClaim:
		take.Lease = t.lease()
	case wire.OpRequeue:
		take.Area, take.Requeue = wire.Parked, true
	default:
	}
	return take
}

// batch cuts the number of tuples asked for down to what one reply can carry.
func (t *task) batch(asked uint32) uint32 {
	if t.Area == wire.Parked && t.Op != wire.OpRequeue {
		return min(asked, limits.BatchParked)
	}
	return asked
}

// probes reports whether the request ends when there is no match.
func (t *task) probes() bool {
	return t.Op == wire.OpInp || t.Op == wire.OpRdp || t.Op == wire.OpRequeue
}

func (t *task) lease() *wire.Lease {
	if t.Lease == nil {
		return &wire.Lease{}
	}
	return t.Lease
}

func (t *task) call(shard uint32, c command.Command, handler link.Handler) {
	if len(t.calls) > 0 && !t.calls[0].Waiting() {
		t.calls = slices.DeleteFunc(t.calls, func(call *link.Call) bool { return !call.Waiting() })
	}
	command.FitTo(c, t.gateway.cluster.View().ClusterVersion)
	t.calls = append(t.calls, t.gateway.links.Call(shard, c, handler))
}

// callCancellable runs a command that may block. A cancel is logged, even if the
// command was never sent from here: a copy may be on its way from another gateway.
func (t *task) callCancellable(shard uint32, c command.Command) {
	conclude := func(a *command.Answer) { t.conclude(shard, &a.Outcome) }
	t.onCancel = func(*task) {
		t.withdrawCalls()
		cancel := &command.Close{Request: t.identity(), Ending: command.Cancelled}
		t.call(shard, cancel, conclude)
	}
	if t.Cancel {
		t.onCancel(t)
	} else {
		t.call(shard, c, conclude)
	}
}

// withdrawCalls gives up the task's calls. A claim that one of them has won all the
// same belongs to the client, and runs out if that is gone.
func (t *task) withdrawCalls() {
	for _, call := range t.calls {
		if !call.Waiting() {
			continue
		}
		var late link.Handler
		if t.claims() {
			late = func(a *command.Answer) {
				if t.client.place == nil {
					t.hold(call.Shard(), &a.Outcome)
				}
			}
		}
		t.gateway.links.Withdraw(call, late)
	}
	t.calls = nil
}

func (t *task) claims() bool { return t.Op == wire.OpClaim || t.Op == wire.OpFinish }

func (t *task) end() {
	t.ended = true
	t.client.tasks[t.Slot] = nil
	t.withdrawCalls()
	t.stopWaiting()
	if t.read != nil {
		t.read.leave(t.gateway)
	}
	if t.offered != nil {
		t.gateway.decline(*t.offered)
	}
}

// after runs f later, unless the task has ended by then.
func (t *task) after(d time.Duration, f func()) {
	t.gateway.after(d, func() {
		if !t.ended {
			f()
		}
	})
}
