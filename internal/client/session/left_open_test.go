package session

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// slowedNodes read greetings and answer none, while isSlow is set.
type slowedNodes struct {
	*nodes
	isSlow             atomic.Bool
	greetings, hangUps atomic.Int32
}

func (all *slowedNodes) dial(ctx context.Context, addr string) (net.Conn, error) {
	if !all.isSlow.Load() {
		return all.nodes.dial(ctx, addr)
	}
	client, server := net.Pipe()
	all.greetings.Add(1)
	go func() {
		_, _ = io.Copy(io.Discard, server)
		all.hangUps.Add(1)
	}()
	return client, nil
}

func (n *node) hasSeenHangUp() bool {
	synctest.Wait()
	select {
	case _, isOpen := <-n.requests:
		return !isOpen
	default:
		return false
	}
}

func TestAClientWithClaimsHangsUpOnNoSilentNodeUntilItHasAnother(t *testing.T) {
	endings := map[string]func(*slowedNodes, *Session){
		"a node answers": func(all *slowedNodes, _ *Session) {
			all.isSlow.Store(false)
			require.Equal(all.t, wonClaim.Claims, (<-all.accepted).hello.Claims)
		},
		"it is closed": func(_ *slowedNodes, s *Session) { _ = s.Close() },
		"nobody is spared for longer": func(all *slowedNodes, _ *Session) {
			all.isSlow.Store(false)
			all.goDown()
			time.Sleep(limits.SpareTime + maxHandshake)
		},
	}
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, nodes *nodes) {
				all := &slowedNodes{nodes: nodes}
				s, err := Dial(t.Context(), Config{Addrs: twoNodes.Addrs, Dial: all.dial})
				require.NoError(t, err)
				defer func() { _ = s.Close() }()
				n, done := <-all.accepted, begin(t.Context(), s, claim)
				n.reply(n.expect(wire.OpClaim), wonClaim)
				require.NoError(t, (<-done).err)

				all.isSlow.Store(true)
				n.change(func() { n.frozen = true })
				time.Sleep(time.Minute)
				require.Greater(t, all.greetings.Load(), int32(2))
				require.False(t, n.hasSeenHangUp())
				require.Zero(t, all.hangUps.Load())

				end(all, s)
				require.True(t, n.hasSeenHangUp())
				require.Equal(t, all.greetings.Load(), all.hangUps.Load())
			})
		})
	}
}
