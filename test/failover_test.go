package test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestClientOutlivesItsNode(t *testing.T) {
	for name, harm := range map[string]func(*localcluster.Cluster, int) error{
		"killed": func(c *localcluster.Cluster, node int) error { c.Kill(node); return nil },
		"frozen": (*localcluster.Cluster).Freeze,
	} {
		t.Run(name, func(t *testing.T) {
			cluster := clustertest.Start(t, localcluster.Options{Shards: 8})
			// It is given one node, and must learn the others.
			s := newSpaceAt(t, cluster.Addrs()[:1], nil)
			s.out("job", 0)
			claim := s.claim(sl.Pattern{"job", sl.Int}, sl.WithLease(limits.MinLease))
			patterns := []sl.Pattern{{"directed", sl.Int}, {sl.Int, sl.Int}}
			taken := make([]sl.Tuple, len(patterns))
			var blocked errgroup.Group
			for i, p := range patterns {
				blocked.Go(func() (err error) {
					taken[i], err = s.In(s.ctx, p)
					return err
				})
			}
			s.requireCounts(patterns[1], sl.Counts{})

			node := s.Addr()
			require.NoError(t, harm(cluster, slices.Index(cluster.Addrs(), node)))
			want := []sl.Tuple{{"directed", int64(1)}, {int64(2), int64(3)}}
			require.NoError(t, s.OutMany(s.ctx, want))
			require.NoError(t, blocked.Wait())
			require.Equal(t, want, taken)
			require.NotEqual(t, node, s.Addr())
			require.NoError(t, claim.Finish(s.ctx, effectsOf(claim.Tuple)))
			s.requireDoneOnce(1)
		})
	}
}

// flakyConn loses every seventh read, and the connection with it.
type flakyConn struct {
	net.Conn
	reads *atomic.Int64
}

func (c flakyConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.reads.Add(1)%7 == 0 {
		return 0, net.ErrClosed
	}
	return n, err
}

func TestLostRepliesHaveNoSecondEffect(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		const count = 12
		var group errgroup.Group

		for id := range count {
			reads := new(atomic.Int64)
			flaky := s.another(sl.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				return flakyConn{conn, reads}, err
			}))
			reads.Store(int64(id)) // so that each loses another reply
			group.Go(func() (err error) {
				if err := flaky.Out(s.ctx, job(id)); err != nil {
					return err
				}
				taken, err := flaky.In(s.ctx, jobs)
				if err != nil {
					return err
				}
				if err := flaky.Out(s.ctx, taken); err != nil {
					return err
				}
				claim, err := flaky.Claim(s.ctx, jobs)
				if err != nil {
					return err
				}
				return claim.Finish(s.ctx, effectsOf(claim.Tuple))
			})
		}
		require.NoError(t, group.Wait())
		s.requireCounts(jobs, sl.Counts{})
		s.requireDoneOnce(count)
	})
}
