package store

import (
	"math"
	"sort"
	"unsafe"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// stretch is the sequence numbers in [from, end).
type stretch struct{ from, end uint64 }

// widestRun bounds a run's stretch, so that its offsets fit.
const widestRun = 1 << 31

// entry says that tuples with a key may be among span sequence numbers, which begin at offset from
// the start of its run. Neighbours with one key, such as the results of one job, share an entry.
type entry struct {
	key          tuple.Ordinal
	offset, span uint32
}

// fence describes a page of entries: their keys, and the offsets [low, end) that they name.
type fence struct {
	keys     tuple.Interval
	low, end uint32
}

const entryBytes, fenceBytes = int64(unsafe.Sizeof(entry{})), int64(unsafe.Sizeof(fence{}))

// run is the entries of one stretch of a bag, in order of key and then of offset. The stretch never
// gains a tuple, so the entries stay true. They never change, and may be read off the loop.
type run struct {
	stretch
	count, pageSize int
	fences          []fence
	// capture is the checkpoint of its shard from which on it is true of the disk.
	capture uint64
	// entries is nil once a stored run has left memory. Then pages has those that were read again.
	entries []entry
	// filter is nil in an order, and may leave memory too.
	filter filter

	// The rest belongs to the loop.
	pages map[int][]entry
	// dead marks the entries whose tuples a search has found to be gone.
	dead mask
	// serial names the run to readers, which must not keep it in memory.
	serial uint64
	// isBusy says that a merge or a write is about to replace it.
	isBusy bool
}

// newRun keeps entries, which are in order.
func newRun(fields indexed, of stretch, entries []entry, pageSize int) *run {
	r := &run{stretch: of, entries: entries, count: len(entries), pageSize: pageSize}
	if !fields.isOrdered() {
		r.filter = newFilter(entries)
	}
	r.fences = make([]fence, (r.count+pageSize-1)/pageSize)
	for p := range r.fences {
		page := r.page(p)
		f := fence{keys: tuple.Interval{Low: page[0].key, High: page[len(page)-1].key}, low: math.MaxUint32}
		for _, e := range page {
			f.low, f.end = min(f.low, e.offset), max(f.end, e.offset+e.span)
		}
		r.fences[p] = f
	}
	return r
}

// bounds returns the places in the run of a page's entries.
func (r *run) bounds(p int) (first, stop int) { return p * r.pageSize, min((p+1)*r.pageSize, r.count) }

// page returns nil if the page is only on disk.
func (r *run) page(p int) []entry {
	if r.entries == nil {
		return r.pages[p]
	}
	first, stop := r.bounds(p)
	return r.entries[first:stop]
}

// pagesOf returns the pages that may have some of these keys.
func (r *run) pagesOf(keys tuple.Interval) (first, stop int) {
	if keys.IsEmpty() {
		return 0, 0
	}
	first = sort.Search(len(r.fences), func(p int) bool { return r.fences[p].keys.High >= keys.Low })
	if first == len(r.fences) || r.fences[first].keys.Low > keys.High {
		return first, first
	}
	if r.fences[first].keys.High > keys.High {
		return first, first + 1
	}
	return first, sort.Search(len(r.fences), func(p int) bool { return r.fences[p].keys.Low > keys.High })
}

// within returns the places in a page of the entries with these keys.
func within(page []entry, keys tuple.Interval) (first, stop int) {
	first = sort.Search(len(page), func(i int) bool { return page[i].key >= keys.Low })
	for stop = first; stop < len(page) && page[stop].key <= keys.High; stop++ {
		if stop-first == 4 {
			return first, sort.Search(len(page), func(i int) bool { return page[i].key > keys.High })
		}
	}
	return first, stop
}

func (r *run) isDead(p int) bool {
	first, stop := r.bounds(p)
	return r.dead.next(first, stop, false) == stop
}

// window is the next stretch of a run in which some keys may occur. Few pages name a place in it if the
// keys are rare, or if they follow the order of the bag. It is empty if the keys do not occur again.
type window struct {
	stretch
	run  *run
	keys tuple.Interval
	// Of the pages in [first, stop), so many are needed.
	first, stop, needed int
}

// window begins at or after seq, which is in the run.
func (r *run) window(keys tuple.Interval, seq uint64) window {
	w := window{stretch: stretch{seq, r.end}, run: r, keys: keys}
	w.first, w.stop = r.pagesOf(keys)
	low, soonestEnd := r.end, r.end
	for p := w.first; p < w.stop; p++ {
		if w.needs(p) {
			low, soonestEnd = min(low, r.from+uint64(r.fences[p].low)), min(soonestEnd, r.from+uint64(r.fences[p].end))
		}
	}
	for p := w.first; p < w.stop; p++ {
		switch begins := r.from + uint64(r.fences[p].low); {
		case !w.needs(p):
		case begins >= soonestEnd:
			w.end = begins
		default:
			w.needed++
		}
	}
	w.from = max(seq, low)
	return w
}

// needs reports whether a page may name a place in the window.
func (w *window) needs(p int) bool {
	r := w.run
	return r.from+uint64(r.fences[p].end) > w.from && r.from+uint64(r.fences[p].low) < w.end && !r.isDead(p)
}

// density estimates the share of the window's numbers that the run names.
func (w *window) density() float64 {
	named := 0.0
	for p := w.first; p < w.stop; p++ {
		if !w.needs(p) {
			continue
		}
		f, entries := w.run.fences[p], 1
		if f.keys.Intersect(w.keys) == f.keys {
			entries = w.run.pageSize
		} else if page := w.run.page(p); page != nil {
			first, stop := within(page, w.keys)
			entries = stop - first
		}
		named += float64(entries) / float64(f.end-f.low)
	}
	return named
}
