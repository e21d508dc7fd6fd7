package store

import (
	"slices"
	"sort"
)

// Other cores build a large bag's index in rounds, and all the tops that need it wait for the same round. Any other
// search waits for one round at most, since a whole build may have to wait for the disk and for other indexes.
// The loop itself indexes only the last few tuples, when a search comes to them.

// maxIndexCores is about as many builders as one writer of runs keeps up with.
const leastIndexCores, maxIndexCores = 2, 16

// largeIndex is an index with the contents that it had when it was listed.
type largeIndex struct {
	*index
	of *contents
}

func (l largeIndex) isCurrent() bool { return l.contents == l.of }

// tendIndexes starts the work off the loop that large indexes need. Only at a tick does it extend those that no search waits for.
func (e *Engine) tendIndexes(isTick bool) {
	var ready []*Reader
	e.largeIndexes = slices.DeleteFunc(e.largeIndexes, func(x largeIndex) bool {
		if !x.isCurrent() {
			ready, x.of.waiting = append(ready, x.of.waiting...), nil
		}
		return !x.isCurrent()
	})
	e.limitIndexMemory()
	// The first place moves round, so that a long build starves no other.
	e.buildTurn++
	for _, isAwaited := range [...]bool{true, false} {
		for i := range e.largeIndexes {
			x := e.largeIndexes[(e.buildTurn+i)%len(e.largeIndexes)]
			if isAwaited != (len(x.waiting) > 0) {
				continue
			}
			x.save(false)
			if isAwaited || isTick || x.isSearched && !x.hasCaughtUp() {
				x.extend()
			}
			if isTick && x.hasCaughtUp() {
				x.mergeOffLoop()
			}
			if isTick {
				x.countHeldTick()
			}
			if !x.willGrow() {
				ready, x.waiting = append(ready, x.waiting...), nil
			}
		}
	}
	resumeAll(&ready)
}

// lag is the sealed stretch that x does not cover, in tuples of the usual size.
func (x *index) lag() uint64 {
	b := x.bag
	return (max(b.sealedEnd(), x.covered) - x.covered) * b.scanCost()
}

// hasCaughtUp reports whether at most a short round is left to build.
func (x *index) hasCaughtUp() bool { return x.lag() <= uint64(x.engine().tuning.segmentTuples) }

// countHeldTick counts the time for which tops wait for the disk's other writes, until the index has caught up.
func (x *index) countHeldTick() {
	if x.hasCaughtUp() && len(x.waiting) == 0 {
		x.heldTicks = 0
	} else if len(x.waiting) > 0 && !x.building && !x.engine().hasRoomToIndex() {
		x.heldTicks++
	}
}

// ticksToRead is about how long a top takes to read the whole bag, at one read-ahead in each tick.
func (x *index) ticksToRead() uint64 {
	const mostTuples = 1 << 13
	t := &x.engine().tuning
	return x.bag.weight() / uint64(min(t.readAheadBlocks*t.blockTuples, mostTuples))
}

// willGrow reports whether a round is under way, or waits only for other work to end. Writes may queue behind
// checkpoints and snapshots for seconds, so they are worth waiting for only half as long as reading the bag would take.
func (x *index) willGrow() bool {
	e := x.engine()
	if !e.hasRoomToIndex() {
		return x.building || e.indexWrites > 0 && x.heldTicks <= x.ticksToRead()/2
	}
	return x.building || e.indexBuilds > 0 && x.lag() > 0
}

// await makes r wait for the next round, if there is going to be one.
func (x *index) await(r *Reader) {
	if !x.isLarge {
		return
	}
	if x.extend(); x.willGrow() && !r.givesUp() {
		r.pause(x.bag.key, 0)
		x.waiting = append(x.waiting, r)
	}
}

// pieceTuples is about how many tuples one core indexes in a round. No digest spares an order the reading of large ones.
func (x *index) pieceTuples() int {
	const largeTuples = 1 << 13
	t := &x.engine().tuning
	tuples := t.segmentTuples
	if x.built() && x.isSearched { // Searches wait for one round after another, so those grow with the index, within the budget.
		const mostGrowth = 8
		tuples = max(tuples, min(int(4*x.entries), mostGrowth*tuples, int(t.indexBytes/entryBytes)/t.indexCores))
	}
	if x.fields.isOrdered() && x.bag.digested {
		return min(tuples, largeTuples)
	}
	return tuples
}

// extend starts a round, with a piece for each free core, unless one is under way.
func (x *index) extend() {
	b, c, e := x.bag, x.contents, x.engine()
	cores := e.tuning.indexCores - e.indexBuilds
	if c.building || cores <= 0 || x.lag() == 0 || !e.hasRoomToIndex() {
		return
	}
	if !c.isSearched {
		cores = 1
	}
	var round []*roundPiece
	for from := c.covered; len(round) < cores && from < b.sealedEnd(); from = round[len(round)-1].blocks.end {
		round = append(round, x.newRoundPiece(from))
	}
	c.building, e.indexBuilds = true, e.indexBuilds+len(round)
	running := len(round)
	for _, p := range round {
		e.readOffLoop(p.build, func() {
			e.indexBuilds--
			if running--; running > 0 {
				return
			}
			if c.building = false; x.contents == c {
				x.endRound(round)
			}
			ready := c.waiting
			c.waiting = nil
			e.tendIndexes(false)
			resumeAll(&ready)
		})
	}
}

// roundPiece is a piece that is built off the loop.
type roundPiece struct {
	piece
	blocks   skim
	pageSize int
	capture  uint64
	built    *run
}

func (x *index) newRoundPiece(from uint64) *roundPiece {
	b := x.bag
	p := &roundPiece{piece: piece{fields: x.fields, from: from, room: 2 * x.pieceTuples(), hasher: new(hasher)}, pageSize: x.engine().tuning.pageEntries}
	// A run that is read from the disk alone may be stored at once.
	limit := b.durableEnd
	if from >= limit {
		limit, p.capture = b.sealedEnd(), b.shard().captures+1
	}
	p.blocks = b.newSkim(stretch{from, min(from+x.stride, limit)})
	return p
}

func (p *roundPiece) build(v *view) error {
	p.entries = make([]entry, 0, min(p.blocks.end-p.from, uint64(p.room/2)))
	err := p.read(v, &p.blocks)
	p.built = p.finish(p.blocks.from, p.pageSize)
	p.built.capture = p.capture
	return err
}

// endRound takes the runs up to the first hole, and sizes the next round's pieces. A search may have passed them meanwhile.
func (x *index) endRound(round []*roundPiece) {
	fullest := 0
	for _, p := range round {
		if p.from != x.covered {
			return
		}
		x.addRun(p.built)
		if fullest = max(fullest, p.tuples); p.built.end < p.blocks.end {
			x.stride = max((p.built.end-p.from)/2, 1)
			return
		}
	}
	if first := round[0].built; 2*fullest <= x.pieceTuples() && first.end-first.from == x.stride {
		x.stride = min(x.stride*uint64(min(x.pieceTuples()/max(fullest, 1), 4)), widestRun)
	}
}

// freshTuples is how many of the newest tuples a search scans before it would rather index them.
const freshTuples = 32

// catchUpCost is the budget that indexing one tuple uses up.
const catchUpCost = 3

// catchesUpOnLoop reports whether a search should index the rest of the bag itself. One that cannot wait does so for any small bag.
func (x *index) catchesUpOnLoop(r *Reader) bool {
	b, e := x.bag, x.engine()
	left := b.tail - min(max(x.covered, b.head), b.tail)
	switch {
	case left < min(freshTuples, e.tuning.loopTuples):
		return false
	case b.isSmall() && r == nil:
		return true
	}
	isShort := min(left, b.live)*b.scanCost() <= e.tuning.loopTuples || x.lag() <= e.tuning.loopTuples
	return isShort && !x.building && (!x.isLarge || e.hasRoomToIndex())
}

// catchUp indexes new tuples, a block at a time, with up to half of f's budget.
func (x *index) catchUp(f *search) {
	b, e, floor := x.bag, x.engine(), f.budget/2
	p := piece{fields: x.fields, from: x.covered, hasher: &e.hasher}
	limit := min(b.tail, x.covered+widestRun)
	seq := min(max(x.covered, b.head), limit)
	for seq < limit {
		blk := f.seek(seq)
		if blk == nil {
			if !f.reader.Waiting() {
				seq = limit
			}
			break
		}
		before, part := len(p.entries), stretch{seq, min(blk.end, limit)}
		p.add(&blk.packed, blk.removed, part)
		if seq, f.budget = part.end, f.budget-1-catchUpCost*(len(p.entries)-before); f.budget <= floor {
			break
		}
	}
	if seq > x.covered {
		r := p.finish(seq, e.tuning.pageEntries)
		r.capture = b.shard().captures + 1
		x.addRun(r)
		if runs := x.similarRuns(2 * int(e.tuning.loopTuples)); runs != nil {
			x.replace(runs, x.newMerge(runs, true).result())
		}
	}
}

func (x *index) addRun(r *run) {
	e := x.engine()
	e.runSerial++
	r.serial, x.runs, x.covered = e.runSerial, append(x.runs, r), r.end
	x.account()
}

// replace puts a run in the place of those that it was merged from.
func (x *index) replace(old []*run, merged *run) {
	e, first := x.engine(), slices.Index(x.runs, old[0])
	e.runSerial++
	merged.serial, x.runs = e.runSerial, slices.Replace(x.runs, first, first+len(old), merged)
	x.account()
}

// place returns that of the first run that ends after seq.
func (x *index) place(seq uint64) int {
	return sort.Search(len(x.runs), func(i int) bool { return x.runs[i].end > seq })
}

// mergeRatio is how much larger than the later runs one may be, and still be merged with them. So an
// index has few runs, and each entry is merged only a few times.
const mergeRatio = 4

// similarRuns returns the last runs in memory that are worth merging into one of at most so many entries, or nil.
func (x *index) similarRuns(most int) []*run {
	for stop := len(x.runs); stop > x.stored+1; stop-- {
		if first := x.firstSimilar(x.stored, stop-1, stop, most); first < stop-1 && !x.runs[stop-1].isBusy {
			return slices.Clone(x.runs[first:stop])
		}
	}
	return nil
}

// firstSimilar widens runs[first:stop] by the earlier ones that are not much larger, at most back to floor.
func (x *index) firstSimilar(floor, first, stop, most int) int {
	count := 0
	for _, r := range x.runs[first:stop] {
		count += r.count
	}
	for ; first > floor; first-- {
		r := x.runs[first-1]
		if r.isBusy || r.count > mergeRatio*max(count, 1) || count+r.count > most || x.runs[stop-1].end-r.from > widestRun {
			break
		}
		count += r.count
	}
	return first
}

func setBusy(runs []*run, isBusy bool) {
	for _, r := range runs {
		r.isBusy = isBusy
	}
}

func (x *index) mergeOffLoop() {
	c, e := x.contents, x.engine()
	if c.merging || e.indexBuilds >= e.tuning.indexCores {
		return
	}
	runs := x.similarRuns(e.tuning.runEntries)
	if runs == nil {
		return
	}
	m := x.newMerge(runs, true)
	var merged *run
	setBusy(runs, true)
	c.merging, e.indexBuilds = true, e.indexBuilds+1
	e.env.Go(func() { merged = m.result() }, func() {
		c.merging, e.indexBuilds = false, e.indexBuilds-1
		if e.closed || e.Err() != nil {
			return
		}
		if x.contents == c {
			x.replace(runs, merged)
		}
		e.tendIndexes(false)
	})
}
