package cluster_test

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/cluster/recovery"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// rig is a cluster in a simulated world, whose shards are counters.
type rig struct {
	*world.World
	t     *testing.T
	base  cluster.Config
	nodes []*testNode
}

type testNode struct {
	*world.Machine
	*cluster.Cluster
	config   cluster.Config
	counters map[uint32]*counter
	// rates are the commands per second that the shards pretend to run.
	rates map[uint32]uint64
	// contents are those that its replicas pretend to have.
	contents recovery.Contents
	err      error
}

func newRig(t *testing.T, base cluster.Config) *rig {
	t.Parallel()
	var log io.Writer
	if testing.Verbose() {
		log = t.Output()
	}
	base.Dir, base.MemoryDir, base.MemoryBytes = "/node", "/memory", 16<<20
	r := &rig{World: world.New(1, log), t: t, base: base}
	t.Cleanup(func() {
		r.Close()
		require.NoError(t, r.Err())
	})
	return r
}

// found starts a cluster of this many nodes, and waits for it.
func found(t *testing.T, nodes int, base cluster.Config) *rig {
	r := newRig(t, base)
	for range nodes {
		r.add(nil)
	}
	r.whole(5 * time.Second)
	return r
}

func addr(i int) string { return fmt.Sprintf("host%d:7400", i) }

// add starts a node. The first one founds, and the others join the first three.
func (r *rig) add(adjust func(*cluster.Config)) *testNode {
	n := &testNode{config: r.base, rates: map[uint32]uint64{}}
	n.config.Addr, n.config.Found, n.config.PID = addr(len(r.nodes)), len(r.nodes) == 0, 100+len(r.nodes)
	if len(r.nodes) > 0 {
		n.config.Join, n.rates = []string{addr(0), addr(1), addr(2)}, r.nodes[0].rates
	}
	if adjust != nil {
		adjust(&n.config)
	}
	n.config.Log = r.Logger(n.config.Addr)
	n.Machine = r.AddMachine(n.config.Addr)
	n.Open = func(e env.Env) (p world.Process, err error) {
		n.counters, n.err = map[uint32]*counter{}, nil
		n.Cluster, err = cluster.Open(e, n.config, testApp{n})
		return n.Cluster, err
	}
	n.TicksAtOnce = func() int {
		if n.Quiet() {
			return cluster.QuietTicks
		}
		return 1
	}
	n.Ended = func(err error) {
		if n.err = err; errors.Is(err, cluster.ErrRestart) {
			n.Start()
		}
	}
	r.nodes = append(r.nodes, n)
	n.Start()
	return n
}

func (r *rig) running() []*testNode {
	return slices.DeleteFunc(slices.Clone(r.nodes), func(n *testNode) bool { return n.Life() == nil })
}

// within checks every few milliseconds, and returns how long it took.
func (r *rig) within(limit time.Duration, what string, done func() bool) time.Duration {
	r.t.Helper()
	began := r.Now()
	for !done() {
		require.NoError(r.t, r.Err())
		require.LessOrEqual(r.t, r.Now()-began, limit, "waiting until %s", what)
		r.Run(limit / 200)
	}
	return r.Now() - began
}

func (r *rig) admin(n *testNode, command string, request, reply any) (err error) {
	r.t.Helper()
	body, _ := json.Marshal(request)
	answered := false
	n.Life().Post(func() {
		n.Admin(command, body, func(body []byte, failure error) {
			if answered, err = true, failure; err == nil && reply != nil {
				err = json.Unmarshal(body, reply)
			}
		})
	})
	require.True(r.t, r.RunUntil(10*time.Second, func() bool { return answered }), "no answer to %s", command)
	return err
}

func (r *rig) status(n *testNode) (status admin.Status) {
	r.t.Helper()
	require.NoError(r.t, r.admin(n, admin.GetStatus, nil, &status))
	return status
}

// whole waits until every shard has a leader and all its replicas on running nodes.
func (r *rig) whole(limit time.Duration) (status admin.Status) {
	r.t.Helper()
	r.within(limit, "the cluster is whole", func() bool {
		running := r.running()
		if slices.ContainsFunc(running, func(n *testNode) bool { return !n.Ready() }) {
			return false
		}
		status = r.status(running[0])
		up := map[string]bool{}
		for _, node := range status.Nodes {
			if node.Up && node.State != "copying" && node.State != "unvouched" {
				up[node.Addr] = true
			}
		}
		return len(up) == len(running) && !slices.ContainsFunc(status.Shards, func(s admin.ShardStatus) bool {
			return s.Leader == "" || len(s.Learners) > 0 || len(s.Replicas) != max(r.base.Replicas, 3) && r.base.Replicas != 1 ||
				slices.ContainsFunc(s.Replicas, func(addr string) bool { return !up[addr] })
		})
	})
	return status
}

func (r *rig) leader(shard uint32) *testNode {
	for _, n := range r.running() {
		if c := n.counters[shard]; c != nil && c.leading {
			return n
		}
	}
	return nil
}

// count adds one to a shard's counter, and returns its new value.
func (r *rig) count(shard uint32) uint64 {
	r.t.Helper()
	r.within(2*time.Second, "the shard has a leader", func() bool { return r.leader(shard) != nil })
	n := r.leader(shard)
	c := n.counters[shard]
	before := c.value
	n.Life().Post(func() { require.True(r.t, c.group.Propose([]byte{1})) })
	r.within(time.Second, "the count is applied", func() bool { return c.value > before })
	return c.value
}

func (r *rig) leaderMoves() (moves uint64) {
	for _, n := range r.running() {
		moves += n.Stats().LeaderMoves
	}
	return moves
}

// spread returns the least and the most of one gauge over some nodes.
func spread(nodes []*testNode, gauge func(cluster.Stats) int) (least, most int) {
	var values []int
	for _, n := range nodes {
		values = append(values, gauge(n.Stats()))
	}
	return slices.Min(values), slices.Max(values)
}

func replicas(s cluster.Stats) int { return s.Replicas }
func leaders(s cluster.Stats) int  { return s.Leaders }

type testApp struct{ *testNode }

func (a testApp) Contents(uint32, [][]byte) recovery.Contents { return a.contents }

func (a testApp) OpenShard(shard uint32, s *store.Shard, g consensus.Group) consensus.Machine {
	c := &counter{shard: s, group: g}
	if saved, ok := s.Get(0, "value"); ok {
		c.value = binary.BigEndian.Uint64(saved)
	}
	a.counters[shard] = c
	return c
}

func (testApp) Deliver(cluster.NodeID, []byte) {}
func (testApp) Relocate([]topology.Relocation) {}
func (testApp) LeaderChanged(uint32)           {}
func (a testApp) Load(shard uint32) (all, spread, bulk uint64) {
	// Loads wobble by a tenth.
	wobble := a.Life().Random() % (a.rates[shard]/10 + 1)
	return a.rates[shard]*uint64(a.Life().Now().Milliseconds())/1000 + wobble, 0, 0
}

type counter struct {
	shard   *store.Shard
	group   consensus.Group
	value   uint64
	leading bool
	// weighed counts the entries whose weight consensus has asked for.
	weighed uint64
}

func (c *counter) LastWeight() int {
	c.weighed++
	return 0
}

func (c *counter) Apply(uint64, []byte) { c.value++ }
func (c *counter) Save()                { c.shard.Put(0, "value", binary.BigEndian.AppendUint64(nil, c.value)) }
func (c *counter) Lead(uint64)          { c.leading = true }
func (c *counter) Follow()              { c.leading = false }
func (c *counter) Confirmed(uint64)     {}
func (c *counter) Close()               {}
