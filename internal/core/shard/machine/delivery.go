package machine

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/moves"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// storeOrPost appends the receipt of a parcel that is for another shard. That is not compressed, so that its bytes do not depend on a replica's build.
func (m *Machine) storeOrPost(space uint64, parcel *command.Parcel, receipts []command.Receipt) []command.Receipt {
	if parcel.Shard == m.shard {
		m.storeParcel(space, wire.Waiting, parcel)
		return receipts
	}
	return append(receipts, m.Outboxes.Post(command.Message{Shard: parcel.Shard, Space: space, Parcel: m.Encode(parcel)}))
}

// deliver returns the number of the last message stored from c's sender.
func (m *Machine) deliver(c *command.Deliver) uint64 {
	received := m.Outboxes.Received(c.From)
	if c.Skips() {
		received = max(received, c.First-1)
	}
	for i := range c.Messages {
		if c.First+uint64(i) != received+1 {
			if moves.Overtakes(&c.Messages[i], c.First+uint64(i), received) {
				m.Moves.HearAnnouncement(c.From, &c.Messages[i])
			}
			continue
		}
		received++
		m.Groups.BeginMessage(c.From)
		switch message := &c.Messages[i]; {
		case message.IsRecount():
			m.Groups.HearRecount(c.From, message)
		case message.IsGroupReport():
			if received > m.Outboxes.ReportsHeard(c.From) {
				m.Groups.HearPostedReport(message, base.MessageID{From: c.From, Number: received})
			}
		case message.IsDisposal():
			m.dispose(message)
		case m.Dropped(message.Space):
			m.Groups.DropArrival(message)
			m.dropLuggage(message)
		case message.IsAnnouncement():
			m.Moves.HearAnnouncement(c.From, message)
		default:
			m.Updates.SetOrigin(base.MessageID{From: c.From, Number: received})
			m.storeMessage(message.Space, message)
		}
	}
	m.Outboxes.NoteReceived(c.From, received)
	m.Groups.EndDelivery()
	return received
}

// WouldOvertake reports whether some of the reports are the next that this shard has yet to hear.
func (m *Machine) WouldOvertake(c *command.Overtake) bool {
	heard := m.Outboxes.ReportsHeard(c.From)
	return c.After <= heard && heard < c.Numbers[len(c.Numbers)-1]
}

// overtake returns the number up to which this shard has heard the reports of c's sender.
func (m *Machine) overtake(c *command.Overtake) uint64 {
	if m.WouldOvertake(c) {
		for i, number := range c.Numbers {
			if number > m.Outboxes.ReportsHeard(c.From) {
				m.Groups.BeginMessage(c.From)
				m.Groups.HearPostedReport(&c.Reports[i], base.MessageID{From: c.From, Number: number})
				m.Outboxes.NoteOvertaken(c.From, number)
			}
		}
		m.Groups.EndDelivery()
	}
	return m.Outboxes.ReportsHeard(c.From)
}
