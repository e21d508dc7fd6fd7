package server

import "time"

// A large write is copied many times on its way to the disk. So while the heap is crowded, large frames go in at only crowdedRate bytes a second.
const crowdedRate = 16 << 20

// overdueBacklog is how many times the usual backlog an overdue frame may meet.
const overdueBacklog = 6

// largeQueue is the large frames that have been read, and wait for the shards to catch up. Thousands of
// light users can keep the shards behind for good. So a frame is overdue once as many bytes of
// small requests have passed it as it has itself.
type largeQueue struct {
	frames frameTurns[*clientEvent]
	passed int
	// paidAt is when the last frame will have been within crowdedRate.
	paidAt time.Duration
}

// notePassing counts a small request that has gone in.
func (q *largeQueue) notePassing(size int) {
	if !q.frames.isEmpty() {
		q.passed += size
	}
}

// isDue reports whether the next frame may go in. bound is the usual backlog.
func (q *largeQueue) isDue(backlog, bound int64) bool {
	return !q.frames.isEmpty() && (backlog <= bound || q.passed >= q.frames.nextSize() && backlog <= overdueBacklog*bound)
}

// notePace starts the pause that follows a frame if the heap is crowded.
func (q *largeQueue) notePace(now time.Duration, size int) {
	q.paidAt = now + time.Duration(size)*time.Second/crowdedRate
}

func (q *largeQueue) pop() *clientEvent {
	frame := q.frames.pop()
	q.passed = max(q.passed-frame.size, 0)
	if q.frames.isEmpty() {
		q.passed = 0
	}
	return frame
}
