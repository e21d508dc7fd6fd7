package peer

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/server/socket"
)

// newSlowNode returns a node whose address leads to a proxy that passes on 100 kB a second.
func newSlowNode(t *testing.T) *testNode {
	n := newTestNode(t)
	door := newTestNode(t).accept(func(conn net.Conn) { n.Serve(socket.New(conn)) })
	return n.accept(func(outer net.Conn) {
		inner, err := net.Dial("tcp", door.addr)
		if err != nil {
			return
		}
		go func() { _, _ = io.Copy(outer, inner) }()
		for _, err = inner.Write([]byte(wire.PeerPreamble)); err == nil && t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, err = io.CopyN(inner, outer, 1000)
		}
		_ = inner.Close()
	})
}

func TestBothEndsSeeThatALargeMessageIsStillMoving(t *testing.T) {
	a, b := newTestNode(t), newSlowNode(t)
	a.sendAndAwait(b, env.Fast, []byte("small"))
	require.False(t, a.IsCongested(b.addr, env.Fast))
	a.Send(b.addr, env.Fast, make([]byte, 4<<20))
	a.runUntil(func() bool { return a.IsCongested(b.addr, env.Fast) })
	b.runUntil(func() bool { return b.IsCongested(a.addr, env.Fast) })
	require.False(t, a.IsCongested(b.addr, env.Bulk))
}
