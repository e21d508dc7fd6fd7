package session

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	testCluster = 7
	testStamp   = 1_000_000
)

// nodes are scripted nodes on in-memory connections and a fake clock.
type nodes struct {
	t *testing.T
	// accepted gets each connection once it has been welcomed.
	accepted chan *node

	mu sync.Mutex
	// welcome answers a dial. A nil answer refuses the connection.
	welcome func(addr string) *wire.Welcome
	dials   []time.Time
	// pongDelay is that of each new connection.
	pongDelay time.Duration
}

// node is the server's end of one connection.
type node struct {
	t        *testing.T
	addr     string
	hello    wire.Hello
	conn     net.Conn
	requests chan *wire.Request

	mu        sync.Mutex
	pongDelay time.Duration
	frozen    bool
	holdsBack bool
	pings     int
}

// script runs test in a bubble with a session on addrs and its first connection.
func script(t *testing.T, config Config, test func(t *testing.T, all *nodes, s *Session, n *node)) {
	inBubble(t, func(t *testing.T, all *nodes) {
		config.Dial = all.dial
		s, err := Dial(t.Context(), config)
		require.NoError(t, err)
		defer func() { _ = s.Close() }()
		test(t, all, s, <-all.accepted)
	})
}

func inBubble(t *testing.T, test func(t *testing.T, all *nodes)) {
	synctest.Test(t, func(t *testing.T) {
		epoch = time.Now().Add(-time.Hour)
		all := &nodes{t: t, accepted: make(chan *node, 1000)}
		all.answer(func(string) *wire.Welcome {
			return &wire.Welcome{ClusterVersion: wire.OldestVersion, Cluster: testCluster, Stamp: testStamp}
		})
		test(t, all)
		time.Sleep(time.Minute) // on the fake clock: lets delayed pongs end
	})
}

var twoNodes = Config{Addrs: []string{"a:1", "b:1"}}

func (all *nodes) answer(welcome func(addr string) *wire.Welcome) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.welcome = welcome
}

func (all *nodes) goDown() { all.answer(func(string) *wire.Welcome { return nil }) }

func (all *nodes) comeUp() {
	all.answer(func(string) *wire.Welcome {
		return &wire.Welcome{ClusterVersion: wire.OldestVersion, Cluster: testCluster}
	})
}

func (all *nodes) dialCount() int {
	all.mu.Lock()
	defer all.mu.Unlock()
	return len(all.dials)
}

func (all *nodes) dial(_ context.Context, addr string) (net.Conn, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.dials = append(all.dials, time.Now())
	welcome := all.welcome(addr)
	if welcome == nil {
		return nil, errors.New("connection refused")
	}
	client, server := net.Pipe()
	go (&node{t: all.t, addr: addr, conn: server, pongDelay: all.pongDelay, requests: make(chan *wire.Request, 2*limits.Slots)}).serve(welcome, all.accepted)
	return client, nil
}

func (n *node) serve(welcome *wire.Welcome, accepted chan<- *node) {
	defer close(n.requests)
	reader := bufio.NewReader(n.conn)
	if first, _ := reader.Peek(4); string(first) == "HEAD" {
		_, _ = io.WriteString(n.conn, "HTTP/1.0 200 OK\r\n\r\n")
		return
	}
	_, _ = io.CopyN(io.Discard, reader, int64(len(wire.ClientPreamble)))
	body, err := wire.ReadFrame(reader, limits.FrameBytes)
	if err != nil || wire.Decode(body, &n.hello) != nil {
		return
	}
	_, _ = n.conn.Write(wire.AppendFrame(nil, welcome))
	if welcome.Code == "" && welcome.Cluster == testCluster {
		accepted <- n
	}
	for {
		request := new(wire.Request)
		if body, err = wire.ReadFrame(reader, limits.FrameBytes); err != nil || wire.Decode(body, request) != nil {
			return
		}
		if request.Op != wire.OpPing || len(request.Claims) > 0 {
			n.requests <- request
			continue
		}
		n.mu.Lock()
		n.pings++
		if !n.frozen {
			pong := wire.Reply{HeldBack: n.holdsBack}
			time.AfterFunc(n.pongDelay+time.Microsecond, func() { n.reply(request, pong) })
		}
		n.mu.Unlock()
	}
}

func (n *node) change(edit func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	edit()
}

func (n *node) pingCount() (pings int) {
	n.change(func() { pings = n.pings })
	return pings
}

// expect returns the next request, which must be an op.
func (n *node) expect(op wire.Op) *wire.Request {
	n.t.Helper()
	select {
	case request := <-n.requests:
		require.NotNil(n.t, request, "the client hung up")
		require.Equal(n.t, op, request.Op)
		return request
	case <-time.After(time.Minute):
		require.FailNow(n.t, "no request came")
		return nil
	}
}

func (n *node) expectNothing() {
	n.t.Helper()
	synctest.Wait()
	require.Empty(n.t, n.requests)
}

func (n *node) reply(to *wire.Request, reply wire.Reply) {
	reply.Slot, reply.Seq = to.Slot, to.Seq
	_, _ = n.conn.Write(wire.AppendFrame(nil, &reply))
}

func (n *node) crash() { _ = n.conn.Close() }

type outcome struct {
	reply *wire.Reply
	err   error
}

// begin starts a request and returns where its outcome will be.
func begin(ctx context.Context, s *Session, request wire.Request) <-chan outcome {
	done := make(chan outcome, 1)
	go func() {
		reply, err := s.Do(ctx, &request)
		done <- outcome{reply, err}
	}()
	return done
}
