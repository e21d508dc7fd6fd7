package session

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/sys/sockowner"
	"github.com/shardline/shardline/internal/sys/tcpio"
)

const (
	minBackoff = 50 * time.Millisecond
	maxBackoff = 2 * time.Second
	// A node gets minHandshake to answer, doubling with each one that fails to.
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
	handshake, pause := minHandshake, time.Duration(0)
	var last error
	mayRedirect := !s.config.FixedAddrs
	for hopeless := 0; ctx.Err() == nil; {
		s.mu.Lock()
		nodes, first := len(s.addrs), s.stop == nil && s.config.cluster == 0 // a given cluster has been reached before
		s.mu.Unlock()
		var refusal error
		refusals, tokenRefused := 0, false
		for i := 0; i < nodes && ctx.Err() == nil; i++ {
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
			case errors.Is(err, context.DeadlineExceeded):
				handshake = min(2*handshake, maxHandshake)
			}
			if last == nil || ctx.Err() == nil {
				last = err
			}
		}
		if refusals == nodes || tokenRefused {
			hopeless++
		}
		if refusal != nil && first || hopeless > refusedRounds {
			return nil, refusal
		}
		pause = nextBackoff(pause)
		pace.Sleep(ctx, jitter(pause))
		s.rereadAddrs()
	}
	return nil, notConnected(ctx.Err(), last)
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
	addr := s.addrs[0]
	s.addrs = append(slices.Delete(s.addrs, 0, 1), addr)
	hello := s.hello()
	var laterClaims []wire.ClaimID
	hello.Claims, laterClaims = s.splitClaims()
	s.mu.Unlock()
	if !s.config.FixedAddrs {
		hello.Machine = machineName()
	}

	attempt, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn, welcome, err := s.open(attempt, addr, &hello)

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

// hello is a greeting that commits the node to nothing.
func (s *Session) hello() wire.Hello {
	hello := wire.Hello{Operator: s.config.Operator, Version: wire.Version, Client: s.id}
	if s.bound {
		hello.ClusterVersion = s.version
	}
	if !s.config.InProcess { // such a session serves other hosts' requests, and keeps them in the node's memory
		hello.Host, hello.Process, hello.Resends, hello.Receipts = machineName(), uint32(os.Getpid()), true, true
	}
	if s.config.TLS != nil || s.config.InProcess {
		hello.Token = s.config.Token
	}
	return hello
}

// open dials addr and exchanges greetings. A refusal comes with its Welcome.
func (s *Session) open(ctx context.Context, addr string, hello *wire.Hello) (*connection, *wire.Welcome, error) {
	dial := s.config.Dial
	if dial == nil {
		dial = s.dialTCP
	}
	began := now()
	raw, err := dial(ctx, addr)
	if err != nil {
		return nil, nil, err
	}
	raw = tcpio.Wrap(raw)
	conn := &connection{addr: addr, raw: raw, socket: raw}
	conn.reader = bufio.NewReaderSize(conn, readBufferBytes)
	if config := s.config.TLS; config != nil {
		if config.ServerName == "" {
			config = config.Clone()
			config.ServerName, _, _ = net.SplitHostPort(addr)
		}
		conn.socket = tls.Client(raw, config)
	}
	keep := context.AfterFunc(ctx, func() { _ = raw.Close() })
	welcome, err := conn.greet(hello)
	if !keep() {
		err = fmt.Errorf("no greeting: %w", ctx.Err())
	}
	if err != nil {
		_ = raw.Close()
		return nil, welcome, err
	}
	conn.roundTrip = now() - began
	return conn, welcome, nil
}

// dialTCP refuses another user's program, unless a certificate is going to show whether it is a node.
func (s *Session) dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1} // the watchdog does that job
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil || s.config.TLS != nil || s.config.trustsLocalUsers {
		return conn, err
	}
	if err = sockowner.RequireOwnListener(conn); err == nil {
		return conn, nil
	}
	_ = conn.Close()
	if errors.Is(err, sockowner.ErrOtherUser) {
		return nil, errcode.New(errcode.Forbidden, "%v; use another port for a cluster of your own, a connection file for a shared one, or %s=1", err, trustVariable)
	}
	return nil, err
}

func (c *connection) greet(hello *wire.Hello) (*wire.Welcome, error) {
	if _, err := c.socket.Write(wire.AppendFrame([]byte(wire.ClientPreamble), hello)); err != nil {
		if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
			advice := errUntrusted
			if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
				advice = errExpired
			}
			return nil, fmt.Errorf("%w; %w", errcode.New(errcode.Unauthorized, "%v", err), advice)
		}
		return nil, err
	}
	var welcome wire.Welcome
	body, err := wire.ReadFrame(c.reader, limits.FrameBytes)
	if err == nil {
		err = wire.Decode(body, &welcome)
	}
	switch {
	case err != nil:
		return nil, errcode.New(errcode.Unavailable, "no Shardline greeting (a node with TLS needs a connection file): %v", err)
	case welcome.Code != "":
		return &welcome, &errcode.Error{Code: errcode.Code(welcome.Code), Message: welcome.Message}
	}
	return &welcome, nil
}

// adopt makes conn the session's connection, or follows its redirect.
func (s *Session) adopt(conn *connection, welcome *wire.Welcome, mayRedirect bool, laterClaims []wire.ClaimID) error {
	if s.bound && welcome.Cluster != s.cluster {
		return errcode.New(errcode.Invalid, "the node belongs to cluster %x, but this client began with cluster %x", welcome.Cluster, s.cluster)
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
	conn.adoptedAt = at
	s.noteAlive()
	conn.pingEvery, conn.due = pingAfter, at+blockedPingEvery
	conn.timer = time.AfterFunc(blockedPingEvery, func() { s.watch(conn) })
	if conn.isDistant() {
		conn.queue(&wire.Request{Op: wire.OpPing, Slot: roundTripSlot, Seq: pingSeq})
	}
	s.listClaims(laterClaims, false)
	for _, c := range s.slots {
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

func nextBackoff(pause time.Duration) time.Duration { return min(max(2*pause, minBackoff), maxBackoff) }

// jitter returns between half of pause and all of it.
func jitter(pause time.Duration) time.Duration { return pause/2 + rand.N(pause/2+1) }
