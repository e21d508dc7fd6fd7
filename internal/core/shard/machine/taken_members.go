package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A member whose take is undone stays in its group. So the report of such a take waits until its slot's record changes, which
// an undo, the taker's receipt and its next request all bring about. An undo first reports that its members have come back.
//
// A taker may also die, so the leader has the report sent once it has long heard nothing of it. A later undo still counts, unless the last job has appeared.
// models/taken_members.pml checks this.

// noteTaker is for a take that hands its tuples to its caller.
func (m *Machine) noteTaker(c *command.Take) {
	if len(m.departures.groups) > 0 && (c.Name == "" && c.Client != 0 || m.isOfDrain(&c.Request)) && c.Area == wire.Waiting && m.Version() >= wire.Version5 {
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

// UnconfirmedTakes returns, in order, the takes whose reports wait for an undo.
func (m *Machine) UnconfirmedTakes() (takes []command.TakeID) {
	for _, taken := range m.takenInOrder() {
		takes = append(takes, command.TakeID{Client: taken.Slot.client, Slot: taken.Slot.slot, Seq: taken.Seq})
	}
	return takes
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

// IsNeverConfirmed reports whether one of the UnconfirmedTakes has had its MarkTaken.
func (m *Machine) IsNeverConfirmed(take command.TakeID) bool {
	return m.groups.taken[slotID{take.Client, take.Slot}].IsMarked
}

func (m *Machine) takenInOrder() []takenRecord {
	return slices.SortedFunc(maps.Values(m.groups.taken), func(a, b takenRecord) int {
		return cmp.Or(cmp.Compare(a.Slot.client, b.Slot.client), cmp.Compare(a.Slot.slot, b.Slot.slot))
	})
}
