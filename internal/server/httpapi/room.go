package httpapi

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

var errNoRoom = errcode.New(errcode.Overloaded, "other large bodies fill their share of this node's memory")

// rooms keep apart the requests that hold memory for very different times, so that brief ones never wait for long ones.
type rooms struct {
	// bodies are held from a large body's start until its tuples are stored.
	bodies *room
	// endings are the large bodies of finishes, whose leases are running.
	endings *room
	// smallValues are those of one piece.
	smallValues *room
	// A larger value takes many pieces at a time if fastValues has room at once, and otherwise a few of slowValues.
	fastValues, slowValues *room
}

func newRooms(bytes int64) rooms {
	return rooms{bodies: newRoom(bytes), endings: newRoom(bytes / 2), smallValues: newRoom(bytes / 4), fastValues: newRoom(bytes / 2), slowValues: newRoom(bytes)}
}

// room is memory that requests take in turn. One token may have only three quarters of it, and waits for that in a queue of its own.
type room struct {
	all        *semaphore.Weighted
	tokenBytes int64

	mu     sync.Mutex
	tokens map[string]*tokenRoom
}

type tokenRoom struct {
	*semaphore.Weighted
	requests int
}

func newRoom(bytes int64) *room {
	return &room{all: semaphore.NewWeighted(bytes), tokenBytes: bytes - bytes/4, tokens: map[string]*tokenRoom{}}
}

// take waits for room. A request that would never fit takes all that its token may have.
func (r *room) take(ctx context.Context, token string, size int64) (giveBack func(), ok bool) {
	ctx, cancel := context.WithTimeout(ctx, limits.HTTPTransfer)
	defer cancel()
	return r.takeBy(token, size, func(s *semaphore.Weighted, size int64) bool { return s.Acquire(ctx, size) == nil })
}

// takeIfFree does not wait.
func (r *room) takeIfFree(token string, size int64) (giveBack func(), ok bool) {
	return r.takeBy(token, size, (*semaphore.Weighted).TryAcquire)
}

func (r *room) takeBy(token string, size int64, acquire func(*semaphore.Weighted, int64) bool) (giveBack func(), ok bool) {
	size = min(size, r.tokenBytes)
	own := r.enter(token)
	if acquire(own.Weighted, size) {
		if acquire(r.all, size) {
			return func() {
				r.all.Release(size)
				own.Release(size)
				r.leave(token)
			}, true
		}
		own.Release(size)
	}
	r.leave(token)
	return nil, false
}

func (r *room) enter(token string) *tokenRoom {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tokens[token] == nil {
		r.tokens[token] = &tokenRoom{Weighted: semaphore.NewWeighted(r.tokenBytes)}
	}
	r.tokens[token].requests++
	return r.tokens[token]
}

func (r *room) leave(token string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tokens[token].requests--; r.tokens[token].requests == 0 {
		delete(r.tokens, token)
	}
}

func (x *exchange) takeRoom(ctx context.Context, r *room, size int64) error {
	var ok bool
	if x.giveBackRoom, ok = r.take(ctx, BearerToken(x.r), size); !ok {
		return errNoRoom
	}
	return nil
}

// leaveRoom may be repeated.
func (x *exchange) leaveRoom() {
	if x.giveBackRoom != nil {
		x.giveBackRoom()
		x.giveBackRoom = nil
	}
}
