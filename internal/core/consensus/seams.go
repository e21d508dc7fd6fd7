package consensus

import "github.com/shardline/shardline/internal/core/wal"

// The first entry of a term does not say what it follows, so a gap before it may hide entries that
// replaced the ones found so far (gaps.go). A replica therefore also logs the term of the entry before.
// Two logs that share an entry share all before it, so that holds for good, wherever in the log it is said.

// seamRecord is the group number under which the log keeps seams. Such a State is marked Removed, so
// that no release takes it for a replica.
const seamRecord = firstStartRecord - 1

// seam is the first entry of a term, and the term of the entry before it.
type seam struct {
	first      entryID
	termBefore uint64
}

func (s seam) record(group uint32) wal.State {
	return wal.State{Replica: uint64(group), Term: s.first.term, Last: s.first.index, Vote: s.termBefore, Removed: true}
}

func parseSeam(record wal.State) (group uint32, s seam) {
	return uint32(record.Replica), seam{entryID{record.Term, record.Last}, record.Vote}
}

// logSeams logs those among the entries from this index on. It must follow a State, as entries are always followed by theirs.
func (r *replica) logSeams(from uint64) {
	if r.log.term(from-1) == r.log.last().term {
		return
	}
	for index := from; index <= r.log.lastIndex(); index++ {
		if s := (seam{entryID{r.log.term(index), index}, r.log.term(index - 1)}); s.termBefore != s.first.term {
			r.host.log.SetState(seamRecord, s.record(r.group))
		}
	}
}

// bridge puts the entries from before a gap back in front of l, if s shows that they belong there. l may be nil.
func (l *foundLog) bridge(s seam) {
	if l == nil || l.earlier == nil {
		return
	}
	earlier := l.earlier
	earlier.bridge(s)
	if next := l.base.index + 1; s.first != (entryID{l.term(next), next}) || s.termBefore == 0 || earlier.term(l.base.index) != s.termBefore {
		return
	}
	earlier.truncate(s.first.index)
	l.base, l.earlier = earlier.base, earlier.earlier
	l.refs, l.changes = append(earlier.refs, l.refs...), append(earlier.changes, l.changes...)
}
