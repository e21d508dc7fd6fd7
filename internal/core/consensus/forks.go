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
	// mostLandmarks covers 64 terms or more. Histories whose landmarks do not overlap count as one.
	mostLandmarks = 128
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

// landmarks returns the latest ones up to a committed index. None is missing after the first of them.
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
			marks = append(marks, landmark{term, index, r.log.ref(index).sum | 1<<31})
		default:
			index += uint64(sort.Search(int(upTo-index), func(i int) bool { return r.log.term(index+uint64(i)+1) != term }))
		}
	}
	return marks[max(len(marks)-mostLandmarks, 0):]
}

// lineage is the body of a msgAsk. Only the marks up to commit are known to be committed.
type lineage struct {
	term, commit uint64
	marks        []landmark
}

func (r *replica) lineage(upTo uint64) lineage {
	return lineage{r.state.Term, r.state.Commit, r.landmarks(upTo)}
}

func (r *replica) committedLineage() lineage { return r.lineage(r.state.Commit) }

func (l lineage) encode() []byte {
	b := binary.AppendUvarint(binary.AppendUvarint(nil, l.term), l.commit)
	for _, m := range l.marks {
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, m.Term), m.Index), uint64(m.Sum))
	}
	return b
}

func decodeLineage(b []byte) lineage {
	d := decoder{rest: b}
	l := lineage{term: d.number(), commit: d.number()}
	for len(d.rest) > 0 {
		l.marks = append(l.marks, landmark{d.number(), d.number(), uint32(d.number())})
	}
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

// checkLineage shuns the sender of an ask that proves a fork.
func (h *Host) checkLineage(from NodeID, ask *message) {
	if r := h.replicas[ask.group]; r == nil || !r.committedLineage().contradicts(decodeLineage(ask.body)) {
		return
	}
	if !h.Shuns(from) {
		h.config.Log.Warn("ignoring a node that has confirmed other writes than this one; one of the two may run on a used clone of its disk", "node", from, "group", ask.group)
	}
	h.shunned[from] = shunning{h.StartOf(from), h.ticks + shunTicks}
}

// Shuns reports whether a node has lately shown another history. The caller must then drop all
// its messages but those for Receive.
func (h *Host) Shuns(node NodeID) bool {
	s, ok := h.shunned[node]
	return ok && s.start == h.StartOf(node) && h.ticks < s.until
}
