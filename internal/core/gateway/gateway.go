// Package gateway runs clients' requests on the shards. Routing, fan-out, open
// takes and probes are written once, here, so that clients stay thin.
//
// A gateway keeps nothing that matters: a client may send its unanswered requests to
// any other, and gets the same answers.
//
// Prepare checks a request and gives it an operation (operation.go), which runs in the client's slot.
// Operations share what they can: reads (reads.go), commands that end claims (merge.go), reservations
// (pool.go) and probes (probe.go). Clients take turns at costly requests (shares.go).
package gateway

import (
	"cmp"
	"container/list"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/scout"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/probe"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Conn is a client's connection.
type Conn interface {
	// Reply is called on the loop. It never blocks, and may keep the reply's slices, which never change.
	Reply(to *wire.Request, reply *wire.Reply)
}

// Cluster is what a gateway needs of the cluster. *cluster.Cluster is one.
type Cluster interface {
	Self() topology.NodeID
	View() *topology.View
	Unheard() map[topology.NodeID]string
	Sync(done func(error))
	Admin(command string, body []byte, done func(reply []byte, err error))
}

// Gateway is the clients of one node. Its methods are called on the loop.
type Gateway struct {
	env     env.Env
	links   *link.Links
	cluster Cluster
	spans   *span.Cache
	// stripes say where the outs of wide bags go next.
	stripes map[stripeKey]*stripe
	// memory is the core's.
	memory int
	// maxStuckBytes bounds the tuples that are held for shards that do not answer.
	maxStuckBytes int
	// These are the memory of reads and takes (account.go), of their pools and probes (places.go), of the
	// calls of costly requests (shares.go) and of stock tables.
	requests account
	places   places
	fanned   fanned
	stocked  account
	// heavyClients counts those that may be refused for the sake of requests.
	heavyClients int

	clients list.List
	pools   map[queryKey]*reservationPool
	probes  map[queryKey]*probeQueue
	unrest  probe.Unrest
	starved map[queryKey]bool
	scouts  *scout.Scouts
	// contests counts the updates that queue among takers.
	contests     int
	stockTables  map[queryKey]*stockTable
	headStarts   headStarts
	backlogLimit int
	// watchingTables counts the stock tables that watch for urgent jobs.
	watchingTables int
	reads          reads
	pulls          pulls
	merger         merger
	lingering      lingering
	prechecks      precheckRate
	shares         [costlyKinds]share
	// holdings are by shard, and lastConnection is the latest ID that one of their clients got.
	holdings []*holdings
	// listedClaims counts those that clients have brought, and that are yet to be reported.
	listedClaims   int
	lastConnection uint64
	// topMerges are the answers to large tops that are yet to be merged.
	topMerges    []topMerge
	directory    directory
	rush         rush
	fleets       fleets
	outlooks     outlooks
	surveys      map[uint64]*survey
	undos        adoptedUndos
	resumingDrop bool
	acceptTime   acceptTime
	cutOff       cutOffWatch
	carriers     []*carrier
	// standbys are in the order in which their clients are sent elsewhere, as one was at standbyMovedAt.
	standbys       []*standby
	standbyMovedAt time.Duration
	// timers maps a count of ticks to what is due then.
	timers map[uint64][]func()
	ticks  uint64
	// members is the size of the cluster at the last tick.
	members int
	// heardAt is when another node was last heard from.
	heardAt atomic.Int64
	movedAt time.Duration
	// attemptsKeptAt is when keepAttempts last ran.
	attemptsKeptAt time.Duration
	// lastWaitPoll is when the latest of the waits that are pausing will look again.
	lastWaitPoll time.Duration
	// earlyPollsUntil is how far ahead the allowance for the early looks of waits is spent.
	earlyPollsUntil time.Duration
	reply           wire.Reply

	// Stats counts what the gateway has done.
	Stats Stats
}

// Stats are counters since the node started, except for Clients.
type Stats struct {
	Clients int
	// Requests is indexed by wire.Op.
	Requests [wire.LastOp + 1]uint64
	Errors   uint64
}

// New returns a gateway with no clients. memoryBytes is 1 GiB if it is zero. Copies of tuples may use a sixty-fourth of it, and memory.go has the other shares.
func New(e env.Env, links *link.Links, c Cluster, memoryBytes int64) *Gateway {
	memory := int(cmp.Or(memoryBytes, 1<<30))
	g := &Gateway{
		env: e, links: links, cluster: c, spans: span.NewCache(links), memory: memory,
		pools: map[queryKey]*reservationPool{}, probes: map[queryKey]*probeQueue{}, starved: map[queryKey]bool{}, stockTables: map[queryKey]*stockTable{},
		merger: merger{open: map[mergeKey]*settleCall{}}, timers: map[uint64][]func(){},
		fleets: fleets{}, directory: directory{workers: map[uint64]*knownClient{}}, surveys: map[uint64]*survey{}, undos: adoptedUndos{},
	}
	g.scouts = g.newScouts()
	g.NoteFreeMemory(memory)
	g.places.queueLimit = queuedTurns * (memory / 4)
	g.reads, links.OnMemo, links.OnStall = newReads(g, memory/64), g.receiveMemo, g.startCarrier
	links.OnOverdue = g.carryOverdue
	return g
}

// call makes a call for the gateway itself, not for one request.
func (g *Gateway) call(shard uint32, c command.Command, handler link.Handler) *link.Call {
	return g.links.Call(shard, c, handler)
}

func (g *Gateway) clusterVersion() uint32 { return g.cluster.View().ClusterVersion }

// Sync calls done once the view is as new as the catalog was at this call.
func (g *Gateway) Sync(done func(error)) { g.cluster.Sync(done) }

// HeardFromPeer notes that this node is not cut off from all others. It is safe from
// any goroutine.
func (g *Gateway) HeardFromPeer() { g.heardAt.Store(int64(g.env.Now())) }

// Flush ends the gateway's turn. If it reports more, the next should not wait for an event.
func (g *Gateway) Flush() (more bool) {
	g.reads.flush()
	g.flushSettles()
	g.flushShares()
	g.flushWatches()
	g.places.flush(g.env.Now())
	return len(g.topMerges) > 0
}

// Tick runs the gateway's timers.
func (g *Gateway) Tick() {
	g.ticks++
	g.members = g.cluster.View().MemberCount()
	due := g.timers[g.ticks]
	delete(g.timers, g.ticks)
	for _, run := range due {
		run()
	}
	g.spans.Tick()
	g.places.tick(g.env.Now())
	g.reweighFanned()
	g.reads.tick()
	g.prechecks.tick()
	g.lingering.tick()
	g.tickHoldings()
	g.resumeDrops()
	g.keepAttempts()
	g.moveStuckClients()
	g.moveAStandby()
	g.tickCarriers()
	g.watchForCutOff()
}

// after runs f once about d has passed, and no sooner than the next tick.
func (g *Gateway) after(d time.Duration, f func()) {
	due := g.ticks + uint64(max(1, d/env.TickInterval))
	g.timers[due] = append(g.timers[due], f)
}
