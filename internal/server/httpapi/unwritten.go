package httpapi

import (
	"bytes"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// largeReplyBytes is the size of tuples from which a reply is counted.
	largeReplyBytes = 16 << 10
	// printedCopies is how many times its tuples' size a reply is taken to hold until it has been printed.
	printedCopies = 3
	// While there is no room, a caller must take pieceBytes of its reply in each stalledAfter.
	pieceBytes   = 64 << 10
	stalledAfter = 5 * time.Second
)

// Unwritten is the memory of the large replies that callers have yet to read. Equal bodies are held
// once. While it has no room, the node must keep further large replies from the handler's sessions.
type Unwritten struct {
	limit int64
	// used is what waits for callers, and printing is the replies that have no body yet.
	used, printing atomic.Int64

	mu     sync.Mutex
	bodies map[uint64]*sharedBody
}

type sharedBody struct {
	body    []byte
	writers int
}

// NewUnwritten returns an empty account of limit bytes.
func NewUnwritten(limit int64) *Unwritten {
	return &Unwritten{limit: limit, bodies: map[uint64]*sharedBody{}}
}

// HasRoom is safe from any goroutine.
func (u *Unwritten) HasRoom() bool { return u.used.Load()+u.printing.Load() < u.limit }

// charge counts size until refund is called, which may be repeated.
func charge(account *atomic.Int64, size int) (refund func()) {
	account.Add(int64(size))
	return sync.OnceFunc(func() { account.Add(-int64(size)) })
}

// share returns body or an equal one, which counts until release is called.
func (u *Unwritten) share(body []byte) (shared []byte, release func()) {
	key := xxhash.Sum64(body)
	u.mu.Lock()
	defer u.mu.Unlock()
	s := u.bodies[key]
	switch {
	case s == nil:
		s = &sharedBody{body: body}
		u.bodies[key] = s
		u.used.Add(int64(cap(body)))
	case !bytes.Equal(s.body, body):
		return body, charge(&u.used, cap(body))
	}
	s.writers++
	return s.body, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if s.writers--; s.writers == 0 {
			delete(u.bodies, key)
			u.used.Add(-int64(cap(s.body)))
		}
	}
}

// send writes a large body, and gives up on a caller that stops reading while others wait for room.
func (u *Unwritten) send(w http.ResponseWriter, body []byte) error {
	control := beginReply(w, http.StatusOK, len(body))
	var moved atomic.Bool
	var watching sync.WaitGroup
	done := make(chan struct{})
	defer watching.Wait()
	defer close(done)
	watching.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(stalledAfter):
				if !moved.Swap(false) && u.used.Load() >= u.limit {
					_ = control.SetWriteDeadline(time.Now()) // a closed connection fails anyway
				}
			}
		}
	})
	for piece := range slices.Chunk(body, pieceBytes) {
		if _, err := w.Write(piece); err != nil {
			return err
		}
		moved.Store(true)
	}
	return control.Flush()
}
