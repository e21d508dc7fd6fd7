//go:build linux

package scenarios

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// requireLasts waits for the claimed job to come back, which it must do in time, but
// not before least has passed since the given moment.
func (c *cluster) requireLasts(least time.Duration, since time.Time) {
	c.t.Helper()
	claim, err := c.client.Claim(c.within(least+verdict.Bound), anyJob)
	require.NoError(c.t, err)
	require.GreaterOrEqual(c.t, time.Since(since), least, "the claim ended early")
	require.Equal(c.t, 1, claim.Failures)
}

func TestClaimOutlivesItsWorkersNodeBySixLeases(t *testing.T) {
	c := start(t, 3)
	gateway := c.Members[0]
	c.client = c.connect(c.Others(gateway)...)
	c.out("job", 1)
	worker, err := shardline.Connect(c.inTime(), []string{gateway.Addr()}, shardline.WithFixedAddrs(),
		shardline.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) { return c.Dial(ctx, 1, addr) }))
	require.NoError(t, err)
	defer func() { _ = worker.Close() }()
	before := time.Now()
	_, err = worker.Claim(c.inTime(), anyJob, shardline.WithLease(limits.MinLease))
	require.NoError(t, err)
	c.Network.Cut(rig.Hosts(gateway), rig.Hosts(c.Others(gateway)...))
	c.requireLasts(limits.LostGatewayLeases*limits.MinLease, before)
}

func TestNeitherARenewalNorANewLeaderShortensALease(t *testing.T) {
	const lease = 6 * time.Second
	for name, restart := range map[string]func(*cluster, *shardline.Claim){
		"renewal": func(c *cluster, claim *shardline.Claim) { require.NoError(c.t, claim.Renew(c.inTime())) },
		"renewal and new leader": func(c *cluster, claim *shardline.Claim) {
			leader := c.At(c.status().Shards[c.shardOf("job", 1)].Leader)
			require.NoError(c.t, claim.Renew(c.inTime()))
			leader.Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 3)
			c.out("job", 1)
			claim, err := c.client.Claim(c.inTime(), anyJob, shardline.Detached(), shardline.WithLease(lease))
			require.NoError(t, err)
			_, err = c.client.Claim(c.within(lease/3), anyJob)
			require.ErrorIs(t, err, shardline.ErrTimeout)
			before := time.Now()
			restart(c, claim)
			c.requireLasts(lease, before)
		})
	}
}
