package peer

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
)

func TestLaterLinksTakeTurnsAndFrozenNodesHoldUpNone(t *testing.T) {
	sender := newTestNode(t)
	const frozen, live = promptLinks + 2*pacedDials, 20
	for range frozen {
		node := newTestNode(t).accept(func(conn net.Conn) { _, _ = io.Copy(io.Discard, conn) })
		sender.Send(node.addr, env.Fast, []byte("lost"))
	}
	var receivers []*testNode
	for range live {
		receivers = append(receivers, newListeningNode(t))
		sender.Send(receivers[len(receivers)-1].addr, env.Fast, []byte("hello"))
	}
	require.Len(t, sender.queued, frozen+live-promptLinks-pacedDials)
	for _, receiver := range receivers {
		sender.runUntil(func() bool {
			require.LessOrEqual(t, sender.turns, pacedDials)
			return len(receiver.delivered) == 1
		})
	}
	sender.runUntil(func() bool { return sender.turns == 0 })
}
