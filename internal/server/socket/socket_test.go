package socket

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/server/auth"
)

const maxWait = 20 * time.Second

// recorder is a Handler that keeps its input.
type recorder struct {
	mu     sync.Mutex
	input  []byte
	closed chan struct{}
}

func (r *recorder) Received(data []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.input = append(r.input, data...)
}

func (r *recorder) Closed() { close(r.closed) }

func (r *recorder) bytes() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.input
}

func (r *recorder) awaitClosed(t *testing.T) {
	t.Helper()
	select {
	case <-r.closed:
	case <-time.After(maxWait):
		t.Fatal("the connection stayed open")
	}
}

// pair is both ends of a connection.
type pair struct {
	conn   *Conn
	far    net.Conn
	rawFar *net.TCPConn
	seen   *recorder
	writer *Writer
	budget *Budget
	poller *Poller
}

func connect(t *testing.T, polled, secure bool) *pair {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	far, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, far.SetDeadline(time.Now().Add(maxWait)))
	near, err := listener.Accept()
	require.NoError(t, err)
	p := &pair{conn: New(near), far: far, rawFar: far.(*net.TCPConn), seen: &recorder{closed: make(chan struct{})}, budget: &Budget{Limit: 1 << 30}}
	if secure {
		p.shakeHands(t)
	}
	p.conn.Buffer(p.budget)
	p.writer = NewWriter(p.budget)
	poller, err := NewPoller(ReadBytes, func() {}, func() {})
	require.NoError(t, err)
	p.poller = poller
	if polled {
		require.True(t, poller.Add(p.conn, p.seen))
	} else {
		go p.conn.Pump(p.seen, func() {})
	}
	t.Cleanup(func() {
		p.writer.Close()
		p.conn.Close()
		poller.Close()
		p.seen.awaitClosed(t)
		_ = far.Close()
	})
	return p
}

func (p *pair) shakeHands(t *testing.T) {
	folder := auth.Folder(t.TempDir())
	require.NoError(t, folder.Create(nil, nil, time.Hour))
	node, err := auth.LoadNode(folder.Path(auth.NodeFile))
	require.NoError(t, err)
	client := tls.Client(p.far, &tls.Config{RootCAs: node.ToPeers.RootCAs, ServerName: connfile.ServerName})
	go func() { _ = client.Handshake() }() // the server's side reports a failure
	require.NoError(t, p.conn.Secure(tls.Server, node.ForClients).Handshake())
	require.Empty(t, p.conn.Buffered())
	p.far = client
}

func (p *pair) stage(data []byte) {
	p.writer.Stage(p.conn, func(dst []byte) []byte { return append(dst, data...) })
}

func inEveryMode(t *testing.T, test func(*testing.T, *pair)) {
	for name, mode := range map[string]struct{ polled, secure bool }{"pumped": {}, "polled": {true, false}, "pumped TLS": {false, true}, "polled TLS": {true, true}} {
		if !mode.polled || runtime.GOOS == "linux" {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(t, connect(t, mode.polled, mode.secure))
			})
		}
	}
}

func random(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}

func TestInputArrivesWholeBeforeTheClose(t *testing.T) {
	inEveryMode(t, func(t *testing.T, p *pair) {
		want := random(3 << 20)
		for rest, size := want, 1; len(rest) > 0; size = size*3 + 1 {
			n, err := p.far.Write(rest[:min(size, len(rest))])
			require.NoError(t, err)
			rest = rest[n:]
		}
		require.NoError(t, p.far.Close())
		p.seen.awaitClosed(t)
		require.True(t, bytes.Equal(want, p.seen.bytes()))
	})
}

func TestOutputKeepsItsOrderThroughABacklogAndEndsAfterIt(t *testing.T) {
	inEveryMode(t, func(t *testing.T, p *pair) {
		var want []byte
		for turn := range 400 { // far more than the kernel holds, and nobody reads yet
			for _, size := range []int{1, 100, 100_000 * (turn % 2), 7} {
				if piece := random(size); size > 0 {
					want = append(want, piece...)
					p.stage(piece)
				}
			}
			if turn%20 == 0 {
				own := random([]int{largePiece, joinedBytes + 1}[turn/20%2])
				want = append(want, own...)
				p.writer.StageOwn(p.conn, own)
			}
			p.writer.Release(turn%3 == 0)
		}
		p.writer.StageEnd(p.conn)
		p.writer.Release(false)
		require.Positive(t, p.conn.Unsent())
		got, err := io.ReadAll(p.far)
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, got))
		require.Eventually(t, func() bool { return p.conn.Unsent() == 0 && p.budget.Used() == 0 }, maxWait, time.Millisecond)
	})
}

func TestOutputThatWasNotReleasedIsNeverSent(t *testing.T) {
	inEveryMode(t, func(t *testing.T, p *pair) {
		p.stage([]byte("released"))
		p.writer.Release(false)
		p.stage([]byte("void"))
		p.writer.Close()
		p.writer = NewWriter(p.budget)
		p.conn.Close()
		got, _ := io.ReadAll(p.far)
		require.Equal(t, "released", string(got))
	})
}

func TestAReaderThatStallsIsClosedAndItsMemoryFreed(t *testing.T) {
	inEveryMode(t, func(t *testing.T, p *pair) {
		p.budget.Limit = 1 << 20
		p.stage(make([]byte, 24<<20))
		p.writer.Release(false)
		p.seen.awaitClosed(t)
		require.Eventually(t, func() bool { return p.budget.Used() == 0 }, maxWait, time.Millisecond)
	})
}

func TestPauseLeavesInputInTheKernelUntilResume(t *testing.T) {
	inEveryMode(t, func(t *testing.T, p *pair) {
		p.conn.Pause()
		p.conn.Pause()
		p.conn.Resume()
		want := random(24 << 20)
		go func() {
			_, _ = p.far.Write(want)
			_ = p.far.Close()
		}()
		require.Never(t, func() bool { return len(p.seen.bytes()) > ReadBytes }, 200*time.Millisecond, time.Millisecond)
		p.conn.Resume()
		p.seen.awaitClosed(t)
		require.True(t, bytes.Equal(want, p.seen.bytes()))
	})
}

func TestClosingAPausedConnectionEndsIt(t *testing.T) {
	inEveryMode(t, func(t *testing.T, p *pair) {
		p.conn.Pause()
		p.conn.Close()
		p.seen.awaitClosed(t)
	})
}

func TestDataIsGivenBackOnlyOnceItIsNoLongerNeeded(t *testing.T) {
	inEveryMode(t, func(t *testing.T, p *pair) {
		var givenBack atomic.Int64
		p.writer.Written = func(data []byte) {
			givenBack.Add(int64(len(data)))
			clear(data)
		}
		var want []byte
		for turn := range 60 { // more than the kernel holds, and nobody reads yet
			for _, size := range []int{100, largePiece, joinedBytes + 1} {
				data := random(size)
				want = append(want, data...)
				p.writer.StageOwn(p.conn, data)
			}
			p.writer.Release(turn%3 == 0)
		}
		p.writer.StageEnd(p.conn)
		p.writer.Release(false)
		got, err := io.ReadAll(p.far)
		require.NoError(t, err)
		require.True(t, bytes.Equal(want, got))
		require.Eventually(t, func() bool { return givenBack.Load() == int64(len(want)) }, maxWait, time.Millisecond)
	})
}

func TestAPausedConnectionShowsItsHangUpAndKeepsItsInput(t *testing.T) {
	p := connect(t, true, false)
	p.conn.Pause()
	_, err := p.far.Write([]byte("an undo"))
	require.NoError(t, err)
	require.False(t, p.conn.HungUp())
	require.NoError(t, p.far.Close())
	require.Eventually(t, p.conn.HungUp, maxWait, time.Millisecond)
	p.conn.Resume()
	p.seen.awaitClosed(t)
	require.Equal(t, "an undo", string(p.seen.bytes()))
}
