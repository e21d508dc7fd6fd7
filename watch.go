package shardline

import (
	"context"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Watch follows the matches of a pattern without removing them. It is for one goroutine at a time.
//
// It gives each match that stays exactly once, beginning with those that are there. One that is taken may be missed.
// A job that comes back and the result of an update are new tuples, but one that gets another priority is not.
type Watch struct {
	client  *Client
	since   string
	request wire.Request
	// err is why no request can be made.
	err error
	// page has only the tuples that are unread.
	page wire.Reply
}

// Watch begins to follow p, after a [Watch.Cursor] of the same pattern, or from the start if since is empty.
// It makes no request, and a Watch need not be closed.
func (c *Client) Watch(p Pattern, since string) *Watch {
	w := &Watch{client: c, since: since, request: wire.Request{Op: wire.OpWatch}}
	if w.request.Pattern, w.err = tuple.Append(nil, p...); w.err == nil {
		w.request.Cursor, w.err = wire.ParseWatchCursor(since)
	}
	return w
}

// Next waits for the next match. After an error, the watch is where it was.
func (w *Watch) Next(ctx context.Context) (Tuple, error) {
	if err := w.fill(ctx); err != nil {
		return nil, err
	}
	values, rest, err := tuple.Decode(w.page.Tuples)
	if err == nil {
		w.page.Tuples, w.page.Count = rest, w.page.Count-1
	}
	return values, err
}

// NextBatch is Next for as many matches as come in one page, without boxing their fields.
func (w *Watch) NextBatch(ctx context.Context) (*Batch, error) {
	if err := w.fill(ctx); err != nil {
		return nil, err
	}
	batch := batchOf(w.page)
	w.page.Tuples, w.page.Count = nil, 0
	return batch, nil
}

func (w *Watch) fill(ctx context.Context) error {
	for w.err == nil && w.page.Count == 0 {
		request := w.request
		page, err := w.client.space.Call(ctx, &request)
		if err != nil {
			return err
		}
		w.page, w.request.Cursor = page, page.Cursor
	}
	return w.err
}

// Cursor returns a text with which any client can go on just after the last match that this one has returned.
func (w *Watch) Cursor() string {
	if len(w.page.Cursor) == 0 {
		return w.since
	}
	return w.page.WatchCursor(int(w.page.Count))
}
