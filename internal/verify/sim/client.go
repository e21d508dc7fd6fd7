package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/gateway"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

const (
	// A client pings a quiet node, and leaves one that stays silent.
	pingAfter, leaveAfter = 400 * time.Millisecond, 1200 * time.Millisecond
	watchGap              = 200 * time.Millisecond
)

// client follows the protocol of package wire, as the libraries do. It never stops
// asking, so it learns the outcome of every request unless it dies.
type client struct {
	s     *simulation
	id    uint64
	calls []*call // by slot
	conn  *connection
	// claims are named on each new connection.
	claims []wire.ClaimID
	dead   bool
	// offlineUntil keeps it from connecting.
	offlineUntil time.Duration
	// connections numbers its Hellos, unless it is unnumbered, as the libraries of release 0.3 are.
	connections uint32
	unnumbered  bool
	// only, if set, is the one node that it knows.
	only *server
	// cannotResend makes it a client that follows no resends.
	cannotResend bool
	// servesHTTP, with cannotResend, makes it like the session of a node's HTTP requests.
	servesHTTP bool
	// machine, if set, makes it ask for advice. It only notes where it was last advised to go.
	machine, advisedTo string
	// host is shown beside its claims.
	host string
	// onLoss, if set, makes it ask to be told of the claims that it loses.
	onLoss func(wire.ClaimID)
	// onRecall must be set if it renews a stock.
	onRecall func()
	// sentUntil is when the last frame of any of its connections arrives.
	sentUntil time.Duration
	// toward is what its last move has named.
	toward []string

	stamp, lastStamp uint64
	stampAt          time.Duration
	hint             *wire.Attempt
	hintFor          string
	hintAt           time.Duration
	// tokens are those of wide bags, by space.
	tokens map[uint64]uint64
}

// call is a request in a slot.
type call struct {
	client  *client
	request wire.Request
	began   time.Duration
	sent    bool
	reply   *wire.Reply
	waiter  *world.Task
	// rightlyBlocked reports whether the request may still be open in a healthy cluster.
	rightlyBlocked func() bool
}

// connection keeps frames in order each way, however long they are held up. So
// requests may still arrive on one that the client has left.
type connection struct {
	client   *client
	server   *server
	life     *world.Life
	gateway  *gateway.Client
	welcomed bool
	// up and down are when the last frame arrives.
	up, down, heardAt, since time.Duration
}

// codeDied answers the calls of a client that has died.
const codeDied = "died"

func (s *simulation) newClient() *client { return s.newClientAt(nil) }

func (s *simulation) newClientAt(only *server) *client { return s.startClient(&client{only: only}) }

func (s *simulation) startClient(c *client) *client {
	c.s, c.id = s, s.Rand.Uint64()|1
	s.clients = append(s.clients, c)
	c.watch()
	return c
}

func (c *client) String() string { return fmt.Sprintf("client %04x", c.id>>48) }

func (c *client) where() string {
	if c.conn == nil {
		return "no node"
	}
	return c.conn.server.Addr()
}

func (c *call) open() bool { return c.reply == nil }

// start sends a request, and cancels it if it is still open after maxWait.
func (c *client) start(request wire.Request, maxWait time.Duration) *call {
	slot := slices.IndexFunc(c.calls, func(old *call) bool { return !old.open() })
	if slot < 0 {
		slot, c.calls = len(c.calls), append(c.calls, &call{})
	}
	request.Slot, request.Seq = uint32(slot), c.calls[slot].request.Seq+1
	c.s.noteBags(&request)
	next := &call{client: c, request: request, began: c.s.Now()}
	c.calls[slot] = next
	if c.dead {
		next.end(&wire.Reply{Code: codeDied})
	} else {
		c.send(next)
	}
	if maxWait < forever {
		c.s.After(maxWait, next.cancel)
	}
	return next
}

func (c *client) do(t *world.Task, request wire.Request) *wire.Reply {
	return c.start(request, forever).wait(t)
}

func (c *call) wait(t *world.Task) *wire.Reply {
	if c.open() {
		c.waiter = t
		t.Park()
	}
	return c.reply
}

func (c *call) cancel() {
	if c.open() && !c.request.Cancel {
		c.request.Cancel = true
		c.client.send(c)
	}
}

func (c *call) end(reply *wire.Reply) {
	s := c.client.s
	s.counts["requests"]++
	c.reply = reply
	if reply.Code != "" {
		s.counts["code: "+reply.Code]++
	}
	if s.Logging() {
		s.Logf("%s at %s, since %v: %s → %q %v %v", c.client, c.client.where(), c.began, describe(&c.request),
			reply.Code, decodeAll(reply.Tuples), reply.Claims)
	}
	if c.waiter != nil {
		c.waiter.Wake(0)
	}
}

// insist repeats a write for as long as a full disk refuses it.
func (c *client) insist(t *world.Task, request wire.Request) *wire.Reply {
	for {
		if reply := c.do(t, request); reply.Code != string(errcode.DiskFull) {
			return reply
		}
		t.Sleep(100*time.Millisecond, 300*time.Millisecond)
	}
}

// mustInsist is insist for a request that nothing else may refuse.
func (c *client) mustInsist(t *world.Task, request wire.Request) *wire.Reply {
	reply := c.insist(t, request)
	if reply.Code != "" {
		c.s.unexpected(describe(&request), reply)
	}
	return reply
}

// admin repeats a command until it has an answer.
func (c *client) admin(t *world.Task, command string, request any) []byte {
	body, _ := json.Marshal(request) // plain data
	for {
		reply := c.do(t, wire.Request{Op: wire.OpAdmin, Name: command, Body: body})
		if reply.Code == "" {
			return reply.Body
		}
		if errcode.Code(reply.Code).Refusal() {
			c.s.unexpected(command, reply)
		}
		t.Sleep(0, 100*time.Millisecond)
	}
}

func (c *client) nextStamp() uint64 {
	c.lastStamp = max(c.lastStamp, c.stamp+uint64((c.s.Now()-c.stampAt).Milliseconds()))
	return c.lastStamp
}

func hintKey(r *wire.Request) string { return fmt.Sprint(r.Space, r.Area, string(r.Pattern)) }

func (c *client) send(call *call) {
	if c.conn == nil || !c.conn.welcomed {
		return
	}
	if r := &call.request; !call.sent {
		call.sent, r.Stamp = true, c.nextStamp()
		usable := r.Op == wire.OpClaim || (r.Op == wire.OpIn || r.Op == wire.OpInp) && c.s.Now()-c.hintAt < wire.HintMillis*time.Millisecond
		if c.hint != nil && usable && r.Name == "" && c.hintFor == hintKey(r) {
			r.Attempt, r.Fresh, c.hint = c.hint, r.Op == wire.OpClaim, nil
			c.s.counts["hints used"]++
		}
		c.useWideBags(r)
	}
	c.conn.write(&call.request)
	call.request.Fresh = false
}

func (c *client) receive(reply *wire.Reply) {
	if reply.Stamp != 0 {
		c.stamp, c.stampAt = reply.Stamp, c.s.Now()
	}
	if reply.Redirect {
		c.advisedTo = reply.Addrs[0]
	}
	for _, claim := range reply.Lost {
		c.onLoss(claim)
	}
	if reply.Recall != 0 {
		c.onRecall()
	}
	if reply.Seq == 0 {
		return // a ping's
	}
	switch call := c.calls[reply.Slot]; {
	case !call.open() || call.request.Seq != reply.Seq:
	case reply.Final():
		c.claims = append(c.claims, reply.Claims...)
		c.noteToken(&call.request, reply)
		if reply.Hint != nil && call.request.Op != wire.OpOut {
			c.hint, c.hintFor, c.hintAt = reply.Hint, hintKey(&call.request), c.s.Now()
		}
		call.end(reply)
	case reply.Move:
		c.toward = reply.Toward
		if c.only == nil && c.s.Now()-c.conn.since > watchGap {
			c.reconnect()
		}
	case reply.Again:
		c.s.counts["requests asked for again"]++
		c.send(call)
	case !call.request.Cancel:
		c.s.counts["offers accepted"]++
		call.request.Attempt, call.request.Stamp = reply.Offer, c.nextStamp()
		c.send(call)
	}
}

func (c *client) watch() {
	if c.dead {
		return
	}
	switch now := c.s.Now(); {
	case c.conn == nil || now-c.conn.heardAt > leaveAfter:
		c.reconnect()
	case c.conn.welcomed && now-c.conn.heardAt > pingAfter:
		c.conn.write(&wire.Request{Op: wire.OpPing})
	}
	c.s.After(c.s.Between(watchGap/2, watchGap), c.watch)
}

func (c *client) hangUp() {
	if conn := c.conn; conn != nil {
		c.conn = nil
		conn.toServer(func() {
			if conn.gateway != nil {
				conn.gateway.Close()
			}
		})
	}
}

func (c *client) reconnect() {
	s := c.s
	c.hangUp()
	v := world.Pick(s.World, slices.DeleteFunc(slices.Clone(s.servers), func(v *server) bool { return v.gone })...)
	v = cmp.Or(c.only, v)
	if c.dead || s.Now() < c.offlineUntil || v.Life() == nil {
		return
	}
	n, conn := v.node, &connection{client: c, server: v, life: v.Life(), heardAt: s.Now(), since: s.Now()}
	c.conn = conn
	conn.life.OnEnd(func(silent bool) {
		if !silent {
			conn.toClient(c.reconnect)
		}
	})
	hello := &wire.Hello{Version: wire.Version, Client: c.id, Claims: slices.Clone(c.claims), Resends: !c.cannotResend, Machine: c.machine}
	hello.Losses, hello.Host = c.onLoss != nil, c.host
	if c.connections++; !c.unnumbered {
		hello.Number = c.connections
	}
	conn.toServer(func() {
		var welcome wire.Welcome
		conn.gateway, welcome = n.Gateway().Connect(conn, hello)
		if c.servesHTTP && conn.gateway != nil {
			conn.gateway.TellOfCutOff()
		}
		conn.life.Emit(func() { conn.toClient(func() { c.welcome(&welcome) }) })
	})
}

func (c *client) welcome(welcome *wire.Welcome) {
	if welcome.Code != "" {
		c.hangUp()
		return
	}
	c.conn.welcomed, c.stamp, c.stampAt = true, welcome.Stamp, c.s.Now()
	for _, call := range c.calls {
		if call.open() {
			c.send(call)
		}
	}
}

// trouble holds up the client's requests or its replies for a while, or cuts it off.
func (c *client) trouble(duration time.Duration) {
	if c.conn == nil {
		return
	}
	until := c.s.Now() + duration
	switch c.s.Rand.IntN(4) {
	case 0:
		c.conn.up = max(c.conn.up, until)
	case 1:
		c.conn.down = max(c.conn.down, until)
	case 2:
		c.conn.up = max(c.conn.up, until)
		c.s.After(c.s.Between(0, duration/4), c.reconnect)
	default:
		c.offlineUntil = until
		c.hangUp()
	}
}

// holdBack leaves the client's frames unread for a while. Receipts keep it at its node for as long as that runs.
func (conn *connection) holdBack(duration time.Duration) {
	const receiptGap = 300 * time.Millisecond
	s := conn.client.s
	conn.up = max(conn.up, s.Now()+duration)
	for after := receiptGap; after <= duration; after += receiptGap {
		s.After(after, func() {
			conn.life.Post(func() {
				s.counts["receipts"]++
				conn.Reply(nil, &wire.Reply{Receipt: true})
			})
		})
	}
}

func (c *client) die() {
	c.dead = true
	c.hangUp()
	for _, call := range c.calls {
		if call.open() {
			call.end(&wire.Reply{Code: codeDied})
		}
	}
}

func (conn *connection) toServer(f func()) {
	s := conn.client.s
	conn.up = max(conn.up, s.Now()+s.Net.Delay())
	conn.client.sentUntil = max(conn.client.sentUntil, conn.up)
	s.After(conn.up-s.Now(), func() { conn.life.Post(f) })
}

func (conn *connection) toClient(f func()) {
	s := conn.client.s
	conn.down = max(conn.down, s.Now()+s.Net.Delay())
	s.After(conn.down-s.Now(), func() {
		if conn.client.conn == conn {
			conn.heardAt = s.Now()
			f()
		}
	})
}

func (conn *connection) write(request *wire.Request) {
	frame := wire.Append(nil, request)
	conn.toServer(func() {
		request := new(wire.Request)
		conn.decode(frame, request)
		conn.gateway.Handle(conn.server.node.Gateway().Prepare(request, conn.server.node.Cluster().View()))
	})
}

// Reply is part of gateway.Conn.
func (conn *connection) Reply(_ *wire.Request, reply *wire.Reply) {
	frame := wire.Append(nil, reply)
	conn.life.Emit(func() {
		conn.client.s.Note(xxhash.Sum64(frame))
		conn.toClient(func() {
			reply := new(wire.Reply)
			conn.decode(frame, reply)
			conn.client.receive(reply)
		})
	})
}

func (conn *connection) decode(frame []byte, into interface {
	UnmarshalMsg([]byte) ([]byte, error)
}) {
	if err := wire.Decode(frame, into); err != nil {
		conn.client.s.Failf("%v", err)
	}
}
