// Package gateway runs clients' requests on the shards. Routing, fan-out, open
// takes and probes are written once, here, so that clients stay thin.
//
// A gateway keeps nothing that matters: a client may send its unanswered requests to
// any other, and gets the same answers.
package gateway

import (
	"cmp"
	"container/list"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Conn is a client's connection.
type Conn interface {
	// Reply is called on the loop. It never blocks, and may keep the reply's slices, which never change.
	Reply(*wire.Reply)
}

// Cluster is what a gateway needs of the cluster. *cluster.Cluster is one.
type Cluster interface {
	Self() topology.NodeID
	View() *topology.View
	Sync(done func(error))
	Admin(command string, body []byte, done func(reply []byte, err error))
}

// Gateway is the clients of one node. Its methods are called on the loop.
type Gateway struct {
	env     env.Env
	links   *link.Links
	cluster Cluster
	// maxStuckBytes bounds the tuples that are held for shards that do not answer.
	maxStuckBytes int

	clients  list.List
	hunts    map[queryKey]*hunt
	probes   map[queryKey]*probeQueue
	supplies map[queryKey]*supply
	// reads are the directed reads that have yet to be sent, in order of arrival and by pattern.
	reads          []*sharedRead
	readsByPattern map[string]*sharedRead
	contests       contests
	holds          holds
	resumingDrop   bool
	// timers maps a count of ticks to what is due then.
	timers map[uint64][]func()
	ticks  uint64
	// heardAt is when another node was last heard from.
	heardAt atomic.Int64
	movedAt time.Duration
	reply   wire.Reply

	// Stats counts what the gateway has done.
	Stats Stats
}

// Stats are counters since the node started, except for Clients.
type Stats struct {
	Clients int
	// Requests is indexed by wire.Op.
	Requests [wire.OpAcknowledge + 1]uint64
	Errors   uint64
}

// New returns a gateway with no clients. Writes that wait for silent shards may use a
// quarter of memoryBytes, which is 1 GiB if it is zero.
func New(e env.Env, links *link.Links, c Cluster, memoryBytes int64) *Gateway {
	return &Gateway{
		env: e, links: links, cluster: c, maxStuckBytes: int(cmp.Or(memoryBytes, 1<<30) / 4),
		hunts: map[queryKey]*hunt{}, probes: map[queryKey]*probeQueue{}, supplies: map[queryKey]*supply{},
		readsByPattern: map[string]*sharedRead{}, contests: contests{byPattern: map[contestKey]*contest{}},
		holds: newHolds(), timers: map[uint64][]func(){},
	}
}

// Client is one connection.
type Client struct {
	gateway *Gateway
	conn    Conn
	id      uint64
	place   *list.Element // nil once closed
	tasks   []*task       // by slot
	// version is the cluster version that the client has been told.
	version uint32
}

// Connect admits a client. If it is refused, the Welcome has a Code and there is no Client.
func (g *Gateway) Connect(conn Conn, hello *wire.Hello) (*Client, wire.Welcome) {
	view := g.cluster.View()
	var refusal *errcode.Error
	switch {
	case hello.Version != wire.Version:
		refusal = errcode.New(errcode.Version, "the client speaks protocol %d and this node %d", hello.Version, wire.Version)
	case hello.Client == 0:
		refusal = errcode.New(errcode.Invalid, "the client has no ID")
	case view == nil:
		refusal = errcode.New(errcode.Unavailable, "this node has not joined its cluster yet")
	case view.Restoring != nil:
		refusal = view.Restoring
	case hello.ClusterVersion > view.ClusterVersion:
		refusal = errcode.New(errcode.Unavailable, "this node has yet to learn of cluster version %d", hello.ClusterVersion)
	}
	if refusal != nil {
		return nil, wire.Welcome{Version: wire.Version, Code: string(refusal.Code), Message: refusal.Message}
	}
	c := &Client{gateway: g, conn: conn, id: hello.Client, version: view.ClusterVersion}
	c.place = g.clients.PushBack(c)
	g.Stats.Clients++
	for _, claim := range hello.Claims {
		if claim.Shard < view.Shards {
			g.holds.resume(claim, c)
		}
	}
	return c, wire.Welcome{
		Version: wire.Version, Cluster: view.ClusterID, ClusterVersion: view.ClusterVersion, Stamp: g.links.Clock.Now(),
		Addrs: view.SomeGateways(g.env.Random()), Redirect: view.Redirects(g.cluster.Self()),
	}
}

// Handle starts a request, or takes in a repeat of one that is running.
func (c *Client) Handle(r *Request) {
	g := c.gateway
	switch {
	case c.place == nil:
		return
	case r.Op == wire.OpPing:
		c.send(r, &wire.Reply{Stamp: g.links.Clock.Now()})
		return
	case r.err != nil:
		c.send(r, errorReply(r.err))
		return
	}
	if missing := int(r.Slot) + 1 - len(c.tasks); missing > 0 {
		c.tasks = append(c.tasks, make([]*task, missing)...)
	}
	switch running := c.tasks[r.Slot]; {
	case running == nil:
	case running.Seq == r.Seq:
		running.repeat(r)
		return
	case running.Seq > r.Seq:
		return
	default:
		running.end()
	}
	g.Stats.Requests[r.Op]++
	t := &task{Request: r, client: c, gateway: g, began: g.env.Now()}
	c.tasks[r.Slot] = t
	t.start()
}

// Close drops the client's waiters. Its claims run out unless it reconnects.
func (c *Client) Close() {
	if c.place == nil {
		return
	}
	c.gateway.clients.Remove(c.place)
	c.gateway.Stats.Clients--
	c.place = nil
	for _, t := range c.tasks {
		if t != nil {
			t.end()
		}
	}
	c.conn, c.tasks = nil, nil
}

func (c *Client) send(r *Request, reply *wire.Reply) {
	// The copy keeps the callers' replies off the heap.
	g := c.gateway
	g.reply = *reply
	g.reply.Slot, g.reply.Seq = r.Slot, r.Seq
	if version := g.cluster.View().ClusterVersion; version > c.version {
		c.version, g.reply.ClusterVersion = version, version
	}
	if reply.Code != "" {
		g.Stats.Errors++
		g.reply.Stamp = g.links.Clock.Now()
	}
	c.conn.Reply(&g.reply)
}

func errorReply(err error) *wire.Reply {
	known := errcode.From(err)
	return &wire.Reply{Code: string(known.Code), Message: known.Message}
}

// Backlog is the bytes of tuples sent to shards and not yet stored. It is safe from
// any goroutine.
func (g *Gateway) Backlog() int64 { return g.links.Backlog() }

// Sync calls done once the view is as new as the catalog was at this call.
func (g *Gateway) Sync(done func(error)) { g.cluster.Sync(done) }

// HeardFromPeer notes that this node is not cut off from all others. It is safe from
// any goroutine.
func (g *Gateway) HeardFromPeer() { g.heardAt.Store(int64(g.env.Now())) }

// Flush ends the gateway's turn.
func (g *Gateway) Flush() {
	g.flushReads()
	g.flushContests()
}

// Tick runs the gateway's timers.
func (g *Gateway) Tick() {
	g.ticks++
	due := g.timers[g.ticks]
	delete(g.timers, g.ticks)
	for _, run := range due {
		run()
	}
	g.tickContests()
	g.renewHolds()
	g.resumeDrops()
	g.moveStuckClients()
}

// after runs f once about d has passed, and no sooner than the next tick.
func (g *Gateway) after(d time.Duration, f func()) {
	due := g.ticks + max(1, uint64(d/env.TickInterval))
	g.timers[due] = append(g.timers[due], f)
}

const (
	// A shard that is silent for longer than an election takes is out of this node's
	// reach. If no node is heard from at all, there is less to wait for.
	unreachableAfter = 1500 * time.Millisecond
	isolatedAfter    = 500 * time.Millisecond
	moveEvery        = 200 * time.Millisecond
)

// moveStuckClients sends elsewhere the clients that need a shard out of this node's reach.
func (g *Gateway) moveStuckClients() {
	now, patience := g.env.Now(), unreachableAfter
	if now-time.Duration(g.heardAt.Load()) > isolatedAfter {
		patience = isolatedAfter / 2
	}
	patience *= g.cluster.View().Patience()
	if now-g.movedAt < moveEvery || g.links.LongestSilence() < patience {
		return
	}
	g.movedAt = now
	stuck := func(shard uint32) bool { return g.links.Silence(shard) >= patience }
	for place := g.clients.Front(); place != nil; place = place.Next() {
		c := place.Value.(*Client)
		for _, t := range c.tasks {
			if t == nil || now-t.began < patience {
				continue
			}
			if slices.ContainsFunc(t.calls, func(call *link.Call) bool { return call.Waiting() && stuck(call.Shard()) }) ||
				(t.hunt != nil || t.probe != nil || t.read != nil) && slices.ContainsFunc(t.shards, stuck) {
				t.began = now + unreachableAfter
				c.send(t.Request, &wire.Reply{Move: true})
				break
			}
		}
	}
}
