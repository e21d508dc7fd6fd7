package machine

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A group's last job is a delayed tuple without a timer. A record beside it counts the members that have not
// ended, and releases it at zero. Members are ordinary jobs, whose notes name the group (models/fan_in.pml).

// storeGrouped stores a run that belongs to a group.
func (m *Machine) storeGrouped(bag store.BagKey, run command.Run) {
	space, count, rows := bag.Space(), int(run.Count), tuple.Rows(run.Tuples)
	var first uint64
	switch {
	case run.Schedule.IsLastJob():
		bag = bag.In(wire.Delayed)
		first = m.insert(bag, 1, rows)
		m.ledger.delayed[space]++
		m.changeGroup(space, run.FanIn.ID, groupRecord{int64(run.FanIn.Members), string(bag), first})
		return
	case run.Schedule.DelayMillis > 0:
		bag, first = m.insertDelayed(bag, count, rows, run.Schedule.DelayMillis, 0)
	default:
		first = m.insert(bag, count, rows)
	}
	note := wire.Note{Group: run.FanIn.ID, GroupShard: run.FanIn.Shard, AllowParked: run.Schedule.AllowParked}
	for seq := first; seq < first+uint64(count); seq++ {
		m.putNote(bag, seq, note)
	}
	m.departures.add(bag, &note, count) // New notes must not make up for any that this command takes.
}

// outGroups stores the runs that belong here and posts the others, so that a group is stored whole or not at all.
func (m *Machine) outGroups(c *command.Out) command.Outcome {
	outcome, byHome := command.Outcome{Status: command.Done}, map[uint32][]command.Run{}
	for _, run := range c.Parcel.Runs {
		byHome[run.FanIn.Home] = append(byHome[run.FanIn.Home], run)
	}
	for _, shard := range slices.Sorted(maps.Keys(byHome)) {
		outcome.Receipts = m.storeOrPost(c.Space, &command.Parcel{Shard: shard, Runs: byHome[shard]}, outcome.Receipts)
	}
	return outcome
}

// changeGroup adds to a group's record. Members may end before its last job has arrived.
func (m *Machine) changeGroup(space, id uint64, change groupRecord) {
	var group groupRecord
	key := numberedKey(groupPrefix, id)
	if value, ok := m.store.Get(space, key); ok {
		decode(value, &group)
	}
	if group.Left += change.Left; change.Bag != "" {
		group.Bag, group.Seq = change.Bag, change.Seq
	}
	if group.Bag == "" || group.Left > 0 {
		m.store.Put(space, key, m.encode(&group))
		return
	}
	m.store.Delete(space, key)
	m.moveDue(&timer{bag: store.BagKey(group.Bag), span: command.Span{First: group.Seq, End: group.Seq + 1}}, 1)
}

func (m *Machine) hearEnded(message *command.Message) {
	ended, err := message.Ended()
	mustDecode(err)
	for _, members := range ended.Groups {
		m.changeGroup(message.Space, members.ID, groupRecord{Left: -int64(members.Count)})
	}
}

// onlyMemberships returns the notes with which jobs start afresh.
func onlyMemberships(notes []wire.Note) (kept []wire.Note) {
	for _, note := range notes {
		if note.Group != 0 {
			kept = append(kept, note.Membership())
		}
	}
	return kept
}
