package httpapi

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/sys/pace"
)

// dialTimeout is how long a node that has not joined its cluster yet keeps a request waiting.
const dialTimeout = 5 * time.Second

// idlePoll is how often a session is asked whether its requests have ended.
const idlePoll = 20 * time.Millisecond

// pool shares sessions among the requests that carry one token. Each token has
// limits.HTTPSessionsPerToken of them, used in turn.
type pool struct {
	dial func(ctx context.Context) (net.Conn, error)
	// life ends when the pool lends no more sessions.
	life context.Context
	stop context.CancelCauseFunc

	mu       sync.Mutex
	sessions map[poolKey]*pooled
	// retired are lent no more, and are closed once they are idle.
	retired map[*pooled]struct{}
	turn    uint64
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
	life, stop := context.WithCancelCause(context.Background())
	return &pool{dial: dial, life: life, stop: stop, sessions: map[poolKey]*pooled{}, retired: map[*pooled]struct{}{}}
}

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
		if refusal, ok := errors.AsType[*errcode.Error](entry.err); ok {
			entry.err = refusal // The address above means nothing to a caller.
		}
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
		return nil, false, errStopping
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
		if (oldest == nil || entry.lastTurn < oldest.lastTurn) && entry.isIdle() {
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
		p.retired[entry] = struct{}{}
		go p.closeWhenIdle(entry)
	}
	entry.users--
}

func (p *pool) closeWhenIdle(entry *pooled) {
	for again := true; again; again = pace.Sleep(p.life, idlePoll) {
		p.mu.Lock()
		idle := entry.isIdle()
		if idle {
			delete(p.retired, entry)
		}
		p.mu.Unlock()
		if idle {
			entry.closeQuietly()
			return
		}
	}
}

// all needs the lock.
func (p *pool) all() []*pooled {
	return slices.AppendSeq(slices.Collect(maps.Values(p.sessions)), maps.Keys(p.retired))
}

func (p *pool) awaitIdle(ctx context.Context) {
	isBusy := func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return slices.ContainsFunc(p.all(), func(e *pooled) bool { return !e.isIdle() })
	}
	for isBusy() && pace.Sleep(ctx, idlePoll) {
	}
}

func (p *pool) close() error {
	p.mu.Lock()
	p.stop(errStopping)
	entries := p.all()
	p.mu.Unlock()
	var closing sync.WaitGroup
	failures := make([]error, len(entries))
	for i, entry := range entries {
		closing.Go(func() { failures[i] = entry.close() })
	}
	closing.Wait()
	return errors.Join(failures...)
}

// isIdle needs the pool's lock. A session without users may still be releasing a claim.
func (e *pooled) isIdle() bool { return e.users == 0 && (e.session == nil || e.session.Idle()) }

func (e *pooled) close() error {
	<-e.dialed
	if e.err != nil {
		return nil
	}
	return e.session.Close()
}

// closeQuietly closes an idle session, which leaves nothing undecided.
func (e *pooled) closeQuietly() { _ = e.close() }
