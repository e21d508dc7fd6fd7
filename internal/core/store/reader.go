package store

import (
	"math"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Reader searches a shard and never holds the loop for the disk. Where it would have
// to, it stops short and is Waiting. The same call, made again after that, gets further.
// The zero value is ready for use, and a Reader that has been used must not be copied.
type Reader struct {
	waiting bool
	then    func()

	// What was last waited for: a bag, and its blocks before `fetched`. If they have left
	// memory again, the next call reads them itself, so that a small cache starves nobody.
	bag     BagKey
	fetched uint64
	// lower is what was read together with the last bag.
	lower *lowerBags
	// walked is the bags that were last read ahead.
	walked  walk
	sifting sifting
	// hasAwaitedMarks says that CutBand has waited for pages, and makes do without any that have left memory again.
	hasAwaitedMarks bool
	// lacking is what the present call wants read, however small the bag's share of the cache. spanned is
	// the tuples that a large span had found when it last had to wait.
	lacking amount
	spanned int
	// scanning is set while a search goes through the blocks in order, and run is what it last had read by itself.
	scanning bool
	run      ownRun
	// readsAll is set during FindInOrder.
	readsAll bool
	// neverWaits is for MayMatch.
	neverWaits bool
}

type amount struct{ tuples, bytes int }

func (a *amount) subtract(tuples, bytes int) { a.tuples, a.bytes = a.tuples-tuples, a.bytes-bytes }

func (a *amount) remains() bool { return a.tuples > 0 && a.bytes > 0 }

func (r *Reader) stillLacking() amount {
	if r == nil {
		return amount{}
	}
	return r.lacking
}

// Waiting reports that the last call stopped short, and that it is too early for the next.
func (r *Reader) Waiting() bool { return r != nil && r.waiting }

// Then sets what to call, on the loop, when the present wait ends.
func (r *Reader) Then(resume func()) { r.then = resume }

// Bag is Shard.Bag. The result is void if r is Waiting.
func (r *Reader) Bag(s *Shard, k BagKey) BagInfo {
	if !r.hasBag(s, k) {
		return BagInfo{}
	}
	return s.Bag(k)
}

// Find is Shard.Find, but makes no progress if it has to wait first.
func (r *Reader) Find(s *Shard, k BagKey, p *tuple.Pattern, from uint64, budget *int, visit visitor) (next uint64, done bool) {
	if !r.hasBag(s, k) {
		return from, false
	}
	defer r.endCall()
	if b := s.liveBag(k); b != nil && (p.Selective() || r.readsAll) {
		// A scan uses its blocks at once, so it gets its whole window however many bags share the cache.
		r.lacking = amount{math.MaxInt, b.ahead.window * s.engine.tuning.blockBytes}
	}
	next, done = s.find(r, k, p, from, budget, visit)
	r.lacking = amount{}
	return next, done
}

// FindInOrder is Find for a caller that wants much of a bag. It reads ahead through all the blocks,
// since passing over a few would cost a wait for each of the others.
func (r *Reader) FindInOrder(s *Shard, k BagKey, p *tuple.Pattern, from uint64, budget *int, visit visitor) (next uint64, done bool) {
	r.readsAll = true
	defer func() { r.readsAll = false }()
	return r.Find(s, k, p, from, budget, visit)
}

// Span is Shard.Span. If it has to wait, the tuples are fewer, and none says nothing. A large span
// is empty for as long as each wait brings more of it: the disk is far quicker than another request.
func (r *Reader) Span(s *Shard, k BagKey, from uint64, maxCount, maxBytes int) (first, end uint64, count, bytes int) {
	if !r.hasBag(s, k) {
		return from, from, 0, 0
	}
	defer r.endCall()
	if maxCount < 2*s.engine.tuning.blockTuples {
		return s.span(r, k, from, maxCount, maxBytes)
	}
	r.lacking = amount{maxCount, maxBytes}
	first, end, count, bytes = s.span(r, k, from, maxCount, maxBytes)
	r.lacking = amount{}
	if r.waiting && count > r.spanned {
		r.spanned = count
		return from, from, 0, 0
	}
	r.spanned = 0
	return first, end, count, bytes
}

func (r *Reader) hasBag(s *Shard, k BagKey) bool {
	lower := r.lower
	if lower != nil && k.Priority() == 0 {
		r.lower = nil
	}
	if !s.mayBeCold(k) || r.bag == k || r.walked.has(k) || lower.handOver(s, k) {
		return true
	}
	r.awaitBag(s, k)
	return false
}

// mayRead reports whether the loop itself may read the block of b at seq.
func (r *Reader) mayRead(b *bag, seq uint64) bool {
	return r == nil || seq < r.fetched && r.bag == b.key
}

func (r *Reader) endCall() {
	if !r.waiting {
		r.bag, r.fetched = "", 0
	}
}

// pause makes r wait until resume is called.
func (r *Reader) pause(k BagKey, fetched uint64) { r.waiting, r.bag, r.fetched = true, k, fetched }

func (r *Reader) await(e *Engine, k BagKey, fetched uint64, read reading) {
	r.pause(k, fetched)
	e.fetch(fetch{read: read, done: r.resume})
}

func (r *Reader) resume() {
	then := r.then
	r.waiting, r.then = false, nil
	if then != nil {
		then()
	}
}

// resumeAll empties a list of waiting readers.
func resumeAll(list *[]*Reader) {
	readers := *list
	*list = nil
	for _, r := range readers {
		r.resume()
	}
}
