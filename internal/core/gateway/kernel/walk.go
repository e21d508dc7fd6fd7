package gateway

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A scan, a requeue and a listing of claims walk from shard to shard: first the pattern's candidates, and then the parts
// of its wide bags, each in rising order. A client's cursor is a shard, which need not be in the span any more, and then
// that shard's own cursor. A tuple that stays is on a shard that stays in the span, so the walk needs only a span
// that was right at some instant since its start. models/wide_span.pml checks this.

// shardBytes is the size of the shard in a client's cursor.
const shardBytes = 4

func clientCursor(shard uint32, cursor []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, shard), cursor...)
}

// walk is one request's part of such a way. Its zero value is ready for check.
type walk struct {
	request *Request
	shard   uint32
	// isConfirmed is set once the homes have confirmed the span.
	isConfirmed bool
}

// check starts the walk at a request's cursor. It returns the shard's own, and whether the pattern's walk may lead there.
func (w *walk) check(r *Request) (cursor []byte, ok bool) {
	w.request, w.shard = r, r.span.At(0)
	if len(r.Cursor) < shardBytes {
		return nil, len(r.Cursor) == 0
	}
	w.shard = binary.BigEndian.Uint32(r.Cursor)
	return r.Cursor[shardBytes:], r.span.Has(w.shard) || len(r.span.Homes()) > 0 && w.shard < r.placement.Shards
}

// start goes on with next, or fails with badCursor if the cursor names a part although the pattern has no wide bag.
func (w *walk) start(badCursor error, next func()) {
	r := w.request
	if r.span.Has(w.shard) || r.gateway.spans.IsWide(r.knownSpan()) {
		next()
		return
	}
	w.confirm(nil, func() {
		if r.gateway.spans.IsWide(r.knownSpan()) {
			next()
		} else {
			r.fail(badCursor)
		}
	})
}

// step follows a shard's last answer. It moves the walk to the next shard, and tells next whether there was one.
func (w *walk) step(last *command.Answer, next func(more bool)) {
	candidates := w.request.span
	at, isCandidate := slices.BinarySearch(candidates.Shards(), w.shard)
	if isCandidate && at+1 < candidates.Len() {
		w.shard = candidates.At(at + 1)
		next(true)
		return
	}
	w.confirm(last, func() {
		for _, part := range w.request.knownSpan().Shards() {
			if (isCandidate || part > w.shard) && !candidates.Has(part) {
				w.shard = part
				next(true)
				return
			}
		}
		next(false)
	})
}

// ahead returns the walk's shard and those that follow it, up to the last candidate or the last part.
func (w *walk) ahead() []uint32 {
	candidates := w.request.span
	if at, isCandidate := slices.BinarySearch(candidates.Shards(), w.shard); isCandidate {
		return candidates.Shards()[at:]
	}
	shards := []uint32{w.shard}
	for _, part := range w.request.knownSpan().Shards() {
		if part > w.shard && !candidates.Has(part) {
			shards = append(shards, part)
		}
	}
	return shards
}

// skipEmpty follows a step, and moves the walk past the shards that have nothing for it, which it asks all at once.
// An empty one answers the scout without a cursor. The last is never passed, since its answer leads to the next step.
func (w *walk) skipEmpty(scout command.Command, next func()) {
	r, shards := w.request, w.ahead()
	last := min(len(shards)-1, r.gateway.widest(len(r.Pattern), len(shards)))
	if last == 0 {
		next()
		return
	}
	at, isEmpty := 0, map[int]bool{}
	for i, shard := range shards[:last] {
		r.call(shard, scout, func(a *command.Answer) {
			isEmpty[i] = a.Outcome.Status == command.Done && len(a.Cursor) == 0
			for isEmpty[at] {
				at++
			}
			if _, hasAnswered := isEmpty[at]; hasAnswered || at == last {
				r.withdrawCalls()
				w.shard = shards[at]
				next()
			}
		})
	}
}

// confirm takes an answer from the walk's shard, or nil.
func (w *walk) confirm(last *command.Answer, next func()) {
	if w.isConfirmed {
		next()
		return
	}
	w.request.confirmSpan(w.shard, last, func() {
		w.isConfirmed = true
		next()
	})
}

// A page of a scan or of claims asks one shard after another. It ends after longestPage, even if it is empty,
// so that a caller whose time-out is shorter than the way through all the shards still gets on.
const longestPage = 500 * time.Millisecond

// checkCursor starts a walk whose shards' own cursors are those of a scan.
func (r *Request) checkCursor(w *walk, area wire.Area) error {
	cursor, ok := w.check(r)
	if ok && len(cursor) > 0 {
		at, isCursor := command.ReadCursor(cursor)
		ok = isCursor && at.Area.Whole() == area && r.pattern.Admits(at.Signature)
	}
	if !ok {
		return command.ErrCursor
	}
	return nil
}

// shardCursor is the part of the client's cursor that its shard has made.
func (r *Request) shardCursor() []byte { return r.Cursor[min(len(r.Cursor), shardBytes):] }
