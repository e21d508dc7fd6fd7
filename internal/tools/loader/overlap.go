package loader

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// rowsTag starts the ("loaded rows", name, plan's ID, hashes) tuples of the loading area, which each have a chunk
// of a rowList. They are written before the plan, and read only if a file may overlap it.
const rowsTag = "loaded rows"

// rowsRequestBytes is small, so that the one shard of these tuples works on several requests at once.
const rowsRequestBytes = 128 << 10

// rememberRows stores every row of the new plans. A repeat does no harm, and neither does a plan that is never recorded.
func (l *load) rememberRows(ctx context.Context, fresh []*plan) error {
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(batchesInFlight)
	var batch []byte
	send := func() {
		request := wire.Request{Op: wire.OpOut, Area: wire.Loading, Tuples: slices.Clone(batch)}
		batch = batch[:0]
		writers.Go(func() error {
			_, err := l.space.Call(ctx, request)
			return err
		})
	}
	for _, p := range fresh {
		err := p.newRows.each(func(packed []byte) (err error) {
			if batch, err = tuple.Append(batch, rowsTag, l.name, p.ID, packed); len(batch) >= rowsRequestBytes {
				send()
			}
			return cmp.Or(err, ctx.Err())
		})
		if err != nil {
			return cmp.Or(writers.Wait(), err)
		}
	}
	if len(batch) > 0 {
		send()
	}
	return writers.Wait()
}

// readRows returns the remembered rows of each plan of the name.
func (l *load) readRows(ctx context.Context) (map[string][]uint64, error) {
	rows := map[string][]uint64{}
	err := scanNotes(ctx, l.space, func(fields []tuple.Field) {
		id := string(fields[2].Data)
		rows[id] = appendHashes(rows[id], fields[3].Data)
	}, rowsTag, l.name, tuple.String, tuple.Bytes)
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
