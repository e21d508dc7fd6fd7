// Package logqueue keeps a program running while the reader of its log has stalled.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// queueBytes is how much may wait for a reader that has stalled.
const queueBytes = 4 << 20

// Writer passes writes on in order, and never fails. A write returns once it has been passed on, so a crash
// loses nothing. If that takes too long, writes are only queued until the reader has caught up, and
// dropped whole while the queue is full. It is safe for concurrent use.
type Writer struct {
	out      io.Writer
	patience time.Duration
	notice   func(out io.Writer, droppedLines int)

	mu    sync.Mutex
	queue []*entry
	bytes int
	// stalled is set from a write that outlasted its patience until the queue is empty.
	stalled bool
}

// entry is a write, or else the place of the lines that were dropped.
type entry struct {
	text         []byte
	droppedLines int
	written      chan struct{}
}

// New returns a Writer whose writes wait for out no longer than patience. notice tells out of a gap.
func New(out io.Writer, patience time.Duration, notice func(out io.Writer, droppedLines int)) *Writer {
	return &Writer{out: out, patience: patience, notice: notice}
}

func (w *Writer) Write(text []byte) (int, error) {
	if written := w.enqueue(text); written != nil && !closesWithin(written, w.patience) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.stalled = len(w.queue) > 0
	}
	return len(text), nil
}

// enqueue returns nil if the caller is not to wait.
func (w *Writer) enqueue(text []byte) (written chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	e := &entry{written: make(chan struct{})}
	if w.stalled && w.bytes+len(text) > queueBytes {
		e.droppedLines = max(bytes.Count(text, []byte("\n")), 1)
		// The first entry is being written, so it must not change.
		if last := len(w.queue) - 1; last > 0 && w.queue[last].droppedLines > 0 {
			w.queue[last].droppedLines += e.droppedLines
			return nil
		}
	} else {
		e.text = bytes.Clone(text)
	}
	if w.queue, w.bytes = append(w.queue, e), w.bytes+len(e.text); len(w.queue) == 1 {
		go w.drain(e)
	}
	if w.stalled {
		return nil
	}
	return e.written
}

func (w *Writer) drain(first *entry) {
	for e := first; e != nil; e = w.next() {
		if e.droppedLines > 0 {
			w.notice(w.out, e.droppedLines)
		} else {
			_, _ = w.out.Write(e.text) // there is nowhere to report this
		}
	}
}

// next ends the first entry, and returns the one behind it, if any.
func (w *Writer) next() *entry {
	w.mu.Lock()
	defer w.mu.Unlock()
	close(w.queue[0].written)
	w.bytes -= len(w.queue[0].text)
	if w.queue[0], w.queue = nil, w.queue[1:]; len(w.queue) > 0 {
		return w.queue[0]
	}
	w.stalled = false
	return nil
}

// Flush waits up to maxWait for what has been queued, and reports whether it was passed on.
func (w *Writer) Flush(maxWait time.Duration) bool {
	w.mu.Lock()
	if len(w.queue) == 0 {
		w.mu.Unlock()
		return true
	}
	written := w.queue[len(w.queue)-1].written
	w.mu.Unlock()
	return closesWithin(written, maxWait)
}

func closesWithin(c chan struct{}, maxWait time.Duration) bool {
	select {
	case <-c:
		return true
	case <-time.After(maxWait):
		return false
	}
}
