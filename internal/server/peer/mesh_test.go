package peer

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/server/socket"
)

const maxWait = 20 * time.Second

type delivery struct {
	from string
	msg  []byte
}

// testNode is a Mesh whose loop is the test's goroutine.
type testNode struct {
	*Mesh
	t         *testing.T
	addr      string
	listener  net.Listener
	accepted  chan net.Conn
	posted    chan func()
	delivered chan delivery
	closed    []string
}

func newTestNode(t *testing.T) *testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	n := &testNode{
		t: t, addr: listener.Addr().String(), listener: listener,
		accepted: make(chan net.Conn, 16), posted: make(chan func(), 1024), delivered: make(chan delivery, 4096),
	}
	n.Mesh, err = NewMesh(Config{Addr: n.addr, Log: slog.New(slog.DiscardHandler)}, n)
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = listener.Close()
		n.Close()
	})
	return n
}

func (n *testNode) Post(f func())                   { n.posted <- f }
func (n *testNode) Delivered()                      {}
func (n *testNode) Deliver(from string, msg []byte) { n.delivered <- delivery{from, msg} }
func (n *testNode) PeerClosed(addr string)          { n.closed = append(n.closed, addr) }

// accept serves each connection with serve, once its preamble is read.
func (n *testNode) accept(serve func(net.Conn)) *testNode {
	go func() {
		for {
			conn, err := n.listener.Accept()
			if err != nil {
				return
			}
			n.accepted <- conn
			go func() {
				_, _ = io.ReadFull(conn, make([]byte, len(wire.PeerPreamble)))
				serve(conn)
				_ = conn.Close()
			}()
		}
	}()
	return n
}

func newListeningNode(t *testing.T) *testNode {
	n := newTestNode(t)
	return n.accept(func(conn net.Conn) { n.Serve(socket.New(conn)) })
}

// runUntil takes turns, with no ticks.
func (n *testNode) runUntil(done func() bool) {
	n.t.Helper()
	for deadline := time.After(maxWait); ; {
		n.Release(true)
		if done() {
			return
		}
		select {
		case f := <-n.posted:
			f()
		case <-time.After(time.Millisecond):
		case <-deadline:
			n.t.Fatal("timed out")
		}
	}
}

func (n *testNode) ticks(count int) {
	for range count {
		n.Tick()
	}
}

func (n *testNode) sendAndAwait(to *testNode, lane env.Lane, msg []byte) {
	n.t.Helper()
	n.Send(to.addr, lane, msg)
	n.runUntil(func() bool { return len(to.delivered) > 0 })
	require.True(n.t, bytes.Equal(msg, (<-to.delivered).msg))
}

func TestMessagesArriveInOrderWithTheSendersAddress(t *testing.T) {
	a, b := newTestNode(t), newListeningNode(t)
	const count = 1000
	for i := range count {
		a.Send(b.addr, env.Fast, []byte(strconv.Itoa(i)))
		if i == count/2 {
			a.runUntil(func() bool { return len(b.delivered) > 0 })
		}
	}
	a.runUntil(func() bool { return len(b.delivered) == count })
	for i := range count {
		require.Equal(t, delivery{a.addr, []byte(strconv.Itoa(i))}, <-b.delivered)
	}
	a.sendAndAwait(b, env.Bulk, make([]byte, MaxMessage))
	require.Len(t, b.accepted, 2, "one connection for each lane")
	require.Empty(t, a.closed)
}

func TestBothSidesHearOfABreakWithoutATick(t *testing.T) {
	a, b := newTestNode(t), newListeningNode(t)
	a.sendAndAwait(b, env.Fast, []byte("one"))
	b.runUntil(func() bool { return len(b.inbound) == 1 })
	b.inbound[route{a.addr, env.Fast}][0].conn.Close()
	a.runUntil(func() bool { return len(a.closed) > 0 })
	b.runUntil(func() bool { return len(b.closed) > 0 })
	require.Equal(t, []string{b.addr}, a.closed)
	require.Equal(t, []string{a.addr}, b.closed)
	a.sendAndAwait(b, env.Fast, []byte("two"))
}

func TestOnlyAConnectionToTheSameAddressReplacesAnother(t *testing.T) {
	a, restarted, b := newTestNode(t), newTestNode(t), newListeningNode(t)
	restarted.config.Addr = a.addr
	alias := newTestNode(t).accept(func(conn net.Conn) { b.Serve(socket.New(conn)) })
	arrive := func(from *testNode, addr string) {
		from.Send(addr, env.Fast, []byte("one"))
		from.runUntil(func() bool { return len(b.delivered) > 0 })
		<-b.delivered
		(<-b.posted)()
	}
	arrive(a, b.addr)
	arrive(a, alias.addr)
	a.sendAndAwait(b, env.Fast, []byte("two"))
	require.Empty(t, a.closed)

	require.Empty(t, b.closed)
	arrive(restarted, b.addr)
	require.Equal(t, []string{a.addr}, b.closed)
	a.runUntil(func() bool { return len(a.closed) > 0 })
	require.Equal(t, []string{b.addr}, a.closed)
}

func TestARefusedConnectionIsReported(t *testing.T) {
	a, b := newTestNode(t), newTestNode(t)
	b.accept(func(conn net.Conn) { Refuse(conn, "no") })
	a.Send(b.addr, env.Fast, []byte("lost"))
	a.runUntil(func() bool { return len(a.closed) > 0 })
	require.EqualValues(t, 1, a.Stats().Dropped)
}

func TestASilentConnectionIsReplacedAndItsQueueIsBounded(t *testing.T) {
	a, b := newTestNode(t), newTestNode(t)
	first := make(chan struct{}, 1)
	first <- struct{}{}
	b.accept(func(conn net.Conn) {
		select {
		case <-first: // greets, then neither reads nor answers
			_ = writeGreeting(conn, "", greeting{})
			<-t.Context().Done()
		default:
			b.Serve(socket.New(conn))
		}
	})
	a.Send(b.addr, env.Fast, []byte("lost"))
	l := a.links[route{b.addr, env.Fast}]
	a.runUntil(func() bool { return l.conn != nil })
	for msg := make([]byte, 1<<20); a.Stats().Dropped == 0; a.Release(true) {
		a.Send(b.addr, env.Fast, msg)
		require.LessOrEqual(t, l.conn.Unsent(), int64(2*mostQueueBytes))
	}
	a.ticks(silentTicks + sweepTicks)
	require.Equal(t, []string{b.addr}, a.closed)
	a.sendAndAwait(b, env.Fast, []byte("found"))
}

func TestAnIdleConnectionClosesQuietly(t *testing.T) {
	a, b := newTestNode(t), newListeningNode(t)
	a.sendAndAwait(b, env.Fast, []byte("one"))
	a.runUntil(a.links[route{b.addr, env.Fast}].heard.Load)
	b.runUntil(func() bool { return len(b.inbound) == 1 })
	a.ticks(idleTicks + sweepTicks)
	a.Release(true)
	b.runUntil(func() bool { return len(b.inbound) == 0 })
	a.sendAndAwait(b, env.Fast, []byte("two"))
	require.Empty(t, a.closed)
	require.Empty(t, b.closed)
}

func TestMessagesSurviveBeingCutAnywhere(t *testing.T) {
	messages := [][]byte{[]byte("first"), {}, []byte("after an empty one")}
	var stream []byte
	for _, msg := range messages {
		stream = appendFrame(stream, msg)
	}
	for size := 1; size <= len(stream); size++ {
		n := newTestNode(t)
		conn, _ := net.Pipe()
		in := n.newInbound(route{addr: "a:1"}, socket.New(conn))
		for piece := range slices.Chunk(stream, size) {
			in.Received(piece)
		}
		in.Closed()
		require.Len(t, n.delivered, len(messages))
		for _, msg := range messages {
			require.Equal(t, msg, (<-n.delivered).msg)
		}
	}
}

func TestAnotherVersionIsRefusedByName(t *testing.T) {
	b := newListeningNode(t)
	conn, err := net.Dial("tcp", b.addr)
	require.NoError(t, err)
	_, err = conn.Write(appendFrame([]byte(wire.PeerPreamble), []byte(`{"version":99,"addr":"x:1"}`)))
	require.NoError(t, err)
	answer, err := readGreeting(conn)
	require.NoError(t, err)
	require.Contains(t, answer.Refusal, "not 99")
	require.NoError(t, conn.Close())
}
