package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A search that no index helps begins on the loop. If matches prove rare, it goes on by sifting: several
// cores read the bag, and return the matches themselves, so that no block enters the cache.
//
// Sealed stretches never gain a tuple, so what a round of sifting found includes every match that its
// stretch will ever hold. The loop only has to check that each is still there.

const (
	// denseGap is the most tuples between matches at which scanning on the loop is the better way.
	denseGap = 32
	// siftedMatchCost is the budget for a match that sifting found. A take must still read its block.
	siftedMatchCost = 8
	// siftGrowth is how much wider a round may be than the last, so that an early match ends a search cheaply.
	siftGrowth = 4
	// piecesPerCore keeps the cores from idling while a round's slowest piece ends.
	piecesPerCore = 4
	// Each round waits for a turn of the loop, which on a busy node can take longer than the reading.
	// So pieces grow, up to mostSiftScale times, for as long as a round takes less than usualRound.
	usualRound, mostSiftScale = 200 * time.Millisecond, 64
)

// sifting is a Reader's state for searches by values or ranges.
type sifting struct {
	bag BagKey
	// waste is how many tuples have been passed, less denseGap for each match. Large ones count for more.
	waste int
	// The next round has this many pieces, which each read this many sequence numbers.
	pieces int
	width  uint64
	// scale multiplies the limits on a piece.
	scale int
	last  *sifted

	hasAwaitedBuild bool
	// places is what remains of the last window of an index, and pagedRun the run whose pages were waited for.
	places   *candidates
	pagedRun uint64
	// The blocks of so many candidates were fetched last, up to fetchedEnd.
	fetchCount int
	fetchedEnd uint64
}

// sifted is what one round found.
type sifted struct {
	stretch
	pattern *tuple.Pattern
	matches []siftedMatch
	// The disk was read as this bag had it after so many saves.
	bag   *bag
	saves uint64
	// isRepeat says that a checkpoint had outdated the round before it, and that this one has not been of use while current.
	isRepeat bool
}

type siftedMatch struct {
	seq   uint64
	tuple []byte
}

// wouldSift reports whether other cores should read on for f. A small bag soon has an index of a pattern's values instead.
func (f *search) wouldSift(s *sifting) bool {
	b := f.bag
	shortScan := b.shard().engine.tuning.shortScan
	return f.reader != nil && s.waste > int(shortScan/2) && f.next+shortScan/b.scanCost() < b.sealedEnd() && (f.pattern.Bound <= 1 || !b.isSmall())
}

// serves reports whether f can go on from these findings, which may be nil. After a checkpoint each
// match would have to be fetched, so the round is repeated instead, but not twice without progress.
func (found *sifted) serves(f *search) bool {
	return found != nil && found.from <= f.next && f.next < found.end && f.pattern.Narrows(found.pattern) &&
		(found.isCurrent(f.bag) || found.isRepeat)
}

// isCurrent reports whether memory still has every change that the round did not see on disk.
func (found *sifted) isCurrent(b *bag) bool { return found.bag == b && found.saves == b.saves }

// visitSifted takes f to the end of the last round, unless it is over first.
func (f *search) visitSifted(s *sifting, visit visitor) {
	found := s.last
	found.isRepeat = found.isRepeat && !found.isCurrent(f.bag)
	first, _ := slices.BinarySearchFunc(found.matches, f.next, func(m siftedMatch, seq uint64) int { return int(m.seq - seq) })
	for _, m := range found.matches[first:] {
		if f.over() {
			return
		}
		s.waste += int((m.seq - f.next) * f.bag.scanCost())
		f.skipTo(m.seq)
		f.budget--
		if f.pattern.InRanges(m.tuple) && f.isStillThere(found, m.seq) {
			f.budget -= siftedMatchCost
			f.declined, s.waste = !visit(m.seq, m.tuple), max(s.waste-denseGap*int(f.bag.scanCost()), 0)
		} else if f.reader.Waiting() {
			return
		}
		f.skipTo(m.seq + 1)
	}
	if !f.declined {
		s.waste, s.last = s.waste+int(found.end-f.next), nil
		f.skipTo(found.end)
	}
}

// isStillThere also reports false if the reader must wait.
func (f *search) isStillThere(found *sifted, seq uint64) bool {
	if b := f.bag; b.inMemory(seq) {
		_, isLive := b.blocks[b.position(seq)].liveSlot(seq) // a seek could set off reading ahead
		return isLive
	}
	return found.isCurrent(f.bag) || f.tupleAt(seq) != nil
}

// sift makes the reader wait for a round that begins at f.next.
func (f *search) sift() {
	b, r, s := f.bag, f.reader, &f.reader.sifting
	if r.givesUp() {
		return
	}
	if s.pieces == 0 {
		s.pieces, s.width, s.scale = 1, 2*b.shard().engine.tuning.shortScan+1, 1
	}
	found := &sifted{stretch: stretch{f.next, f.next}, pattern: f.pattern, bag: b, saves: b.saves}
	found.isRepeat = s.last != nil && !s.last.isCurrent(b)
	e, pieces := b.shard().engine, b.planRound(f.pattern, f.next, s)
	r.pause(b.key, 0)
	began := e.env.Now()
	e.siftRound(pieces, s.width, func() {
		s.endRound(found, pieces, e.env.Now()-began)
		r.resume()
	})
}

// planRound shares out the sealed blocks from seq on. There is at least one piece.
func (b *bag) planRound(p *tuple.Pattern, seq uint64, s *sifting) (pieces []*siftPiece) {
	for limit := b.sealedEnd(); len(pieces) < s.pieces && seq < limit; {
		next := stretch{seq, min(seq+s.width, limit)}
		room := s.scale * siftRoom(&b.shard().engine.tuning)
		pieces, seq = append(pieces, &siftPiece{blocks: b.newSkim(next), planned: next, pattern: p, room: room, keptCost: s.scale * keptByteCost}), next.end
	}
	return pieces
}

// endRound keeps the matches up to where the first piece stopped short, and sizes the next round.
func (s *sifting) endRound(found *sifted, pieces []*siftPiece, took time.Duration) {
	b, whole, fullest := found.bag, true, 0
	for _, p := range pieces {
		if b.place != nil {
			b.noteWaste(p.pattern, p.waste, p.planned.from)
		}
		if !whole {
			continue
		}
		found.matches, found.end = append(found.matches, p.matches...), p.blocks.from
		whole, fullest = p.used < p.room, max(fullest, p.used)
		if !whole {
			s.pieces, s.width = max(s.pieces/2, 1), max((p.blocks.from-p.planned.from)/2, 1)
		}
	}
	if t := &b.shard().engine.tuning; whole {
		if s.pieces >= piecesPerCore*t.indexCores {
			fitting := time.Duration(s.scale) * usualRound / max(took, usualRound/siftGrowth)
			s.scale = min(max(int(fitting), 1), mostSiftScale)
		}
		s.pieces = min(siftGrowth*s.pieces, piecesPerCore*t.indexCores)
		if siftGrowth*fullest < s.scale*siftRoom(t) {
			s.width *= siftGrowth
		}
		s.width = min(s.width, uint64(s.scale*t.segmentTuples))
	}
	s.last = found
}

// sifts are the shares of rounds that run, and those that wait for a core.
type sifts struct {
	running int
	queue   []siftShare
}

// siftShare is one core's part of a round. It reads up to about so many sequence numbers.
type siftShare struct {
	work    func(*view) error
	done    func()
	numbers uint64
}

// siftedTogether sequence numbers take a core a few milliseconds.
const siftedTogether = 1 << 17

// siftRound reads pieces in order on several cores, which go from one to the next without waiting for the loop.
// Once a piece has stopped short no other begins, since its matches would be thrown away.
func (e *Engine) siftRound(pieces []*siftPiece, width uint64, done func()) {
	var begun atomic.Int64
	work := func(v *view) error {
		for i := begun.Add(1); i <= int64(len(pieces)); i = begun.Add(1) {
			p := pieces[i-1]
			if err := p.run(v); err != nil {
				return err
			}
			if p.used >= p.room {
				begun.Store(int64(len(pieces)))
			}
		}
		return nil
	}
	running := min(len(pieces), e.tuning.indexCores)
	share := siftShare{work: work, numbers: width * uint64(len(pieces)/running), done: func() {
		if running--; running == 0 {
			done()
		}
	}}
	for range running {
		e.sifts.queue = append(e.sifts.queue, share)
		e.startSifts()
	}
}

// startSifts gives each free core the next share, and further ones while they are small. A core is free again only
// in the loop's next turn, so with one share at a time, a busy node would sift a few of its shards in each turn.
func (e *Engine) startSifts() {
	for q := &e.sifts; q.running < e.tuning.indexCores && len(q.queue) > 0; {
		var shares []siftShare
		for numbers := uint64(0); numbers < siftedTogether && len(q.queue) > 0; q.queue = q.queue[1:] {
			shares, numbers = append(shares, q.queue[0]), numbers+q.queue[0].numbers
			q.queue[0] = siftShare{}
		}
		q.running++
		e.readOffLoop(func(v *view) (err error) {
			for i := 0; i < len(shares) && err == nil; i++ {
				err = shares[i].work(v)
			}
			return err
		}, func() {
			q.running--
			e.startSifts()
			for _, share := range shares {
				share.done()
			}
		})
	}
}
