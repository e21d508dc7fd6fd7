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
// A taker may also just go away, so the leader has the report sent after a while. A later undo still counts, unless the last job has appeared.

// noteTaker is for a take that hands its tuples to its caller.
func (m *Machine) noteTaker(c *command.Take) {
	if len(m.departures.groups) > 0 && c.Name == "" && c.Client != 0 && c.Area == wire.Waiting && m.Version() >= wire.Version5 {
		m.departures.taker = new(slotOf(&c.Request))
	}
}

func (m *Machine) holdForUndo(slot slotID, report postedMessage) {
	m.groups.lastTaken++
	m.groups.taken[slot] = takenRecord{slot, m.groups.lastTaken, append(m.groups.taken[slot].Reports, report)}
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

// LastTaken returns a serial number that covers all the reports which wait for an undo, or zero if none does.
func (m *Machine) LastTaken() uint64 {
	if len(m.groups.taken) == 0 {
		return 0
	}
	return m.groups.lastTaken
}

func (m *Machine) reportTaken(c *command.ReportTaken) {
	for _, taken := range m.takenInOrder() {
		if taken.Serial <= c.Through {
			m.freeReports(taken.Slot)
		}
	}
}

func (m *Machine) takenInOrder() []takenRecord {
	return slices.SortedFunc(maps.Values(m.groups.taken), func(a, b takenRecord) int { return cmp.Compare(a.Serial, b.Serial) })
}
