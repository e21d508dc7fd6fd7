package groups

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A group's last job is a delayed tuple without a timer. A record beside it counts the members that have not
// ended, and releases it at zero. Members are ordinary jobs, whose notes name the group (models/fan_in.pml).

// State is what a shard keeps in memory about groups of jobs.
type State struct {
	wiring

	// early has, by group, the messages that told of ended members before the last job had arrived.
	// They are running (outbox/running.go) until it has, so that a wait for those members goes on.
	early map[uint64]EarlyRecord
	// taken is explained in taken_members.go. due are the reports that the present command has freed.
	taken   map[Taker]TakenRecord
	due     []base.Posted
	recount RecountRecord
	// found has, as negative departures, the members that the present command adds to a recount.
	found departures
	// isUncounted is set while a message is stored that was on its way during a recount.
	isUncounted bool
	// departures are those of the present command, and reports wait for the results of their finishes.
	departures departures
	reports    []ReportRecord
}

// StoreRun stores a group's last job, or a run of its members with their notes.
func (st *State) StoreRun(bag store.BagKey, run command.Run) {
	count, rows := int(run.Count), tuple.Rows(run.Tuples)
	var first uint64
	switch {
	case run.Schedule.IsLastJob():
		st.storeLastJob(bag.In(wire.Delayed), run.FanIn, rows)
		return
	case run.Schedule.DelayMillis > 0:
		bag, first = st.delays.Insert(bag, count, rows, run.Schedule.DelayMillis, 0)
	default:
		first = st.kernel.Insert(bag, count, rows)
	}
	st.kernel.PutRunNote(bag, command.Span{First: first, End: first + uint64(count)}, st.AdmitMembers(bag, &run))
}

// AdmitMembers returns the note that a run's members are about to get.
func (st *State) AdmitMembers(bag store.BagKey, run *command.Run) wire.Note {
	note := noteOfRun(run, bag.Space())
	if note.GroupSpace != 0 {
		st.Store.Put(bag.Space(), movedMembersKey, nil)
	}
	if !st.isUncounted {
		st.departures.add(bag, &note, int(run.Count)) // Their group counts them already.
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

func (st *State) storeLastJob(bag store.BagKey, group command.FanIn, job []byte) {
	var change groupRecord
	if !st.isUncounted {
		change.Left = int64(group.Members)
	}
	// A finish that a recovery has taken back may write its group again.
	if st.recount.Base == 0 || st.group(bag.Space(), group.ID).Bag == "" {
		change.Bag, change.Seq = string(bag), st.delays.InsertHeld(bag, job)
		st.applyEarlyCancels(bag, change.Seq, group.ID)
	}
	st.changeGroup(bag.Space(), group.ID, change)
}

// Out stores the runs that belong here and posts the others, so that a group is stored whole or not at all.
func (st *State) Out(c *command.Out) command.Outcome {
	outcome, byHome := command.Outcome{Status: command.Done}, map[uint32][]command.Run{}
	for _, run := range c.Parcel.Runs {
		byHome[run.FanIn.Home] = append(byHome[run.FanIn.Home], run)
	}
	for _, shard := range slices.Sorted(maps.Keys(byHome)) {
		outcome.Receipts = st.kernel.StoreOrPost(c.Space, &command.Parcel{Shard: shard, Runs: byHome[shard]}, outcome.Receipts)
	}
	return outcome
}

func (st *State) group(space, id uint64) (group groupRecord) {
	if value, ok := st.Store.Get(space, base.NumberedKey(groupPrefix, id)); ok {
		return st.decodeGroup(value)
	}
	return group
}

// changeGroup adds to a group's record. It reports whether members have ended before their last job has arrived.
func (st *State) changeGroup(space, id uint64, change groupRecord) (isEarly bool) {
	group := st.group(space, id)
	if group.Left += change.Left; change.Bag != "" {
		group.Bag, group.Seq = change.Bag, change.Seq
	}
	return st.putGroup(space, id, group)
}

// putGroup is changeGroup for a whole record.
func (st *State) putGroup(space, id uint64, group groupRecord) (isEarly bool) {
	key := base.NumberedKey(groupPrefix, id)
	if isEarly = group.Bag == "" && group.Left < 0; !isEarly {
		st.endEarlyReports(id)
	}
	switch {
	case group == groupRecord{}:
		st.Store.Delete(space, key)
	case group.Bag == "" || group.Left > 0 || st.recount.holdsLastJobs():
		st.Store.Put(space, key, st.encodeGroup(&group))
	default:
		st.Store.Delete(space, key)
		st.delays.ReleaseHeld(store.BagKey(group.Bag), group.Seq)
	}
	return isEarly
}

func reportOf(message *command.Message) command.GroupReport {
	report, err := message.GroupReport()
	base.MustDecode(err)
	return report
}

// BeginMessage comes before a message from a shard takes effect.
func (st *State) BeginMessage(from uint32) { st.isUncounted = st.recount.awaits(from) }

// EndDelivery follows the last message of a delivery.
func (st *State) EndDelivery() {
	st.isUncounted = false
	st.advanceRecount()
}

// HearPostedReport applies a report that has come in a message, unless a recount has made it obsolete.
func (st *State) HearPostedReport(message *command.Message, id base.MessageID) {
	report := reportOf(message)
	if st.discardLastJobs(&report); !st.isUncounted {
		st.hearReport(report, id)
	}
}

// hearReport is given the ID of the report's message, unless isEarly has said that it needs none.
func (st *State) hearReport(report command.GroupReport, message base.MessageID) {
	if st.Dropped(report.Space) {
		return
	}
	for _, change := range report.Groups {
		if st.changeGroup(report.Space, change.ID, groupRecord{Left: change.Members}) && change.Members < 0 && st.Version() >= wire.Version5 {
			st.early[change.ID] = EarlyRecord{report.Space, change.ID, append(st.early[change.ID].Messages, message)}
			st.outbox.Hold(message)
		}
	}
}

// isEarly reports whether a report would have to wait for a last job.
func (st *State) isEarly(report command.GroupReport) bool {
	return st.Version() >= wire.Version5 && slices.ContainsFunc(report.Groups, func(change command.GroupChange) bool {
		group := st.group(report.Space, change.ID)
		return change.Members < 0 && group.Bag == "" && group.Left+change.Members < 0
	})
}

func (st *State) endEarlyReports(group uint64) {
	for _, message := range st.early[group].Messages {
		st.outbox.Release(message)
	}
	delete(st.early, group)
}

// DropSpace ends the members that were moved to a space, and the wait for its last jobs.
func (st *State) DropSpace(space uint64) {
	if _, ok := st.Store.Get(space, movedMembersKey); ok {
		st.kernel.EachStoredNote(space, func(key string, note *wire.Note, count int) {
			if st.departures.addIn(space, note, count); st.recount.isCounting() {
				st.CorrectWalk(space, key, note, -count)
			}
		})
	}
	for group, early := range st.early {
		if early.Space == space {
			st.endEarlyReports(group)
		}
	}
}

// DropArrival ends the members that a move has sent to a space which is gone.
func (st *State) DropArrival(message *command.Message) {
	if message.IsPacked() || st.isUncounted {
		return
	}
	for _, run := range st.OpenMessage(message).Runs {
		st.departures.addIn(message.Space, new(noteOfRun(&run, message.Space)), int(run.Count))
	}
}

// Save returns a copy of what is only in memory.
func (st *State) Save() (record Saved) {
	record.Reports = slices.Clone(st.reports)
	for _, group := range slices.Sorted(maps.Keys(st.early)) {
		record.Early = append(record.Early, st.early[group])
	}
	record.Taken = st.takenInOrder()
	for _, taken := range record.Taken {
		if taken.IsMarked {
			record.Marked = append(record.Marked, taken.Slot)
		}
	}
	if recount := st.recount; recount.Logged != 0 {
		recount.Stages = slices.Clone(recount.Stages)
		record.Recount = &recount
	}
	return record
}

// Load must follow the loading of the outboxes.
func (st *State) Load(record Saved) {
	st.early, st.taken, st.reports = map[uint64]EarlyRecord{}, map[Taker]TakenRecord{}, record.Reports
	for _, early := range record.Early {
		st.early[early.Group] = early
		for _, message := range early.Messages {
			st.outbox.Hold(message)
		}
	}
	for _, taken := range record.Taken {
		st.taken[taken.Slot] = taken
	}
	for _, slot := range record.Marked {
		st.markTake(slot, st.taken[slot].Seq)
	}
	if record.Recount != nil {
		st.recount = *record.Recount
	}
}

// Saved is this package's share of the shard's ledger record.
type Saved struct {
	Reports []ReportRecord
	Early   []EarlyRecord
	Taken   []TakenRecord
	Marked  []Taker
	Recount *RecountRecord
}
