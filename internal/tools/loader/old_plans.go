package loader

import (
	"bytes"
	"context"
	"fmt"
	"slices"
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

// surveyAsLoaded is surveyRows, but leaves the headers of molecules as they are if an earlier load has the file's rows that way.
// Otherwise that load's rows would look new, and an interrupted one could not be completed.
func (l *load) surveyAsLoaded(ctx context.Context, f *file, named func() error) error {
	f.past, f.hasRawHeaders = nil, false
	err := l.surveyRows(ctx, f, named)
	if !f.hasBadHeader.Load() || l.earlier == nil || !slices.ContainsFunc(l.earlier.sorted, (*plan).hasRawHeaders) {
		return err
	}
	mended := f.past.likenessToRawPlans()
	if f.hasRawHeaders = true; l.surveyRows(ctx, f, named) == nil && slices.Compare(f.past.likenessToRawPlans(), mended) > 0 {
		return nil
	}
	f.hasRawHeaders = false
	return l.surveyRows(ctx, f, named)
}

// likenessToRawPlans returns how many of such plans' rows the file starts with, and how many of their samples it has.
func (h *history) likenessToRawPlans() []uint64 {
	var starts, found uint64
	if h == nil {
		return []uint64{0, 0}
	}
	for _, p := range h.prefixes() {
		if p.hasRawHeaders() {
			starts = max(starts, h.starts[p.ID])
		}
	}
	for rowHash := range h.found {
		if slices.ContainsFunc(h.remembered[rowHash], (*plan).hasRawHeaders) {
			found++
		}
	}
	return []uint64{starts, found}
}
