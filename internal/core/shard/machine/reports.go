package machine

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A member's note goes with it from bag to claim and back. So a member has ended if a command has
// taken its note and put it nowhere, whatever that command is. The shard then reports it to its group.
// A report waits in the ledger until its finish's results have arrived, and counts as work in progress until it has arrived itself.

// departures counts the members whose notes the present command has taken, less those that it has put.
type departures struct {
	groups []departed
	places map[uint64]int
	bags   map[store.BagKey]bool
}

type departed struct {
	id, space uint64
	shard     uint32
	count     int
}

func (d *departures) add(bag store.BagKey, note *wire.Note, count int) {
	if note.Group == 0 {
		return
	}
	if d.places == nil {
		d.places, d.bags = map[uint64]int{}, map[store.BagKey]bool{}
	}
	place, known := d.places[note.Group]
	if !known {
		place, d.places[note.Group] = len(d.groups), len(d.groups)
		d.groups = append(d.groups, departed{id: note.Group, space: bag.Space(), shard: note.GroupShard})
	}
	d.groups[place].count += count
	d.bags[bag] = true
}

// reportEnded follows each command. A Settle gives the claims that it has finished, and its messages.
func (m *Machine) reportEnded(finished []*Claim, after []command.Receipt) {
	d := m.departures
	if len(d.groups) == 0 {
		return
	}
	m.departures = departures{}
	bySpace := map[uint64][]string{}
	for _, bag := range slices.Sorted(maps.Keys(d.bags)) {
		bySpace[bag.Space()] = append(bySpace[bag.Space()], string(bag))
	}
	for _, space := range slices.Sorted(maps.Keys(bySpace)) {
		byShard, count := d.endedIn(space)
		if count == 0 || m.Dropped(space) {
			continue
		}
		posted := postedMessage{Bags: bySpace[space]}
		if count == countMembers(finished) { // Only finished members are known by their fields.
			posted.Jobs, posted.Bags = listJobs(finished)
		}
		m.report(space, byShard, posted, after)
	}
}

// endedIn returns a space's ended members, by the shards of their last jobs.
func (d *departures) endedIn(space uint64) (byShard map[uint32][]command.EndedMembers, count int) {
	byShard = map[uint32][]command.EndedMembers{}
	for _, group := range d.groups {
		if group.space == space && group.count > 0 {
			byShard[group.shard] = append(byShard[group.shard], command.EndedMembers{ID: group.id, Count: uint32(group.count)})
			count += group.count
		}
	}
	return byShard, count
}

func countMembers(claims []*Claim) (count int) {
	for _, claim := range claims {
		if claim.note != nil && claim.note.Group != 0 {
			count++
		}
	}
	return count
}

func (m *Machine) report(space uint64, byShard map[uint32][]command.EndedMembers, posted postedMessage, after []command.Receipt) {
	for _, shard := range slices.Sorted(maps.Keys(byShard)) {
		posted.Message = (&command.Ended{Groups: byShard[shard]}).Message(shard, space)
		if len(after) == 0 {
			m.sendReport(posted)
		} else {
			m.ledger.reports = append(m.ledger.reports, reportRecord{posted, slices.Clone(after)})
		}
	}
}

func (m *Machine) sendReport(posted postedMessage) {
	switch shard := posted.Message.Shard; {
	case m.Dropped(posted.Message.Space):
	case shard == m.shard:
		m.hearEnded(&posted.Message)
	default:
		*m.posted(m.post(posted.Message)) = posted
		if m.OnPost != nil {
			m.OnPost(shard)
		}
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
