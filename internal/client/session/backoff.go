package session

import (
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	minBackoff = 50 * time.Millisecond
	maxBackoff = 2 * time.Second
	// retryPause is the most time before a request of the session's own is repeated, if a node had no room for it.
	retryPause = time.Second
	// A session may reconnect at once promptReconnects times, and earns another such time in each promptReconnectEvery.
	promptReconnects, promptReconnectEvery = 5, 15 * time.Second
)

// reconnectBudget slows down a session that keeps losing its node, since each new connection brings all its requests again.
type reconnectBudget struct {
	prompt *rate.Limiter
	pause  time.Duration
}

func newReconnectBudget() *reconnectBudget {
	return &reconnectBudget{prompt: rate.NewLimiter(rate.Every(promptReconnectEvery), promptReconnects)}
}

// pauseAfter returns how long to wait after the loss of a connection that had lasted so long.
func (b *reconnectBudget) pauseAfter(lasted time.Duration) time.Duration {
	if lasted > maxBackoff && b.prompt.Allow() {
		b.pause = 0
	}
	pause := b.pause
	b.pause = nextBackoff(pause)
	return jitter(pause)
}

func nextBackoff(pause time.Duration) time.Duration { return min(max(2*pause, minBackoff), maxBackoff) }

// jitter returns between half of pause and all of it.
func jitter(pause time.Duration) time.Duration { return pause/2 + rand.N(pause/2+1) }

// noteLease needs the session's lock.
func (s *Session) noteLease(terms *wire.Lease) {
	if terms == nil || terms.Millis == 0 {
		return
	}
	if shortest := s.shortestLease.Load(); shortest == 0 || terms.Millis < shortest {
		s.shortestLease.Store(terms.Millis)
	}
}

// withinLease shortens a pause before a reconnection, so that no claim ends during it.
func (s *Session) withinLease(pause time.Duration) time.Duration {
	millis := s.shortestLease.Load()
	if longest := max(time.Duration(millis)*time.Millisecond, limits.MinLease) / 4; millis > 0 && pause > longest {
		return jitter(longest)
	}
	return pause
}
