package wal

import (
	"bytes"
	"slices"
)

// A bad last batch is dropped, since it may be torn. But unless the mirror rules it out, it may also have been
// confirmed and damaged since, in a single group's record. So its sound records are handed to the caller, which
// may add them again. That does no harm after a tear: any batch may be on disk and never have been confirmed.

// Run is what one group wrote in the dropped batch, up to one of its States.
type Run struct {
	Group uint32
	// Reset is set if the group's earlier entries were discarded before these.
	Reset   bool
	Entries []Entry
	State   State
	// AfterGap is set if records of this group may be missing earlier in the batch.
	AfterGap bool
}

// TakeRemains returns the whole runs of a last batch that Open dropped, in order. It needs Options.Salvage.
func (l *Log) TakeRemains() []Run {
	remains := l.remains
	l.remains = nil
	return remains
}

// gatherRemains returns the runs of the bad batch at s.end. It relies on what GroupVisitor says of the records' order.
func (r *replay) gatherRemains(s *segment) (runs []Run) {
	_, size, headed := parseBatchHeader(r.buffer, s.end, s.salt)
	if !headed {
		size = endOfLastState(r.buffer[s.end:s.size], s.salt)
	}
	batch := r.buffer[:min(s.end+size, s.size)]
	open, blamed, allBlamed := map[uint32]Run{}, map[uint32]bool{}, false
	for from := s.end + batchHeaderBytes; ; {
		next, at, found := seekRecord(batch, from, s.salt)
		switch {
		case !found:
			return runs
		case at == from:
		case isOneRecord(batch[from:at], s.salt):
			blamed[next.group] = true
			delete(open, next.group)
		default:
			allBlamed = true
			clear(open)
		}
		from = at + int64(next.size())
		run := open[next.group]
		switch next.kind {
		case kindReset:
			run = Run{Reset: true}
		case kindEntry:
			next.entry.Data = slices.Clone(next.entry.Data)
			run.Entries = append(run.Entries, next.entry)
		case kindState:
			run.Group, run.State, run.AfterGap = next.group, next.state, allBlamed || blamed[next.group]
			runs, run = append(runs, run), Run{}
		}
		open[next.group] = run
	}
}

// endOfLastState bounds a last batch that has lost its header: no run ends later. It is zero if b has no
// sound State. States have one size, so this search takes linear time, even in what a reused file holds.
func endOfLastState(b []byte, salt uint64) (end int64) {
	const sizeOffset = 4
	size := le.AppendUint32(nil, stateRecordBytes)
	for from := sizeOffset; from < len(b); from++ {
		found := bytes.Index(b[from:], size)
		if found < 0 {
			break
		}
		from += found
		if next, ok := parseRecord(b[from-sizeOffset:], salt); ok && next.kind == kindState {
			end = int64(from - sizeOffset + stateRecordBytes)
		}
	}
	return end
}
