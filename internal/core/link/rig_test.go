package link

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// The tests are scripts. Three nodes hold one shard, and a batch moves only when a script says so.

const shard = 0

// network holds the batches on their way, oldest first.
type network struct {
	env.Env // its other methods are never called
	t       *testing.T
	now     time.Duration
	random  uint64
	view    *topology.View

	// outsider holds no replica.
	a, b, c, outsider *node
	flying            []packet
	// cut, if set, picks the packets that run loses.
	cut func(packet) bool
}

type packet struct {
	from, to *node
	batch    []byte
}

// newNetwork returns a network in which b leads, and all know it.
func newNetwork(t *testing.T) *network {
	state := &catalog.State{Shards: 1, Groups: []catalog.Group{{Voters: []uint64{1, 2, 3}}}}
	n := &network{t: t, now: time.Second, view: topology.NewView(state)}
	n.a, n.b, n.c, n.outsider = n.newNode(1), n.newNode(2), n.newNode(3), n.newNode(4)
	n.elect(n.b)
	return n
}

func (n *network) Now() time.Duration { return n.now }
func (n *network) Wall() time.Time    { return time.Unix(1e9, 0) }

func (n *network) Random() uint64 {
	n.random += 2
	return n.random
}

func (n *network) nodes() []*node { return []*node{n.a, n.b, n.c, n.outsider} }

// elect has leader serve the shard, and tells every node. It does not depose the last leader.
func (n *network) elect(leader *node) {
	leader.lead()
	for _, node := range n.nodes() {
		node.learnLeader(leader)
	}
}

// take flushes the nodes, and removes all that is on its way from the network.
func (n *network) take() (packets []packet) {
	for _, node := range n.nodes() {
		for node.Flush() {
		}
	}
	packets, n.flying = n.flying, nil
	return packets
}

// takeOne is take, where exactly one batch is expected.
func (n *network) takeOne() packet {
	n.t.Helper()
	packets := n.take()
	require.Len(n.t, packets, 1)
	return packets[0]
}

func (p packet) deliver() { p.to.Receive(p.from.id, bytes.Clone(p.batch)) }

// run delivers batches until there are no more. No time passes.
func (n *network) run() {
	for packets := n.take(); len(packets) > 0; packets = n.take() {
		for _, p := range packets {
			if n.cut == nil || !n.cut(p) {
				p.deliver()
			}
		}
	}
}

// pass ticks and runs for d.
func (n *network) pass(d time.Duration) {
	for end := n.now + d; n.now < end; n.run() {
		n.now += env.TickInterval
		for _, node := range n.nodes() {
			node.Tick()
			if node.server != nil {
				node.server.DropSilent()
			}
		}
	}
}

// connect opens a's stream to b, with a call that is answered and forgotten.
func (n *network) connect() {
	n.a.call("connect")
	n.run()
	n.b.answer("connect", "")
	n.run()
	n.b.served = nil
}

// between picks the packets that pass between two nodes, in either direction.
func between(x, y *node) func(packet) bool {
	return func(p packet) bool { return p.from == x && p.to == y || p.from == y && p.to == x }
}

// node is a Router, and while it leads, a shard that parks every call until the script answers it.
type node struct {
	*Links
	network   *network
	id        topology.NodeID
	leader    topology.NodeID
	refreshes int
	// word is what it attests, and checks are the version checks that it has served.
	word   consensus.TermAttestation
	checks []command.BagVersions

	server *Server
	fences []Ticket // unanswered
	// hasSmallCalls is what it tells them.
	hasSmallCalls bool
	// served and withdrawn name the calls that came and that were given up, in order.
	served, withdrawn []string
	tickets           map[string]Ticket
	attestations      map[string]consensus.TermAttestation
}

func (n *network) newNode(id topology.NodeID) *node {
	made := &node{network: n, id: id, tickets: map[string]Ticket{}, attestations: map[string]consensus.TermAttestation{}}
	made.Links = New(n, made)
	return made
}

func (n *node) Self() topology.NodeID                 { return n.id }
func (n *node) Leader(uint32) (topology.NodeID, bool) { return n.leader, n.leader != 0 }
func (n *node) Refresh(uint32)                        { n.refreshes++ }
func (n *node) View() *topology.View                  { return n.network.view }
func (n *node) Neighbour() topology.NodeID            { return 0 }

func (n *node) Send(to topology.NodeID, head, tail []byte) {
	batch := slices.Concat(head, tail)
	n.network.flying = append(n.network.flying, packet{n, n.network.nodes()[to-1], bytes.Clone(batch)})
}

func (n *node) learnLeader(leader *node) {
	n.leader = leader.id
	n.LeaderChanged(shard)
}

func (n *node) lead() { n.server = n.OpenServer(shard, n) }

func (n *node) resign() {
	n.server.Close()
	n.server = nil
}

type waiterFunc func()

func (f waiterFunc) Withdraw() { f() }

func (n *node) Serve(ticket Ticket, attestation consensus.TermAttestation, encoded []byte) ([]byte, error) {
	asked, rest, err := command.Decode(encoded)
	if err != nil {
		return nil, err
	}
	var name string
	switch asked := asked.(type) {
	case *command.Read:
		name = string(asked.Pattern)
	case *command.BagVersions:
		name, n.checks = "check", append(n.checks, *asked)
	case *command.Out:
		name = asked.Name
	case *command.Undo:
		name = asked.Name
	case *command.Standby:
		n.fences = append(n.fences, ticket)
		return rest, nil
	}
	n.served, n.tickets[name], n.attestations[name] = append(n.served, name), ticket, attestation
	ticket.Await(waiterFunc(func() { n.withdrawn = append(n.withdrawn, name) }))
	return rest, nil
}

// answer ends the call that was last served under a name.
func (n *node) answer(name, tuple string) {
	require.Contains(n.network.t, n.tickets, name)
	n.tickets[name].Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done, Count: 1, Tuples: []byte(tuple)}})
}

// answerFences says that the node has logged all that it must, in turns of this length.
func (n *node) answerFences(longestTurn time.Duration) {
	for _, ticket := range n.fences {
		ticket.Answer(command.NodeLoad{LongestTurn: longestTurn, HasSmallCalls: n.hasSmallCalls}.Answer())
	}
	n.fences = nil
}

// caller is a call and what its handler has been given.
type caller struct {
	*Call
	answers []string
}

func (c *caller) hear(a *command.Answer) {
	if a.Outcome.Status == command.Dry {
		c.answers = append(c.answers, "dry")
	} else {
		c.answers = append(c.answers, string(a.Outcome.Tuples))
	}
}

func (n *node) send(asked command.Command) *caller {
	c := &caller{}
	c.Call = n.Call(shard, asked, c.hear)
	return c
}

// call makes a call that carries no tuples.
func (n *node) call(name string) *caller {
	return n.send(&command.Read{Query: command.Query{Pattern: []byte(name)}})
}

// out makes a call that carries size bytes of tuples.
func (n *node) out(name string, size int) *caller {
	run := command.Run{Count: 1, Tuples: slices.Repeat([]byte{0}, size)}
	return n.send(&command.Out{Request: command.Request{Name: name}, Parcel: command.Parcel{Runs: []command.Run{run}}})
}
