package consensus

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/core/env"
)

const (
	messageVersion = 1
	// packetBytes is where a packet of small messages is cut.
	packetBytes = 1 << 20
	// Upper bounds on the encoded fields of a packet, a message and an entry.
	packetOverhead  = 5
	messageOverhead = 12 * binary.MaxVarintLen64
	entryOverhead   = 3 * binary.MaxVarintLen64
)

// Messages of this package, numbered above Raft's own.
const (
	// msgHello asks the leader for a heartbeat. With flag, the sender takes the
	// receiver for the leader.
	msgHello pb.MessageType = 64 + iota
	// msgResigned: the sender leads no term up to term.
	msgResigned
	// msgMissing: the node does not have the replica that was addressed.
	msgMissing
	// msgRemoved: the receiver's removal is committed. logTerm is that of the sender's last applied entry.
	msgRemoved
	// msgLost: the sender no longer has entries that it acknowledged in term.
	msgLost
	// msgAsk and msgAnswer are poll.go's. token pairs them.
	msgAsk
	msgAnswer
	// msgOffer, msgChunk and msgChunkAck carry a snapshot. token names the stream.
	msgOffer
	msgChunk
	msgChunkAck
	// msgPing and msgPong pace catchup.go, and need no replica. Those with a token are rejoin.go's.
	msgPing
	msgPong
	// msgStarts belongs to no group either. It goes before a message that brings starts; see starts.go.
	msgStarts
	// msgGoal has the leader's commit index; see goal.go.
	msgGoal
	// msgLostAnswer follows a lost replica's empty msgAnswer, with its last entry; see lost_voter.go.
	msgLostAnswer
	// msgPast belongs to no group, and goes just before an ask or an answer; see disputes.go.
	msgPast
	// msgWant and msgSupply are remnants.go's. token pairs them. A supply names its checkpoint in index and logTerm, and flag refuses.
	msgWant
	msgSupply
)

// The tokens of a heartbeat's response; see message.
const (
	inDoubt = 1
	// lacksState comes with flag, so that a leader which does not know it hands nothing over.
	lacksState = 2
)

// message is a Raft message or one of the above. Raft's heartbeats carry more than usual:
//
//	heartbeat: index and logTerm are the follower's last acknowledged entry, and flag
//	           says that the leader knows lacksState
//	response:  index is the follower's applied index, flag says that its disk is stuck,
//	           and token is inDoubt if a restart would find it in doubt, or lacksState if it is stateless.
//	           logTerm is the applied entry's, if that is from before an accepted loss
//	ask:       index and logTerm are the last committed entry, and commit is its checksum
//	answer:    commit is the ID of the sender's leader, or leaderToCome
//	offer:     index and logTerm are the base of a partial snapshot, which a refusal repeats in commit if its log lacks that
//
// token is the reject hint in an append's response, and the index up to which every
// member has the log in appends and heartbeats.
type message struct {
	kind                         pb.MessageType
	group                        uint32
	from, to                     uint64
	term, logTerm, index, commit uint64
	token                        uint64
	flag                         bool
	body                         []byte
	// entries follow index.
	entries []*pb.Entry
	// starts and past are the bodies of a msgStarts and a msgPast that must be in the same packet.
	starts, past []byte
}

func fromRaft(group uint32, m *pb.Message) message {
	return message{
		kind: m.GetType(), group: group, from: m.GetFrom(), to: m.GetTo(), term: m.GetTerm(),
		logTerm: m.GetLogTerm(), index: m.GetIndex(), commit: m.GetCommit(), token: m.GetRejectHint(),
		flag: m.GetReject(), body: m.GetContext(), entries: m.GetEntries(),
	}
}

// toRaft points into m, which must not change afterwards.
func (m *message) toRaft() *pb.Message {
	return &pb.Message{
		Type: &m.kind, From: &m.from, To: &m.to, Term: &m.term, LogTerm: &m.logTerm, Index: &m.index,
		Commit: &m.commit, RejectHint: &m.token, Reject: &m.flag, Context: m.body, Entries: m.entries,
	}
}

func (m *message) reply(kind pb.MessageType) message {
	return message{kind: kind, group: m.group, from: m.to, to: m.from, token: m.token}
}

func (m *message) maxSize() int {
	size := messageOverhead + len(m.body)
	if extra := len(m.starts) + len(m.past); extra > 0 {
		size += 2*messageOverhead + extra
	}
	for _, e := range m.entries {
		size += entryOverhead + len(e.Data)
	}
	return size
}

func (m *message) append(b []byte) []byte {
	if len(m.starts) > 0 {
		b = (&message{kind: msgStarts, body: m.starts}).append(b)
	}
	if len(m.past) > 0 {
		b = (&message{kind: msgPast, body: m.past}).append(b)
	}
	var flag uint64
	if m.flag {
		flag = 1
	}
	for _, v := range [...]uint64{
		uint64(m.kind), uint64(m.group), m.from, m.to, m.term, m.logTerm, m.index, m.commit, m.token, flag,
		uint64(len(m.entries)),
	} {
		b = binary.AppendUvarint(b, v)
	}
	b = appendBytes(b, m.body)
	for _, e := range m.entries {
		b = binary.AppendUvarint(binary.AppendUvarint(b, e.GetTerm()), uint64(e.GetType()))
		b = appendBytes(b, e.Data)
	}
	return b
}

func appendBytes(b, data []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(data))), data...)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// encodePacket returns headroom, a checksum, a version and the first of messages,
// and how many of them it took. This is the only copy made of an entry on its way out.
func encodePacket(headroom int, messages []message) (packet []byte, taken int) {
	size := 0
	for ; taken < len(messages); taken++ {
		next := messages[taken].maxSize()
		if taken > 0 && size+next > packetBytes {
			break
		}
		size += next
	}
	packet = append(env.NewMessage(headroom+packetOverhead+size), make([]byte, headroom+packetOverhead)...)
	packet[headroom+4] = messageVersion
	for i := range messages[:taken] {
		packet = messages[i].append(packet)
	}
	binary.LittleEndian.PutUint32(packet[headroom:], crc32.Checksum(packet[headroom+4:], castagnoli))
	return packet, taken
}

// decoder reads a packet. What it returns points into the packet.
type decoder struct {
	rest []byte
	bad  bool
}

func openPacket(b []byte) decoder {
	if len(b) < packetOverhead || b[4] != messageVersion || binary.LittleEndian.Uint32(b) != crc32.Checksum(b[4:], castagnoli) {
		return decoder{bad: true}
	}
	return decoder{rest: b[packetOverhead:]}
}

func (d *decoder) number() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		*d = decoder{bad: true}
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) bytes() []byte {
	n := d.number()
	if n > uint64(len(d.rest)) || n > MaxEntryBytes {
		*d = decoder{bad: true}
		return nil
	}
	b := d.rest[:n:n]
	d.rest = d.rest[n:]
	return b
}

// next returns nil at the end of the packet, or if it is bad.
func (d *decoder) next() *message {
	m := d.one()
	if m != nil && m.kind == msgPast {
		past := m.body
		if m = d.one(); m != nil {
			m.past = past
		}
	}
	return m
}

func (d *decoder) one() *message {
	if len(d.rest) == 0 {
		return nil
	}
	m := &message{
		kind: pb.MessageType(d.number()), group: uint32(d.number()), from: d.number(), to: d.number(),
		term: d.number(), logTerm: d.number(), index: d.number(), commit: d.number(), token: d.number(),
		flag: d.number() != 0,
	}
	count := d.number()
	m.body = d.bytes()
	for i := uint64(1); i <= count && !d.bad; i++ {
		m.entries = append(m.entries, newEntry(m.index+i, d.number(), pb.EntryType(d.number()), d.bytes()))
	}
	if d.bad {
		return nil
	}
	return m
}

// outbox gathers the messages for one node until the end of a Flush.
type outbox struct {
	node     NodeID
	messages []message
}

func (h *Host) send(to NodeID, m message) {
	if h.withholds(&m) {
		return
	}
	h.attachStarts(&m)
	box := h.outboxes[to]
	if box == nil {
		box = &outbox{node: to}
		h.outboxes[to] = box
	}
	if len(box.messages) == 0 {
		h.filled = append(h.filled, box)
	}
	box.messages = append(box.messages, m)
}

func (h *Host) sendBulk(to NodeID, m message) {
	h.attachStarts(&m)
	packet, _ := encodePacket(h.config.Headroom, []message{m})
	h.owner.Send(to, env.Bulk, packet)
}

func (h *Host) flushOutboxes() {
	for _, box := range h.filled {
		if h.Shuns(box.node) {
			box.messages = slices.DeleteFunc(box.messages, func(m message) bool { return m.kind != msgAsk })
		}
		for rest := box.messages; len(rest) > 0; {
			packet, taken := encodePacket(h.config.Headroom, rest)
			h.owner.Send(box.node, env.Fast, packet)
			rest = rest[taken:]
		}
		clear(box.messages)
		box.messages = box.messages[:0]
	}
	h.filled = h.filled[:0]
}
