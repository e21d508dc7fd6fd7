package peer

import (
	"context"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

func TestAPeerIsReachedOverASlowLinkAndSoonAfterACut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timed := func(connect func(ctx context.Context, began time.Duration) error) (time.Duration, error) {
			start := time.Now()
			_, err := reach(t.Context(), func(ctx context.Context) (net.Conn, error) {
				if err := connect(ctx, time.Since(start)); err != nil {
					return nil, err
				}
				conn, _ := net.Pipe()
				return conn, nil
			})
			return time.Since(start), err
		}
		_, err := timed(func(ctx context.Context, _ time.Duration) error {
			pace.Sleep(ctx, 2*packetTime)
			return ctx.Err()
		})
		require.NoError(t, err)

		took, err := timed(func(ctx context.Context, began time.Duration) error {
			if began < time.Second {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		require.NoError(t, err)
		require.Less(t, took, 2*time.Second)

		took, err = timed(func(context.Context, time.Duration) error { return syscall.ECONNREFUSED })
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		require.Zero(t, took)
	})
}

func TestEachRoundTripOfAGreetingHasItsOwnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() {
			time.Sleep(2 * packetTime) // The write waits, as for a TLS handshake.
			_, _ = io.ReadFull(far, make([]byte, len(wire.PeerPreamble)))
			_, _ = readGreeting(far)
			time.Sleep(2 * packetTime)
			_ = writeGreeting(far, "", greeting{Addr: "far:1"})
		}()
		answeredBy, err := new(Mesh).greet(near, route{addr: "far:1"}, stepTime)
		_ = near.Close()
		require.NoError(t, err)
		require.Equal(t, "far:1", answeredBy)
	})
}
