package worker

import (
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/sys/pace"
)

// A scheduler signals each of a worker's processes, and may come to the worker last. A script that traps the signal
// can by then have exited with 0 and half its results. So a job's end waits for the worker's own signal.
//
// The whole wait would cripple quick jobs, so theirs is no longer than they take. They wait in full once a witness
// has died: an idle process that such a scheduler signals with the rest. The worker keeps one, and on Linux each
// program has another in its own process group.

const (
	// signalSkew is how much later than its programs a worker may get a signal that a scheduler sends to all of them.
	signalSkew = 250 * time.Millisecond
	// leastWait is the shortest wait that a timer keeps well.
	leastWait = 2 * time.Millisecond
)

// stopWatch holds up the ends of jobs that a signal may have caused. It is safe for concurrent use.
type stopWatch struct {
	mu      sync.Mutex
	witness *witness
	// usual is the length of recent jobs, or 0 before the first has ended. A job that is stopped is shorter.
	usual time.Duration
}

// begin comes before a program starts, and its result after the program has ended. That returns early if working ends.
func (s *stopWatch) begin() (await func(working context.Context, wasSignalled func() bool)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.witness == nil || s.witness.isDead {
		s.witness = startWitness()
	}
	witness, usual, started := s.witness, s.usual, time.Now()
	return func(working context.Context, wasSignalled func() bool) {
		length := time.Since(started)
		s.mu.Lock()
		s.usual = max(length, s.usual-s.usual/4)
		s.mu.Unlock()
		wait := min(max(length, usual), signalSkew)
		if wait >= leastWait {
			pace.Sleep(working, wait)
		}
		if usual == 0 || wasSignalled() || s.hasDied(witness) {
			pace.Sleep(working, signalSkew-wait)
		}
	}
}

func (s *stopWatch) hasDied(w *witness) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return w.hasDied()
}

func (s *stopWatch) close() {
	if s.witness != nil {
		s.witness.stop()
	}
}
