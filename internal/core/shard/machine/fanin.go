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

// groups is what a shard keeps in memory about groups of jobs, other than reports that wait for results.
type groups struct {
	// early has, by group, the messages that told of ended members before the last job had arrived.
	// They are running (running.go) until it has, so that a wait for those members goes on.
	early map[uint64]earlyRecord
	// taken is explained in taken_members.go. due are the reports that the present command has freed.
	taken   map[slotID]takenRecord
	due     []postedMessage
	recount recountRecord
	// found has, as negative departures, the members that the present command adds to a recount.
	found departures
	// isUncounted is set while a message is stored that was on its way during a recount.
	isUncounted bool
}

// storeGrouped stores a run that belongs to a group.
func (m *Machine) storeGrouped(bag store.BagKey, run command.Run) {
	count, rows := int(run.Count), tuple.Rows(run.Tuples)
	var first uint64
	switch {
	case run.Schedule.IsLastJob():
		m.storeLastJob(bag.In(wire.Delayed), run.FanIn, rows)
		return
	case run.Schedule.DelayMillis > 0:
		bag, first = m.insertDelayed(bag, count, rows, run.Schedule.DelayMillis, 0)
	default:
		first = m.insert(bag, count, rows)
	}
	m.putRunNote(bag, command.Span{First: first, End: first + uint64(count)}, m.admitMembers(bag, &run))
}

// admitMembers returns the note that a run's members are about to get.
func (m *Machine) admitMembers(bag store.BagKey, run *command.Run) wire.Note {
	note := noteOfRun(run, bag.Space())
	if note.GroupSpace != 0 {
		m.store.Put(bag.Space(), movedMembersKey, nil)
	}
	if !m.groups.isUncounted {
		m.departures.add(bag, &note, int(run.Count)) // Their group counts them already.
	}
	return note
}

// noteOfRun returns the note that a run's members have in a space.
func noteOfRun(run *command.Run, space uint64) wire.Note {
	note := wire.Note{Group: run.FanIn.ID, GroupShard: run.FanIn.Shard, AllowParked: run.Schedule.AllowParked}
	if run.GroupSpace != space {
		note.GroupSpace = run.GroupSpace
	}
	return note
}

func (m *Machine) storeLastJob(bag store.BagKey, group command.FanIn, job []byte) {
	var change groupRecord
	if !m.groups.isUncounted {
		change.Left = int64(group.Members)
	}
	// A finish that a recovery has taken back may write its group again.
	if m.groups.recount.Base == 0 || m.group(bag.Space(), group.ID).Bag == "" {
		change.Bag, change.Seq = string(bag), m.insert(bag, 1, job)
		m.ledger.delayed[bag.Space()]++
	}
	m.changeGroup(bag.Space(), group.ID, change)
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

func (m *Machine) group(space, id uint64) (group groupRecord) {
	if value, ok := m.store.Get(space, numberedKey(groupPrefix, id)); ok {
		return m.decodeGroup(value)
	}
	return group
}

// changeGroup adds to a group's record. It reports whether members have ended before their last job has arrived.
func (m *Machine) changeGroup(space, id uint64, change groupRecord) (isEarly bool) {
	group := m.group(space, id)
	if group.Left += change.Left; change.Bag != "" {
		group.Bag, group.Seq = change.Bag, change.Seq
	}
	return m.putGroup(space, id, group)
}

// putGroup is changeGroup for a whole record.
func (m *Machine) putGroup(space, id uint64, group groupRecord) (isEarly bool) {
	key := numberedKey(groupPrefix, id)
	if isEarly = group.Bag == "" && group.Left < 0; !isEarly {
		m.endEarlyReports(id)
	}
	switch {
	case group == groupRecord{}:
		m.store.Delete(space, key)
	case group.Bag == "" || group.Left > 0 || m.groups.recount.holdsLastJobs():
		m.store.Put(space, key, m.encodeGroup(&group))
	default:
		m.store.Delete(space, key)
		m.moveDue(&timer{bag: store.BagKey(group.Bag), span: command.Span{First: group.Seq, End: group.Seq + 1}}, 1)
	}
	return isEarly
}

func reportOf(message *command.Message) command.GroupReport {
	report, err := message.GroupReport()
	mustDecode(err)
	return report
}

// hearReport is given the ID of the report's message, unless isEarly has said that it needs none.
func (m *Machine) hearReport(report command.GroupReport, message messageID) {
	if m.Dropped(report.Space) {
		return
	}
	for _, change := range report.Groups {
		if m.changeGroup(report.Space, change.ID, groupRecord{Left: change.Members}) && change.Members < 0 && m.Version() >= wire.Version5 {
			m.groups.early[change.ID] = earlyRecord{report.Space, change.ID, append(m.groups.early[change.ID].Messages, message)}
			m.count(message)
		}
	}
}

// isEarly reports whether a report would have to wait for a last job.
func (m *Machine) isEarly(report command.GroupReport) bool {
	return m.Version() >= wire.Version5 && slices.ContainsFunc(report.Groups, func(change command.GroupChange) bool {
		group := m.group(report.Space, change.ID)
		return change.Members < 0 && group.Bag == "" && group.Left+change.Members < 0
	})
}

func (m *Machine) endEarlyReports(group uint64) {
	for _, message := range m.groups.early[group].Messages {
		m.uncount(message)
	}
	delete(m.groups.early, group)
}

// dropGroups ends the members that were moved to a space, and the wait for its last jobs.
func (m *Machine) dropGroups(space uint64) {
	if _, ok := m.store.Get(space, movedMembersKey); ok {
		m.eachStoredNote(space, func(key string, note *wire.Note, count int) {
			if m.departures.addIn(space, note, count); m.groups.recount.isCounting() {
				m.correctWalk(space, key, note, -count)
			}
		})
	}
	for group, early := range m.groups.early {
		if early.Space == space {
			m.endEarlyReports(group)
		}
	}
}

// dropArrival ends the members and the saves that a move has sent to a space which is gone.
func (m *Machine) dropArrival(message *command.Message) {
	if message.IsPacked() {
		return
	}
	for _, run := range m.open(message).Runs {
		if !m.groups.isUncounted {
			m.departures.addIn(message.Space, new(noteOfRun(&run, message.Space)), int(run.Count))
		}
		if run.Luggage != nil {
			m.saves.Discard(run.Luggage)
		}
	}
}

func (m *Machine) saveGroups(record *ledgerRecord) {
	for _, group := range slices.Sorted(maps.Keys(m.groups.early)) {
		record.Early = append(record.Early, m.groups.early[group])
	}
	record.Taken = m.takenInOrder()
	for _, taken := range record.Taken {
		if taken.IsMarked {
			record.Marked = append(record.Marked, taken.Slot)
		}
	}
	if recount := m.groups.recount; recount.Logged != 0 {
		recount.Stages = slices.Clone(recount.Stages)
		record.Recount = &recount
	}
}

// loadGroups follows loadPending.
func (m *Machine) loadGroups(record *ledgerRecord) {
	m.groups = groups{early: map[uint64]earlyRecord{}, taken: map[slotID]takenRecord{}}
	for _, early := range record.Early {
		m.groups.early[early.Group] = early
		for _, message := range early.Messages {
			m.count(message)
		}
	}
	for _, taken := range record.Taken {
		m.groups.taken[taken.Slot] = taken
	}
	for _, slot := range record.Marked {
		m.markTake(slot, m.groups.taken[slot].Seq)
	}
	if record.Recount != nil {
		m.groups.recount = *record.Recount
	}
}
