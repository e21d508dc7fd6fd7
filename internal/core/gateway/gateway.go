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
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Whole is the clients of one node. Its methods are called on the loop, unless they say otherwise.
type Whole struct {
	*Gateway
	wiring wiring
}

// New returns a gateway with no clients. memoryBytes is 1 GiB if it is zero.
func New(e env.Env, links *link.Links, c Cluster, memoryBytes int64) *Whole {
	g := new(Whole)
	w := &g.wiring
	k := newKernel(e, links, c, int(cmp.Or(memoryBytes, 1<<30)), w)
	g.Gateway = k
	w.prober = newProber(k, func(key queryKey) bool { return w.take.hasPlacedPool(key) })
	w.stock = newStockRoom(k)
	w.reads = newReads(k, w.prober)
	w.put = newPutRoom(k)
	w.inspect = newInspectRoom(k, func(key queryKey) bool { return w.take.hasPool(key) })
	w.take = newTakeRoom(k, w.prober, w.stock, w.inspect)
	w.finish = newFinishRoom(k, w.reads, w.stock)
	w.query = newQueryRoom(k)
	w.watch = newWatchRoom(k)
	w.campaign = newWaitRoom(k, w.prober)
	w.manage = newManageRoom(k)
	w.carry = newCarryRoom(k)
	links.OnMemo, links.OnStall, links.OnOverdue = w.inspect.receiveMemo, w.carry.startCarrier, w.carry.carryOverdue
	return g
}

// Flush ends the gateway's turn. If it reports more, the next should not wait for an event.
func (g *Whole) Flush() (more bool) {
	w := &g.wiring
	w.reads.flush()
	w.finish.flushSettles()
	w.query.mergeTops()
	g.flushShares()
	w.watch.flushWatches()
	g.places.flush(g.env.Now())
	return w.query.isMerging()
}

// Tick runs the gateway's timers.
func (g *Whole) Tick() {
	w := &g.wiring
	g.startTick()
	w.reads.tick()
	w.finish.tick()
	g.leases.tickHoldings()
	w.manage.resumeDrops()
	w.take.keepAttempts()
	g.moveClients()
	w.carry.tickCarriers()
	g.watchForCutOff()
}

// IsUndoing reports whether the gateway carries on with the undo of a client that has left.
func (g *Whole) IsUndoing() bool { return g.wiring.take.isUndoing() }

// Fleets returns this gateway's share of each.
func (g *Whole) Fleets() []admin.Fleet { return g.wiring.inspect.Fleets() }

// ListLedBags adds up the bags of the shards that this node leads, which takes no message to another. It calls done once.
func (g *Whole) ListLedBags(done func(admin.Bags)) { g.wiring.inspect.ListLedBags(done) }

// wiring has the rooms, and passes the kernel's questions on to them.
type wiring struct {
	// Other rooms use these three.
	prober *prober
	stock  *stockRoom
	reads  *reads

	put      *putRoom
	take     *takeRoom
	finish   *finishRoom
	query    *queryRoom
	watch    *watchRoom
	campaign *waitRoom
	manage   *manageRoom
	inspect  *inspectRoom
	carry    *carryRoom
}

// operationFor says which room serves each request.
func (w *wiring) operationFor(r *wire.Request, isDirected bool, view *topology.View) operation {
	switch r.Op {
	case wire.OpOut:
		return w.put.operationFor()
	case wire.OpFinish, wire.OpRelease, wire.OpFail, wire.OpSettle, wire.OpRenew, wire.OpAnnounce:
		return w.finish.operationFor(r.Op)
	case wire.OpRd, wire.OpRdp:
		return w.reads.operationFor(isDirected)
	case wire.OpCount, wire.OpScan, wire.OpTop:
		return w.query.operationFor(r.Op)
	case wire.OpWatch:
		return w.watch.operationFor()
	case wire.OpWait, wire.OpLinkStage:
		return w.campaign.operationFor(r)
	case wire.OpHeld:
		return w.inspect.operationFor(r.Op)
	case wire.OpSpace, wire.OpBag, wire.OpSetBag, wire.OpAdmin:
		if r.Op == wire.OpAdmin && r.Name == admin.ListBags {
			return w.inspect.operationFor(r.Op)
		}
		return w.manage.operationFor(r)
	default:
		if r.Op.IsOfValues() || r.Op == wire.OpGetState {
			return valueOperation(r.Op)
		}
		if o := bulkOperationFor(r, view); o != nil {
			return o
		}
		return w.take.operationFor(r, isDirected)
	}
}

func (w *wiring) prepared(p *preparer, r *Request) (*Request, error) { return p.withRecovery(r) }

func (w *wiring) isAwaited(key queryKey) bool {
	return w.take.hasPool(key) || w.prober.awaitsMatch(key)
}

func (w *wiring) connected(hello *wire.Hello) { w.inspect.greet(hello) }

func (w *wiring) closed(c *Client) { w.inspect.seeOff(c) }

func (w *wiring) hearSlotReport(c *Client, r *wire.Request) { w.inspect.hearSlotReport(c, r) }

func (w *wiring) readFor(claimed *Request) (*Request, *wire.Reply) {
	return w.reads.readFor(claimed)
}
