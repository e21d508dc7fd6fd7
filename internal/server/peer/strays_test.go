package peer

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/server/socket"
)

// newMisroutedNode returns a node whose address leads its first connection elsewhere.
func newMisroutedNode(t *testing.T, elsewhere func(net.Conn)) *testNode {
	n := newTestNode(t)
	var isMended atomic.Bool
	return n.accept(func(conn net.Conn) {
		if isMended.Swap(true) {
			n.Serve(socket.New(conn))
		} else {
			elsewhere(conn)
		}
	})
}

func TestANodeEndsALinkThatWasMeantForAnother(t *testing.T) {
	a, wrong := newTestNode(t), newTestNode(t)
	meant := newMisroutedNode(t, func(conn net.Conn) { wrong.Serve(socket.New(conn)) })
	a.Send(meant.addr, env.Fast, []byte("astray"))
	a.runUntil(func() bool { return len(a.closed) > 0 })
	require.Equal(t, 1, a.links[route{meant.addr, env.Fast}].strays)
	a.sendAndAwait(meant, env.Fast, []byte("found"))

	(<-wrong.posted)()
	(<-wrong.posted)()
	require.Empty(t, wrong.inbound)
	require.Empty(t, wrong.closed, "the dialler is not down")
}

func TestADoubtedLinkIsReplacedWithoutAFault(t *testing.T) {
	a := newTestNode(t)
	meant := newMisroutedNode(t, func(conn net.Conn) { // A node of release 0.3 keeps any link.
		_ = writeGreeting(conn, "", greeting{})
		_, _ = io.Copy(io.Discard, conn)
	})
	a.Send(meant.addr, env.Fast, []byte("astray"))
	l := a.links[route{meant.addr, env.Fast}]
	a.runUntil(func() bool { return l.conn != nil })
	for range trialTicks + 1 {
		a.Doubt(meant.addr)
		require.NotNil(t, l.conn)
		l.heard.Store(true)
		a.Tick()
	}
	a.Doubt(meant.addr)
	a.sendAndAwait(meant, env.Fast, []byte("found"))
	require.Empty(t, a.closed)
}
