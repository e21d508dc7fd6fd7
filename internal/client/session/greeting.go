package session

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/sockowner"
	"github.com/shardline/shardline/internal/sys/tcpio"
)

// welcomeWait is the further time that a node gets once its TLS handshake has shown that it is alive.
const welcomeWait = 2 * time.Second

// signWait is the further time that a node gets after each byte of its TLS handshake. One that has a crowd sends a few while the client waits for its turn.
const signWait = limits.HandshakeSignGap + time.Second

// connectWait bounds a try to reach a node's port. It allows for packets that take 1.5 s each way. The kernel's
// own retries come ever further apart, so a longer one would be late to find that a cut link is back.
const connectWait = 3250 * time.Millisecond

var errNoGreeting = errors.New("no greeting")

// hello is a greeting that commits the node to nothing.
func (s *Session) hello() wire.Hello {
	hello := wire.Hello{Operator: s.config.Operator, Version: wire.Version, Client: s.id, Losses: true, Accounts: s.hasLoop.Load()}
	if s.bound {
		hello.Cluster, hello.ClusterVersion = s.cluster, s.version
	}
	if !s.config.InProcess { // such a session serves other hosts' requests, and keeps them in the node's memory
		hello.Host, hello.Process, hello.Resends, hello.Receipts, hello.Pauses = machineName(), uint32(os.Getpid()), true, true, true
	}
	if s.config.TLS != nil || s.config.InProcess {
		hello.Token, hello.FirstToken = s.tokens()
	}
	return hello
}

// NoteLoop says that a worker loop accounts for the session's jobs.
func (s *Session) NoteLoop() { s.hasLoop.Store(true) }

// open dials addr and exchanges greetings, if the node answers within wait. A refusal comes with its Welcome.
func (s *Session) open(ctx context.Context, addr string, hello *wire.Hello, wait time.Duration) (*connection, *wire.Welcome, error) {
	attempt, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	began := now()
	raw, err := s.dial(attempt, addr)
	if err != nil {
		return nil, nil, err
	}
	raw = tcpio.Wrap(raw)
	conn := &connection{addr: addr, raw: raw, socket: raw, token: hello.Token}
	conn.reader = bufio.NewReaderSize(conn, readBufferBytes)
	if s.config.TLS != nil {
		if conn.socket, err = s.secure(ctx, raw, addr, began+wait); err != nil {
			_ = raw.Close()
			return nil, nil, err
		}
		attempt, cancel = context.WithTimeout(ctx, max(wait, welcomeWait))
		defer cancel()
		defer time.AfterFunc(minHandshake, func() { s.noteBusyNode(max(wait, welcomeWait)) }).Stop()
	}
	keep := context.AfterFunc(attempt, func() { s.giveUpGreeting(raw, hello) })
	welcome, err := conn.greet(hello)
	if !keep() {
		return nil, welcome, fmt.Errorf("%w: %w", errNoGreeting, endOf(attempt))
	}
	if errcode.Is(err, errcode.Overloaded) {
		s.noteBusyNode(0)
	}
	if err == nil {
		err = checkVersion(welcome)
	}
	if err != nil {
		_ = raw.Close()
		return nil, welcome, err
	}
	conn.roundTrip = now() - began
	return conn, welcome, nil
}

// dial refuses another user's program, unless a certificate is going to show whether it is a node.
func (s *Session) dial(ctx context.Context, addr string) (net.Conn, error) {
	if s.config.Dial != nil {
		return s.config.Dial(ctx, addr)
	}
	dialer := net.Dialer{Timeout: connectWait, KeepAlive: -1} // The watchdog does the job of keep-alives.
	conn, err := s.dialer.Dial(ctx, dialer.DialContext, addr)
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

// secure gives up at the deadline, unless the node shows signs of life.
func (s *Session) secure(ctx context.Context, raw net.Conn, addr string, deadline time.Duration) (net.Conn, error) {
	config := s.config.TLS
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(addr)
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	timer := time.AfterFunc(deadline-now(), func() { giveUp(context.DeadlineExceeded) })
	defer timer.Stop()
	latest, signs, areSigns := deadline+limits.HandshakeTime, wire.HandshakeSigns, true
	heeded := &heededConn{Conn: raw, onInput: func(input []byte) {
		timer.Reset(min(max(deadline, now()+signWait), latest) - now())
		if areSigns = areSigns && len(input) <= len(signs) && signs[:len(input)] == string(input); areSigns {
			signs = signs[len(input):]
			s.noteBusyNode(0)
		}
	}}
	conn := tls.Client(heeded, config)
	err := conn.HandshakeContext(ctx)
	if heeded.onInput = nil; err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("%w: %w", errNoGreeting, context.Cause(ctx))
	}
	return conn, explainBadCertificate(err)
}

// heededConn tells of the bytes that arrive, while onInput is set.
type heededConn struct {
	net.Conn
	onInput func([]byte)
}

func (c *heededConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n > 0 && c.onInput != nil {
		c.onInput(p[:n])
	}
	return n, err
}

func explainBadCertificate(err error) error {
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		advice := errUntrusted
		if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
			advice = errExpired
		}
		return fmt.Errorf("%w; %w", errcode.New(errcode.Unauthorized, "%v", err), advice)
	}
	return err
}

func (c *connection) greet(hello *wire.Hello) (*wire.Welcome, error) {
	if _, err := c.socket.Write(wire.AppendFrame([]byte(wire.ClientPreamble), hello)); err != nil {
		return nil, explainBadCertificate(err) // Config.Dial may bring its own TLS.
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

// checkVersion refuses a cluster that is too old for this library.
func checkVersion(welcome *wire.Welcome) error {
	if welcome.ClusterVersion < wire.OldestVersion {
		return errcode.New(errcode.Version, "the cluster has version %d, and this program needs %d; upgrade every node to release 0.5 or later, "+
			"or use the library and commands of the cluster's release", wire.OrVersion1(welcome.ClusterVersion), wire.OldestVersion)
	}
	return nil
}
