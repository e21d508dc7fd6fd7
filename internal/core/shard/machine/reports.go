package machine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A member's note goes with it from bag to claim and back, and into the message of a move. So a member has ended if a command has
// taken its note and put it nowhere, whatever that command is, and has come back if it is the other way round. The shard reports both to its group.
// A report waits in the ledger until its finish's results have arrived, and counts as work in progress until it has arrived itself.

// groupsPerReport bounds a report's message from version 5 on.
const groupsPerReport = 4096

// departures counts the members whose notes the present command has taken, less those that it has put.
type departures struct {
	groups []departed
	places map[groupPath]int
	bags   map[store.BagKey]bool
	// taker is set if the command is a take that may be undone.
	taker *command.Request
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

// asWork returns what a wait is to see of the members that have ended in a space.
func (d *departures) asWork(space uint64, finished []*Claim) (posted postedMessage) {
	count := 0
	for _, group := range d.groups {
		if group.from == space {
			count += max(group.count, 0)
		}
	}
	if count > 0 && count == countMembers(finished) { // Only finished members are known by their fields.
		posted.Jobs, posted.Bags = listJobs(finished)
		return posted
	}
	for _, bag := range slices.Sorted(maps.Keys(d.bags)) {
		if bag.Space() == space {
			posted.Bags = append(posted.Bags, string(bag))
		}
	}
	return posted
}

func countMembers(claims []*Claim) (count int) {
	for _, claim := range claims {
		if claim.note != nil && claim.note.Group != 0 {
			count++
		}
	}
	return count
}

func comparePaths(a, b reportPath) int {
	return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to), cmp.Compare(a.shard, b.shard))
}

// reportDepartures follows each command. A Settle gives the claims that it has finished, and its messages.
func (m *Machine) reportDepartures(finished []*Claim, after []command.Receipt) {
	if len(m.groups.found.groups) > 0 {
		m.reportFound()
	}
	d := m.departures
	m.departures = departures{}
	var posted postedMessage
	byPath := d.byPath()
	for _, path := range slices.SortedFunc(maps.Keys(byPath), comparePaths) {
		if m.Dropped(path.to) {
			continue
		}
		if posted.Message.Space != path.from {
			posted = d.asWork(path.from, finished)
		}
		for _, posted.Message = range m.reportMessages(path, byPath[path]) {
			switch {
			case d.taker != nil:
				m.holdForUndo(d.taker, posted)
			case len(after) == 0:
				m.sendReport(posted)
			default:
				m.ledger.reports = append(m.ledger.reports, reportRecord{posted, slices.Clone(after)})
			}
		}
	}
}

func (m *Machine) reportMessages(path reportPath, changes []command.GroupChange) (messages []command.Message) {
	if m.Version() < wire.Version5 {
		return append(messages, (&command.GroupReport{Space: path.to, Groups: changes}).OldMessage(path.shard, path.from))
	}
	for some := range slices.Chunk(changes, groupsPerReport) {
		messages = append(messages, (&command.GroupReport{Space: path.to, Groups: some}).Message(path.shard, path.from))
	}
	return messages
}

func (m *Machine) sendReport(posted postedMessage) {
	m.groups.recount.holdWaits(posted.Message.Space)
	switch report := reportOf(&posted.Message); {
	case m.Dropped(report.Space):
	case posted.Message.Shard == m.shard && m.groups.recount.Stage != 1 && !m.isEarly(report): // A recount's are too many for one entry.
		m.hearReport(report, messageID{})
	default:
		m.postUnawaited(posted)
	}
}

// postUnawaited posts a message that no request waits for.
func (m *Machine) postUnawaited(posted postedMessage) {
	*m.posted(m.post(posted.Message)) = posted
	if m.OnPost != nil {
		m.OnPost(posted.Message.Shard)
	}
}

// sendDueReports follows the arrival of messages.
func (m *Machine) sendDueReports() {
	m.ledger.reports = slices.DeleteFunc(m.ledger.reports, func(report reportRecord) bool {
		isDue := !slices.ContainsFunc(report.After, m.isUnderWay)
		if isDue {
			m.sendReport(report.Posted)
		}
		return isDue
	})
}

// holdsReportOf reports whether a match may be among the members whose reports have yet to be sent.
func (m *Machine) holdsReportOf(space uint64, pattern *tuple.Pattern) bool {
	matches := func(posted postedMessage) bool { return posted.Message.Space == space && posted.hasJob(pattern) }
	for _, taken := range m.groups.taken {
		if slices.ContainsFunc(taken.Reports, matches) {
			return true
		}
	}
	return slices.ContainsFunc(m.ledger.reports, func(r reportRecord) bool { return matches(r.Posted) })
}

// Weight is about the memory that a message in an outbox stands for. A report is tiny beside the jobs that are kept with it.
func (m *Machine) Weight(receipt command.Receipt) int {
	const recordBytes = 128
	posted := m.posted(receipt)
	if posted.Message.IsGroupReport() {
		return len(posted.Message.Parcel) + len(posted.Jobs) + recordBytes
	}
	return len(posted.Message.Parcel)
}

// ReportsTo reports whether a Settle may finish a member whose last job is on a shard.
func (m *Machine) ReportsTo(shard uint32, c *command.Settle) bool {
	finishes := func(group command.Group) bool { return group.Ending == wire.EndFinish }
	return slices.ContainsFunc(c.Groups, finishes) && slices.ContainsFunc(c.Claims, func(secret uint64) bool {
		claim := m.Claim(secret)
		return claim != nil && claim.note != nil && claim.note.Group != 0 && claim.note.GroupShard == shard
	})
}
