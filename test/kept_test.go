package test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

type meteredConn struct {
	net.Conn
	received *atomic.Int64
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

func TestAMachineIsSentEachVersionOfALargeParameterOnce(t *testing.T) {
	const jobs, size = 200, 500_000
	const oneConnection = "with no room for a second connection"
	directed := sl.Pattern{"param", 0, sl.String}
	for name, read := range map[string]sl.Pattern{"directed": directed, "open": {sl.Any, 0, sl.String}, oneConnection: directed} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			var received, dials atomic.Int64
			machine := s.another(sl.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
				if dials.Add(1) > 1 && name == oneConnection {
					return nil, net.ErrClosed
				}
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
				return meteredConn{conn, &received}, err
			}))
			for _, version := range []string{"a", "b"} {
				want := param(0, strings.Repeat(version, size))
				_, _, err := s.Update(s.ctx, sl.Set(directed, want))
				require.NoError(t, err)
				require.NoError(t, s.OutMany(s.ctx, manyJobs(jobs)))
				require.NoError(t, machine.Work(s.ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
					assert.True(t, sl.ClaimOf(ctx).Reads[0].Text(2) == want.Text(2), "a job has another version")
					return sl.Effects{}, nil
				}, sl.WithReads(read), sl.WithSlots(16), sl.UntilDone()))
			}
			require.Greater(t, dials.Load(), int64(1), "the new version was to come on a connection of its own")
			require.Less(t, received.Load(), int64(3*size))
		})
	}
}
