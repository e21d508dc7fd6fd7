package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/dial"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// A node gets minHandshake to answer, and two to three times as long after each one that fails to.
	minHandshake = 500 * time.Millisecond
	maxHandshake = 16 * time.Second
	// learnedAddrs bounds the addresses kept beside the given ones.
	learnedAddrs = 16
	// redirectTries is how many of the nodes that a redirect names are tried.
	redirectTries = 4
	// refusedRounds is how often a session that once had a node is refused before it ends. One
	// refusal may come from a node that is still catching up, or from a stray behind a balancer.
	refusedRounds = 5
)

var (
	errRedirected = errors.New("the node named others to use")
	errUntrusted  = errors.New("is the connection file this cluster's?")
	errExpired    = errors.New("renew the nodes' certificate, or set this machine's clock")
)

// connect tries the nodes in turn until one accepts, with a growing pause between
// rounds. It gives up when ctx ends or trying again cannot help. It follows one
// redirect, so the next node that answers is used even if those named are out of reach.
func (s *Session) connect(ctx context.Context) (*connection, error) {
	if conn := s.adoptAdvised(ctx); conn != nil {
		return conn, nil
	}
	handshake, pause := minHandshake, time.Duration(0)
	var last error
	// A silent node is the cluster's trouble only once no other has answered either.
	mayRedirect, hasScouted, isOutage := !s.config.FixedAddrs, false, false
	for hopeless := 0; ctx.Err() == nil; {
		s.mu.Lock()
		nodes, first := len(s.addrs), s.stop == nil && s.config.cluster == 0 // a given cluster has been reached before
		s.mu.Unlock()
		var refusal error
		refusals, tokenRefused, hasNewToken := 0, false, false
		for i := 0; i < nodes && !hasNewToken && ctx.Err() == nil; i++ {
			conn, err := s.tryNext(ctx, handshake, mayRedirect)
			if errors.Is(err, errRedirected) {
				mayRedirect = false
				conn, err = s.tryNext(ctx, handshake, false)
			}
			switch {
			case err == nil:
				return conn, nil
			case errors.Is(err, errExpired) && !first: // an outage, until the operator renews it
			case refused(err):
				refusal = err
				refusals++
				tokenRefused = tokenRefused || errors.Is(err, &errcode.Error{Code: errcode.Unauthorized}) && !errors.Is(err, errUntrusted)
				// This cannot wait for the round's end, since a node that is cut off would still take the old token.
				hasNewToken = tokenRefused && s.rereadToken()
			case errors.Is(err, context.DeadlineExceeded):
				handshake = min(2*handshake+rand.N(handshake), maxHandshake)
				if !hasScouted && nodes > 2 {
					hasScouted = true
					isOutage = !s.scout(ctx, errors.Is(err, errNoGreeting))
				}
				if isOutage && ctx.Err() == nil {
					s.meetOutage(err)
				}
			}
			if last == nil || ctx.Err() == nil {
				last = err
			}
		}
		if hasNewToken {
			continue
		}
		if refusals == nodes || tokenRefused {
			hopeless++
		}
		if refusal != nil && first || hopeless > refusedRounds {
			return nil, refusal
		}
		if last != nil && !errors.Is(endOf(ctx), context.Canceled) {
			isOutage = true
			s.meetOutage(last)
		}
		pause = nextBackoff(pause)
		pace.Sleep(ctx, s.withinLease(jitter(pause)))
		s.rereadAddrs()
	}
	return nil, notConnected(endOf(ctx), last)
}

// scout follows a node that was out of reach or frozen. Its whole zone may be gone, and waiting for each of
// those in turn could take many seconds. So this finds a port that answers, and makes its node the next to try.
func (s *Session) scout(ctx context.Context, isFrozen bool) (hasFound bool) {
	ctx, cancel := context.WithTimeout(ctx, connectWait)
	defer cancel()
	s.mu.Lock()
	addrs := slices.Clone(s.addrs)
	s.mu.Unlock()
	reach := s.dial
	if isFrozen {
		reach = s.dialRunning
	}
	found := dial.Race(ctx, addrs, reach)
	if found.Err == nil {
		_ = found.Conn.Close() // It has served its purpose.
		s.mu.Lock()
		defer s.mu.Unlock()
		if at := slices.Index(s.addrs, found.Addr); at > 0 {
			s.addrs = slices.Concat(s.addrs[at:], s.addrs[:at])
		}
	}
	return found.Err == nil
}

// dialRunning also awaits a byte, since the kernel accepts connections for a frozen node. Any node answers
// plain HTTP, if only with a refusal, and that costs a busy one no handshake.
func (s *Session) dialRunning(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := s.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if _, err = io.WriteString(conn, "HEAD /healthz HTTP/1.0\r\n\r\n"); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}

// rereadAddrs follows a cluster that has come back on other hosts, and said so in its connection file.
func (s *Session) rereadAddrs() {
	if s.config.addrsFile == "" {
		return
	}
	file, err := connfile.Read(s.config.addrsFile)
	if err != nil {
		return // it may be in the middle of being replaced
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.learn(file.Addrs)
}

// refused reports whether a node will answer the same way next time.
func refused(err error) bool {
	known, ok := errors.AsType[*errcode.Error](err)
	return ok && known.Code.Refusal() && known.Code != errcode.Overloaded
}

// tryNext connects to the node that was tried longest ago, and sends it every
// outstanding request.
func (s *Session) tryNext(ctx context.Context, timeout time.Duration, mayRedirect bool) (*connection, error) {
	s.mu.Lock()
	addr, hello := s.nextAddr(), s.numberedHello()
	var laterClaims []wire.ClaimID
	hello.Claims, laterClaims = s.splitClaims()
	s.mu.Unlock()

	conn, welcome, err := s.open(ctx, addr, &hello, timeout)

	s.mu.Lock()
	defer s.unlockAndFlushLater()
	if err == nil {
		if err = ctx.Err(); err == nil { // under the lock, so that shutDown cannot miss conn
			err = s.adopt(conn, welcome, mayRedirect, laterClaims)
		}
		if err != nil {
			_ = conn.raw.Close()
		}
	} else if welcome != nil && !s.config.FixedAddrs && (!s.bound || s.cluster == welcome.Cluster) {
		s.learn(welcome.Addrs) // a full node names others
	}
	if err != nil {
		s.unreachable = fmt.Errorf("%s: %w", addr, err)
		s.noteTrouble(s.unreachable)
		return nil, s.unreachable
	}
	return conn, nil
}

// nextAddr returns the node that was tried longest ago, and makes it the last.
func (s *Session) nextAddr() string {
	addr := s.addrs[0]
	s.addrs = append(slices.Delete(s.addrs, 0, 1), addr)
	return addr
}

// numberedHello is the greeting of a connection that the session means to use.
func (s *Session) numberedHello() wire.Hello {
	hello := s.hello()
	s.connections++
	if hello.Number = s.connections; !s.config.FixedAddrs {
		hello.Machine = machineName()
	}
	return hello
}

// adopt makes conn the session's connection, or follows its redirect.
func (s *Session) adopt(conn *connection, welcome *wire.Welcome, mayRedirect bool, laterClaims []wire.ClaimID) error {
	if s.bound && welcome.Cluster != s.cluster {
		return errcode.New(errcode.Invalid, "the node belongs to cluster %x, but this client began with cluster %x", welcome.Cluster, s.cluster)
	}
	if err := s.keepIdentity(conn, welcome); err != nil {
		return err
	}
	if welcome.Redirect && mayRedirect {
		s.prefer(welcome.Addrs)
		return errRedirected
	}
	if welcome.Cluster != s.cluster {
		s.version, s.stamps = 0, stamps{}
	}
	at := now()
	s.conn, s.cluster, s.knownAs, s.unreachable = conn, welcome.Cluster, welcome.Client, nil
	s.version, s.shards = max(s.version, welcome.ClusterVersion), max(s.shards, welcome.Shards)
	s.stamps.hear(welcome.Stamp, at)
	if !s.config.FixedAddrs {
		s.learn(welcome.Addrs)
	}
	conn.adoptedAt, s.firstToken = at, cmp.Or(s.firstToken, conn.token)
	s.closeLeftOpen()
	s.noteAlive()
	conn.pingEvery, conn.due = pingAfter, at+blockedPingEvery
	conn.timer.Ring = func() { s.watch(conn) }
	conn.timer.Set(blockedPingEvery)
	if conn.isDistant() {
		conn.queue(&wire.Request{Op: wire.OpPing, Slot: roundTripSlot, Seq: pingSeq})
	}
	s.listClaims(laterClaims, false)
	// The oldest go first, since they may have won claims whose leases are running.
	for _, c := range slices.SortedFunc(slices.Values(s.slots), func(a, b *call) int { return cmp.Compare(a.serial, b.serial) }) {
		if c.busy {
			s.send(c)
		}
	}
	return nil
}

// learn adds addresses at random places ahead of the current node, so that its
// clients scatter when it fails. New ones push out older learned ones.
func (s *Session) learn(addrs []string) {
	for _, addr := range addrs {
		if slices.Contains(s.addrs, addr) {
			continue
		}
		if others := s.addrs[:len(s.addrs)-1]; len(s.addrs) >= len(s.config.Addrs)+learnedAddrs {
			old := slices.IndexFunc(others, func(a string) bool { return !slices.Contains(s.config.Addrs, a) })
			s.addrs = slices.Delete(s.addrs, old, old+1)
		}
		s.addrs = slices.Insert(s.addrs, rand.N(len(s.addrs)), addr)
	}
}

// prefer makes some of addrs the next to try. They are few, because the client may be
// unable to reach any.
func (s *Session) prefer(addrs []string) {
	addrs = addrs[:min(len(addrs), redirectTries)]
	s.learn(addrs)
	s.addrs = slices.Concat(addrs, slices.DeleteFunc(s.addrs, func(a string) bool { return slices.Contains(addrs, a) }))
}
