package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"syscall"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

const (
	// savedTuplesPerEntry makes an index with few entries reach the disk too, so that a restart has little to index again.
	savedTuplesPerEntry = 32
	// mostIndexWrites keeps a checkpoint from waiting behind many.
	mostIndexWrites = 2
)

// runMark begins the record of a run. Release 0.5 reads it as an index of a bag that does not exist, and deletes the run.
const runMark = "\x00\x00\x00\xff\xff\xff\xff\xff\xff\xff\xff"

// indexKeyBytes is the size of what the keys of one index's runs begin with.
const indexKeyBytes = homeBytes + 3*8

func (x *index) diskKey(k kind, numbers ...uint64) []byte {
	return appendNumbers(x.bag.diskKey(k, uint64(x.fields)), numbers...)
}

// nextToSave returns where the runs end that are true of the disk and fit in one, and whether they are worth a write.
// Each write costs several syncs, so one that builders wait for takes more.
func (x *index) nextToSave() (stop int, isEnough bool) {
	e := x.engine()
	b, most, count := x.bag, e.tuning.runEntries, 0
	if !e.hasRoomToIndex() {
		most = max(most, int(min(e.tuning.indexBytes, int64(e.tuning.tableBytes))/entryBytes))
	}
	for stop = x.stored; stop < len(x.runs) && !isEnough; stop++ {
		r := x.runs[stop]
		width := r.end - x.runs[x.stored].from
		if r.isBusy || r.capture > b.shard().savedCapture && (b.dirty || b.pinned) || width > widestRun {
			return stop, width > widestRun
		}
		count += r.count
		isEnough = count >= most || !b.isSmall() && width*b.scanCost() >= savedTuplesPerEntry*uint64(most)
	}
	return stop, isEnough
}

// save writes the oldest runs in memory as one, and reports whether it has begun to. They must be true of the
// disk, so that a crash never leaves a stored run that misses a tuple. Stored runs that are no larger go into it too.
func (x *index) save(isUrgent bool) bool {
	c, e := x.contents, x.engine()
	if c.saving || e.indexWrites >= mostIndexWrites || e.ticks < c.retryAfter || e.room.short() {
		return false
	}
	stop, isEnough := x.nextToSave()
	if stop == c.stored || !isEnough && !isUrgent {
		return false
	}
	first := x.firstSimilar(0, c.stored, stop, e.tuning.runEntries)
	runs := slices.Clone(c.runs[first:stop])
	w := runWrite{merge: x.newMerge(runs, false), records: x.diskKey(kindIndex), pages: x.diskKey(kindPage), bag: x.bag.key}
	if first > 0 {
		w.keptEnd = runs[0].from
	}
	setBusy(runs, true)
	c.saving, c.written, e.indexWrites = true, true, e.indexWrites+1
	e.enqueue(write{
		start: func() func() error {
			if x.contents != c {
				return func() error { return nil }
			}
			return func() error { return w.apply(e) }
		},
		done: func(err error) {
			setBusy(runs, false)
			c.saving, e.indexWrites = false, e.indexWrites-1
			if err != nil {
				c.retryAfter = e.ticks + 10*upkeepTicks
			} else if x.contents == c {
				c.stored = first + 1
				x.replace(runs, w.merged)
			}
			e.tendIndexes(false)
		},
	})
	return true
}

// runWrite stores one run in the place of all that end after keptEnd, also those that an earlier index of its name has left.
type runWrite struct {
	*merge
	records, pages []byte // key prefixes
	bag            BagKey
	keptEnd        uint64
	merged         *run
}

// apply runs off the loop.
func (w *runWrite) apply(e *Engine) error {
	if e.disk.measureRoom().short() { // The indexes of a wide bag's parts may all have been queued while there was room for one.
		return syscall.ENOSPC
	}
	replaces, err := w.readInputs(e.disk)
	if err != nil {
		e.fail(err)
		return err
	}
	r, tables := w.result(), e.disk.newTables(&e.tuning)
	if replaces { // A deletion brings on a compaction.
		tables.add(w.replaced(w.records))
	}
	tables.add(edit{key: appendNumbers(slices.Clip(w.records), r.end), value: r.encode(w.bag)})
	tables.cut(w.pages)
	if replaces {
		tables.add(w.replaced(w.pages))
	}
	var value []byte
	for p := range r.fences {
		value = appendPage(value[:0], r.page(p))
		tables.add(edit{key: r.pageKey(w.pages, p), value: value})
	}
	if r.filter != nil {
		tables.add(edit{key: r.filterKey(w.pages), value: mask(r.filter).encode()})
	}
	w.merged = r
	return tables.ingest()
}

func (w *runWrite) replaced(prefix []byte) edit {
	return edit{key: appendNumbers(slices.Clip(prefix), w.keptEnd+1), end: prefixEnd(prefix)}
}

// readInputs also reports whether the disk has any run that the write replaces.
func (w *runWrite) readInputs(d *disk) (replaces bool, err error) {
	v := d.newView()
	defer v.close()
	for i := range w.inputs {
		r := &w.inputs[i]
		if r.entries != nil {
			continue
		}
		entries := make([]entry, 0, r.count)
		for p := range r.fences {
			page, err := r.readPage(v, w.pages, p)
			if err != nil {
				return false, err
			}
			entries = append(entries, page...)
		}
		r.entries = entries
	}
	old := w.replaced(w.records)
	err = v.scan(old.key, old.end, func(_, _ []byte) bool {
		replaces = true
		return false
	})
	return replaces, err
}

func (r *run) pageKey(prefix []byte, p int) []byte {
	return appendNumbers(slices.Clip(prefix), r.end, uint64(p))
}

func appendPage(dst []byte, page []entry) []byte {
	var last entry
	for _, e := range page {
		dst = binary.AppendUvarint(dst, uint64(e.key-last.key))
		dst = binary.AppendVarint(dst, (int64(e.offset)-int64(last.offset))<<1|int64(flagNumber(e.span > 1)))
		if last = e; e.span > 1 {
			dst = binary.AppendUvarint(dst, uint64(e.span))
		}
	}
	return dst
}

// readPage may run off the loop.
func (r *run) readPage(v *view, prefix []byte, p int) ([]entry, error) {
	value, _, err := v.get(r.pageKey(prefix, p))
	if err != nil {
		return nil, err
	}
	first, stop := r.bounds(p)
	d, page := decoder{rest: value}, make([]entry, stop-first)
	var last entry
	for i := range page {
		key, zigzag := d.number(), d.number()
		step := int64(zigzag>>1) ^ -int64(zigzag&1)
		if last = (entry{last.key + tuple.Ordinal(key), last.offset + uint32(step>>1), 1}); step&1 == 1 {
			last.span = uint32(d.number())
		}
		page[i] = last
	}
	if d.bad || len(d.rest) > 0 || last.key != r.fences[p].keys.High {
		return nil, damaged("a page of an index")
	}
	return page, nil
}

func (r *run) encode(k BagKey) []byte {
	value := appendVarints(appendSized([]byte(runMark), []byte(k)), r.from, uint64(r.count), uint64(r.pageSize))
	for _, f := range r.fences {
		value = appendVarints(value, uint64(f.keys.Low), uint64(f.keys.High-f.keys.Low), uint64(f.low), uint64(f.end))
	}
	return value
}

// decodeRun reads what follows runMark in the record of the run that ends at end.
func decodeRun(end uint64, value []byte) (BagKey, *run, error) {
	d := decoder{rest: value}
	k, from, count, pageSize := BagKey(d.bytes()), d.number(), d.number(), d.number()
	if d.bad || len(k) <= signatureStart || from >= end || count > math.MaxInt32 || pageSize == 0 || pageSize > math.MaxUint16 {
		return "", nil, damaged("an index's record")
	}
	r := &run{stretch: stretch{from, end}, count: int(count), pageSize: int(pageSize)}
	for first := 0; first < r.count && !d.bad; first += r.pageSize {
		low := tuple.Ordinal(d.number())
		r.fences = append(r.fences, fence{tuple.Interval{Low: low, High: low + tuple.Ordinal(d.number())}, uint32(d.number()), uint32(d.number())})
	}
	if d.bad {
		return "", nil, damaged("an index's record")
	}
	return k, r, nil
}

// deleteIndex deletes the index whose records have this prefix. If that fails, the
// index stays true of its bag until a retry.
func (e *Engine) deleteIndex(prefix []byte) {
	pages := append([]byte{byte(kindPage)}, prefix[1:]...)
	e.enqueueEdits([]edit{deletePrefix(prefix), deletePrefix(pages)}, func(err error) {
		if err != nil {
			e.undeleted = append(e.undeleted, prefix)
		}
	})
}

// retryDeletions skips an index whose name a new one has since taken on disk.
func (e *Engine) retryDeletions() {
	for _, prefix := range e.undeleted {
		taken := func(x largeIndex) bool {
			return x.isCurrent() && x.written && bytes.Equal(x.diskKey(kindIndex), prefix)
		}
		if !slices.ContainsFunc(e.largeIndexes, taken) {
			e.deleteIndex(prefix)
		}
	}
	e.undeleted = nil
}

// openIndexes takes up the indexes on disk, and deletes those that it cannot use.
func (s *Shard) openIndexes() {
	var deleted []byte
	all := s.home.key(kindIndex)
	s.engine.scan(all, prefixEnd(all), func(key, value []byte) bool {
		if len(key) < indexKeyBytes {
			s.engine.fail(damaged("an index's key"))
		} else if prefix := key[:indexKeyBytes]; !bytes.Equal(prefix, deleted) && !s.openRun(key, value) {
			deleted = slices.Clone(prefix)
			s.engine.deleteIndex(deleted)
		}
		return s.engine.Err() == nil
	})
}

// openRun reports false, and leaves the run's index with no stored run, if its bag is gone or its records do not join up.
func (s *Shard) openRun(key, value []byte) bool {
	id, fields := lastNumber(key[:indexKeyBytes-8]), indexed(lastNumber(key[:indexKeyBytes]))
	value, isRun := bytes.CutPrefix(value, []byte(runMark))
	if !isRun { // An index of release 0.5 is built again in the background.
		d := decoder{rest: value}
		if _, _, _ = d.number(), d.number(), d.number(); len(d.rest) > signatureStart {
			s.WantIndex(BagKey(d.rest), uint64(fields))
		}
		return false
	}
	k, r, err := decodeRun(lastNumber(key), value)
	if err != nil {
		s.engine.fail(err)
		return true
	}
	b := s.liveBag(k)
	if b == nil || b.id != id {
		return false
	}
	x := b.useIndex(fields)
	if !x.built() {
		x.begin(r.from)
	}
	if r.from != x.covered {
		b.dropIndex(x)
		return false
	}
	x.stored, x.written = x.stored+1, true
	x.addRun(r)
	x.noteSize()
	return true
}
