package machine

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A message is running while its receiver has stored it, and one of its updates is pending there. It leaves the outbox like
// any other, so that it holds up none behind it. A record of its jobs stays, for its finish, its report and any wait for
// those jobs. models/running.pml checks this.

// RunningFrom returns, in order, the numbers of a shard's messages that are running here.
func (m *Machine) RunningFrom(shard uint32) (numbers []uint64) {
	for _, count := range m.pending.messages[shard] {
		if count.updates > 0 {
			numbers = append(numbers, count.number)
		}
	}
	return numbers
}

// RunningOn returns, in order, the dropped messages that the log has as running on a shard. The slice never changes.
func (m *Machine) RunningOn(shard uint32) []Running {
	if box := m.outboxes[shard]; box != nil {
		return box.running
	}
	return nil
}

// AsRunning returns the record for a message that is in an outbox.
func (m *Machine) AsRunning(receipt command.Receipt) Running {
	posted := m.posted(receipt)
	return Running{receipt, posted.Message.Space, len(posted.Message.Parcel), slices.Clone(posted.Jobs), posted.Bags}
}

func (m *Machine) arrived(c *command.Arrived) {
	box := m.outbox(c.To)
	var running []Running
	for _, position := range c.Running {
		if position > box.delivered {
			running = append(running, m.AsRunning(command.Receipt{Shard: c.To, Position: position}))
		} else if i, found := FindRunning(box.running, position); found {
			running = append(running, box.running[i])
		}
	}
	box.running = running
	m.trimOutbox(c.To, c.Through)
	m.sendDueReports()
}

// FindRunning searches records that are in order.
func FindRunning(running []Running, position uint64) (index int, found bool) {
	return slices.BinarySearchFunc(running, position, func(r Running, position uint64) int { return cmp.Compare(r.Receipt.Position, position) })
}

// isUnderWay reports whether a message of this shard may have yet to take its whole effect.
func (m *Machine) isUnderWay(r command.Receipt) bool {
	box := m.outbox(r.Shard)
	_, isRunning := FindRunning(box.running, r.Position)
	return isRunning || r.Position > box.delivered
}

// hasRunningJob reports whether a match may be among the jobs whose messages are running.
func (m *Machine) hasRunningJob(space uint64, pattern *tuple.Pattern) bool {
	for _, box := range m.outboxes {
		for _, r := range box.running {
			if r.Space == space && (&postedMessage{Jobs: r.Jobs, Bags: r.Bags}).hasJob(pattern) {
				return true
			}
		}
	}
	return false
}

func (m *Machine) runningRecords() (records []Running) {
	for _, box := range m.outboxes {
		records = append(records, box.running...)
	}
	slices.SortStableFunc(records, func(a, b Running) int { return cmp.Compare(a.Receipt.Shard, b.Receipt.Shard) })
	return records
}

func (m *Machine) loadRunning(records []Running) {
	for _, r := range records {
		box := m.outbox(r.Receipt.Shard)
		box.running = append(box.running, r)
	}
}
