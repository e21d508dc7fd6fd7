package httpapi

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// dialTimeout is how long a node that has not joined its cluster yet keeps a request waiting.
const dialTimeout = 5 * time.Second

// pool shares sessions among the requests that carry one token. Each token has
// limits.HTTPSessionsPerToken of them, used in turn.
type pool struct {
	dial func(ctx context.Context) (net.Conn, error)
	// life ends when the pool is closed.
	life context.Context
	stop context.CancelFunc

	mu       sync.Mutex
	sessions map[poolKey]*pooled
	turn     uint64
}

type poolKey struct {
	token string
	lane  uint64
}

type pooled struct {
	key poolKey
	// dialed is closed once session or err is set.
	dialed  chan struct{}
	session *session.Session
	err     error
	// The pool's lock guards these.
	users    int
	lastTurn uint64
}

func newPool(dial func(ctx context.Context) (net.Conn, error)) *pool {
	life, stop := context.WithCancel(context.Background())
	return &pool{dial: dial, life: life, stop: stop, sessions: map[poolKey]*pooled{}}
}

var errClosed = errcode.New(errcode.Unavailable, "the node is stopping")

// borrow returns a connected session, which the caller must give back.
func (p *pool) borrow(token string) (*pooled, error) {
	entry, isNew, err := p.reserve(token)
	if err != nil {
		return nil, err
	}
	if isNew {
		ctx, cancel := context.WithTimeout(p.life, dialTimeout)
		entry.session, entry.err = session.Dial(ctx, session.Config{
			Addrs: []string{"this node"}, FixedAddrs: true, InProcess: true, Token: token,
			Dial: func(ctx context.Context, _ string) (net.Conn, error) { return p.dial(ctx) },
		})
		cancel()
		close(entry.dialed)
	}
	<-entry.dialed
	if entry.err != nil {
		p.giveBack(entry, entry.err)
		return nil, entry.err
	}
	return entry, nil
}

func (p *pool) reserve(token string) (entry *pooled, isNew bool, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.Err() != nil {
		return nil, false, errClosed
	}
	p.turn++
	key := poolKey{token, p.turn % limits.HTTPSessionsPerToken}
	entry, found := p.sessions[key]
	if !found {
		if len(p.sessions) >= limits.HTTPSessions && !p.evictIdle() {
			return nil, false, errcode.New(errcode.Overloaded, "too many different tokens have HTTP requests in progress on this node")
		}
		entry = &pooled{key: key, dialed: make(chan struct{})}
		p.sessions[key] = entry
	}
	entry.users++
	entry.lastTurn = p.turn
	return entry, !found, nil
}

// evictIdle closes the session that has gone unused for longest, if any is idle.
func (p *pool) evictIdle() bool {
	var oldest *pooled
	for _, entry := range p.sessions {
		if entry.users == 0 && (oldest == nil || entry.lastTurn < oldest.lastTurn) {
			oldest = entry
		}
	}
	if oldest == nil {
		return false
	}
	delete(p.sessions, oldest.key)
	go oldest.closeQuietly()
	return true
}

// giveBack ends a use of entry that had the outcome err. A session that the node
// has stopped accepting is dropped, so that its token is checked anew.
func (p *pool) giveBack(entry *pooled, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	dead := entry.err != nil || errors.Is(err, &errcode.Error{Code: errcode.Unauthorized})
	if dead && p.sessions[entry.key] == entry {
		delete(p.sessions, entry.key)
	}
	entry.users--
	if entry.users == 0 && p.sessions[entry.key] != entry {
		go entry.closeQuietly()
	}
}

func (p *pool) close() error {
	var closing errgroup.Group
	p.mu.Lock()
	p.stop()
	for _, entry := range p.sessions {
		closing.Go(entry.close)
	}
	p.mu.Unlock()
	return closing.Wait()
}

func (e *pooled) close() error {
	<-e.dialed
	if e.err != nil {
		return nil
	}
	return e.session.Close()
}

// closeQuietly closes a session with no users. Whoever left a request undecided has been told so.
func (e *pooled) closeQuietly() { _ = e.close() }
