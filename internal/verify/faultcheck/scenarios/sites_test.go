//go:build linux

package scenarios

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/server/socket"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// connectAtSite makes a client on a host of its own, whose link cutSite cuts.
func (c *cluster) connectAtSite() *shardline.Client {
	client, err := shardline.Connect(c.inTime(), c.Addrs(),
		shardline.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) { return c.Dial(ctx, 1, addr) }))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestASitesWorkSurvivesItsCutLinkUnlessItIsWanted(t *testing.T) {
	const slots, jobs = 8, 100
	c := start(t, 3)
	for number := range jobs {
		c.out("job", number)
	}
	site := c.connectAtSite()
	claim := func(name string, options ...shardline.Option) {
		c.out(name)
		_, err := site.Claim(c.inTime(), shardline.Pattern{name}, options...)
		require.NoError(t, err)
	}
	claim("last job")
	claim("leased job", shardline.WithLease(limits.DefaultLease))

	var runs atomic.Int64
	isCut, ended := make(chan struct{}), make(chan error)
	go func() {
		ended <- site.Work(t.Context(), anyJob, func(_ context.Context, job shardline.Tuple) (shardline.Effects, error) {
			runs.Add(1)
			<-isCut
			return shardline.Effects{Outs: []shardline.Tuple{{"result", job[1]}}}, nil
		}, shardline.WithSlots(slots), shardline.WithAhead(0), shardline.UntilDone())
	}()
	require.Eventually(t, func() bool { return runs.Load() == slots }, verdict.Bound, 10*time.Millisecond)
	require.NoError(t, c.Network.Silence(c.Clients()[1:2], rig.Hosts(c.Members...)))
	close(isCut)

	usual := socket.VanishedAfter + limits.DefaultLease + verdict.Bound
	require.Eventually(t, func() bool { return c.count("leased job").Waiting == 1 }, usual, 100*time.Millisecond)
	c.At(c.status().Shards[c.shardOf("job", 1)].Leader).Kill()
	_, err := c.client.Claim(c.within(2*verdict.Bound), shardline.Pattern{"last job"})
	require.NoError(t, err, "a worker waited in vain for a silent machine's job")
	require.Never(t, func() bool { return c.count(anyJob...).Claimed < slots }, 3*time.Second, 100*time.Millisecond, "the site lost its claims")

	c.Network.Heal()
	require.NoError(t, <-ended)
	require.EqualValues(t, jobs, runs.Load())
	require.EqualValues(t, jobs, c.count("result", shardline.Int).Waiting)
}
