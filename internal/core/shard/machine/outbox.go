package machine

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A finish's effects on other shards happen exactly once because they enter an
// outbox in the finish's own entry, numbered per pair of shards. The receiver stores
// only the next number, and the sender drops a message only after it has arrived.

type outbox struct {
	// delivered is the number of the last message dropped. messages follow it.
	delivered uint64
	// saved is the number of the last message in the store.
	saved    uint64
	messages []postedMessage
	// running is replaced and never changed. See running.go.
	running []Running
}

func (m *Machine) outbox(shard uint32) *outbox {
	box := m.outboxes[shard]
	if box == nil {
		box = &outbox{}
		m.outboxes[shard] = box
	}
	return box
}

func (m *Machine) post(message command.Message) command.Receipt {
	box := m.outbox(message.Shard)
	box.messages = append(box.messages, postedMessage{Message: message})
	return command.Receipt{Shard: message.Shard, Position: box.delivered + uint64(len(box.messages))}
}

// storeOrPost appends the receipt of a parcel that is for another shard. That is not compressed, so that its bytes do not depend on a replica's build.
func (m *Machine) storeOrPost(space uint64, parcel *command.Parcel, receipts []command.Receipt) []command.Receipt {
	if parcel.Shard == m.shard {
		m.storeParcel(space, wire.Waiting, parcel)
		return receipts
	}
	return append(receipts, m.post(command.Message{Shard: parcel.Shard, Space: space, Parcel: m.encode(parcel)}))
}

func (m *Machine) posted(receipt command.Receipt) *postedMessage {
	box := m.outboxes[receipt.Shard]
	return &box.messages[receipt.Position-box.delivered-1]
}

// deliver returns the number of the last message stored from c's sender.
func (m *Machine) deliver(c *command.Deliver) uint64 {
	received := m.ledger.received[c.From]
	if c.Skips() {
		received = max(received, c.First-1)
	}
	for i := range c.Messages {
		if c.First+uint64(i) != received+1 {
			if overtakes(&c.Messages[i], c.First+uint64(i), received) {
				m.hear(c.From, &c.Messages[i])
			}
			continue
		}
		received++
		m.groups.isUncounted = m.groups.recount.awaits(c.From)
		switch message := &c.Messages[i]; {
		case message.IsRecount():
			m.hearRecount(c.From, message)
		case message.IsDisposal():
			m.dispose(message)
		case message.IsGroupReport():
			if !m.groups.isUncounted {
				m.hearReport(reportOf(message), messageID{c.From, received})
			}
		case m.Dropped(message.Space):
			m.dropArrival(message)
		case message.IsAnnouncement():
			m.hear(c.From, message)
		default:
			m.pending.origin = messageID{c.From, received}
			m.storeMessage(message.Space, message)
		}
	}
	m.ledger.received[c.From], m.groups.isUncounted = received, false
	m.advanceRecount()
	return received
}

// open returns a parcel that is valid until the next call.
func (m *Machine) open(message *command.Message) *command.Parcel {
	parcel, err := m.Opener.Open(message)
	mustDecode(err)
	return parcel
}

func (m *Machine) trimOutbox(shard uint32, through uint64) {
	box := m.outbox(shard)
	if through <= box.delivered {
		return
	}
	for position := box.delivered + 1; position <= min(through, box.saved); position++ {
		m.noteMessageDropped(numberedMessage{box.messages[position-box.delivered-1], position})
	}
	box.messages, box.delivered = slices.Delete(box.messages, 0, int(through-box.delivered)), through
	m.sendDueReports()
}

// Destinations returns, in order, the shards that messages were ever posted to.
func (m *Machine) Destinations() []uint32 { return slices.Sorted(maps.Keys(m.outboxes)) }

// Outbox returns the numbers of the last message dropped and the last one posted
// for a shard.
func (m *Machine) Outbox(shard uint32) (delivered, posted uint64) {
	box := m.outboxes[shard]
	if box == nil {
		return 0, 0
	}
	return box.delivered, box.delivered + uint64(len(box.messages))
}

// Messages returns the messages for a shard after number `after`, up to about maxBytes.
func (m *Machine) Messages(shard uint32, after uint64, maxBytes int) []command.Message {
	box := m.outboxes[shard]
	unsent := box.messages[after-box.delivered:]
	count := 0
	for count < len(unsent) {
		maxBytes -= unsent[count].Message.Size()
		if count > 0 && (maxBytes < 0 || unsent[count-1].Message.IsLargeReport()) {
			break
		}
		count++
	}
	messages := make([]command.Message, count)
	for i := range messages {
		messages[i] = unsent[i].Message
	}
	return messages
}
