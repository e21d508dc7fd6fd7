package gateway

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// operation is what the gateway does for one kind of request. Each kind has its own type, which
// embeds a Request and inherits the methods that it has no use for.
type operation interface {
	request() *Request
	// check refuses a bad request and routes a good one. It is pure, and runs off the loop.
	check(*preparer) error
	start()
	// cancel is called when the client gives up after the start, or instead of a setting's start. The operation may run on.
	cancel()
	// leave gives up what the operation waits for, apart from its own calls, when it ends.
	leave()
	// needs reports whether the operation waits for one of these shards, apart from its own calls.
	needs(shards func(uint32) bool) bool
}

// changesSetting reports whether the request's operation is a setting.
func (r *Request) changesSetting() bool {
	_, ok := r.operation.(setting)
	return ok
}

// Request is a client's request, checked and routed, and what every operation keeps while it runs.
// Shards trust what passes the check.
type Request struct {
	*wire.Request
	operation operation
	placement tuple.Placement
	// share is that of its space.
	share int
	// route is that of the request's pattern, or nil.
	*route
	// move is set for an OpMove.
	move *command.Move
	// askedArea is the client's Area, which an open take replaces with the one that it takes from.
	askedArea wire.Area
	// digest covers a named request's arguments. If a shard refuses it, the request runs again with each of otherDigests.
	digest       uint64
	otherDigests []uint64

	client  *Client
	gateway *Gateway
	began   time.Duration
	calls   []*link.Call
	ended   bool
	// isFirstCopy is set while no shard can know of the request but through these calls. See firstcopy.go.
	isFirstCopy bool
	// charge is what it counts for in the account of requests, and weight in that of costly calls.
	charge, weight int
	// unwelcome is why there is no room for it, or nil.
	unwelcome error
}

func (r *Request) request() *Request            { return r }
func (r *Request) check(*preparer) error        { return nil }
func (r *Request) cancel()                      {}
func (r *Request) leave()                       {}
func (r *Request) needs(func(uint32) bool) bool { return false }

// Operation is what runs the request now.
func (r *Request) Operation() operation { return r.operation }

// Ended reports whether the request has given up its slot.
func (r *Request) Ended() bool { return r.ended }

// Began is when the request started in its slot.
func (r *Request) Began() time.Duration { return r.began }

// Calls are the request's own, oldest first. The caller must not change the slice.
func (r *Request) Calls() []*link.Call { return r.calls }

// Moving says where an OpMove's tuples go, and is nil for other requests.
func (r *Request) Moving() *command.Move { return r.move }

// KnownDigests are those that a named request may have been recorded with, the newest first.
func (r *Request) KnownDigests() []uint64 { return append([]uint64{r.digest}, r.otherDigests...) }

// waitsFor reports whether the request cannot go on without one of these shards.
func (r *Request) waitsFor(shards func(uint32) bool) bool {
	return r.operation.needs(shards) || r.calledAny(shards)
}

// calledAny reports whether one of the request's own calls waits at one of these shards.
func (r *Request) calledAny(shards func(uint32) bool) bool {
	return slices.ContainsFunc(r.calls, func(call *link.Call) bool { return call.Waiting() && shards(call.Shard()) })
}

// repeat takes in a copy of the request that cancels it or accepts an offer.
func (r *Request) repeat(repeated *wire.Request) {
	cancels := repeated.Cancel && !r.Cancel
	r.Cancel = r.Cancel || repeated.Cancel
	if o, ok := r.operation.(offerer); ok && o.accepts(repeated) {
		return
	}
	if cancels {
		r.operation.cancel()
	}
}

// identity is what lets a shard run the request once.
func (r *Request) identity() command.Request {
	return command.Request{Space: r.Space, Client: r.client.id, Slot: r.Slot, Seq: r.Seq, Stamp: r.Stamp, Name: r.Name, Digest: r.digest}
}

// namedIdentity leaves out the library ID, for a record that any process may ask for.
func (r *Request) namedIdentity() command.Request {
	return command.Request{Space: r.Space, Name: r.Name, Digest: r.digest}
}

// homeShard is where a named take's attempts are entered.
func (r *Request) homeShard() uint32 {
	if r.span.IsDirected() {
		return r.span.Home()
	}
	return r.placement.Hash([]byte(r.Name))
}

func (r *Request) query() command.Query {
	return command.Query{Space: r.Space, Area: r.Area, Pattern: r.Pattern}
}

// batch cuts the number of tuples asked for down to what one reply can carry.
func (r *Request) batch(asked uint32) uint32 {
	if r.Area == wire.Parked && r.Op != wire.OpRequeue {
		return min(asked, limits.BatchParked)
	}
	return asked
}

// probes reports whether the request ends when there is no match.
func (r *Request) probes() bool {
	return r.Op == wire.OpInp || r.Op == wire.OpRdp || r.Op == wire.OpRequeue || r.Op == wire.OpMove
}

// lease is the terms of the claims that the request makes. Only a settle can work ahead.
func (r *Request) lease() (terms wire.Lease) {
	if r.Lease != nil {
		terms = *r.Lease
	}
	terms.Ahead, terms.Holder = terms.Ahead && r.Op == wire.OpSettle, 0
	terms.SecondCopies = terms.SecondCopies && !terms.Detached && r.gateway.clusterVersion() >= wire.Version6
	return terms
}

// call makes a call that ends with the request.
func (r *Request) call(shard uint32, c command.Command, handler link.Handler) {
	if len(r.calls) > 0 && !r.calls[0].Waiting() {
		r.isFirstCopy = false
		r.calls = slices.DeleteFunc(r.calls, func(call *link.Call) bool { return !call.Waiting() })
	}
	r.calls = append(r.calls, r.gateway.links.CallFor(r.origin(), shard, c, handler))
	r.noteIfRetry(r.calls[len(r.calls)-1])
}

// withdrawCalls gives up the request's calls.
func (r *Request) withdrawCalls() {
	for _, call := range r.calls {
		if !call.Waiting() {
			continue
		}
		var late link.Handler
		if r.Op == wire.OpClaim {
			late = func(a *command.Answer) { r.holdIfAbandoned(call.Shard(), &a.Outcome) }
		}
		r.gateway.links.Withdraw(call, late)
	}
	r.calls, r.isFirstCopy = nil, false
}

// end frees the request's slot, and gives up all that it waits for.
func (r *Request) end() {
	r.ended = true
	r.refund()
	r.client.running[r.Slot] = nil
	r.withdrawCalls()
	r.operation.leave()
}

// handOver ends the request, and starts another in its slot.
func (r *Request) handOver(next *Request) {
	r.end()
	r.client.run(next)
}

// notify sends the client a reply as it is, and does not end the request.
func (r *Request) notify(reply *wire.Reply) { r.client.send(r.Request, reply) }

// after runs f later, unless the request has ended by then.
func (r *Request) after(d time.Duration, f func()) {
	r.gateway.after(d, func() {
		if !r.ended {
			f()
		}
	})
}

// readOnly is a request that changes nothing, so that a cancel ends it at once.
type readOnly struct{ Request }

func (o *readOnly) cancel() { o.timeOut() }

// onlyReads stands in for an operation whose writes are over.
type onlyReads struct{ operation }

func (o onlyReads) cancel() { o.request().timeOut() }

func (onlyReads) needs(func(uint32) bool) bool { return false }

// endWrites is for a request that has changed nothing and will only read from now on, so that a cancel ends it at once.
func (r *Request) endWrites() {
	r.withdrawCalls()
	r.operation = onlyReads{r.operation}
}

// refusal is a request that did not pass the check.
type refusal struct {
	Request
	cause error
}

func (o *refusal) start() {
	o.client.noteAnswered(&o.Request)
	o.client.send(o.Request.Request, errorReply(o.cause))
}

// ping is answered without taking its slot.
type ping struct{ Request }

func (o *ping) start() {
	if len(o.Body) > 0 {
		o.gateway.rooms.hearSlotReport(o.client, o.Request.Request)
	}
	o.client.send(o.Request.Request, &wire.Reply{Stamp: o.gateway.links.Clock.Now()})
}
