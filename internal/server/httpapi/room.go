package httpapi

import (
	"context"
	"slices"
	"sync"
	"time"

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
//
// The last quarter may be taken out of turn, by light requests that pass a heavy one and by bodies that grow.
// Only those wait while they hold room, and nobody needs more than the rest, so the first in the queue always fits in the end.
type room struct {
	tokenBytes int64

	mu     sync.Mutex
	tokens map[string]*tokenRoom
	free   int64
	// freeOutOfTurn is what remains of the last quarter.
	freeOutOfTurn int64
	queue         []*booking
}

type tokenRoom struct {
	*semaphore.Weighted
	requests  int
	outOfTurn int64
}

// booking is one request's part of a room.
type booking struct {
	room  *room
	token string
	own   *tokenRoom
	// most is what it gets when its turn comes. Out of turn, it gets only what is wanted.
	most, wanted    int64
	held, outOfTurn int64
	granted         chan struct{}
	// patience is how much longer it may wait in all.
	patience time.Duration
}

func newRoom(bytes int64) *room {
	return &room{tokenBytes: bytes - bytes/4, tokens: map[string]*tokenRoom{}, free: bytes, freeOutOfTurn: bytes / 4}
}

// book waits for size bytes, which may grow to most, and returns nil if they do not come.
// A request that would never fit takes all that its token may have.
func (r *room) book(ctx context.Context, token string, size, most int64, patience time.Duration) *booking {
	b := &booking{room: r, token: token, own: r.enter(token), most: min(most, r.tokenBytes), patience: patience}
	isAllowed := b.own.TryAcquire(b.most)
	if !isAllowed {
		b.wait(ctx, func(ctx context.Context) { isAllowed = b.own.Acquire(ctx, b.most) == nil })
	}
	if !isAllowed {
		r.leave(token)
		return nil
	}
	if !b.grow(ctx, size) {
		b.giveBack()
		return nil
	}
	return b
}

func (b *booking) wait(ctx context.Context, until func(context.Context)) {
	end := time.Now().Add(b.patience)
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	until(ctx)
	b.patience = time.Until(end)
}

// grow waits until b holds size bytes, or the most that it may, and reports whether it does.
func (b *booking) grow(ctx context.Context, size int64) bool {
	r := b.room
	r.mu.Lock()
	defer r.mu.Unlock()
	if b.wanted = min(size, b.most); b.held >= b.wanted || r.grant(b, len(r.queue) == 0) {
		return true
	}
	b.granted = make(chan struct{})
	r.queue = append(r.queue, b)
	b.wait(ctx, func(ctx context.Context) {
		r.mu.Unlock()
		defer r.mu.Lock()
		select {
		case <-b.granted:
		case <-ctx.Done():
		}
	})
	if b.held >= b.wanted {
		return true
	}
	r.queue = slices.DeleteFunc(r.queue, func(other *booking) bool { return other == b })
	r.serveQueue()
	return false
}

func (b *booking) giveBack() {
	r := b.room
	r.mu.Lock()
	r.set(b, 0, 0)
	r.serveQueue()
	r.mu.Unlock()
	b.own.Release(b.most)
	r.leave(b.token)
}

// serveQueue, grant and set need r.mu.
func (r *room) serveQueue() {
	waiting := r.queue[:0]
	for _, b := range r.queue {
		if r.grant(b, len(waiting) == 0) {
			close(b.granted)
		} else {
			waiting = append(waiting, b)
		}
	}
	clear(r.queue[len(waiting):])
	r.queue = waiting
}

func (r *room) grant(b *booking, isFirst bool) bool {
	more := b.wanted - b.held
	fitsInTurn := isFirst && b.most-b.held <= r.free
	// A token leaves the others as much of the last quarter as it has itself.
	fitsOutOfTurn := more <= r.free && b.own.outOfTurn+more <= r.freeOutOfTurn-more
	switch {
	case fitsOutOfTurn && (b.wanted < b.most || !fitsInTurn):
		r.set(b, b.wanted, b.wanted)
	case fitsInTurn:
		r.set(b, b.most, 0)
	}
	return b.held >= b.wanted
}

func (r *room) set(b *booking, held, outOfTurn int64) {
	r.free -= held - b.held
	r.freeOutOfTurn -= outOfTurn - b.outOfTurn
	b.own.outOfTurn += outOfTurn - b.outOfTurn
	b.held, b.outOfTurn = held, outOfTurn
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

func (x *exchange) takeRoom(ctx context.Context, r *room, size, most int64) error {
	if x.booking = r.book(ctx, BearerToken(x.r), size, most, limits.HTTPTransfer); x.booking == nil {
		return errNoRoom
	}
	return nil
}

// leaveRoom may be repeated.
func (x *exchange) leaveRoom() {
	if x.booking != nil {
		x.booking.giveBack()
		x.booking = nil
	}
}
