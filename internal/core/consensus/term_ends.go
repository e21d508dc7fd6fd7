package consensus

import (
	"encoding/json"
	"slices"
	"sort"
)

// To send an entry, a leader needs the term of the one before. For the first entry of the log that
// term is on no disk, and the member for which the log was kept often needs just that entry. A term
// begins with an empty entry, so any other has the term of the one before. For the rest, the
// copies of the headers say where the terms end that some member may not have passed.

// mostTermEnds bounds those of one group. The oldest are kept, since a member that lags needs them.
const mostTermEnds = 64

// termEnd is the last entry of a term. It is committed.
type termEnd struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// headerCopy is what Config.SaveHeaders keeps of a group.
type headerCopy struct {
	header
	TermEnds []termEnd `json:"term_ends,omitempty"`
}

// termEnds adds those in the log before the checkpoint to the known ones.
func (r *replica) termEnds(known []termEnd) []termEnd {
	ends := slices.DeleteFunc(slices.Clone(known), func(end termEnd) bool { return end.Index < r.allHave })
	for index := max(r.log.base.index, r.allHave); index < r.saved.Applied && len(ends) < mostTermEnds; index++ {
		term := r.log.term(index)
		index += uint64(sort.Search(int(r.saved.Applied-index), func(i int) bool { return r.log.term(index+uint64(i)+1) != term }))
		if end := (termEnd{term, index}); index < r.saved.Applied && !slices.Contains(ends, end) {
			ends = append(ends, end)
		}
	}
	return ends
}

// recallTermEnds reads them from Config.Headers, and completes the logs that begin just after one.
func (h *Host) recallTermEnds(found foundLogs) {
	var copies map[uint32]headerCopy
	if json.Unmarshal(h.config.Headers, &copies) != nil {
		return
	}
	h.headerCopies.termEnds = map[uint32][]termEnd{}
	for group, copied := range copies {
		h.headerCopies.termEnds[group] = copied.TermEnds
		for _, end := range copied.TermEnds {
			if l := found[group]; l != nil && l.base == (entryID{index: end.Index}) {
				l.base.term = end.Term
			}
		}
	}
}
