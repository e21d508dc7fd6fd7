package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/shard/machine/moves"
)

// WithoutNeedOfRoom returns the part of a delivery that a shard with a full disk should log, or nil.
// Groups' reports, disposals and a recount's stages store no tuple, and last jobs that may free the disk wait for them.
// A part that would change nothing is left out, since its sender repeats it at every tick.
func (m *Machine) WithoutNeedOfRoom(c *command.Deliver) *command.Deliver {
	next := m.Outboxes.Received(c.From) + 1
	switch {
	case m.Moves.OnlyEndsShipments(c), c.Skips() && c.First > next:
		return c
	case c.First > next:
		return nil
	}
	end := int(min(next-c.First, uint64(len(c.Messages))))
	for end < len(c.Messages) && m.needsNoRoom(&c.Messages[end], c.Messages[end+1:]) {
		end++
	}
	if !slices.ContainsFunc(c.Messages[:end], func(message command.Message) bool {
		return message.IsGroupReport() || message.IsRecount() || message.IsDisposal()
	}) {
		return nil
	}
	return &command.Deliver{From: c.From, First: c.First, Messages: c.Messages[:end]}
}

// needsNoRoom holds for the announcement of a shipment only if a later message withdraws it.
func (m *Machine) needsNoRoom(message *command.Message, later []command.Message) bool {
	if message.IsGroupReport() || message.IsRecount() || message.IsDisposal() || moves.EndsShipment(message) || m.Dropped(message.Space) {
		return true
	}
	return message.IsAnnouncement() && slices.ContainsFunc(later, func(end command.Message) bool {
		return end.IsAnnouncement() && moves.StageOf(&end) == command.Withdrawn && shipmentOf(&end) == shipmentOf(message)
	})
}

func shipmentOf(message *command.Message) uint64 {
	announcement, err := message.Announcement()
	base.MustDecode(err)
	return announcement.Shipment
}
