package consensus

import (
	"encoding/binary"
	"slices"
	"sort"
)

// Clones of a cluster's disks write a second history under the first one's terms and indexes. But two replicas of
// one history never differ in a committed entry, however old their disks are. So a replica in doubt names some of its
// committed entries when it asks, and a peer that has committed others there has proof of a fork.
//
// The proof does not say which side is the original, so neither gives way. The peer shuns the asker's whole node,
// since in its other groups the original may have written nothing, and would look like an old disk. Only asks
// still pass, which renew the proof. So it ends when no replica that differs is in doubt, as after an operator's word.
//
// An accepted loss forks a history on purpose. It also skips terms, so nothing is compared across such a skip.

const (
	// mostLandmarks is how many a message has. They cover 64 terms or more.
	mostLandmarks = 128
	// mostEarlierBytes bounds those before them, which cover some thousands of terms. Histories whose landmarks do not overlap count as one.
	mostEarlierBytes = 64 << 10
	// shunTicks outlasts several of the waits between two asks.
	shunTicks = 250
)

// landmark is the first or second entry of a term. Two histories often begin the same term at the same
// index, and with an empty entry, so the second has a Sum of its data. Its top bit is set, so it is never zero and
// has one length in messages.
type landmark struct {
	Term  uint64 `json:"t"`
	Index uint64 `json:"i"`
	Sum   uint32 `json:"s,omitempty"`
}

// landmarks returns those after the saved Earlier ones, up to a committed index. None is missing after the first of them.
func (r *replica) landmarks(upTo uint64) []landmark {
	if r.stateless() || r.saved.Applied < r.log.base.index || upTo > r.log.lastIndex() {
		return nil
	}
	marks := slices.Clone(r.saved.Landmarks)
	for index := r.saved.Applied + 1; index <= upTo; index++ {
		switch term := r.log.term(index); {
		case term != r.log.term(index-1):
			marks = append(marks, landmark{Term: term, Index: index})
		case len(marks) > 0 && marks[len(marks)-1] == landmark{Term: term, Index: index - 1}:
			marks = append(marks, landmark{term, index, r.sumAt(index)})
		default:
			index += uint64(sort.Search(int(upTo-index), func(i int) bool { return r.log.term(index+uint64(i)+1) != term }))
		}
	}
	return marks
}

// splitLandmarks parts the latest from those before them.
func splitLandmarks(marks []landmark) (earlier, latest []landmark) {
	at := max(len(marks)-mostLandmarks, 0)
	return marks[:at], marks[at:]
}

// landmarksToSave returns the fields of the next checkpoint's header.
func (r *replica) landmarksToSave() (earlier []byte, latest []landmark) {
	passed, latest := splitLandmarks(r.landmarks(r.applied.index))
	if len(latest) == 0 {
		return nil, nil
	}
	d := decoder{rest: appendLandmarks(slices.Clip(r.saved.Earlier), passed)}
	for len(d.rest) > mostEarlierBytes {
		d.landmark()
	}
	return d.rest, latest
}

func appendLandmarks(b []byte, marks []landmark) []byte {
	for _, m := range marks {
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, m.Term), m.Index), uint64(m.Sum))
	}
	return b
}

func (d *decoder) landmark() landmark { return landmark{d.number(), d.number(), uint32(d.number())} }

func (d *decoder) landmarks() (marks []landmark) {
	for len(d.rest) > 0 {
		marks = append(marks, d.landmark())
	}
	return marks
}

// lineage is the body of a msgAsk. Only the marks up to commit are known to be committed.
type lineage struct {
	term, commit uint64
	marks        []landmark
}

func (r *replica) lineage(upTo uint64) lineage {
	_, latest := splitLandmarks(r.landmarks(upTo))
	return lineage{r.state.Term, r.state.Commit, latest}
}

func (r *replica) committedLineage() lineage { return r.lineage(r.state.Commit) }

func (l lineage) encode() []byte {
	return appendLandmarks(binary.AppendUvarint(binary.AppendUvarint(nil, l.term), l.commit), l.marks)
}

func decodeLineage(b []byte) lineage {
	d := decoder{rest: b}
	l := lineage{term: d.number(), commit: d.number(), marks: d.landmarks()}
	if d.bad {
		return lineage{}
	}
	return l
}

// contradicts reports whether two replicas have committed different entries at one index.
func (l lineage) contradicts(other lineage) bool {
	if len(l.marks) == 0 || len(other.marks) == 0 {
		return false
	}
	if skipped := max(l.term, other.term)-min(l.marks[0].Term, other.marks[0].Term) >= mostLostTerms; skipped {
		return false
	}
	from, to := max(l.marks[0].Index, other.marks[0].Index), min(l.commit, other.commit)
	shared := func(marks []landmark) []landmark {
		return slices.DeleteFunc(slices.Clone(marks), func(m landmark) bool { return m.Index < from || m.Index > to })
	}
	return !slices.Equal(shared(l.marks), shared(other.marks))
}

// shunning is of one start, so that the node is heard at once when it is back on its own disk.
type shunning struct {
	start Start
	until int
}

// sumAt returns the checksum of an entry, or zero if it is not known.
func (r *replica) sumAt(index uint64) uint32 {
	switch {
	case index > r.log.base.index && index <= r.log.lastIndex():
		return r.log.ref(index).sum
	case index == r.saved.Applied:
		return r.saved.Sum
	}
	return 0
}

// provesFork reports whether an ask or an answer is of another history. Clones of running machines may
// write one within a term, where there is no landmark, so an ask also has the checksum of its last committed entry.
// An answer adds to that if only the asker's landmarks reach back to the other's.
func (r *replica) provesFork(m *message, p past) bool {
	if m.kind == msgAnswer {
		return r.forkedFrom(p.lineage)
	}
	sum := uint64(r.sumAt(m.index))
	differs := sum != m.commit && min(sum, m.commit) != 0 && m.index <= r.state.Commit && r.log.term(m.index) == m.logTerm
	return differs || r.forkedFrom(decodeLineage(m.body))
}

// forkedFrom reports whether another replica has committed an entry that this one's history does not have there.
func (r *replica) forkedFrom(other lineage) bool {
	own := lineage{r.state.Term, r.state.Commit, r.landmarks(r.state.Commit)}
	if len(own.marks) > 0 && len(other.marks) > 0 && other.marks[0].Index < own.marks[0].Index {
		d := decoder{rest: r.saved.Earlier}
		earlier := slices.DeleteFunc(d.landmarks(), func(m landmark) bool { return LossBetween(m.Term, own.marks[0].Term) })
		own.marks = append(earlier, own.marks...)
	}
	return own.contradicts(other)
}

// checkLineage shuns the sender of an ask or an answer that proves a fork.
func (h *Host) checkLineage(from NodeID, m *message, p past) {
	if r := h.replicas[m.group]; r == nil || !r.provesFork(m, p) {
		return
	}
	if !h.Shuns(from) {
		h.config.Log.Warn("ignoring a node that has confirmed other writes than this one; one of the two may run on a used clone of its disk", "node", from, "group", m.group)
	}
	h.shunned[from] = shunning{h.StartOf(from), h.ticks + shunTicks}
}

// Shuns reports whether a node has lately shown another history. The caller must then drop all
// its messages but those for Receive.
func (h *Host) Shuns(node NodeID) bool {
	s, ok := h.shunned[node]
	return ok && s.start == h.StartOf(node) && h.ticks < s.until
}
