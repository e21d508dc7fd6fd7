package outbox

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A message is running while its receiver has stored it, and one of its updates is pending there. It leaves the outbox like
// any other, so that it holds up none behind it. A record of its jobs stays, for its finish, its report and any wait for
// those jobs. models/running.pml checks this.

// RunningFrom returns, in order, the numbers of a shard's messages that are running here.
func (st *State) RunningFrom(shard uint32) (numbers []uint64) {
	for _, count := range st.holds[shard] {
		if count.updates > 0 {
			numbers = append(numbers, count.number)
		}
	}
	return numbers
}

// RunningOn returns, in order, the dropped messages that the log has as running on a shard. The slice never changes.
func (st *State) RunningOn(shard uint32) []Running {
	if box := st.byShard[shard]; box != nil {
		return box.running
	}
	return nil
}

// AsRunning returns the record for a message that is in an outbox.
func (st *State) AsRunning(receipt command.Receipt) Running {
	posted := st.Posted(receipt)
	return Running{receipt, posted.Message.Space, len(posted.Message.Parcel), slices.Clone(posted.Jobs), posted.Bags}
}

// Arrived is Trim, but keeps a record of the messages that are still running at their receiver.
func (st *State) Arrived(c *command.Arrived) {
	box := st.outbox(c.To)
	var running []Running
	for _, position := range c.Running {
		if position > box.delivered {
			running = append(running, st.AsRunning(command.Receipt{Shard: c.To, Position: position}))
		} else if i, found := FindRunning(box.running, position); found {
			running = append(running, box.running[i])
		}
	}
	box.running = running
	st.Trim(c.To, c.Through)
	st.groups.SendDueReports()
}

// FindRunning searches records that are in order.
func FindRunning(running []Running, position uint64) (index int, found bool) {
	return slices.BinarySearchFunc(running, position, func(r Running, position uint64) int { return cmp.Compare(r.Receipt.Position, position) })
}

// IsUnderWay reports whether a message of this shard may have yet to take its whole effect.
func (st *State) IsUnderWay(r command.Receipt) bool {
	box := st.outbox(r.Shard)
	_, isRunning := FindRunning(box.running, r.Position)
	return isRunning || r.Position > box.delivered
}

// hasRunningJob reports whether a match may be among the jobs whose messages are running.
func (st *State) hasRunningJob(space uint64, pattern *tuple.Pattern) bool {
	for _, box := range st.byShard {
		for _, r := range box.running {
			if r.Space == space && (&base.Posted{Jobs: r.Jobs, Bags: r.Bags}).HasJob(pattern) {
				return true
			}
		}
	}
	return false
}

func (st *State) runningRecords() (records []Running) {
	for _, box := range st.byShard {
		records = append(records, box.running...)
	}
	slices.SortStableFunc(records, func(a, b Running) int { return cmp.Compare(a.Receipt.Shard, b.Receipt.Shard) })
	return records
}

func (st *State) loadRunning(records []Running) {
	for _, r := range records {
		box := st.outbox(r.Receipt.Shard)
		box.running = append(box.running, r)
	}
}

type messageCount struct {
	number  uint64
	updates int
}

// Hold keeps a message that has arrived here running, until a matching uncount.
func (st *State) Hold(message base.MessageID) {
	counts := st.holds[message.From]
	i, found := findMessage(counts, message.Number)
	if !found {
		counts = slices.Insert(counts, i, messageCount{number: message.Number})
	}
	counts[i].updates++
	st.holds[message.From] = counts
}

// Release ends one count.
func (st *State) Release(message base.MessageID) {
	counts := st.holds[message.From]
	i, _ := findMessage(counts, message.Number)
	counts[i].updates--
	for len(counts) > 0 && counts[0].updates == 0 {
		counts = counts[1:]
	}
	st.holds[message.From] = counts
}

func findMessage(counts []messageCount, number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(counts, number, func(c messageCount, number uint64) int { return cmp.Compare(c.number, number) })
}
