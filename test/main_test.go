// Package test tests the Go library through its public API, against real nodes.
package test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// maxWait only keeps a broken test from hanging.
const maxWait = time.Minute

const sharedShards = 8

// shared is the cluster of the tests that harm no node. Each has its own space.
var shared struct {
	once    sync.Once
	dir     string
	cluster *localcluster.Cluster
	err     error
	spaces  atomic.Int64
}

func TestMain(m *testing.M) {
	m.Run()
	if shared.cluster != nil {
		shared.cluster.Stop()
	}
	_ = os.RemoveAll(shared.dir)
}

func sharedAddrs(t testing.TB) []string {
	binary := clustertest.Binary(t)
	shared.once.Do(func() {
		ctx, cancel := context.WithTimeout(context.Background(), maxWait)
		defer cancel()
		if shared.dir, shared.err = os.MkdirTemp("", "shardline-test-"); shared.err == nil {
			options := localcluster.Options{Binary: binary, Dir: shared.dir, MemoryDir: shared.dir + "/memory", Shards: sharedShards}
			options.Open = true
			shared.cluster, shared.err = localcluster.Start(ctx, options)
		}
	})
	clustertest.KeepOnFailure(t, shared.dir)
	require.NoError(t, shared.err)
	return shared.cluster.Addrs()
}

// space is a client on a fresh space, with shorthands that fail the test on an error.
type space struct {
	*sl.Client
	t     testing.TB
	ctx   context.Context
	addrs []string
	name  string
}

func newSpace(t *testing.T, keys map[string]int) *space {
	t.Parallel()
	return newSpaceAt(t, sharedAddrs(t), keys)
}

func newSpaceAt(t testing.TB, addrs []string, keys map[string]int) *space {
	ctx, cancel := context.WithTimeout(t.Context(), maxWait)
	t.Cleanup(cancel)
	s := (&space{t: t, ctx: ctx, addrs: addrs, name: fmt.Sprint("test-", shared.spaces.Add(1))}).another()
	_, err := s.CreateSpace(ctx, s.name, keys)
	require.NoError(t, err)
	return s
}

// another returns a new connection to the same space.
func (s *space) another(opts ...sl.ConnectOption) *space {
	client, err := sl.Connect(s.ctx, s.addrs, append(opts, sl.WithSpace(s.name), sl.WithoutEnvironment())...)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = client.Close() })
	other := *s
	other.Client = client
	return &other
}

func (s *space) out(values ...any) {
	s.t.Helper()
	require.NoError(s.t, s.Out(s.ctx, values))
}

func (s *space) claim(p sl.Pattern, opts ...sl.Option) *sl.Claim {
	s.t.Helper()
	claim, err := s.Claim(s.ctx, p, opts...)
	require.NoError(s.t, err)
	return claim
}

func (s *space) requireCounts(p sl.Pattern, want sl.Counts) {
	s.t.Helper()
	counts, err := s.Count(s.ctx, p)
	require.NoError(s.t, err)
	require.Equal(s.t, want, counts)
}

// requireAllBack checks that this many jobs are in the bag, and none is held or parked. Those that have just failed may be delayed.
func (s *space) requireAllBack(p sl.Pattern, jobs int64) {
	s.t.Helper()
	counts, err := s.Count(s.ctx, p)
	require.NoError(s.t, err)
	require.Equal(s.t, sl.Counts{Waiting: jobs - counts.Delayed, Claimed: counts.Delayed, Delayed: counts.Delayed}, counts)
}

// scan returns every match.
func (s *space) scan(p sl.Pattern) (tuples []sl.Tuple) {
	s.t.Helper()
	for t, err := range s.Scan(s.ctx, p) {
		require.NoError(s.t, err)
		tuples = append(tuples, t)
	}
	return tuples
}

// briefly returns a context for a call that is expected to time out.
func (s *space) briefly() context.Context {
	ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
	s.t.Cleanup(cancel)
	return ctx
}

// routes runs test with a pattern for ("job", int) that is directed, open, open by its key, and that of a wide bag.
func routes(t *testing.T, test func(t *testing.T, s *space, jobs sl.Pattern)) {
	t.Parallel()
	t.Run("directed", func(t *testing.T) { test(t, newSpace(t, nil), sl.Pattern{"job", sl.Int}) })
	t.Run("open", func(t *testing.T) { test(t, newSpace(t, nil), sl.Pattern{sl.String, sl.Any}) })
	t.Run("keyed", func(t *testing.T) { test(t, newSpace(t, map[string]int{"job": 1}), sl.Pattern{"job", sl.Int}) })
	t.Run("wide", func(t *testing.T) { test(t, newSpace(t, nil).widen(), anyJob) })
}

func job(id int) sl.Tuple { return sl.Tuple{"job", int64(id)} }

func manyJobs(count int) (jobs []sl.Tuple) {
	for id := range count {
		jobs = append(jobs, job(id))
	}
	return jobs
}

// line is a client's way to the cluster, which a test can cut.
type line struct {
	mu    sync.Mutex
	down  bool
	conns []net.Conn
	// deaf makes the line lose what the cluster sends.
	deaf atomic.Bool
	// deafFrom, unless it is nil, makes it deaf from the first reply that holds this text.
	deafFrom atomic.Pointer[string]
}

// mortal returns a new connection to the same space, and its line.
func (s *space) mortal() (*space, *line) {
	l := &line{}
	return s.another(sl.WithDialer(l.dial)), l
}

func (l *line) dial(ctx context.Context, addr string) (net.Conn, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.down {
		return nil, net.ErrClosed
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	l.conns = append(l.conns, conn)
	return lossyConn{conn, l}, nil
}

type lossyConn struct {
	net.Conn
	line *line
}

func (c lossyConn) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if err != nil {
			return 0, err
		}
		if text := c.line.deafFrom.Load(); text != nil && bytes.Contains(p[:n], []byte(*text)) {
			c.line.deaf.Store(true)
		}
		if !c.line.deaf.Load() {
			return n, nil
		}
	}
}

func (l *line) cut() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.down = true
	for _, conn := range l.conns {
		_ = conn.Close()
	}
}

func (l *line) mend() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.down = false
	l.deafFrom.Store(nil)
	l.deaf.Store(false)
}
