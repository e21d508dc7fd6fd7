package machine

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A shard may have millions of groups, so no entry of a recount visits them all. A group's record names the recount in which
// it was written, and counts as zero in any later one. The members are reported, and the ended groups released, by two walks
// in logged steps. A stage lasts until its walk has ended.
//
// The first walk must report the members that the shard had when it began. So a note that leaves the part
// which is still to be walked is reported at once, and one that enters it is reported as one member less.

// recordsPerStep bounds a step.
var recordsPerStep = threshold.Of(4*groupsPerReport, 8)

// Each is in order.
var notePrefixes, groupPrefixes = []string{notePrefix, sharedNotesPrefix}, []string{groupPrefix}

// RecountNeedsStep reports whether the leader is to log its Recount once more.
func (m *Machine) RecountNeedsStep() bool { return m.groups.recount.Walks }

func (r *recountRecord) startWalk() { r.Walks, r.Next = true, recordCursor{} }

func (r *recountRecord) isCounting() bool  { return r.Walks && r.Stage == 1 }
func (r *recountRecord) isReleasing() bool { return r.Walks && r.Stage > 1 }

func (m *Machine) stepRecount() {
	r := &m.groups.recount
	if r.isCounting() {
		r.Walks = !m.walkNotes(&r.Next, m.noteFound)
		m.reportFound()
		return
	}
	ended := m.walkOn(&r.Next, groupPrefixes, recordsPerStep, func(space uint64, key string, value []byte) {
		if group := m.decodeGroup(value); group.Left <= 0 {
			m.putGroup(space, binary.BigEndian.Uint64([]byte(key[len(groupPrefix):])), group)
		}
	})
	if r.Walks = !ended; ended {
		m.enterNextStage()
	}
}

// walkOn visits at most so many of the records that have these prefixes, and reports whether none is left.
func (m *Machine) walkOn(next *recordCursor, prefixes []string, most int, visit func(space uint64, key string, value []byte)) (ended bool) {
	for _, space := range m.spacesWithRecords() {
		if space > next.Space {
			*next = recordCursor{Space: space}
		}
		for _, prefix := range prefixes {
			if space < next.Space || next.Key[:min(len(prefix), len(next.Key))] > prefix {
				continue
			}
			m.store.RecordsFrom(space, prefix, max(prefix, next.Key), func(key string, value []byte) bool {
				if next.Key, most = key, most-1; most >= 0 {
					visit(space, key, value)
				}
				return most >= 0
			})
			if most < 0 {
				return false
			}
		}
	}
	return true
}

func (m *Machine) walkNotes(next *recordCursor, visit func(space uint64, note *wire.Note, count int)) (ended bool) {
	return m.walkOn(next, notePrefixes, recordsPerStep, func(space uint64, key string, value []byte) {
		eachNoteOfRecord(key, value, func(note *wire.Note, count int) { visit(space, note, count) })
	})
}

func (m *Machine) noteFound(space uint64, note *wire.Note, count int) {
	m.groups.found.addIn(space, note, -count)
}

// correctWalk is told that a record is for more or fewer members, while the first walk is under way.
func (m *Machine) correctWalk(space uint64, key string, note *wire.Note, change int) {
	if next := m.groups.recount.Next; space > next.Space || space == next.Space && key >= next.Key {
		m.noteFound(space, note, -change)
	}
}

// reportFound waits for nothing, unlike a command's own reports, so that the next stage follows it.
func (m *Machine) reportFound() {
	own := m.departures
	m.departures, m.groups.found = m.groups.found, departures{}
	// In this order, each report's receiver finds its records side by side on the disk.
	slices.SortStableFunc(m.departures.groups, func(a, b departed) int { return cmp.Compare(a.id, b.id) })
	m.reportDepartures(nil, nil)
	m.departures = own
}

func (m *Machine) encodeGroup(group *groupRecord) []byte {
	if base := m.groups.recount.Base; base != 0 {
		return binary.AppendUvarint(m.encode(group), base)
	}
	return m.encode(group)
}

func (m *Machine) decodeGroup(value []byte) (group groupRecord) {
	rest, err := group.UnmarshalMsg(value)
	mustDecode(err)
	if base, _ := binary.Uvarint(rest); base != m.groups.recount.Base {
		group.Left = 0
	}
	return group
}
