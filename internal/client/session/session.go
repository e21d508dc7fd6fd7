// Package session is the retry engine beneath the Go library: one connection
// that carries numbered requests and is replaced when it fails.
//
// A request takes effect once because it keeps its identity (client, slot, seq)
// and its last accepted attempt until a final reply, however often it is sent.
// Its slot is not reused before then, even if its caller has left: shards
// remember only the latest request of each slot. Replies count only on the
// current connection, because an offer from an earlier one could replace an
// attempt that is still undecided.
package session

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"maps"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/client/kept"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/dial"
	"github.com/shardline/shardline/internal/sys/pace"
)

// settleWait is how long a caller that gives up, or Close, waits to learn outcomes.
const settleWait = time.Second

// ErrClosed is the cause of errors after Close.
var ErrClosed = errcode.ErrClosed

// Session is one client of one cluster. It is safe for concurrent use.
type Session struct {
	hasLoop atomic.Bool
	// Kept has the large tuples that the client's jobs have read.
	Kept kept.Cache

	config Config
	id     uint64
	// stop ends life, and so reconnection.
	life context.Context
	stop context.CancelCauseFunc
	// aside is held during a CallAside.
	aside  sync.Mutex
	dialer dial.Dialer
	// patience is nil except during a Dial without a deadline.
	patience atomic.Pointer[time.Timer]

	uploads  uploads
	troubles troubles

	mu      sync.Mutex
	conn    *connection // nil while reconnecting
	addrs   []string    // in the order to try them; the current node is last
	cluster uint64
	// leftOpen are the sockets that it has given up since its last connection, oldest first.
	leftOpen []net.Conn
	// connections counts the tries to make one.
	connections uint32
	// shards is Welcome.Shards, or 0 while no node has told it.
	shards uint32
	// recoveries are those of the last look-up of a space.
	recoveries admin.Recoveries
	// knownAs is the last Welcome.Client.
	knownAs uint64
	// newToken, unless it is empty, has replaced the config's. firstToken is the one that knownAs comes from.
	newToken, firstToken string
	// bound is set once the cluster has answered a request or may have been changed by one. Until
	// then the session may leave it, since a stray node of another cluster can serve nothing.
	bound bool
	// version is the highest cluster version that any node has named.
	version uint32
	slots   []*call
	free    []*call
	// outstanding counts the slots that await a final reply, or the end of a Delivery.
	outstanding int
	serials     uint64
	claims      map[wire.ClaimID]heldClaim
	// unreleased are the releases that wait for a slot.
	unreleased []release
	// shortestLease is in milliseconds, and 0 while all requests have had the default.
	shortestLease atomic.Uint64
	spaces        map[string]uint64
	// lookUps are closed when the first look-up of their name ends.
	lookUps   map[string]chan struct{}
	throttles map[takeKind]*throttle
	burst     burstWatch
	hint      hint
	recalls   recalls
	wide      wideBags
	stamps    stamps
	slack     slack
	moves     moves
	outage    outage
	// receiving is set while the reader takes in a reply, and afterReply is what it must run next.
	receiving  bool
	afterReply func()
	// unreachable is why the last try to connect failed.
	unreachable error
	// err is set once the session accepts no more requests.
	err error
	// isShutDown is set once it sends nothing more.
	isShutDown bool
	// settled is made by Close, and closed when the last slot is free.
	settled chan struct{}
}

// Dial connects to one of the nodes, chosen at random. It tries until ctx's
// deadline. Without one, it gives up after ten seconds in which no node has shown that it is only busy.
func Dial(ctx context.Context, config Config) (*Session, error) {
	if len(config.Addrs) == 0 {
		return nil, errcode.New(errcode.Invalid, "no address to connect to")
	}
	for _, addr := range config.Addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil && config.Dial == nil {
			return nil, errcode.New(errcode.Invalid, "%v; an address is host:port", err)
		}
	}
	if config.TLS != nil && config.TLS.ClientSessionCache == nil {
		config.TLS = config.TLS.Clone()
		config.TLS.ClientSessionCache = new(lastTicket)
	}
	var random [8]byte
	_, _ = rand.Read(random[:]) // never fails
	s := &Session{
		config:    config,
		id:        binary.BigEndian.Uint64(random[:]) | 1,
		addrs:     slices.Compact(slices.Sorted(slices.Values(config.Addrs))),
		claims:    map[wire.ClaimID]heldClaim{},
		spaces:    map[string]uint64{},
		lookUps:   map[string]chan struct{}{},
		throttles: map[takeKind]*throttle{},
	}
	s.cluster, s.bound = config.cluster, config.cluster != 0
	mathrand.Shuffle(len(s.addrs), func(i, j int) { s.addrs[i], s.addrs[j] = s.addrs[j], s.addrs[i] })
	for _, addr := range config.spareAddrs {
		if !slices.Contains(s.addrs, addr) {
			s.addrs = append(s.addrs, addr)
		}
	}
	dialing, dialed := context.WithCancel(context.Background())
	stopAttending := s.attend(dialing)
	conn, err := s.connectFirst(ctx)
	if dialed(); err != nil {
		stopAttending()
	}
	if errcode.Is(err, errcode.Unavailable) {
		return nil, doubtfulError{err, slices.Concat(config.Addrs, config.spareAddrs)}
	} else if err != nil {
		return nil, err
	}
	s.life, s.stop = context.WithCancelCause(context.Background())
	context.AfterFunc(s.life, stopAttending)
	go s.run(s.life, conn)
	return s, nil
}

// run reads replies and replaces failed connections for the session's whole life.
func (s *Session) run(life context.Context, conn *connection) {
	for budget := newReconnectBudget(); ; {
		opened := now()
		s.drop(conn, s.readReplies(conn))
		pace.Sleep(life, s.withinLease(budget.pauseAfter(now()-opened)))
		var err error
		if conn, err = s.connect(life); err != nil {
			_ = s.shutDown(err) // each caller has been told
			return
		}
	}
}

// ClusterVersion says which requests the cluster follows. It may rise at any time, and never falls.
func (s *Session) ClusterVersion() uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.version
}

// SpaceID returns the ID of the named space. It is cached until a request is
// refused with "no_space".
func (s *Session) SpaceID(ctx context.Context, name string) (uint64, error) {
	s.mu.Lock()
	id, ok := s.spaces[name]
	s.mu.Unlock()
	if ok {
		return id, nil
	}
	return s.shareLookUp(ctx, name)
}

// LookUpSpace is SpaceID without the cache: it returns an ID that the name had during this call.
func (s *Session) LookUpSpace(ctx context.Context, name string) (uint64, error) {
	reply, err := s.Call(ctx, &wire.Request{Op: wire.OpSpace, Name: name})
	if err != nil {
		return 0, err
	}
	var recoveries admin.Recoveries
	if len(reply.Body) > 0 {
		if err := json.Unmarshal(reply.Body, &recoveries); err != nil {
			return 0, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spaces[name], s.recoveries = reply.Space, recoveries
	return reply.Space, nil
}

// Recoveries returns those that the cluster had been through when a space was last looked up.
func (s *Session) Recoveries() admin.Recoveries {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.recoveries
}

// ForgetSpace drops the cached ID of the named space.
func (s *Session) ForgetSpace(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.spaces, name)
}

func (s *Session) forgetSpaceID(id uint64) {
	maps.DeleteFunc(s.spaces, func(_ string, cached uint64) bool { return cached == id })
	delete(s.wide.tokens, id)
}

// ConnectionAge returns how long the session has had its present connection, or 0 if it has none.
func (s *Session) ConnectionAge() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil {
		return 0
	}
	return now() - s.conn.adoptedAt
}

// HasEnded reports whether the session accepts no more requests.
func (s *Session) HasEnded() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err != nil
}

// Addr returns the address of the connected node, or "" while reconnecting.
func (s *Session) Addr() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil {
		return ""
	}
	return s.conn.addr
}

// Close cancels outstanding requests, waits briefly for their outcomes, releases the
// claims that were not handed on, and hangs up. It reports "outcome unknown" if a write was still
// undecided, with an [UndoPending] for each take among those.
func (s *Session) Close() error {
	s.mu.Lock()
	if s.err != nil {
		s.mu.Unlock()
		return nil
	}
	s.err = ErrClosed
	for _, c := range s.slots {
		if c.busy {
			s.giveUp(c, ErrClosed)
		}
	}
	// The releases come second, so that none overtakes its claim's finish.
	if s.unlockAndAwaitIdle() || s.undoUndecidedTakes() {
		err := s.releaseHeld()
		_ = s.shutDown(ErrClosed) // a lease covers a release that is undecided
		return err
	}
	return s.shutDown(ErrClosed)
}

// unlockAndAwaitIdle reports whether every request has ended within settleWait.
func (s *Session) unlockAndAwaitIdle() bool {
	settled := make(chan struct{})
	s.settled = settled
	s.signalIfSettled()
	s.unlockAndFlushLater()
	select {
	case <-settled:
		return true
	case <-time.After(settleWait):
		return false
	}
}

// shutDown ends the session for good, and returns an error if it leaves writes undecided.
func (s *Session) shutDown(cause error) error {
	s.stop(cause)
	if s.config.gate != nil {
		s.config.gate.Close()
	}
	s.mu.Lock()
	if s.err == nil {
		s.err = cause
	}
	s.isShutDown = true
	s.closeLeftOpen()
	s.abandonTakes()
	var undecided int
	var undos []error
	for _, c := range s.slots {
		if c.busy {
			s.giveUp(c, s.err)
		}
		if c.busy {
			undecided++
			err := s.undecided(c, s.err)
			if c.request.Op == wire.OpUndo {
				undos = append(undos, err)
			}
			s.end(c, err)
		}
	}
	conn := s.conn
	s.mu.Unlock()
	if conn != nil {
		s.drop(conn, cause)
	}
	if undecided == 0 {
		return nil
	}
	unknown := errcode.New(errcode.OutcomeUnknown, "closed with %d requests that may or may not have taken effect", undecided)
	return errors.Join(unknown, errors.Join(undos...))
}

// idle reports whether no request is outstanding.
func (s *Session) idle() bool { return s.outstanding == 0 && len(s.unreleased) == 0 }
