//go:build linux

package scenarios

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/verify/faultcheck"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

var nodeBinary string

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "scenarios-")
	if err == nil {
		defer func() { _ = os.RemoveAll(dir) }()
		nodeBinary, err = faultcheck.Build(context.Background(), dir, faultcheck.NodeProgram, "-overlay="+os.Getenv(faultcheck.OverlayVariable))
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

const shards = 16

// cluster is a rig with a client of the default space.
type cluster struct {
	*rig.Rig
	t      *testing.T
	client *shardline.Client
}

func start(t *testing.T, nodes int, flags ...string) *cluster {
	return startWith(t, rig.Config{Nodes: nodes, Args: flags})
}

func startWith(t *testing.T, config rig.Config) *cluster {
	t.Parallel()
	v := verdict.New(t.Output())
	config.Binary, config.Dir, config.Shards, config.Replicas, config.Hold = nodeBinary, t.TempDir(), shards, 3, time.Second
	clustertest.KeepOnFailure(t, config.Dir)
	r, err := rig.Start(t.Context(), config, v, verdict.NewStalls(v, verdict.Bound))
	require.NoError(t, err)
	t.Cleanup(func() {
		r.Close()
		require.Empty(t, v.Broken())
	})
	c := &cluster{Rig: r, t: t}
	c.client = c.connect()
	return c
}

// connect makes a client that keeps to the given nodes, or uses any if none is given.
func (c *cluster) connect(only ...*rig.Node) *shardline.Client {
	addrs := c.Addrs()
	options := []shardline.ConnectOption{shardline.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) { return c.Dial(ctx, 0, addr) })}
	if len(only) > 0 {
		addrs, options = nil, append(options, shardline.WithFixedAddrs())
	}
	for _, n := range only {
		addrs = append(addrs, n.Addr())
	}
	client, err := shardline.Connect(c.t.Context(), addrs, options...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (c *cluster) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), d)
	c.t.Cleanup(cancel)
	return ctx
}

// inTime is the context of a request whose answer is owed.
func (c *cluster) inTime() context.Context { return c.within(verdict.Bound) }

func (c *cluster) out(t ...any) {
	c.t.Helper()
	require.NoError(c.t, c.client.Out(c.inTime(), t))
}

// read returns a match, which must be there.
func (c *cluster) read(p []any) shardline.Tuple {
	c.t.Helper()
	match, found, err := c.client.Rdp(c.inTime(), p)
	require.NoError(c.t, err)
	require.True(c.t, found, "nothing matches %v", p)
	return match
}

func (c *cluster) count(p ...any) shardline.Counts {
	c.t.Helper()
	counts, err := c.client.Count(c.inTime(), p)
	require.NoError(c.t, err)
	return counts
}

func (c *cluster) status() shardline.Status {
	status, err := c.client.Status(c.inTime())
	require.NoError(c.t, err)
	return status
}

var defaultSpace = tuple.Placement{Space: 1, Shards: shards}

func (c *cluster) shardOf(t ...any) uint32 { return c.shardIn(defaultSpace, t...) }

func (c *cluster) shardIn(space tuple.Placement, t ...any) uint32 {
	encoded, err := tuple.Append(nil, t...)
	require.NoError(c.t, err)
	fields := tuple.Fields(encoded, nil)
	return space.Shard(fields, tuple.AppendSignature(nil, fields))
}

// tupleOn returns an (int, string) tuple that is placed on the shard.
func (c *cluster) tupleOn(shard uint32, text string) shardline.Tuple {
	for key := int64(0); ; key++ {
		if c.shardOf(key, text) == shard {
			return shardline.Tuple{key, text}
		}
	}
}

// nameOn returns a request ID with its home on the shard.
func nameOn(shard uint32) shardline.Option {
	for i := 0; ; i++ {
		if name := fmt.Sprint("name-", i); defaultSpace.Hash([]byte(name)) == shard {
			return shardline.WithID(name)
		}
	}
}

// splitShards returns two nodes, the shards that keep a majority without them, and
// those that do not. Shard 0 is among the last.
func (c *cluster) splitShards() (pair []*rig.Node, healthy, down []uint32) {
	return c.splitShardsAgainst(0)
}

// splitShardsAgainst is splitShards with the given shard among those that lose their majority.
func (c *cluster) splitShardsAgainst(victim int) (pair []*rig.Node, healthy, down []uint32) {
	all := c.status().Shards
	lost := all[victim].Replicas
	for _, shard := range all {
		if slices.Contains(shard.Replicas, lost[0]) && slices.Contains(shard.Replicas, lost[1]) {
			down = append(down, shard.ID)
		} else {
			healthy = append(healthy, shard.ID)
		}
	}
	require.NotEmpty(c.t, healthy)
	return []*rig.Node{c.At(lost[0]), c.At(lost[1])}, healthy, down
}

type taken struct {
	tuple shardline.Tuple
	err   error
}

// take starts a blocking take.
func (c *cluster) take(client *shardline.Client, p shardline.Pattern, options ...shardline.Option) <-chan taken {
	result := make(chan taken, 1)
	go func() {
		t, err := client.In(c.t.Context(), p, options...)
		result <- taken{t, err}
	}()
	return result
}

func (c *cluster) served(take <-chan taken) shardline.Tuple {
	c.t.Helper()
	select {
	case result := <-take:
		require.NoError(c.t, result.err)
		return result.tuple
	case <-c.inTime().Done():
		require.FailNow(c.t, "a blocked take with a match was not served")
		return nil
	}
}

// awaitWaiters waits until the shards' leaders know of this many blocked requests.
func (c *cluster) awaitWaiters(least uint64) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		bags, _ := c.client.Bags(c.inTime())
		waiters := uint64(0)
		for _, blocked := range bags.Blocked {
			waiters += blocked.Waiters
		}
		return waiters >= least
	}, 2*verdict.Bound, 20*time.Millisecond)
}
