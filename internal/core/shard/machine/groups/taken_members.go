package groups

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Version 5 let members be taken, and this file applies its logs. The report of such a take waits until its slot's record changes,
// as an undo or the taker's next request make it, or until a ReportTaken. Those that are left are sent when version 6 begins.

// NoteTaker holds back the reports of a take that hands members to its caller, since it may be undone.
func (st *State) NoteTaker(c *command.Take) {
	if len(st.departures.groups) > 0 && (c.Name == "" && c.Client != 0 || st.kernel.IsOfDrain(&c.Request)) && c.Area == wire.Waiting && st.Version() == wire.Version5 {
		st.departures.taker = &c.Request
	}
}

// takerOf returns the slot under which a take's reports wait.
func takerOf(take *command.Request) Taker {
	id := take.TakeID()
	return Taker{id.Client, id.Slot}
}

func (st *State) holdForUndo(take *command.Request, report base.Posted) {
	slot := takerOf(take)
	st.taken[slot] = TakenRecord{Slot: slot, Seq: take.TakeID().Seq, Reports: append(st.taken[slot].Reports, report)}
}

// freeReports has the reports of a slot's last take sent at the end of this command.
func (st *State) freeReports(slot Taker) {
	if taken, ok := st.taken[slot]; ok {
		st.due = append(st.due, taken.Reports...)
		delete(st.taken, slot)
	}
}

// SendFreedReports sends those that freeReports has let go.
func (st *State) SendFreedReports() {
	for _, report := range st.due {
		st.sendReport(report)
	}
	st.due = nil
}

// FreeAllReports is freeReports for every slot.
func (st *State) FreeAllReports() {
	for _, taken := range st.takenInOrder() {
		st.freeReports(taken.Slot)
	}
}

// ReportTaken frees the reports of a take that will not be undone.
func (st *State) ReportTaken(c *command.ReportTaken) {
	if slot := (Taker{c.Take.Client, c.Take.Slot}); st.taken[slot].Seq == c.Take.Seq {
		st.freeReports(slot)
	}
}

// MarkTaken sets a mark that only a leader of release 0.5 reads.
func (st *State) MarkTaken(c *command.MarkTaken) {
	st.markTake(Taker{c.Take.Client, c.Take.Slot}, c.Take.Seq)
}

func (st *State) markTake(slot Taker, seq uint64) {
	if taken, ok := st.taken[slot]; ok && taken.Seq == seq {
		taken.IsMarked = true
		st.taken[slot] = taken
	}
}

func (st *State) takenInOrder() []TakenRecord {
	return slices.SortedFunc(maps.Values(st.taken), func(a, b TakenRecord) int {
		return cmp.Or(cmp.Compare(a.Slot.Client, b.Slot.Client), cmp.Compare(a.Slot.Slot, b.Slot.Slot))
	})
}

// FreeReportsOf is freeReports for a slot whose record is changing.
func (st *State) FreeReportsOf(client uint64, slot uint32) { st.freeReports(Taker{client, slot}) }

// FreeReportsOfTake is freeReports for a named take that has been acknowledged or undone.
func (st *State) FreeReportsOfTake(take *command.Request) { st.freeReports(takerOf(take)) }
