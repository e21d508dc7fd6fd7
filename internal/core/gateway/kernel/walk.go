package kernel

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

// ClientCursor returns the cursor that leads a client to a shard's own.
func ClientCursor(shard uint32, cursor []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, shard), cursor...)
}

// Walk is one request's part of such a way. Its zero value is ready for check.
type Walk struct {
	request *Request
	Shard   uint32
	// isConfirmed is set once the homes have confirmed the span.
	isConfirmed bool
}

// Check starts the walk at a request's cursor. It returns the shard's own, and whether the pattern's walk may lead there.
func (w *Walk) Check(r *Request) (cursor []byte, ok bool) {
	w.request, w.Shard = r, r.Span.At(0)
	if len(r.Cursor) < shardBytes {
		return nil, len(r.Cursor) == 0
	}
	w.Shard = binary.BigEndian.Uint32(r.Cursor)
	return r.Cursor[shardBytes:], r.Span.Has(w.Shard) || len(r.Span.Homes()) > 0 && w.Shard < r.Placement.Shards
}

// Start goes on with next, or fails with badCursor if the cursor names a part although the pattern has no wide bag.
func (w *Walk) Start(badCursor error, next func()) {
	r := w.request
	if r.Span.Has(w.Shard) || r.Gateway.Spans.IsWide(r.KnownSpan()) {
		next()
		return
	}
	w.confirm(nil, func() {
		if r.Gateway.Spans.IsWide(r.KnownSpan()) {
			next()
		} else {
			r.Fail(badCursor)
		}
	})
}

// Step follows a shard's last answer. It moves the walk to the next shard, and tells next whether there was one.
func (w *Walk) Step(last *command.Answer, next func(more bool)) {
	candidates := w.request.Span
	at, isCandidate := slices.BinarySearch(candidates.Shards(), w.Shard)
	if isCandidate && at+1 < candidates.Len() {
		w.Shard = candidates.At(at + 1)
		next(true)
		return
	}
	w.confirm(last, func() {
		for _, part := range w.request.KnownSpan().Shards() {
			if (isCandidate || part > w.Shard) && !candidates.Has(part) {
				w.Shard = part
				next(true)
				return
			}
		}
		next(false)
	})
}

// Ahead returns the walk's shard and those that follow it, up to the last candidate or the last part.
func (w *Walk) Ahead() []uint32 {
	candidates := w.request.Span
	if at, isCandidate := slices.BinarySearch(candidates.Shards(), w.Shard); isCandidate {
		return candidates.Shards()[at:]
	}
	shards := []uint32{w.Shard}
	for _, part := range w.request.KnownSpan().Shards() {
		if part > w.Shard && !candidates.Has(part) {
			shards = append(shards, part)
		}
	}
	return shards
}

// SkipEmpty follows a step, and moves the walk past the shards that have nothing for it, which it asks all at once.
// An empty one answers the scout without a cursor. The last is never passed, since its answer leads to the next step.
func (w *Walk) SkipEmpty(scout command.Command, next func()) {
	r, shards := w.request, w.Ahead()
	last := min(len(shards)-1, r.Gateway.Widest(len(r.Pattern), len(shards)))
	if last == 0 {
		next()
		return
	}
	at, isEmpty := 0, map[int]bool{}
	for i, shard := range shards[:last] {
		r.Call(shard, scout, func(a *command.Answer) {
			isEmpty[i] = a.Outcome.Status == command.Done && len(a.Cursor) == 0
			for isEmpty[at] {
				at++
			}
			if _, hasAnswered := isEmpty[at]; hasAnswered || at == last {
				r.WithdrawCalls()
				w.Shard = shards[at]
				next()
			}
		})
	}
}

// confirm takes an answer from the walk's shard, or nil.
func (w *Walk) confirm(last *command.Answer, next func()) {
	if w.isConfirmed {
		next()
		return
	}
	w.request.ConfirmSpan(w.Shard, last, func() {
		w.isConfirmed = true
		next()
	})
}

// A page of a scan or of claims asks one shard after another. It ends after LongestPage, even if it is empty,
// so that a caller whose time-out is shorter than the way through all the shards still gets on.
const LongestPage = 500 * time.Millisecond

// CheckCursor starts a walk whose shards' own cursors are those of a scan.
func (r *Request) CheckCursor(w *Walk, area wire.Area) error {
	cursor, ok := w.Check(r)
	if ok && len(cursor) > 0 {
		at, isCursor := command.ReadCursor(cursor)
		ok = isCursor && at.Area.Whole() == area && r.Parsed.Admits(at.Signature)
	}
	if !ok {
		return command.ErrCursor
	}
	return nil
}

// ShardCursor is the part of the client's cursor that its shard has made.
func (r *Request) ShardCursor() []byte { return r.Cursor[min(len(r.Cursor), shardBytes):] }
