package outbox

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
)

// A group's report needs no room, so from version 7 it may overtake the messages that a full shard has turned away. Reports
// keep their own order, so the receiver needs only a second number, up to which it has heard them all. They stay in the
// outbox, and are passed over when they come in order. None overtakes a stage of a recount. models/overtaking.pml checks this.

// ReportsAfter returns about maxBytes of the reports for a shard after a position, or nil. The caller knows that there is none up
// to the position `from`. It also returns how far it has looked.
func (st *State) ReportsAfter(shard uint32, after, from uint64, maxBytes int) (reports *command.Overtake, looked uint64) {
	box := st.byShard[shard]
	for looked = from; looked-box.delivered < uint64(len(box.messages)) && maxBytes > 0; looked++ {
		message := &box.messages[looked-box.delivered].Message
		if message.IsRecount() {
			break
		}
		if !message.IsGroupReport() {
			continue
		}
		if reports == nil {
			reports = &command.Overtake{From: st.ShardID}
			if after > 0 {
				reports.After, _ = st.NextNumber(shard, after-1)
			}
		}
		number, _ := st.NextNumber(shard, looked)
		reports.Numbers, reports.Reports = append(reports.Numbers, number), append(reports.Reports, *message)
		if maxBytes -= message.Size(); message.IsSlow() {
			maxBytes = 0
		}
	}
	return reports, looked
}

// ReportsHeard returns the number up to which all of a shard's reports have taken effect here.
func (st *State) ReportsHeard(from uint32) uint64 {
	return max(st.lastReceived[from], st.overtaken[from])
}

// NoteOvertaken raises that number above the last message's that was stored.
func (st *State) NoteOvertaken(from uint32, number uint64) { st.overtaken[from] = number }

// SaveOvertaken returns, in order, the numbers that are still above those.
func (st *State) SaveOvertaken() (counters []base.ShardCounter) {
	for _, shard := range slices.Sorted(maps.Keys(st.overtaken)) {
		if number := st.overtaken[shard]; number > st.lastReceived[shard] {
			counters = append(counters, base.ShardCounter{Shard: shard, Value: number})
		}
	}
	return counters
}

// LoadOvertaken restores what SaveOvertaken returned.
func (st *State) LoadOvertaken(counters []base.ShardCounter) {
	st.overtaken = map[uint32]uint64{}
	for _, counter := range counters {
		st.overtaken[counter.Shard] = counter.Value
	}
}
