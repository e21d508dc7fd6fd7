package consensus

import "github.com/shardline/shardline/internal/core/wal"

// Damaged records may have been any group's. Entries that they added are missed, by the indexes
// that follow. Entries that they replaced are not, so a replica is sound only if something rules that out:
//
//   - Its entries were all known to be committed before the gap.
//   - After the gap, it is still in the term of its last entry, whose leader replaces none.
//   - The next entry has that term too.
//   - A later record says that the next entry follows one of that term (seams.go).
//
// A replica logs its State once more just before it leaves a term. That gives the second proof for a gap
// before an election, even if no entry follows.

// Gap implements wal.Visitor.
func (f foundLogs) Gap() {
	for group := range f {
		f.GapIn(group)
	}
}

// GapIn implements wal.GroupVisitor. A replica ends all that it writes with its State.
func (f foundLogs) GapIn(group uint32) {
	if l := f[group]; l != nil && l.commit < l.lastIndex() {
		l.beforeGap = true
	}
}

// StateOf implements wal.GroupVisitor.
func (f foundLogs) StateOf(group uint32, s wal.State) {
	if group == seamRecord {
		of, logged := parseSeam(s)
		f[of].bridge(logged)
	}
	l := f[group]
	if l == nil {
		return
	}
	if l.last() == (entryID{s.Term, s.Last}) {
		l.beforeGap = false
	}
	if !l.beforeGap {
		l.commit = min(s.Commit, l.lastIndex())
	}
}

// mayFollow reports whether e may be added to the entries found so far.
func (l *foundLog) mayFollow(e wal.Entry) bool {
	sure := l.lastIndex()
	if l.beforeGap {
		if e.Index == sure+1 && e.Term == l.last().term {
			return true
		}
		sure = l.commit
	}
	return e.Index > l.base.index && e.Index <= sure+1
}
