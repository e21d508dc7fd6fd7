// Package gateway runs clients' requests on the shards. Routing, fan-out, open
// takes and probes are written once, here, so that clients stay thin.
//
// A gateway keeps nothing that matters: a client may send its unanswered requests to
// any other, and gets the same answers.
//
// Package kernel has the clients, their slots and admission. Each feature is a room around it, a package
// that owns its state and imports no other feature. This package only wires them together, in a fixed
// order. docs/internals/architecture.md lists the rooms, and says how to add an operation.
package gateway

import (
	"cmp"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/bulk"
	"github.com/shardline/shardline/internal/core/gateway/campaign"
	"github.com/shardline/shardline/internal/core/gateway/carry"
	"github.com/shardline/shardline/internal/core/gateway/finish"
	"github.com/shardline/shardline/internal/core/gateway/fleets"
	"github.com/shardline/shardline/internal/core/gateway/inspect"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/manage"
	"github.com/shardline/shardline/internal/core/gateway/probes"
	"github.com/shardline/shardline/internal/core/gateway/put"
	"github.com/shardline/shardline/internal/core/gateway/query"
	"github.com/shardline/shardline/internal/core/gateway/reads"
	"github.com/shardline/shardline/internal/core/gateway/stock"
	"github.com/shardline/shardline/internal/core/gateway/take"
	"github.com/shardline/shardline/internal/core/gateway/values"
	"github.com/shardline/shardline/internal/core/gateway/watch"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These are the kernel's types that a node's shell uses.
type (
	Client   = kernel.Client
	Request  = kernel.Request
	Conn     = kernel.Conn
	Stats    = kernel.Stats
	Balancer = kernel.Balancer
)

// RoundStep is the step of the rounds in which lingering requests start.
const RoundStep = kernel.RoundStep

// MayBeReadLate reports whether a request can afford to lie unread for a RoundStep.
func MayBeReadLate(r *wire.Request) bool { return kernel.MayBeReadLate(r) }

// Gateway is the clients of one node. Its methods are called on the loop, unless they say otherwise.
type Gateway struct {
	*kernel.Gateway
	wiring wiring
}

// New returns a gateway with no clients. memoryBytes is 1 GiB if it is zero.
func New(e env.Env, links *link.Links, c kernel.Cluster, memoryBytes int64) *Gateway {
	g := new(Gateway)
	w := &g.wiring
	k := kernel.New(e, links, c, int(cmp.Or(memoryBytes, 1<<30)), w)
	g.Gateway = k
	w.prober = probes.New(k, func(key kernel.QueryKey) bool { return w.take.HasPlacedPool(key) })
	w.stock = stock.New(k)
	w.reads = reads.New(k, w.prober)
	w.put = put.New(k)
	w.fleets = fleets.New(k)
	w.inspect = inspect.New(k, func(key kernel.QueryKey) bool { return w.take.HasPool(key) }, w.fleets.Fleets)
	w.take = take.New(k, w.prober, w.stock, w.inspect)
	w.finish = finish.New(k, w.reads, w.stock)
	w.query = query.New(k)
	w.watch = watch.New(k)
	w.campaign = campaign.New(k, w.prober)
	w.manage = manage.New(k, w.inspect.AnnounceSpaces)
	w.carry = carry.New(k)
	w.values = values.New(k)
	links.OnMemo, links.OnStall, links.OnOverdue = w.inspect.ReceiveMemo, w.carry.StartCarrier, w.carry.CarryOverdue
	return g
}

// Flush ends the gateway's turn. If it reports more, the next should not wait for an event.
func (g *Gateway) Flush() (more bool) {
	w := &g.wiring
	g.Rounds.Advance()
	w.reads.Flush()
	w.finish.Flush()
	w.query.MergeTops()
	g.FlushShares()
	w.values.Flush()
	w.watch.Flush()
	g.Places.Flush(g.Env.Now())
	w.prober.Crowd.Flush()
	return w.query.IsMerging()
}

// Tick runs the gateway's timers.
func (g *Gateway) Tick() {
	w := &g.wiring
	g.StartTick()
	w.reads.Tick()
	w.finish.Tick()
	g.Rounds.Tick()
	g.Leases.Tick()
	w.manage.ResumeDrops()
	w.take.KeepAttempts()
	g.MoveClients()
	w.carry.Tick()
	w.values.Tick()
	w.fleets.Tick()
	g.WatchForCutOff()
}

// IsUndoing reports whether the gateway carries on with the undo of a client that has left.
func (g *Gateway) IsUndoing() bool { return g.wiring.take.IsUndoing() }

// Fleets returns this gateway's share of each.
func (g *Gateway) Fleets() []admin.Fleet { return g.wiring.fleets.Fleets() }

// ListLedBags adds up the bags of the shards that this node leads, which takes no message to another. It calls done once.
func (g *Gateway) ListLedBags(done func(admin.Bags)) { g.wiring.inspect.ListLedBags(done) }

// wiring has the rooms, and passes the kernel's questions on to them.
type wiring struct {
	// Other rooms use these three.
	prober *probes.Room
	stock  *stock.Room
	reads  *reads.Room

	put      *put.Room
	take     *take.Room
	finish   *finish.Room
	query    *query.Room
	watch    *watch.Room
	campaign *campaign.Room
	manage   *manage.Room
	inspect  *inspect.Room
	fleets   *fleets.Room
	carry    *carry.Room
	values   *values.Room
}

// OperationFor says which room serves each request.
func (w *wiring) OperationFor(r *wire.Request, isDirected bool, view *topology.View) kernel.Operation {
	switch r.Op {
	case wire.OpOut:
		return w.put.OperationFor()
	case wire.OpFinish, wire.OpRelease, wire.OpFail, wire.OpSettle, wire.OpRenew, wire.OpAnnounce:
		return w.finish.OperationFor(r.Op)
	case wire.OpRd, wire.OpRdp:
		return w.reads.OperationFor(isDirected)
	case wire.OpCount, wire.OpScan, wire.OpTop:
		return w.query.OperationFor(r.Op)
	case wire.OpWatch:
		return w.watch.OperationFor()
	case wire.OpWait, wire.OpLinkStage:
		return w.campaign.OperationFor(r)
	case wire.OpHeld:
		return w.inspect.OperationFor(r.Op)
	case wire.OpSpace, wire.OpBag, wire.OpSetBag, wire.OpAdmin:
		if r.Op == wire.OpAdmin && r.Name == admin.ListBags {
			return w.inspect.OperationFor(r.Op)
		}
		return w.manage.OperationFor(r)
	default:
		if r.Op.IsOfValues() || r.Op == wire.OpGetState {
			return w.values.OperationFor(r.Op)
		}
		if o := bulk.OperationFor(r, view); o != nil {
			return o
		}
		return w.take.OperationFor(r, isDirected)
	}
}

func (w *wiring) Prepared(p *kernel.Preparer, r *kernel.Request) (*kernel.Request, error) {
	return take.WithRecovery(p, r)
}

func (w *wiring) IsAwaited(key kernel.QueryKey) bool {
	return w.take.HasPool(key) || w.prober.AwaitsMatch(key)
}

func (w *wiring) Connected(hello *wire.Hello) { w.inspect.Greet(hello) }

func (w *wiring) Closed(c *kernel.Client) {
	w.fleets.SeeOff(c)
	w.inspect.SeeOff(c)
}

func (w *wiring) HearSlotReport(c *kernel.Client, r *wire.Request, answer func([]byte)) {
	w.fleets.HearSlotReport(c, r, answer)
}

func (w *wiring) FinishedUnbilled(c *kernel.Client, space uint64) { w.fleets.NoteFinish(c, space) }

func (w *wiring) ReadFor(claimed *kernel.Request) (*kernel.Request, *wire.Reply) {
	return w.reads.ReadFor(claimed)
}
