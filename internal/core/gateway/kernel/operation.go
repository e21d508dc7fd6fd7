package kernel

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/routing"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Operation is what the gateway does for one kind of request. Each kind has its own type, which
// embeds a Request and inherits the methods that it has no use for.
type Operation interface {
	request() *Request
	// Validate refuses a bad request and routes a good one. It is pure, and runs off the loop.
	Validate(*Preparer) error
	Start()
	// OnCancel is called when the client gives up after the start, or instead of a setting's start. The operation may run on.
	OnCancel()
	// Leave gives up what the operation waits for, apart from its own calls, when it ends.
	Leave()
	// Needs reports whether the operation waits for one of these shards, apart from its own calls.
	Needs(shards func(uint32) bool) bool
}

// ChangesSetting reports whether the request's operation is a setting.
func (r *Request) ChangesSetting() bool {
	_, ok := r.operation.(Setting)
	return ok
}

// Request is a client's request, checked and routed, and what every operation keeps while it runs.
// Shards trust what passes the check.
type Request struct {
	*wire.Request
	operation Operation
	Placement tuple.Placement
	// share is its space's weight while calls are held back.
	share int
	// Route is that of the request's pattern, or nil.
	*routing.Route
	// move is set for an OpMove.
	move *command.Move
	// askedArea is the client's Area, which an open take replaces with the one that it takes from.
	askedArea wire.Area
	// digest covers a named request's arguments. If a shard refuses it, the request runs again with each of otherDigests.
	digest       uint64
	otherDigests []uint64

	Client  *Client
	Gateway *Gateway
	// waitsSince is began, until the client has been told to move.
	began, waitsSince time.Duration
	calls             []*link.Call
	ended             bool
	// isFirstCopy is set while no shard can know of the request but through these calls. See firstcopy.go.
	isFirstCopy bool
	// runsOn is explained in runon.go.
	runsOn bool
	// charge is what it counts for in the account of requests, and weight in that of costly calls.
	charge, weight int
	// Unwelcome is why there is no room for it, or nil.
	Unwelcome error
}

func (r *Request) request() *Request            { return r }
func (r *Request) Validate(*Preparer) error     { return nil }
func (r *Request) OnCancel()                    {}
func (r *Request) Leave()                       {}
func (r *Request) Needs(func(uint32) bool) bool { return false }

// Operation is what runs the request now.
func (r *Request) Operation() Operation { return r.operation }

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
	return r.operation.Needs(shards) || r.CalledAny(shards)
}

// CalledAny reports whether one of the request's own calls waits at one of these shards.
func (r *Request) CalledAny(shards func(uint32) bool) bool {
	return slices.ContainsFunc(r.calls, func(call *link.Call) bool { return call.Waiting() && shards(call.Shard()) })
}

// repeat takes in a copy of the request that cancels it or accepts an offer.
func (r *Request) repeat(repeated *wire.Request) {
	cancels := repeated.Cancel && !r.Cancel
	r.Cancel = r.Cancel || repeated.Cancel
	if o, ok := r.operation.(Offerer); ok && o.Accepts(repeated) {
		return
	}
	if cancels {
		r.operation.OnCancel()
	}
}

// Identity is what lets a shard run the request once.
func (r *Request) Identity() command.Request {
	return command.Request{Space: r.Space, Client: r.Client.id, Slot: r.Slot, Seq: r.Seq, Stamp: r.Stamp, Name: r.Name, Digest: r.digest}
}

// NamedIdentity leaves out the library ID, for a record that any process may ask for.
func (r *Request) NamedIdentity() command.Request {
	return command.Request{Space: r.Space, Name: r.Name, Digest: r.digest}
}

// HomeShard is where a named take's attempts are entered.
func (r *Request) HomeShard() uint32 {
	if r.Span.IsDirected() {
		return r.Span.Home()
	}
	return r.Placement.Hash([]byte(r.Name))
}

// Query is the request's pattern, as a shard is asked for it.
func (r *Request) Query() command.Query {
	return command.Query{Space: r.Space, Area: r.Area, Pattern: r.Pattern}
}

// BatchSize cuts the number of tuples asked for down to what one reply can carry.
func (r *Request) BatchSize(asked uint32) uint32 {
	if r.Area == wire.Parked && r.Op != wire.OpRequeue {
		return min(asked, limits.BatchParked)
	}
	return asked
}

// IsProbe reports whether the request ends when there is no match.
func (r *Request) IsProbe() bool {
	return r.Op == wire.OpInp || r.Op == wire.OpRdp || r.Op == wire.OpRequeue || r.Op == wire.OpMove
}

// LeaseTerms is the terms of the claims that the request makes. Only a settle can work ahead.
func (r *Request) LeaseTerms() (terms wire.Lease) {
	if r.Lease != nil {
		terms = *r.Lease
	}
	terms.Ahead, terms.Holder = terms.Ahead && r.Op == wire.OpSettle, 0
	terms.SecondCopies = terms.SecondCopies && !terms.Detached && r.Gateway.ClusterVersion() >= wire.Version6
	if terms.Tag != "" && r.Gateway.ClusterVersion() < wire.Version6 {
		terms.Tag = ""
	}
	return terms
}

// Call makes a call that ends with the request.
func (r *Request) Call(shard uint32, c command.Command, handler link.Handler) {
	if len(r.calls) > 0 && !r.calls[0].Waiting() {
		r.isFirstCopy = false
		r.calls = slices.DeleteFunc(r.calls, func(call *link.Call) bool { return !call.Waiting() })
	}
	r.calls = append(r.calls, r.Gateway.Links.CallFor(r.Origin(), shard, c, handler))
	r.noteIfRetry(r.calls[len(r.calls)-1])
}

// WithdrawCalls gives up the request's calls.
func (r *Request) WithdrawCalls() {
	for _, call := range r.calls {
		if !call.Waiting() {
			continue
		}
		var late link.Handler
		if r.Op == wire.OpClaim {
			late = func(a *command.Answer) { r.HoldIfAbandoned(call.Shard(), &a.Outcome) }
		}
		r.Gateway.Links.Withdraw(call, late)
	}
	r.calls, r.isFirstCopy = nil, false
}

// End frees the request's slot, and gives up all that it waits for.
func (r *Request) End() {
	r.ended = true
	r.refund()
	r.Client.running[r.Slot] = nil
	r.WithdrawCalls()
	r.operation.Leave()
}

// HandOver ends the request, and starts another in its slot.
func (r *Request) HandOver(next *Request) {
	r.End()
	r.Client.run(next)
}

// Notify sends the client a reply as it is, and does not end the request.
func (r *Request) Notify(reply *wire.Reply) { r.Client.send(r.Request, reply) }

// Later runs f later, unless the request has ended by then.
func (r *Request) Later(d time.Duration, f func()) {
	r.Gateway.Later(d, func() {
		if !r.ended {
			f()
		}
	})
}

// ReadOnly is a request that changes nothing, so that a cancel ends it at once.
type ReadOnly struct{ Request }

func (o *ReadOnly) OnCancel() { o.TimeOut() }

// reader is an operation that will write nothing.
type reader interface{ isReader() }

func (*ReadOnly) isReader() {}
func (onlyReads) isReader() {}

// onlyReads stands in for an operation whose writes are over.
type onlyReads struct{ Operation }

func (o onlyReads) OnCancel() { o.request().TimeOut() }

func (onlyReads) Needs(func(uint32) bool) bool { return false }

// EndWrites is for a request that has changed nothing and will only read from now on, so that a cancel ends it at once.
func (r *Request) EndWrites() {
	r.WithdrawCalls()
	r.operation = onlyReads{r.operation}
}

// refusal is a request that did not pass the check.
type refusal struct {
	Request
	cause error
}

func (o *refusal) Start() {
	o.Client.noteAnswered(&o.Request)
	o.Client.send(o.Request.Request, ErrorReply(o.cause))
}

// ping is answered without taking its slot.
type ping struct{ Request }

func (o *ping) Start() {
	if len(o.Body) > 0 {
		o.Gateway.rooms.HearSlotReport(o.Client, o.Request.Request, o.answer)
	} else {
		o.answer(nil)
	}
}

func (o *ping) answer(body []byte) {
	if o.Client.IsOpen() {
		o.Client.send(o.Request.Request, &wire.Reply{Stamp: o.Gateway.Links.Clock.Now(), Body: body, HeldBack: o.Client.hasHeldTake()})
	}
}
