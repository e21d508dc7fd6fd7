package groups

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A member's note goes with it from bag to claim and back, and into the message of a move. So a member has ended if a command has
// taken its note and put it nowhere, whatever that command is, and has come back if it is the other way round. The shard reports both to its group.
// A report waits in the ledger until its finish's results have arrived, and counts as work in progress until it has arrived itself.

// GroupsPerReport bounds a report's message from version 5 on.
const GroupsPerReport = 4096

// departures counts the members whose notes the present command has taken, less those that it has put.
type departures struct {
	groups []departed
	places map[groupPath]int
	bags   map[store.BagKey]bool
	// taker is set if the command is a take that may be undone.
	taker *command.Request
	// cancelled is its pattern if the command is a cancel.
	cancelled []byte
}

// reportPath leads from the space of some members to the space and shard of their last job.
type reportPath struct {
	from, to uint64
	shard    uint32
}

type groupPath struct {
	reportPath
	id uint64
}

type departed struct {
	groupPath
	count int
}

func (d *departures) add(bag store.BagKey, note *wire.Note, count int) {
	if note.Group != 0 {
		d.addIn(bag.Space(), note, count)
		d.bags[bag] = true
	}
}

// addIn is add for members that no wait needs to see.
func (d *departures) addIn(space uint64, note *wire.Note, count int) {
	if note.Group == 0 {
		return
	}
	if d.places == nil {
		d.places, d.bags = map[groupPath]int{}, map[store.BagKey]bool{}
	}
	path := groupPath{reportPath{space, cmp.Or(note.GroupSpace, space), note.GroupShard}, note.Group}
	place, known := d.places[path]
	if !known {
		place, d.places[path] = len(d.groups), len(d.groups)
		d.groups = append(d.groups, departed{groupPath: path})
	}
	d.groups[place].count += count
}

func (d *departures) byPath() map[reportPath][]command.GroupChange {
	byPath := map[reportPath][]command.GroupChange{}
	for _, group := range d.groups {
		if group.count != 0 {
			byPath[group.reportPath] = append(byPath[group.reportPath], command.GroupChange{ID: group.id, Members: -int64(group.count)})
		}
	}
	return byPath
}

// Finished are those that one command has finished.
type Finished interface {
	// Members counts those that belong to a group.
	Members() int
	// Jobs returns their tuples end to end, or their bags if the tuples are too large for that.
	Jobs() (jobs []byte, bags []string)
}

// asWork returns what a wait is to see of the members that have ended in a space.
func (d *departures) asWork(space uint64, finished Finished) (posted base.Posted) {
	count := 0
	for _, group := range d.groups {
		if group.from == space {
			count += max(group.count, 0)
		}
	}
	if count > 0 && finished != nil && count == finished.Members() { // Only finished members are known by their fields.
		posted.Jobs, posted.Bags = finished.Jobs()
		return posted
	}
	for _, bag := range slices.Sorted(maps.Keys(d.bags)) {
		if bag.Space() == space {
			posted.Bags = append(posted.Bags, string(bag))
		}
	}
	return posted
}

func comparePaths(a, b reportPath) int {
	return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to), cmp.Compare(a.shard, b.shard))
}

// ReportDepartures tells groups of the members that the present command has ended or brought back.
// A Settle gives the jobs that it has finished, and the messages that must arrive before those reports.
func (st *State) ReportDepartures(finished Finished, after []command.Receipt) {
	if len(st.found.groups) > 0 {
		st.reportFound()
	}
	d := st.departures
	st.departures = departures{}
	var posted base.Posted
	byPath := d.byPath()
	for _, path := range slices.SortedFunc(maps.Keys(byPath), comparePaths) {
		if st.Dropped(path.to) {
			continue
		}
		if posted.Message.Space != path.from {
			posted = d.asWork(path.from, finished)
		}
		for _, posted.Message = range st.reportMessages(path, byPath[path], d.cancelled) {
			switch {
			case d.taker != nil:
				st.holdForUndo(d.taker, posted)
			case len(after) == 0:
				st.sendReport(posted)
			default:
				st.reports = append(st.reports, ReportRecord{posted, slices.Clone(after)})
			}
		}
	}
}

func (st *State) reportMessages(path reportPath, changes []command.GroupChange, cancelled []byte) (messages []command.Message) {
	if st.Version() < wire.Version5 {
		return append(messages, (&command.GroupReport{Space: path.to, Groups: changes}).OldMessage(path.shard, path.from))
	}
	if path.from != path.to {
		cancelled = nil
	}
	for some := range slices.Chunk(changes, GroupsPerReport) {
		messages = append(messages, (&command.GroupReport{Space: path.to, Groups: some, Cancelled: cancelled}).Message(path.shard, path.from))
	}
	return messages
}

func (st *State) sendReport(posted base.Posted) {
	st.recount.holdWaits(posted.Message.Space)
	switch report := reportOf(&posted.Message); {
	case st.Dropped(report.Space):
	case posted.Message.Shard == st.ShardID && st.recount.Stage != 1 && !st.isEarly(report): // A recount's are too many for one entry.
		st.discardLastJobs(&report)
		st.hearReport(report, base.MessageID{})
	default:
		st.outbox.PostUnawaited(posted)
	}
}

// SendDueReports follows the arrival of messages.
func (st *State) SendDueReports() {
	st.reports = slices.DeleteFunc(st.reports, func(report ReportRecord) bool {
		isDue := !slices.ContainsFunc(report.After, st.outbox.IsUnderWay)
		if isDue {
			st.sendReport(report.Posted)
		}
		return isDue
	})
}

// HoldsReportOf reports whether a match may be among the members whose reports have yet to be sent.
func (st *State) HoldsReportOf(space uint64, pattern *tuple.Pattern) bool {
	matches := func(posted base.Posted) bool { return posted.Message.Space == space && posted.HasJob(pattern) }
	for _, taken := range st.taken {
		if slices.ContainsFunc(taken.Reports, matches) {
			return true
		}
	}
	return slices.ContainsFunc(st.reports, func(r ReportRecord) bool { return matches(r.Posted) })
}

// NoteDeparture is told that the present command has taken a note from count jobs, or put it on them if count is negative.
func (st *State) NoteDeparture(bag store.BagKey, note *wire.Note, count int) {
	st.departures.add(bag, note, count)
}

// HasReports reports whether the present command has left any to be sent.
func (st *State) HasReports() bool {
	return len(st.departures.groups)+len(st.due)+len(st.found.groups) > 0
}

// HoldsWait reports whether a wait for a pattern must go on, because of an unsent report or a recount.
func (st *State) HoldsWait(space uint64, pattern *tuple.Pattern) bool {
	return st.HoldsReportOf(space, pattern) || slices.Contains(st.recount.Spaces, space)
}
