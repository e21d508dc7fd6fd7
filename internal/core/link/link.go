// Package link carries calls from any node to a shard's leader, and answers back.
//
// Each node has one stream per shard. The batches on a stream are numbered in both
// directions, so either all calls and answers arrive in order, or one side sees a
// gap. After a gap, or a change of leader, the caller starts a new epoch and sends
// every unanswered call again, and the leader drops the waiters of the old one. So
// no call needs a timer of its own, and a blocked call costs nothing while it waits.
// A call may run more than once; request IDs make that harmless.
//
// When a leader's node has more to do than it can, calls wait here, before they are sent. See window.go.
package link

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/core/topology"
)

// Router finds leaders and reaches nodes.
type Router interface {
	Self() topology.NodeID
	// Send takes a batch, which is head followed by tail. It copies head, and may keep tail, which never changes.
	Send(to topology.NodeID, head, tail []byte)
	Leader(shard uint32) (topology.NodeID, bool)
	Refresh(shard uint32)
	View() *topology.View
	// Neighbour is some node that is known to be within reach, or zero.
	Neighbour() topology.NodeID
}

// Links is one node's end of its streams.
type Links struct {
	env        env.Env
	router     Router
	forGateway bool
	// Clock is the cluster's clock. Every batch carries it.
	Clock *Clock
	// OnMemo, if set, gets the memos of other gateways. See memos.go.
	OnMemo func(from topology.NodeID, memo []byte)
	// OnTrails, if set, gets those that are a JSON array instead.
	OnTrails func(memo []byte)
	// OnStall, if set, hears of each call that has stalled. See stalls.go.
	OnStall func(Stall)
	// OnOverdue, if set, hears again and again of the outboxes whose shipments keep a call waiting.
	OnOverdue func(Stall)

	callers
	servers  map[uint32]*Server
	early    map[uint32][]greeting
	sessions []*session // those with something to send
	tunnels  map[topology.NodeID]tunnel
	// local holds batches that this node has sent to itself.
	local [][]byte
}

// New returns the links of a node's shard leaders.
func New(e env.Env, router Router) *Links {
	return &Links{
		env: e, router: router, Clock: newClock(e), servers: map[uint32]*Server{}, early: map[uint32][]greeting{},
		tunnels: map[topology.NodeID]tunnel{},
		callers: callers{stalls: map[Stall]int{}, nodeWindows: map[topology.NodeID]*window{}},
	}
}

// NewForGateway returns the links of a node's gateway, which only makes calls. What
// passes between the two kinds on one node goes through their routers.
func NewForGateway(e env.Env, router Router) *Links {
	l := New(e, router)
	l.forGateway = true
	return l
}

// IsForGateway reports which of a node's links should Receive a batch.
func IsForGateway(batch []byte) bool {
	return len(batch) > 0 && flags(batch[0])&(isGateways|isAnswer|isForRelay) == isGateways|isAnswer
}

// View is the catalog as this node last heard it, or nil.
func (l *Links) View() *topology.View { return l.router.View() }

// Leader returns the node that is thought to lead a shard.
func (l *Links) Leader(shard uint32) (topology.NodeID, bool) { return l.router.Leader(shard) }

// Receive takes a batch from another node, and keeps it.
func (l *Links) Receive(from topology.NodeID, batch []byte) {
	if len(batch) < headerBytes {
		return
	}
	h := readHeader(batch)
	l.Clock.Observe(h.Stamp)
	sender := route{party: party{from, h.Flags&isGateways != 0}}
	if h.Far != 0 {
		// A relay may not know that the sender has been superseded, and the header has no room for its start.
		sender.node, sender.via, h.Attestation = h.Far, from, consensus.TermAttestation{}
	}
	switch {
	case h.Flags&isForRelay != 0:
		l.forward(from, h, batch)
	case h.Flags&isTunnel == isTunnel:
		l.receiveWrapped(sender, batch[headerBytes:])
	case h.Flags&isMemo != 0:
		l.receiveMemo(from, batch[headerBytes:])
	case h.Flags&isEcho != 0:
		l.receiveEcho(sender, &h)
	case h.Flags&isForAttester != 0:
		l.receiveAttesterBatch(sender, &h)
	case h.Flags&isAnswer != 0:
		l.receiveAnswers(sender.node, &h, batch[headerBytes:])
	default:
		l.receiveCalls(sender, &h, batch[headerBytes:])
	}
}

// Flush sends what is buffered and handles what this node sent to itself. It
// reports whether there was any of the latter, which may have made more work.
func (l *Links) Flush() (again bool) {
	l.flushCalls()
	l.flushAnswers()
	local := l.local
	l.local = nil
	for _, batch := range local {
		l.Receive(l.router.Self(), batch)
	}
	return len(local) > 0
}

// batchBytes is the size at which a batch is sent without waiting for Flush.
var batchBytes = threshold.Of(1<<20, 256)

type flags uint8

const (
	isAnswer flags = 1 << iota
	// isPing asks for a batch in return, even an empty one.
	isPing
	// isReset says that the sender does not lead the shard, or has missed a batch.
	isReset
	// isForRelay and isEcho are explained in relay.go.
	isForRelay
	isEcho
	// isGateways marks both directions of a stream whose caller is a gateway.
	isGateways
	// isForAttester marks a question to an attester, and its reply. See attester.go.
	isForAttester
	// isMemo is explained in memos.go.
	isMemo
)

// header starts a batch. Pairs of a call's number and its command or answer follow.
// A nil in place of a command withdraws the call.
type header struct {
	Flags flags
	Shard uint32
	Epoch uint64
	// Session tells apart two sessions that a repeated first batch opened.
	Session uint64
	Seq     uint64
	Stamp   uint64
	// Far is the other end of a relayed batch: its target, or once relayed its sender.
	Far topology.NodeID
	// Attestation was made after every call of the batch began.
	Attestation consensus.TermAttestation
}

const headerBytes = 61

// AddAttestation has a batch of calls carry the word of the sending node's replica of their shard, unless it is to be relayed.
func AddAttestation(batch []byte, attestation func(shard uint32) consensus.TermAttestation) {
	if h := readHeader(batch); h.Flags&(isAnswer|isForRelay) == 0 {
		h.Attestation = attestation(h.Shard)
		h.put(batch)
	}
}

// buffer is a batch being filled, with room for its header.
type buffer []byte

func (b buffer) open() buffer {
	if b == nil {
		b = *largeBuffers.Get().(*buffer)
	}
	if len(b) == 0 {
		return append(b, make([]byte, headerBytes)...)
	}
	return b
}

// send sends b and returns the buffer for the next batch.
func (l *Links) send(to route, h header, b buffer) buffer { return l.sendWithTail(to, h, b, nil) }

func (l *Links) sendWithTail(to route, h header, b buffer, tail []byte) buffer {
	b = b.open()
	h.Stamp = l.Clock.Now()
	if to.gateway || l.forGateway {
		h.Flags |= isGateways
	}
	next := to.node
	if to.via != 0 {
		h.Flags, h.Far, next = h.Flags|isForRelay, to.node, to.via
	}
	h.put(b)
	switch {
	case next == l.router.Self() && h.Flags&isGateways == 0:
		l.local = append(l.local, slices.Concat(b, tail))
	case to.via != 0:
		l.sendRelayed(next, b, tail)
	default:
		l.router.Send(next, b, tail)
	}
	if cap(b) <= ownBufferBytes {
		return b[:0]
	}
	if cap(b) <= 3*batchBytes {
		largeBuffers.Put(new(b[:0]))
	}
	return nil
}

// A node has a stream for each shard, and a session for each gateway at each leader. So these keep only
// buffers of up to ownBufferBytes between batches, and share the larger ones.
const ownBufferBytes = 32 << 10

var largeBuffers = sync.Pool{New: func() any { return new(buffer) }}

func (h *header) put(b []byte) {
	b = binary.BigEndian.AppendUint32(append(b[:0], byte(h.Flags)), h.Shard)
	for _, word := range [...]uint64{h.Epoch, h.Session, h.Seq, h.Stamp, uint64(h.Far), h.Attestation.Replica, h.Attestation.Term} {
		b = binary.BigEndian.AppendUint64(b, word)
	}
}

func readHeader(b []byte) header {
	word := func(i int) uint64 { return binary.BigEndian.Uint64(b[5+8*i:]) }
	return header{
		flags(b[0]), binary.BigEndian.Uint32(b[1:]), word(0), word(1), word(2), word(3), topology.NodeID(word(4)),
		consensus.TermAttestation{Replica: word(5), Term: word(6)},
	}
}
