package store

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A search goes through its bag in order. At each place it takes the window of the index that names the fewest tuples,
// sorts those candidates by number, and checks each. Where no index helps, it scans or sifts.

const (
	// A window of up to leastPages is used at once, and one of up to mostPages after scanning has cost as much as it would.
	leastPages, mostPages = 4, 32
	// fencesPerCost fences, or entriesPerCost entries, can be passed for one unit of budget.
	fencesPerCost, entriesPerCost = 4, 4
	// candidateCost is how many times dearer a candidate is than a tuple in a scan.
	candidateCost = 4
	// Each wait costs a turn of the loop, so a search soon fetches many blocks at a time.
	fetchGrowth = 8
)

// candidate is an entry, and its place in its run.
type candidate struct {
	entry
	place int
}

// candidates are the entries of one window, in order of offset.
type candidates struct {
	stretch
	index *index
	keys  tuple.Interval
	// The run has this serial, and begins at base.
	serial, base uint64
	list         []candidate
}

// runSelective is the search for a pattern with a value or a range after its first field.
func (f *search) runSelective(visit visitor) {
	b, start, s := f.bag, f.next, new(sifting)
	if f.reader != nil {
		s = &f.reader.sifting
	}
	if s.bag != b.key {
		*s = sifting{bag: b.key}
	}
	var scratch [2 * indexesPerBag]keysIn
	helpers := f.helpers(scratch[:0])
	for f.next < b.tail && !f.over() {
		missed, matched := f.missed, f.matched
		switch {
		case s.last.serves(f):
			f.visitSifted(s, visit)
		case s.places.serves(f, helpers):
			f.visitCandidates(s, s.places, visit)
		default:
			f.step(s, helpers, visit)
		}
		s.waste += (int(f.missed-missed) - denseGap*int(f.matched-matched)) * int(b.scanCost())
		s.waste = min(max(s.waste, 0), 4*int(b.shard().engine.tuning.shortScan)+1)
		if f.wouldSift(s) && f.barren > 0 { // An index that is earned by now spares the sifting.
			b.noteWaste(f.pattern, f.waste, start)
			f.waste, helpers = waste{}, f.helpers(helpers[:0])
		}
	}
	if f.next >= b.tail {
		*s = sifting{}
	}
	b.noteWaste(f.pattern, f.waste, start)
}

// keysIn is what a pattern's matches have as keys in one index.
type keysIn struct {
	*index
	keys tuple.Interval
}

// helpers appends the indexes that are of use to the pattern. One of all its values makes those of fewer needless.
func (f *search) helpers(dst []keysIn) []keysIn {
	own := f.bag.index(indexed(f.pattern.Bound &^ 1))
	for _, x := range f.bag.indexes {
		if x.outgrown() {
			x.clear()
		}
	}
	hasOwn := own.built() && own.lag() <= own.engine().tuning.loopTuples
	for _, x := range f.bag.indexes {
		if !x.built() || hasOwn && x != own && uint64(x.fields)&^1&^f.pattern.Bound == 0 {
			continue
		}
		if keys, ok := x.keysFor(f.pattern); ok {
			x.noteSearch()
			dst = append(dst, keysIn{x, keys})
		}
	}
	return dst
}

// step takes f through one window or a short scan, or has its reader wait.
func (f *search) step(s *sifting, helpers []keysIn, visit visitor) {
	t := &f.bag.shard().engine.tuning
	s.places = nil
	var best window
	var chosen *index
	end := min(f.bag.tail, f.next+t.shortScan/2/f.bag.scanCost()+1)
	for _, x := range helpers {
		if f.next < x.start {
			end = min(end, x.start)
			continue
		}
		if f.next >= x.covered && x.catchesUpOnLoop(f.reader) {
			if x.catchUp(f); f.reader.Waiting() {
				return
			}
		}
		if f.next >= x.covered {
			continue
		}
		at := x.place(f.next)
		if x.runs[at].filter.rulesOut(x.keys.Low) {
			for at+1 < len(x.runs) && x.runs[at+1].filter.rulesOut(x.keys.Low) {
				at, f.budget = at+1, f.budget-1
			}
			f.skipTo(x.runs[at].end)
			return
		}
		w := x.runs[at].window(x.keys, f.next)
		f.budget -= 1 + (w.stop-w.first)/fencesPerCost
		if w.from > f.next {
			f.skipTo(w.from)
			return
		}
		isAffordable := w.needed <= min(leastPages+s.waste*entriesPerCost/w.run.pageSize, mostPages)
		if isAffordable && (chosen == nil || w.density() < best.density()) {
			best, chosen = w, x.index
		}
	}
	switch {
	case chosen != nil && !f.wouldSift(s) && best.density() >= 1: // Its pages would rule out nothing, and a scan reads ahead.
		f.scan(min(best.end, f.bag.tail), visit)
	case chosen != nil && (!f.wouldSift(s) || best.density()*denseGap < 1):
		f.useWindow(s, chosen, &best, visit)
	case f.awaitsBuild(s, helpers):
	case f.wouldSift(s):
		f.sift()
	default:
		f.scan(end, visit)
	}
}

// awaitsBuild makes the reader wait for one round of a build, which may spare it all the reading.
// After that the search reads on by itself, until the index overtakes it.
func (f *search) awaitsBuild(s *sifting, helpers []keysIn) bool {
	b := f.bag
	t := &b.shard().engine.tuning
	if f.reader == nil || s.hasAwaitedBuild || (max(b.sealedEnd(), f.next)-f.next)*b.scanCost() <= t.shortScan {
		return false
	}
	for _, x := range helpers {
		if f.reader.Waiting() || !x.isLarge || f.next < x.covered || f.next >= x.covered+4*x.stride*uint64(t.indexCores) {
			continue
		}
		if x.extend(); x.building {
			x.await(f.reader)
		}
	}
	s.hasAwaitedBuild = f.reader.Waiting()
	return s.hasAwaitedBuild
}

// useWindow visits a window's candidates, and leaves with the reader those that it has not come to.
func (f *search) useWindow(s *sifting, x *index, w *window, visit visitor) {
	if !f.hasPages(s, x, w) {
		return
	}
	e, r := x.engine(), w.run
	c := candidates{stretch: w.stretch, index: x, keys: w.keys, serial: r.serial, base: r.from, list: e.spareCandidates[:0]}
	e.spareCandidates = nil // A visitor may search too.
	for p := w.first; p < w.stop; p++ {
		if !w.needs(p) {
			continue
		}
		page := r.page(p)
		first, stop := within(page, w.keys)
		f.budget -= (stop - first) / entriesPerCost
		for i := first; i < stop; i++ {
			found := candidate{page[i], p*r.pageSize + i}
			if at := c.stretchOf(found); at.end > w.from && at.from < w.end && !r.dead.has(found.place) {
				c.list = append(c.list, found)
			}
		}
	}
	if w.keys.Low != w.keys.High {
		slices.SortFunc(c.list, func(a, b candidate) int { return cmp.Compare(a.offset, b.offset) })
	}
	spare := c.list
	f.visitCandidates(s, &c, visit)
	if f.reader != nil && !f.reader.neverWaits && len(c.list) > 0 {
		kept := c
		kept.list = slices.Clone(c.list)
		s.places = &kept
	}
	e.spareCandidates = spare
}

func (c *candidates) stretchOf(one candidate) stretch {
	return stretch{c.base + uint64(one.offset), c.base + uint64(one.offset+one.span)}
}

// serves reports whether f can go on from these candidates, which may be nil. If so, it narrows their keys to those that f wants.
func (c *candidates) serves(f *search, helpers []keysIn) bool {
	if c == nil || f.next < c.from || f.next >= c.end {
		return false
	}
	for _, x := range helpers {
		if x.index == c.index && x.keys.Intersect(c.keys) == x.keys {
			c.keys = x.keys
			return true
		}
	}
	return false
}

// visitCandidates takes f to the end of c, unless it is over first. It leaves in c what remains.
func (f *search) visitCandidates(s *sifting, c *candidates, visit visitor) {
	b, x := f.bag, c.index
	var r *run
	if i := x.place(c.base); i < len(x.runs) && x.runs[i].serial == c.serial {
		r = x.runs[i]
	}
	for ; len(c.list) > 0; c.list, c.from = c.list[1:], f.next {
		one := c.list[0]
		at := c.stretchOf(one)
		if at.end <= f.next || !c.keys.Has(one.key) {
			continue
		}
		if f.over() {
			return
		}
		f.skipTo(min(at.from, b.tail))
		isWhole, missed, matched := f.next == at.from, f.missed, f.matched
		f.budget -= candidateCost
		for f.next < min(at.end, b.tail) {
			if f.over() && f.next > at.from || !f.visitInBlock(s, c, at.end, visit) {
				return
			}
		}
		f.barren += (candidateCost - 1) * min(f.missed-missed, 1)
		if isWhole && r != nil && f.missed == missed && f.matched == matched {
			r.dead.set(one.place, one.place+1)
		}
	}
	if !f.declined {
		f.skipTo(min(c.end, b.tail))
	}
}

// visitInBlock examines the tuples of one block from f.next up to end, and reports false if the reader has to wait.
func (f *search) visitInBlock(s *sifting, c *candidates, end uint64, visit visitor) bool {
	b := f.bag
	var blk *block
	if b.inMemory(f.next) { // A seek could set off reading ahead.
		blk = b.blocks[b.position(f.next)]
		blk.used = true
		if blk.isClosed() {
			b.openRows(blk)
			f.budget -= blk.slots()
		}
	} else if f.reader.mayRead(b, f.next) || !f.fetchCandidates(s, c) {
		blk = f.seek(f.next)
	}
	switch {
	case blk != nil:
		f.scanBlock(blk, min(end, blk.end), visit)
	case !f.reader.Waiting():
		f.skipTo(min(end, b.tail))
	}
	return !f.reader.Waiting()
}

// fetchCandidates makes the reader wait for the blocks of the next few candidates, unless the disk has none.
// They are more each time, unless the last ones have left the cache unread.
func (f *search) fetchCandidates(s *sifting, c *candidates) bool {
	b := f.bag
	if f.reader.givesUp() {
		return true
	}
	if f.next < s.fetchedEnd {
		s.fetchCount = max(s.fetchCount/2, 1)
	} else {
		s.fetchCount = min(fetchGrowth*max(s.fetchCount, 1), b.shard().engine.tuning.readAheadBlocks)
	}
	needs, count := Needs{shard: b.shard(), opensRows: true}, 0
	for _, one := range c.list {
		if at := c.stretchOf(one); c.keys.Has(one.key) && !b.inMemory(max(at.from, f.next)) {
			needs.Tuples(b.key, max(at.from, f.next), at.end)
			if s.fetchedEnd, count = at.end, count+1; count == s.fetchCount {
				break
			}
		}
	}
	if !needs.Fetch(f.reader.resume) {
		return false
	}
	f.reader.pause(b.key, f.next+1)
	return true
}

// pageOf names a page of a stored run.
type pageOf struct {
	run  *run
	page int
}

func (w *window) appendMissing(dst []pageOf) []pageOf {
	for p := w.first; p < w.stop && w.run.entries == nil; p++ {
		if w.needs(p) && w.run.page(p) == nil {
			dst = append(dst, pageOf{w.run, p})
		}
	}
	return dst
}

func (p pageOf) keep(entries []entry) {
	if p.run.pages == nil {
		p.run.pages = map[int][]entry{}
	}
	p.run.pages[p.page] = entries
}

// hasPages reports whether a window's pages are in memory, and otherwise makes the reader wait for them and for those
// of the next runs. The loop reads them itself if the reader has waited in vain, so that a small cache starves nobody.
func (f *search) hasPages(s *sifting, x *index, w *window) bool {
	missing, hasWaited := w.appendMissing(nil), s.pagedRun == w.run.serial
	if s.pagedRun = 0; len(missing) == 0 {
		return true
	}
	if x.fetchFilters(); f.reader != nil && f.reader.givesUp() {
		return false
	}
	e, prefix := x.engine(), x.diskKey(kindPage)
	if f.reader == nil || hasWaited {
		for _, p := range missing {
			entries, err := p.run.readPage(e.view, prefix, p.page)
			e.fail(err)
			p.keep(entries)
			f.budget -= coldReadCost
		}
		x.account()
		return true
	}
	for _, r := range x.runs[x.place(w.run.end):x.stored] {
		if later := r.window(w.keys, r.from); len(missing)+later.needed <= mostPages && !r.filter.rulesOut(w.keys.Low) {
			missing = later.appendMissing(missing)
		}
	}
	s.pagedRun = w.run.serial
	f.reader.await(e, f.bag.key, 0, x.readPages(missing, prefix))
	return false
}

// readPages returns the reading of some pages. It may come after their run has been replaced, so a failure is left for the loop to meet.
func (x *index) readPages(wanted []pageOf, prefix []byte) reading {
	return func(v *view) (func(), error) {
		found := make([][]entry, len(wanted))
		for i, p := range wanted {
			found[i], _ = p.run.readPage(v, prefix, p.page)
		}
		return func() {
			for i, p := range wanted {
				if found[i] != nil {
					p.keep(found[i])
				}
			}
			if x.built() {
				x.account()
			}
		}, nil
	}
}
