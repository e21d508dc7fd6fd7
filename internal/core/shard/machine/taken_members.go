package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Version 5 let members be taken, and this file applies its logs. The report of such a take waits until its slot's record changes,
// as an undo or the taker's next request make it, or until a ReportTaken. Those that are left are sent when version 6 begins.

// noteTaker is for a take that hands its tuples to its caller.
func (m *Machine) noteTaker(c *command.Take) {
	if len(m.departures.groups) > 0 && (c.Name == "" && c.Client != 0 || m.isOfDrain(&c.Request)) && c.Area == wire.Waiting && m.Version() == wire.Version5 {
		m.departures.taker = &c.Request
	}
}

func takerOf(take *command.Request) slotID {
	id := take.TakeID()
	return slotID{id.Client, id.Slot}
}

func (m *Machine) holdForUndo(take *command.Request, report postedMessage) {
	slot := takerOf(take)
	m.groups.taken[slot] = takenRecord{Slot: slot, Seq: take.TakeID().Seq, Reports: append(m.groups.taken[slot].Reports, report)}
}

// freeReports has the reports of a slot's last take sent at the end of this command.
func (m *Machine) freeReports(slot slotID) {
	if taken, ok := m.groups.taken[slot]; ok {
		m.groups.due = append(m.groups.due, taken.Reports...)
		delete(m.groups.taken, slot)
	}
}

func (m *Machine) sendFreedReports() {
	for _, report := range m.groups.due {
		m.sendReport(report)
	}
	m.groups.due = nil
}

func (m *Machine) freeAllReports() {
	for _, taken := range m.takenInOrder() {
		m.freeReports(taken.Slot)
	}
}

func (m *Machine) reportTaken(c *command.ReportTaken) {
	if slot := (slotID{c.Take.Client, c.Take.Slot}); m.groups.taken[slot].Seq == c.Take.Seq {
		m.freeReports(slot)
	}
}

func (m *Machine) markTaken(c *command.MarkTaken) {
	m.markTake(slotID{c.Take.Client, c.Take.Slot}, c.Take.Seq)
}

func (m *Machine) markTake(slot slotID, seq uint64) {
	if taken, ok := m.groups.taken[slot]; ok && taken.Seq == seq {
		taken.IsMarked = true
		m.groups.taken[slot] = taken
	}
}

func (m *Machine) takenInOrder() []takenRecord {
	return slices.SortedFunc(maps.Values(m.groups.taken), func(a, b takenRecord) int {
		return cmp.Or(cmp.Compare(a.Slot.client, b.Slot.client), cmp.Compare(a.Slot.slot, b.Slot.slot))
	})
}
