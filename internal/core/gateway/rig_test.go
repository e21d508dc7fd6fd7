package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/gatewaytest"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/core/gateway/reads"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// rig is one gateway whose shards' leaders are played by a test. Each step of a script sends requests
// or answers calls, and names the calls and replies that must follow at the end of that turn.
type rig struct {
	gatewaytest.Lone
	t         testing.TB
	now       time.Duration
	view      *topology.View
	placement tuple.Placement
	links     *link.Links
	servers   []*link.Server
	gateway   *Gateway
	// calls have reached a leader and have not been expected yet.
	calls []*leaderCall
	// leaderChecks are kept apart, and answered only by the tests that care.
	leaderChecks []*leaderCall
	// isBusy keeps the leaders from answering fences.
	isBusy bool
	// areOnlyBusy is what the node says of its peers.
	areOnlyBusy bool
	// reports, heartbeats and the calls that wait for a span to change are kept apart too.
	reports, heartbeats, spanWatches []*leaderCall
	// syncErr is how a read of the catalog ends.
	syncErr error
	// catalog, if it is set, answers administrative commands.
	catalog func(command string) error
}

func newRig(t testing.TB, clusterVersion uint32) *rig {
	if threshold.Small {
		t.Skip("the scripts are written for the usual thresholds")
	}
	r := &rig{t: t, now: time.Hour, placement: tuple.Placement{Space: 1, Shards: 64}}
	r.view = topology.NewView(&catalog.State{Shards: 64, Spaces: []catalog.Space{{ID: 1, Name: "default"}}, ClusterVersion: clusterVersion})
	r.links = link.New(r, rigRouter{gatewaytest.LoneRouter{}, r})
	r.gateway = New(r, r.links, r, 0)
	for shard := range r.placement.Shards {
		r.servers = append(r.servers, r.links.OpenServer(shard, rigLeader{r, shard}))
	}
	return r
}

// replaceLeader has a shard's unanswered calls sent again.
func (r *rig) replaceLeader(shard uint32) {
	r.servers[shard].Close()
	r.servers[shard] = r.links.OpenServer(shard, rigLeader{r, shard})
}

func (r *rig) Now() time.Duration    { return r.now }
func (r *rig) View() *topology.View  { return r.view }
func (r *rig) Sync(done func(error)) { done(r.syncErr) }

func (r *rig) Unheard() map[topology.NodeID]string { return nil }

func (r *rig) AreOnlyBusy() bool { return r.areOnlyBusy }

func (r *rig) Admin(command string, _ []byte, done func([]byte, error)) {
	require.NotNil(r.t, r.catalog, "a script asked the catalog")
	done(nil, r.catalog(command))
}

type rigRouter struct {
	gatewaytest.LoneRouter
	rig *rig
}

func (r rigRouter) View() *topology.View { return r.rig.view }

type rigLeader struct {
	rig   *rig
	shard uint32
}

func (l rigLeader) Serve(ticket link.Ticket, _ consensus.TermAttestation, encoded []byte) ([]byte, error) {
	c, rest, err := command.Decode(encoded)
	call := &leaderCall{command: c, shard: l.shard, ticket: ticket}
	ticket.Await(call)
	if c.Kind() == command.KindReport {
		l.rig.reports = append(l.rig.reports, call)
	} else if c.Kind() == command.KindHeartbeat {
		l.rig.heartbeats = append(l.rig.heartbeats, call)
	} else if spans, ok := c.(*command.Spans); ok && spans.Wait {
		l.rig.spanWatches = append(l.rig.spanWatches, call)
	} else if c.Kind() == command.KindCheckLeader {
		l.rig.leaderChecks = append(l.rig.leaderChecks, call)
	} else if standby, ok := c.(*command.Standby); ok && standby.IsFence() && !l.rig.isBusy {
		ticket.Answer(command.NodeLoad{}.Answer())
	} else {
		l.rig.calls = append(l.rig.calls, call)
	}
	return rest, err
}

type leaderCall struct {
	command   command.Command
	shard     uint32
	ticket    link.Ticket
	withdrawn bool
}

func (c *leaderCall) Withdraw() { c.withdrawn = true }

func (c *leaderCall) answer(a command.Answer) { c.ticket.Answer(&a) }

// endTurn lets the gateway hear the answers so far and send what follows from them.
func (r *rig) endTurn() {
	for again := true; again; {
		r.gateway.Flush()
		again = r.links.Flush()
	}
}

func (r *rig) pass(d time.Duration) {
	for range d / env.TickInterval {
		r.endTurn()
		r.now += env.TickInterval
		r.gateway.HeardFromPeer()
		r.gateway.Tick()
	}
}

// expectCall ends the turn, and returns the oldest call, which must have this type.
func expectCall[C command.Command](r *rig) (C, *leaderCall) {
	r.t.Helper()
	r.endTurn()
	require.NotEmpty(r.t, r.calls, "no call was made")
	call := r.calls[0]
	r.calls = r.calls[1:]
	c, ok := call.command.(C)
	require.True(r.t, ok, "the next call is a %T, not a %T", call.command, c)
	return c, call
}

func (r *rig) expectNoCall() {
	r.t.Helper()
	r.endTurn()
	for _, call := range r.calls {
		require.Fail(r.t, fmt.Sprintf("an unexpected %T was sent", call.command))
	}
}

// shardOf returns the shard of a tuple or directed pattern.
func (r *rig) shardOf(encoded []byte) uint32 {
	shards, _ := r.placement.Candidates(tuple.MustParsePattern(encoded))
	return shards[0]
}

// worker is a client with one slot.
type worker struct {
	rig     *rig
	client  *kernel.Client
	last    wire.Request
	replies []wire.Reply
}

func (r *rig) connect(id uint64) *worker {
	w := &worker{rig: r}
	w.client, _ = r.gateway.Connect(w, &wire.Hello{Version: wire.Version, Client: id})
	return w
}

// connectFrom connects a worker that follows advice to move.
func (r *rig) connectFrom(machine string, id uint64) *worker {
	w := &worker{rig: r}
	w.client, _ = r.gateway.Connect(w, &wire.Hello{Version: wire.Version, Client: id, Machine: machine})
	return w
}

// relocator returns a function that has a balancer ask so many of the clients to move. They must all be on one machine.
func relocator(b *kernel.Balancer) func(clients int) {
	var crowds []topology.Crowd
	for crowds == nil {
		b.Tick(func(census topology.Census) { crowds = append([]topology.Crowd{}, census.Crowds...) })
	}
	return func(clients int) {
		b.Relocate([]topology.Relocation{{Crowd: topology.Crowd{Machine: crowds[0].Machine, Clients: clients}, To: "other:7400"}})
	}
}

// loneGateway is for tests that only check requests.
func loneGateway() *Gateway {
	return New(gatewaytest.Lone{}, link.New(gatewaytest.Lone{}, gatewaytest.LoneRouter{}), nil, 0)
}

func preparerIn(view *topology.View) *kernel.Preparer {
	return kernel.NewPreparer(&loneGateway().wiring, view)
}

func (w *worker) Reply(_ *wire.Request, reply *wire.Reply) { w.replies = append(w.replies, *reply) }

func (w *worker) send(request wire.Request) {
	request.Space, request.Seq = 1, w.last.Seq+1
	w.last = request
	w.client.Handle(w.rig.gateway.Prepare(&request, w.rig.view))
}

// repeat sends the last request again, with a change.
func (w *worker) repeat(change func(*wire.Request)) {
	change(&w.last)
	w.client.Handle(w.rig.gateway.Prepare(new(w.last), w.rig.view))
}

func (w *worker) cancel() { w.repeat(func(r *wire.Request) { r.Cancel = true }) }

func (w *worker) expectReply() wire.Reply {
	w.rig.t.Helper()
	w.rig.endTurn()
	require.Len(w.rig.t, w.replies, 1, "a reply is due")
	reply := w.replies[0]
	w.replies = nil
	return reply
}

func (w *worker) expectNoReply() {
	w.rig.t.Helper()
	w.rig.endTurn()
	require.Empty(w.rig.t, w.replies, "the reply came too early")
}

func status(s command.Status) command.Answer {
	return command.Answer{Outcome: command.Outcome{Status: s}}
}

// found answers a read at a version of its bag.
func found(match []byte, version uint64) command.Answer {
	a := versions(version)
	a.Outcome.Tuples, a.Outcome.Count = match, 1
	return a
}

func versions(version uint64) command.Answer {
	return command.Answer{Outcome: command.Outcome{Status: command.Done}, Versions: []command.BagVersion{{Tail: version, Live: 1}}}
}

// granted is the outcome of a request that has claimed one job.
func granted(secret uint64, job []byte) command.Outcome {
	return command.Outcome{Status: command.Done, Count: 1, Secret: secret, Tuples: job}
}

// keepCopy has the gateway read a pattern until it keeps a copy of its match, at version 1.
func (r *rig) keepCopy(pattern, match []byte) {
	w := r.connect(99)
	for range 2 {
		w.send(wire.Request{Op: wire.OpRdp, Pattern: pattern})
		_, call := expectCall[*command.Read](r)
		call.answer(found(match, 1))
		w.expectReply()
		r.pass(reads.SteadyAfter)
	}
}

func (r *rig) waitingMemory() memory.Account {
	requests, _ := r.gateway.Accounts()
	return requests
}

var encode = gatewaytest.Encode
