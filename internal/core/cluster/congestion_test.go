package cluster_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/cluster/liveness"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// A slow link needs four seconds for a large entry.
const slowLinkRate, largeEntryBytes = 1 << 19, 2 << 20

// limitedWires is a transport that sees the congestion of a simulated network.
type limitedWires struct {
	liveness.OnlyMessages
	net  *world.Network
	self *world.Machine
	// cutShort counts the connections that were replaced in the middle of a message.
	cutShort *int
}

func (w limitedWires) IsCongested(addr string, lane env.Lane) bool {
	return w.net.IsCongested(w.self, addr, lane)
}

func (w limitedWires) Doubt(addr string) {
	if w.net.IsCongested(w.self, addr, env.Fast) {
		*w.cutShort++
	}
}

// limitLinksOf slows all links to and from these nodes.
func (r *rig) limitLinksOf(far ...*testNode) (cutShort *int) {
	cutShort = new(int)
	for _, n := range r.running() {
		n.Peers().SetTransport(limitedWires{net: &r.Net, self: n.Machine, cutShort: cutShort})
		for _, other := range far {
			r.Net.Limit(n.Machine, other.Machine, slowLinkRate)
			r.Net.Limit(other.Machine, n.Machine, slowLinkRate)
		}
	}
	return cutShort
}

// writeLarge gives each new leader of the first shard a large entry, as a gateway would, until one has applied its own.
func (r *rig) writeLarge(limit time.Duration) {
	r.t.Helper()
	var asked *counter
	var before, elections uint64
	r.within(limit, "a large entry is confirmed", func() bool {
		if n := r.leader(0); n != nil && (n.counters[0] != asked || n.Stats().Elections != elections) {
			asked, before, elections = n.counters[0], n.counters[0].value, n.Stats().Elections
			n.Life().Post(func() { asked.group.Propose(make([]byte, largeEntryBytes)) })
		}
		return asked.leading && asked.value > before
	})
}

func (r *rig) followers() []*testNode {
	return slices.DeleteFunc(r.running(), func(n *testNode) bool { return n == r.leader(0) })
}

func TestALargeEntryCrossesASlowLinkUndisturbed(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	far := r.followers()[0]
	far.Disk.Latency = 50 * time.Millisecond // It answers heartbeats before it has synced the entry.
	cutShort := r.limitLinksOf(far)
	r.writeLarge(time.Second)
	r.within(6*time.Second, "the far node has it", func() bool { return far.counters[0].value == 1 })
	require.Zero(t, *cutShort)
	r.Run(time.Second)
	require.Less(t, r.Net.Bytes, uint64(3*largeEntryBytes), "it was sent again")
}

func TestAMajorityWaitsForTheSlowLinkThatItNeeds(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	r.followers()[0].Kill()
	r.Run(2 * time.Second)
	r.limitLinksOf(r.followers()...)
	before := r.elections()
	for range 3 {
		r.writeLarge(5 * time.Second)
	}
	require.Equal(t, before, r.elections())
}

func TestALargeEntryIsConfirmedIfAllLinksAreSlow(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	r.limitLinksOf(r.nodes...)
	r.writeLarge(20 * time.Second)
	r.Run(20 * time.Second)
	r.writeLarge(5 * time.Second)
}

func TestALeaderBehindASlowLinkIsReplacedAtOnce(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	far := r.leader(0)
	r.limitLinksOf(far)
	far.Life().Post(func() { far.counters[0].group.Propose(make([]byte, largeEntryBytes)) })
	r.within(time.Second, "another node leads", r.ledByAnother(far))
}

func TestASnapshotCrossesASlowLinkOnce(t *testing.T) {
	const records, recordBytes = 160, 64 << 10
	r := newRig(t, cluster.Config{Shards: 1, Replicas: 1})
	first := r.add(nil)
	r.whole(5 * time.Second)
	first.Life().Post(func() {
		noise := rand.NewChaCha8([32]byte{})
		for i := range records {
			value := make([]byte, recordBytes)
			_, _ = noise.Read(value)
			first.counters[0].shard.Put(0, fmt.Sprint("noise", i), value)
		}
	})
	r.count(0)
	far := r.add(nil)
	r.within(time.Second, "the second node runs", func() bool { return far.Cluster != nil })
	r.limitLinksOf(far)
	r.within(5*time.Second, "it has joined", far.Ready)
	require.NoError(t, r.admin(first, admin.DrainNode, admin.NodeRef{Addr: first.Addr()}, nil))
	r.within(2*records*recordBytes/slowLinkRate*time.Second, "the shard has moved", func() bool { return r.leader(0) == far })
	require.Less(t, r.Net.Bytes, uint64(records*recordBytes*5/4))
}
