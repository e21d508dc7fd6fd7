package loader

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/tools/tabular"
)

// checkOldPlans refuses a file that may have, after its first known rows, those of a plan of a release before 0.3.
// Such a plan has only hashes of its rows' text, which cannot show that other text has other values.
func (h *history) checkOldPlans(known uint64) error {
	learned := map[string]bool{}
	for _, p := range h.sorted {
		if p.isAlias() && p.Values != nil {
			for base := h.plans[p.Base]; base != nil && !learned[base.ID]; base = h.plans[base.Base] {
				learned[base.ID] = true
			}
		}
	}
	var files []string
	for _, p := range h.sorted {
		if p.Values == nil && !learned[p.ID] && known < p.Rows && h.mayRespell(p) {
			files = append(files, p.File)
		}
	}
	if len(files) == 0 {
		return nil
	}
	slices.Sort(files)
	return fmt.Errorf("a release before 0.3 loaded %s, and its record cannot tell whether this file has those rows in another spelling; "+
		"first load the same again, which writes nothing, or give --again if all the rows are new", andMore(slices.Compact(files)))
}

// mayRespell reports whether the file may have all the rows of an old plan as other text, or be an edited version of its file.
// A plan of release 0.1 has no shape, so the order of its columns is unknown.
func (h *history) mayRespell(p *plan) bool {
	return (h.respellable || p.Shape == nil && h.columns > 1) && (p.Rows <= h.rows || p.File == h.file) && bytes.Equal(p.Pattern, h.pattern)
}

// hasRawHeaders reports whether a release before 0.7 has written the plan's rows. Those left the headers of molecules as they were.
func (p *plan) hasRawHeaders() bool { return p.Hashes == "" && !p.isAlias() }

// hasTwoReadings reports whether earlier loads may have the file's molecules with their headers as they are, or put right.
func (f *file) hasTwoReadings(earlier *ledger) bool {
	return f.hasBadHeader.Load() && earlier != nil && slices.ContainsFunc(earlier.stored, (*plan).hasRawHeaders)
}

// surveyAsLoaded is surveyRows, but leaves the headers of molecules as they are if earlier loads have more of the file's rows that way.
// Otherwise their rows would look new, and an interrupted one could not be completed.
func (l *load) surveyAsLoaded(ctx context.Context, f *file, named func() error) error {
	f.past, f.hasRawHeaders = nil, false
	err := l.surveyRows(ctx, f, named)
	if !f.hasTwoReadings(l.earlier) {
		return err
	}
	mended := f.past.likeness()
	if f.hasRawHeaders = true; l.surveyRows(ctx, f, named) == nil && slices.Compare(f.past.likeness(), mended) > 0 {
		return nil
	}
	f.hasRawHeaders = false
	return l.surveyRows(ctx, f, named)
}

// likeness returns how many rows of earlier plans the file starts with, and how many of their samples it has.
func (h *history) likeness() []uint64 {
	if h == nil {
		return []uint64{0, 0}
	}
	var starts uint64
	for _, rows := range h.starts {
		starts = max(starts, rows)
	}
	return []uint64{starts, uint64(len(h.found))}
}

// readOtherwise gives a file that has two readings the hashes of its new rows in the other one, since its namesakes may have either.
func (l *load) readOtherwise(ctx context.Context, f *file) error {
	if !f.hasTwoReadings(l.ledger) {
		return nil
	}
	wasRaw, past, place := f.hasRawHeaders, f.past, uint64(0)
	f.hasRawHeaders, past.otherRows = !wasRaw, rowList{spool: l.spool}
	err := l.reread(ctx, f, true, func(rows *tabular.Rows) error {
		for _, rowHash := range rows.ValueHashes {
			if place++; place > past.newFrom {
				past.otherRows.add(rowHash)
			}
		}
		return nil
	})
	if f.hasRawHeaders = wasRaw; wasRaw { // A header may be beyond repair.
		return ctx.Err()
	}
	return err
}
