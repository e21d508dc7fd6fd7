package groups

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A shard may have millions of groups, so no entry of a recount visits them all. A group's record names the recount in which
// it was written, and counts as zero in any later one. The members are reported, and the ended groups released, by two walks
// in logged steps. A stage lasts until its walk has ended.
//
// The first walk must report the members that the shard had when it began. So a note that leaves the part
// which is still to be walked is reported at once, and one that enters it is reported as one member less.

// RecordsPerStep bounds a step.
var RecordsPerStep = threshold.Of(4*GroupsPerReport, 8)

var groupPrefixes = []string{groupPrefix}

// RecountNeedsStep reports whether the leader is to log its Recount once more.
func (st *State) RecountNeedsStep() bool { return st.recount.Walks }

func (r *RecountRecord) startWalk() { r.Walks, r.Next = true, base.RecordCursor{} }

func (r *RecountRecord) isCounting() bool  { return r.Walks && r.Stage == 1 }
func (r *RecountRecord) isReleasing() bool { return r.Walks && r.Stage > 1 }

func (st *State) stepRecount() {
	r := &st.recount
	if r.isCounting() {
		r.Walks = !st.kernel.WalkNotes(&r.Next, RecordsPerStep, st.noteFound)
		st.reportFound()
		return
	}
	ended := st.WalkRecords(&r.Next, groupPrefixes, RecordsPerStep, func(space uint64, key string, value []byte) {
		if group := st.decodeGroup(value); group.Left <= 0 {
			st.putGroup(space, binary.BigEndian.Uint64([]byte(key[len(groupPrefix):])), group)
		}
	})
	if r.Walks = !ended; ended {
		st.enterNextStage()
	}
}

func (st *State) noteFound(space uint64, note *wire.Note, count int) {
	st.found.addIn(space, note, -count)
}

// CorrectWalk is told that a record is for more or fewer members, while the first walk is under way.
func (st *State) CorrectWalk(space uint64, key string, note *wire.Note, change int) {
	if next := st.recount.Next; space > next.Space || space == next.Space && key >= next.Key {
		st.noteFound(space, note, -change)
	}
}

// reportFound sends the members that a recount has found. It awaits no other message, so that these come before the next stage's.
func (st *State) reportFound() {
	own := st.departures
	st.departures, st.found = st.found, departures{}
	// In this order, each report's receiver finds its records side by side on the disk.
	slices.SortStableFunc(st.departures.groups, func(a, b departed) int { return cmp.Compare(a.id, b.id) })
	st.ReportDepartures(nil, nil)
	st.departures = own
}

func (st *State) encodeGroup(group *groupRecord) []byte {
	if base := st.recount.Base; base != 0 {
		return binary.AppendUvarint(st.Encode(group), base)
	}
	return st.Encode(group)
}

func (st *State) decodeGroup(value []byte) (group groupRecord) {
	rest, err := group.UnmarshalMsg(value)
	base.MustDecode(err)
	if base, _ := binary.Uvarint(rest); base != st.recount.Base {
		group.Left = 0
	}
	return group
}

// IsCountingMembers reports whether the first walk is under way, so that CorrectWalk must see each change of a note.
func (st *State) IsCountingMembers() bool { return st.recount.isCounting() }
