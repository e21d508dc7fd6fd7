package server_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestAWorkerThatIsSlowToComeBackWithItsNewTokenKeepsItsClaim(t *testing.T) {
	t.Parallel()
	const lease = 3 * time.Second
	f := startSecure(t, 1)
	path, operator := f.copyOfWorkerFile(), f.connect()
	var isSlow atomic.Bool
	redials, mayReturn := make(chan struct{}), make(chan struct{})
	noteRedial := sync.OnceFunc(func() { close(redials) })
	client, err := shardline.Connect(f.ctx, f.Addrs(), shardline.WithCredentials(path),
		shardline.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			if isSlow.Load() {
				noteRedial()
				select {
				case <-mayReturn:
				case <-ctx.Done():
				}
			}
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}))
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()
	require.NoError(t, operator.OutMany(f.ctx, []shardline.Tuple{{"job", 1}, {"yardstick", 1}}))
	claim, err := client.Claim(f.ctx, shardline.Pattern{"job", 1}, shardline.WithLease(lease))
	require.NoError(t, err)

	isSlow.Store(true)
	f.rotate(path, "worker", "next")
	<-redials
	// This claim runs out after the other would, if the hang-up counted as its worker's death.
	_, err = operator.Claim(f.ctx, shardline.Pattern{"yardstick", 1}, shardline.WithLease(lease+time.Second), shardline.Detached())
	require.NoError(t, err)
	f.eventually(func() bool { return f.count(operator, "yardstick", 1).Waiting == 1 })
	close(mayReturn)
	require.NoError(t, claim.Finish(f.ctx, shardline.Effects{}))
}
