package kernel

import (
	"container/list"
	"time"
	"unique"

	"github.com/shardline/shardline/internal/core/gateway/leases"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Client is one connection.
type Client struct {
	// IsBilled is set once the client has shown that it accounts for the time of its jobs.
	IsBilled bool

	gateway *Gateway
	conn    Conn
	id      uint64
	token   unique.Handle[string]
	place   *list.Element // nil once closed
	running []*Request    // by slot
	// lastSeqs are the highest that each slot has had on this connection.
	lastSeqs []uint64
	// answeredSeqs are the highest that have had their last reply. See latecancel.go.
	answeredSeqs []uint64
	// charged is what its requests count for in the gateway's account.
	charged int
	// waiting are the costly requests that have yet to have their turn.
	waiting [costlyKinds][]waitingRequest
	// hauls are the slots' latest requests, if their shards keep large answers for them. See hauls.go.
	hauls map[uint32]haul
	// version is the cluster version that the client has been told.
	version uint32
	// toldToken is the last proof of wide bags that a reply has brought it. See PassesOverHome.
	toldToken uint64
	// roamer says whether it follows advice to move.
	roamer roamer
	// hasClaimed is set once the client has had a job on this connection, and hasFinished once it has finished one.
	hasClaimed, hasFinished bool
	// isOperator is its Hello's Operator.
	isOperator bool
	// resends is its Hello's Resends, and isLost is set by Lose.
	resends, isLost bool
	// holder has its claims.
	holder leases.Holder
	// mayLeaveUntil is how long a hang-up counts as the move that it was last told to make.
	mayLeaveUntil, closedAt time.Duration
	// advices counts the times that it was sent elsewhere for its claims' sake, which may happen again at adviseAt.
	advices  int
	adviseAt time.Duration
}

// Connect admits a client. If it is refused, the Welcome has a Code and there is no Client.
func (g *Gateway) Connect(conn Conn, hello *wire.Hello) (*Client, wire.Welcome) {
	view := g.Cluster.View()
	if view != nil && hello.Cluster != 0 && hello.Cluster != view.ClusterID { // The client leaves once it has seen the welcome.
		hello.Claims = nil
	}
	var refusal *errcode.Error
	switch {
	case hello.Version != wire.Version:
		refusal = errcode.New(errcode.Version, "the client speaks protocol %d and this node %d", hello.Version, wire.Version)
	case hello.Client == 0:
		refusal = errcode.New(errcode.Invalid, "the client has no ID")
	case view == nil:
		refusal = errcode.New(errcode.Unavailable, "this node has not joined its cluster yet")
	case view.Restoring != nil && !hello.Operator:
		refusal = view.Restoring
	case hello.ClusterVersion > view.ClusterVersion:
		refusal = errcode.New(errcode.Unavailable, "this node has yet to learn of cluster version %d", hello.ClusterVersion)
	default:
		refusal = g.Leases.ListRefusal(hello.Claims)
	}
	if refusal != nil {
		return nil, wire.Welcome{Version: wire.Version, Code: string(refusal.Code), Message: refusal.Message}
	}
	c := &Client{gateway: g, conn: conn, id: hello.Client, token: unique.Make(hello.Token), version: view.ClusterVersion, roamer: newRoamer(hello)}
	c.place, c.hasClaimed, c.isOperator = g.clients.PushBack(c), len(hello.Claims) > 0, hello.Operator
	c.IsBilled, c.adviseAt = hello.Accounts, g.Env.Now()+LeavesWithin
	c.resends, c.holder = hello.Resends, leases.NewHolder(c, hello)
	g.rooms.Connected(hello)
	g.Stats.Clients++
	g.Leases.ResumeClaims(&c.holder, hello.Claims)
	welcome := wire.Welcome{
		Version: wire.Version, Cluster: view.ClusterID, Client: c.id, ClusterVersion: view.ClusterVersion, Stamp: g.Links.Clock.Now(),
		Addrs: view.SomeGateways(g.Env.Random()), Redirect: view.Redirects(g.Cluster.Self()), Shards: view.Shards,
	}
	if g.passOn(hello, &welcome); welcome.Redirect {
		c.ExpectMove()
	}
	return c, welcome
}

// Handle starts a request, or takes in a repeat of one that is running.
func (c *Client) Handle(r *Request) {
	if !c.IsOpen() {
		return
	}
	r.Client, r.Gateway = c, c.gateway
	switch r.operation.(type) {
	case *ping, *refusal:
		r.operation.Start()
		return
	}
	if c.isOperator && (r.Op != wire.OpAdmin || !admin.IsNodeCommand(r.Name)) {
		if restoring := c.gateway.Cluster.View().Restoring; restoring != nil {
			c.send(r.Request, ErrorReply(restoring))
			return
		}
	}
	if missing := int(r.Slot) + 1 - len(c.running); missing > 0 {
		c.running = append(c.running, make([]*Request, missing)...)
	}
	switch last := c.running[r.Slot]; {
	case last == nil:
	case last.Seq == r.Seq && r.Cancel && last.mayRunOn():
		c.cancelWhenHeldUp(r.Slot, r.Seq, c.gateway.Env.Now()+RunOnFor)
		return
	case last.Seq == r.Seq:
		last.repeat(r.Request)
		return
	case last.Seq > r.Seq:
		return
	default:
		last.End()
	}
	c.noteCopy(r)
	c.acknowledgeHaul(r)
	c.gateway.Stats.Requests[r.Op]++
	c.run(r)
}

// run starts a request in its slot, which is free.
func (c *Client) run(r *Request) {
	r.Client, r.Gateway, r.began = c, c.gateway, c.gateway.Env.Now()
	c.running[r.Slot], r.waitsSince = r, r.began
	switch {
	case r.Cancel && !r.Op.Writes() && r.Op != wire.OpAdmin:
		r.TimeOut()
	case r.Cancel && r.ChangesSetting():
		r.operation.OnCancel()
	case r.Op.Writes() && r.Op != wire.OpUndo && r.Stamp > c.gateway.LatestStamp():
		r.checkClock()
	default:
		c.admit(r)
	}
}

// IsOpen reports whether the client is still connected.
func (c *Client) IsOpen() bool { return c.place != nil }

// ID is the one in the client's Hello.
func (c *Client) ID() uint64 { return c.id }

// Token is the one in the client's Hello.
func (c *Client) Token() unique.Handle[string] { return c.token }

// Resends reports whether the client sends a write again when it is asked to.
func (c *Client) Resends() bool { return c.resends }

// HasClaimed reports whether the client has had a job on this connection.
func (c *Client) HasClaimed() bool { return c.hasClaimed }

// HasFinished reports whether the client has finished a job on this connection.
func (c *Client) HasFinished() bool { return c.hasFinished }

// NoteFinished is called when the client has finished a job.
func (c *Client) NoteFinished(space uint64) {
	if c.hasFinished = true; !c.IsBilled {
		c.gateway.rooms.FinishedUnbilled(c, space)
	}
}

// Close drops the client's waiters. Its claims run out unless it reconnects.
func (c *Client) Close() {
	if !c.IsOpen() {
		return
	}
	c.gateway.clients.Remove(c.place)
	c.gateway.Stats.Clients--
	c.place, c.closedAt = nil, c.gateway.Env.Now()
	for _, r := range c.running {
		if r != nil {
			r.End()
		}
	}
	c.conn, c.running = nil, nil
	c.gateway.Leases.Close(&c.holder)
	c.gateway.rooms.Closed(c)
}

func (c *Client) send(r *wire.Request, reply *wire.Reply) {
	// The copy keeps the callers' replies off the heap.
	g := c.gateway
	g.reply = *reply
	g.reply.Slot, g.reply.Seq, g.reply.Token = r.Slot, r.Seq, c.tokenFor(r, reply)
	if version := g.ClusterVersion(); version > c.version {
		c.version, g.reply.ClusterVersion = version, version
	}
	if reply.Code != "" {
		g.Stats.Errors++
		g.reply.Stamp = g.Links.Clock.Now()
	}
	c.conn.Reply(r, &g.reply)
}

// ErrorReply returns the reply that carries an error.
func ErrorReply(err error) *wire.Reply {
	known := errcode.From(err)
	return &wire.Reply{Code: string(known.Code), Message: known.Message}
}

const (
	// A shard that is silent for longer than an election takes is out of this node's
	// reach. If no node is heard from at all, there is less to wait for.
	UnreachableAfter = 1500 * time.Millisecond
	isolatedAfter    = 500 * time.Millisecond
	MoveEvery        = 200 * time.Millisecond
	// BusyUnreachableAfter applies while the nodes hear each other but are behind. No other could then do better, and
	// each move would cost them a handshake and all the client's requests again.
	BusyUnreachableAfter = 15 * time.Second
	// LeavesWithin is more than the libraries' longest pause before they follow a move.
	LeavesWithin = 3 * time.Second
	// followsAdviceWithin adds the time that the libraries give the advised node to answer.
	followsAdviceWithin = LeavesWithin + 5*time.Second
)

// MoveClients sends elsewhere the clients that another node may serve better.
func (g *Gateway) MoveClients() {
	g.moveStuckClients()
	g.moveAStandby()
}

// moveStuckClients sends elsewhere the clients that need a shard out of this node's reach.
func (g *Gateway) moveStuckClients() {
	now, maxWait := g.Env.Now(), UnreachableAfter
	if g.Cluster.AreOnlyBusy() { // A node also hears nobody during a long turn of its own.
		maxWait = BusyUnreachableAfter
	} else if g.isIsolated() {
		maxWait = isolatedAfter / 2
	}
	maxWait *= g.Cluster.View().TimeoutScale()
	g.moveHoldersStuckFor(max(maxWait, UnreachableAfter))
	if now-g.movedAt >= MoveEvery && g.Links.LongestSilence() >= maxWait {
		g.moveClientsStuckFor(maxWait)
	}
}

// MoveWaitingClients sends elsewhere the clients that wait for any shard, because all other nodes have fallen silent.
func (g *Gateway) MoveWaitingClients() { g.moveClientsStuckFor(0) }

func (g *Gateway) moveClientsStuckFor(maxWait time.Duration) {
	now := g.Env.Now()
	g.movedAt = now
	var asked uint32 // A search for a stuck shard ends with the one that it finds.
	stuck := func(shard uint32) bool {
		asked = shard
		return g.Links.Silence(shard) >= maxWait
	}
	for place := g.clients.Front(); place != nil; place = place.Next() {
		c := place.Value.(*Client)
		for _, r := range c.running {
			if r != nil && now-r.waitsSince >= maxWait && r.waitsFor(stuck) {
				r.waitsSince = now + UnreachableAfter
				r.suggestMove(asked)
				break
			}
		}
	}
}
