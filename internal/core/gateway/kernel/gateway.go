// Package kernel is what all of a gateway's features share: clients and their slots, requests and their calls, replies,
// fan-outs and admission. It knows the features only through the interfaces in rooms.go.
//
// Prepare checks a request and gives it an Operation (operation.go), which runs in the client's slot. A request
// is admitted if there is memory for it (account.go), and clients take turns at costly ones (shares.go).
package kernel

import (
	"container/list"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/leases"
	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/link"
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
	AreOnlyBusy() bool
	Sync(done func(error))
	Admin(command string, body []byte, done func(reply []byte, err error))
}

// Gateway is the clients of one node, and what their requests share. Its methods are called on the loop.
type Gateway struct {
	// New sets these, and they never change. memory is the core's, in bytes.
	Env     env.Env
	Links   *link.Links
	Cluster Cluster
	Spans   *span.Cache
	Leases  *leases.Keeper
	Memory  int
	// Places is the memory of reservation pools and probes.
	Places memory.Places
	// Rounds are the requests that linger.
	Rounds Rounds
	// Stats counts what the gateway has done.
	Stats Stats

	rooms   Rooms
	clients list.List
	// requests is the memory of reads and takes (account.go), and fanned that of the calls of costly requests (shares.go).
	requests memory.Account
	fanned   fanned
	// roomAccounts are the shares of memory that rooms have asked for.
	roomAccounts []roomAccount
	// maxStuckBytes bounds the tuples that are held for shards that do not answer.
	maxStuckBytes int
	backlogLimit  int
	// heavyClients counts those that may be refused when waiting requests fill their memory.
	heavyClients int
	shares       [costlyKinds]share
	starved      map[QueryKey]bool
	filled       map[bagKey]*FilledBag
	rush         rush
	cutOff       cutOffWatch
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
	// movedHoldersAt is when it last looked for clients whose claims are stuck.
	movedHoldersAt time.Duration
	reply          wire.Reply
}

// Stats are counters since the node started, except for Clients.
type Stats struct {
	Clients int
	// Requests is indexed by wire.Op.
	Requests [wire.LastOp + 1]uint64
	Errors   uint64
}

// New returns a gateway with no clients, whose core has memoryBytes. It does not call the rooms, so those may be made afterwards.
func New(e env.Env, links *link.Links, c Cluster, memoryBytes int, rooms Rooms) *Gateway {
	g := &Gateway{
		Env: e, Links: links, Cluster: c, Spans: span.NewCache(links), Leases: leases.New(e, links, c), Memory: memoryBytes,
		rooms: rooms, starved: map[QueryKey]bool{}, timers: map[uint64][]func(){},
		Rounds: Rounds{env: e}, filled: map[bagKey]*FilledBag{},
	}
	g.Rounds.Tick()
	g.NoteFreeMemory(memoryBytes)
	g.Places.LimitQueue(memoryBytes / 4)
	return g
}

// Call makes a call for the gateway itself, not for one request.
func (g *Gateway) Call(shard uint32, c command.Command, handler link.Handler) *link.Call {
	return g.Links.Call(shard, c, handler)
}

// ClusterVersion is the latest that this node has heard of.
func (g *Gateway) ClusterVersion() uint32 { return g.Cluster.View().ClusterVersion }

// Sync calls done once the view is as new as the catalog was at this call.
func (g *Gateway) Sync(done func(error)) { g.Cluster.Sync(done) }

// HeardFromPeer notes that this node is not cut off from all others. It is safe from
// any goroutine.
func (g *Gateway) HeardFromPeer() { g.heardAt.Store(int64(g.Env.Now())) }

// StartTick runs the timers that are due, and brings the accounts of memory up to date.
func (g *Gateway) StartTick() {
	g.ticks++
	g.members = g.Cluster.View().MemberCount()
	due := g.timers[g.ticks]
	delete(g.timers, g.ticks)
	for _, run := range due {
		run()
	}
	g.Spans.Tick()
	g.Places.Tick(g.Env.Now())
	g.reweighFanned()
	g.forgetFilledBags()
}

// Ticks counts the ticks so far.
func (g *Gateway) Ticks() uint64 { return g.ticks }

// Running yields the requests of all clients.
func (g *Gateway) Running(yield func(*Request) bool) {
	for place := g.clients.Front(); place != nil; place = place.Next() {
		for _, r := range place.Value.(*Client).running {
			if r != nil && !yield(r) {
				return
			}
		}
	}
}

// Later runs f once about d has passed. With a d of 0, that is at the next tick.
func (g *Gateway) Later(d time.Duration, f func()) {
	due := g.ticks + uint64(max(1, d/env.TickInterval))
	g.timers[due] = append(g.timers[due], f)
}
