package server

import "sync"

// A put of up to smallPut bytes, such as a heartbeat, does not wait behind bulky ones.
const smallPut = 1 << 10

// inbox is a queue into the loop. Its producers ask for a turn after putting, and wait
// while it is full.
type inbox[T any] struct {
	maxItems, maxBytes int
	wake               func()

	mu      sync.Mutex
	emptied sync.Cond
	items   []T
	bytes   int
	closed  bool

	taken []T // the loop's
}

func newInbox[T any](maxItems, maxBytes int, wake func()) *inbox[T] {
	q := &inbox[T]{maxItems: maxItems, maxBytes: maxBytes, wake: wake}
	q.emptied.L = &q.mu
	return q
}

// put adds items that hold bytes in all. A closed inbox drops them.
func (q *inbox[T]) put(bytes int, items ...T) {
	q.mu.Lock()
	for len(q.items) >= q.maxItems || q.bytes >= q.maxBytes && bytes > smallPut {
		q.wake()
		q.emptied.Wait()
	}
	if !q.closed {
		q.items, q.bytes = append(q.items, items...), q.bytes+bytes
	}
	q.mu.Unlock()
}

// take empties the inbox. The result is valid until the next call.
func (q *inbox[T]) take() []T {
	clear(q.taken)
	q.mu.Lock()
	q.taken, q.items, q.bytes = q.items, q.taken[:0], 0
	q.mu.Unlock()
	q.emptied.Broadcast()
	return q.taken
}

func (q *inbox[T]) close() {
	q.mu.Lock()
	q.closed = true
	q.mu.Unlock()
	q.take()
}

// signal leaves one wake-up in a channel of capacity 1.
func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
