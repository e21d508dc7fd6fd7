package peer

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestALoopThatMissesItsTickKeepsSendingPulses(t *testing.T) {
	n := newListeningNode(t)
	conn, err := net.Dial("tcp", n.addr)
	require.NoError(t, err)
	defer func() { require.NoError(t, conn.Close()) }()
	require.NoError(t, conn.SetDeadline(time.Now().Add(maxWait)))
	require.NoError(t, writeGreeting(conn, wire.PeerPreamble, greeting{Addr: "dialler", Lane: env.Fast, To: "listener"}))
	_, err = readGreeting(conn)
	require.NoError(t, err)

	n.ExpectTick(env.TickInterval)
	// Without input, a connection gets only one receipt.
	_, err = io.ReadFull(conn, make([]byte, 4))
	require.NoError(t, err)
}

func TestALinkIsBusyAtBothEndsWhileOneLoopIsBehind(t *testing.T) {
	behind, other := newListeningNode(t), newListeningNode(t)
	behind.sendAndAwait(other, env.Fast, []byte("there"))
	other.sendAndAwait(behind, env.Fast, []byte("back"))
	behind.runUntil(func() bool { return len(behind.inbound) == 1 })
	require.False(t, other.IsBusy(behind.addr) || behind.IsBusy(other.addr))

	behind.ExpectTick(env.TickInterval)
	other.runUntil(func() bool { return other.IsBusy(behind.addr) && behind.IsBusy(other.addr) })
}
