package loader

// One rule compares the rows of all loads: a file's new rows must not be among those of its namesakes,
// unless they repeat the file's own earlier rows. Of the two sides, only the smaller is held in memory.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// rowsTag starts the ("loaded rows", name, key, hashes) tuples of the loading area, which each have a chunk
// of a rowList. They are written before the plan, and read only if a file may overlap it.
const rowsTag = "loaded rows"

// rowsRequestBytes is small, so that the one shard of these tuples works on several requests at once.
const rowsRequestBytes = 128 << 10

// scansAtOnce is how many plans have their hashes read side by side.
const scansAtOnce = 8

// stretch identifies the rows that a plan has hashes of, whatever numbers and file name they get.
type stretch struct{ rows, end, digest uint64 }

// rememberRows stores the rows of the new plans, unless an earlier try for a turn or an earlier copy has done so.
// Its requests are named by their content, so that loads of one file store them once, also if they are run again.
func (l *load) rememberRows(ctx context.Context, fresh []*plan) error {
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(batchesInFlight)
	var batch []byte
	send := func() {
		request := wire.Request{Op: wire.OpOut, Area: wire.Loading, Tuples: slices.Clone(batch)}
		batch = batch[:0]
		writers.Go(func() error {
			request.Name = fmt.Sprintf("rows/%.12x", sha256.Sum256(request.Tuples))
			_, err := l.space.Call(ctx, request)
			return err
		})
	}
	for _, p := range fresh {
		rows := stretch{p.newRows.count(), p.Rows, p.Values.Digest}
		if p.Hashes = cmp.Or(p.Hashes, l.storedRows[rows]); p.Hashes != "" {
			continue
		}
		p.Hashes, l.storedRows[rows] = p.ID, p.ID
		err := p.newRows.each(func(packed []byte) (err error) {
			if batch, err = tuple.Append(batch, rowsTag, l.name, p.Hashes, packed); len(batch) >= rowsRequestBytes {
				send()
			}
			return cmp.Or(err, ctx.Err())
		})
		if err != nil {
			return cmp.Or(writers.Wait(), err)
		}
		if len(batch) > 0 {
			send()
		}
	}
	return writers.Wait()
}

// rowsOf returns the rows that the space remembers of some plans.
func (l *load) rowsOf(ctx context.Context, plans ...*plan) rowStream {
	var stream rowStream
	wanted, all := map[string]bool{}, uint64(0)
	for _, p := range plans {
		if key := cmp.Or(p.Hashes, p.ID); !p.isAlias() && !wanted[key] {
			wanted[key], stream.count = true, stream.count+p.Rows-p.From
		}
	}
	for _, p := range l.ledger.stored {
		all += p.Rows - p.From
	}
	var keys []any
	for key := range wanted {
		keys = append(keys, key)
	}
	if len(keys) > scansAtOnce && 2*stream.count > all { // One scan for many small plans reads at most twice as much.
		keys = []any{tuple.String}
	}
	stream.each = func(visit func(packed []byte) error) error {
		scanners, ctx := errgroup.WithContext(ctx)
		scanners.SetLimit(scansAtOnce)
		var visiting sync.Mutex
		var failure error
		for _, key := range keys {
			scanners.Go(func() error {
				return scanNotes(ctx, l.space, func(fields []tuple.Field) {
					visiting.Lock()
					defer visiting.Unlock()
					if failure == nil && wanted[string(fields[2].Data)] {
						failure = visit(fields[3].Data)
					}
				}, rowsTag, l.name, key, tuple.Bytes)
			})
		}
		err := scanners.Wait()
		return cmp.Or(err, failure)
	}
	return stream
}

// newRowsOf returns the rows of some files that no plan had.
func newRowsOf(files ...*file) rowStream {
	stream := rowStream{each: func(visit func(packed []byte) error) error {
		for _, f := range files {
			if err := cmp.Or(f.past.newRows.each(visit), f.past.otherRows.each(visit)); err != nil {
				return err
			}
		}
		return nil
	}}
	for _, f := range files {
		stream.count += f.past.newRows.count() + f.past.otherRows.count()
	}
	return stream
}

// checkOverlaps applies the rule to the files that have new plans. Usually one comparison of them all finds no row.
func (l *load) checkOverlaps(ctx context.Context, files []*file) error {
	if l.Again {
		return nil
	}
	var rivalled []*file
	rivals := map[*plan]bool{}
	for _, f := range files {
		own := f.past.rivals(l.run)
		if len(own) > 0 {
			if err := l.readOtherwise(ctx, f); err != nil {
				return f.fault(err)
			}
			rivalled = append(rivalled, f)
		}
		for _, p := range own {
			rivals[p] = true
		}
	}
	suspects, err := sharedRows(newRowsOf(rivalled...), l.rowsOf(ctx, slices.Collect(maps.Keys(rivals))...))
	for i := 0; err == nil && i < len(rivalled); i++ {
		err = rivalled[i].fault(l.checkSuspects(ctx, rivalled[i], suspects))
	}
	if err != nil {
		return err
	}
	known := l.ledger.knowledge()
	for _, f := range files {
		f.past.wasCleared = known
	}
	return nil
}

// checkSuspects refuses a file if one of the suspects breaks the rule for it.
func (l *load) checkSuspects(ctx context.Context, f *file, suspects rowSet) error {
	own, err := suspects.filter(newRowsOf(f), true)
	if err != nil || len(own) == 0 {
		return err
	}
	if own, err = own.filter(l.rowsOf(ctx, f.past.prefixes()...), false); err != nil {
		return err
	}
	for _, old := range f.past.rivals(l.run) {
		if twice, err := own.filter(l.rowsOf(ctx, old), true); err != nil || len(twice) > 0 {
			return cmp.Or(err, errLoadedTwice("an earlier version of it", old.Rows))
		}
	}
	return nil
}

// rivals returns the namesakes that the file's new rows have yet to be compared with. Those of run are the command's own.
func (h *history) rivals(run string) (rivals []*plan) {
	namesakes := h.namesakes(h.wasCleared)
	for p := range namesakes {
		if p.Run != run && h.starts[p.ID] == 0 && !h.belongsToAnother(p, namesakes) && bytes.Equal(p.Pattern, h.pattern) {
			rivals = append(rivals, p)
		}
	}
	slices.SortFunc(rivals, comparePlans)
	return rivals
}

// namesakes returns the plans that were made for the file's name, unless skip has them, and those that they extend.
// They map to whether that was in the file's own folder.
func (h *history) namesakes(skip func(*plan) bool) map[*plan]bool {
	namesakes := map[*plan]bool{}
	for _, p := range h.sorted {
		if p.File != h.file && p.File != h.pipeFile && p.Pipe != h.file || skip != nil && skip(p) {
			continue
		}
		for isHere := h.folder != 0 && p.Folder == h.folder; p != nil; p = h.plans[p.Base] {
			if wasHere, seen := namesakes[p]; seen && (wasHere || !isHere) {
				break
			}
			namesakes[p] = isHere
		}
	}
	return namesakes
}

// belongsToAnother reports whether a plan is that of another file of the command, which starts with its rows.
// A copy proves nothing about a namesake, unless it has the same name and lies in the plan's folder, and this file does not.
func (h *history) belongsToAnother(p *plan, namesakes map[*plan]bool) bool {
	if isHere, isNamesake := namesakes[p]; isNamesake {
		return !isHere && h.owners[p.ID][h.file]
	}
	return h.owners[p.ID] != nil
}
