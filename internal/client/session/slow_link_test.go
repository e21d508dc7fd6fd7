package session

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// distantNode returns a session whose greeting has taken this long.
func distantNode(t *testing.T, all *nodes, greeting time.Duration) *Session {
	s, err := Dial(t.Context(), Config{Addrs: []string{"a:1"}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(greeting):
			return all.dial(ctx, addr)
		}
	}})
	require.NoError(t, err)
	return s
}

func TestALongRoundTripIsNotSilence(t *testing.T) {
	const trip = 3 * time.Second
	inBubble(t, func(t *testing.T, all *nodes) {
		all.pongDelay = trip
		s := distantNode(t, all, trip)
		defer func() { _ = s.Close() }()
		n := <-all.accepted
		for _, pause := range []time.Duration{0, 25 * time.Second, time.Hour} {
			time.Sleep(pause)
			done := begin(t.Context(), s, out)
			request := n.expect(wire.OpOut)
			time.Sleep(trip)
			require.NotEmpty(t, s.Addr())
			n.reply(request, wire.Reply{})
			require.NoError(t, (<-done).err)
		}
	})
}

func TestASlowGreetingOnAFastLinkDelaysNoFailover(t *testing.T) {
	inBubble(t, func(t *testing.T, all *nodes) {
		s := distantNode(t, all, 3*time.Second)
		defer func() { _ = s.Close() }()
		n := <-all.accepted
		time.Sleep(time.Millisecond)
		n.change(func() { n.frozen = true })
		begin(t.Context(), s, out)
		time.Sleep(time.Second)
		require.Empty(t, s.Addr())
	})
}

func TestATransferThatStallsNowAndThenEndsAtLast(t *testing.T) {
	const stall, attempts = 2 * time.Second, 5
	script(t, Config{Addrs: []string{"a:1"}}, func(t *testing.T, all *nodes, s *Session, n *node) {
		done := begin(t.Context(), s, out)
		for range attempts {
			request := n.expect(wire.OpOut)
			n.change(func() { n.frozen = true }) // pings are behind the upload
			for range 600 {
				time.Sleep(100 * time.Millisecond)
				n.reply(&wire.Request{}, wire.Reply{Receipt: true})
			}
			select {
			case n = <-all.accepted:
			case <-time.After(stall):
				n.reply(request, wire.Reply{})
				require.NoError(t, (<-done).err)
				return
			}
		}
		require.Fail(t, "the client left at every stall")
	})
}
