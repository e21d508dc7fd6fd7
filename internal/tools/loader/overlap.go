package loader

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// rowsTag starts the ("loaded rows", name, text) tuples of the loading area. The text is a plan's ID, a space,
// and some hashes of its rows' values. They are written before the plan, and read only if a file may overlap it.
const rowsTag = "loaded rows"

// notesInRequest keeps a request well below its limit.
const notesInRequest = 64

// rememberRows stores every row of the new plans. A repeat does no harm, and neither does a plan that is never recorded.
func (l *load) rememberRows(ctx context.Context, fresh []*plan) error {
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(4)
	var texts []string
	send := func() {
		some := texts
		texts = nil
		writers.Go(func() error { return putNamedNote(ctx, l.space, "", rowsTag, l.name, some...) })
	}
	for _, p := range fresh {
		err := p.newRows.each(func(packed []byte) error {
			if texts = append(texts, p.ID+" "+base64.StdEncoding.EncodeToString(packed)); len(texts) == notesInRequest {
				send()
			}
			return ctx.Err()
		})
		if err != nil {
			return cmp.Or(writers.Wait(), err)
		}
	}
	if len(texts) > 0 {
		send()
	}
	return writers.Wait()
}

// readRows returns the remembered rows of each plan of the name.
func (l *load) readRows(ctx context.Context) (map[string][]uint64, error) {
	notes, err := readNotes(ctx, l.space, rowsTag, l.name)
	rows := map[string][]uint64{}
	for _, note := range notes {
		id, text, _ := strings.Cut(note.text, " ")
		packed, err := base64.StdEncoding.DecodeString(text)
		if err != nil {
			return nil, fmt.Errorf("cannot read the record of an earlier load: %w", err)
		}
		rows[id] = appendHashes(rows[id], packed)
	}
	return rows, err
}

// checkOverlap refuses a new plan that shares a row with an earlier load of the same file name, unless the
// file starts with that load. Then the row is a repeat within the file.
func (l *load) checkOverlap(h *history, p *plan, readRows func() (map[string][]uint64, error)) error {
	if l.Again {
		return nil
	}
	sortedRows := sync.OnceValues(p.newRows.sorted)
	for _, old := range h.namesakes() {
		if old.Run == l.run || h.starts[old.ID] > 0 || l.owned[old.ID] || !bytes.Equal(old.Pattern, p.Pattern) {
			continue
		}
		rows, err := readRows()
		if err != nil {
			return err
		}
		own, err := sortedRows()
		if err != nil {
			return err
		}
		isShared := func(rowHash uint64) bool {
			_, found := slices.BinarySearch(own, rowHash)
			return found
		}
		if slices.ContainsFunc(rows[old.ID], isShared) {
			return errLoadedTwice("an earlier version of it", old.Rows)
		}
	}
	return nil
}

// namesakes returns the plans that were made for the file's name, and those that they extend.
func (h *history) namesakes() (plans []*plan) {
	seen := map[*plan]bool{}
	for _, p := range h.sorted {
		if p.File != h.file {
			continue
		}
		for ; p != nil && !seen[p]; p = h.plans[p.Base] {
			seen[p], plans = true, append(plans, p)
		}
	}
	return plans
}
