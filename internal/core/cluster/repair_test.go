package cluster_test

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

var callStride = flag.Int64("call-stride", 5, "fail every nth disk call of a repair; 1 tries them all")

const storeDir, logDir = "/node/data/store", "/node/data/log"

// supervise starts the node again whenever it stops by itself.
func (r *rig) supervise(n *testNode) {
	n.Ended = func(err error) {
		n.err = err
		r.After(20*time.Millisecond, n.Start)
	}
}

// failFrom fails a node's disk calls from the given one on, or only that one. The result counts the calls.
func failFrom(n *testNode, first int64, only bool) *atomic.Int64 {
	var calls atomic.Int64
	n.Disk.FailCalls(func(errorfs.Op) bool {
		call := calls.Add(1)
		return call == first || call > first && !only
	})
	return &calls
}

// propose offers a shard's leader an entry, and returns the shard's count a little later.
func (r *rig) propose(shard uint32, entry []byte) (applied uint64) {
	n := r.leader(shard)
	if n == nil {
		r.Run(50 * time.Millisecond)
		return 0
	}
	c := n.counters[shard]
	n.Life().Post(func() { c.group.Propose(entry) })
	r.Run(50 * time.Millisecond)
	return c.value
}

// An only copy has nobody to repair it, so this also stands for a failure on all nodes at once.
func TestNoFailedDiskCallLosesAnything(t *testing.T) {
	// live starts a node, has it make checkpoints and recycle its log, and then heals its disk.
	live := func(t *testing.T, failing int64, only bool) (calls int64) {
		r := &rig{World: world.New(1, nil), t: t}
		defer r.Close()
		r.base = cluster.Config{Dir: "/node", MemoryDir: "/memory", MemoryBytes: 16 << 20, Shards: 1, Replicas: 1, LogBytes: 16 << 10}
		n := r.add(nil)
		r.supervise(n)
		applied, id := r.count(0), n.Self()
		n.Kill()
		counter := failFrom(n, failing, only)
		n.Start()
		for range 6 {
			applied = max(applied, r.propose(0, make([]byte, 10<<10)))
		}
		n.Disk.FailCalls(nil)
		if failing%2 == 0 {
			n.PowerOff()
		}
		n.Kill()
		n.Start()
		require.Greater(t, r.count(0), applied, "after call %d failed, and the node stopped with %v", failing, n.err)
		require.Equal(t, id, n.Self())
		return counter.Load()
	}
	calls := live(t, 1<<40, true)
	require.Greater(t, calls, int64(200))
	for _, only := range []bool{true, false} {
		t.Run(fmt.Sprint("only one call: ", only), func(t *testing.T) {
			t.Parallel()
			for failing := range calls {
				live(t, failing+1, only)
			}
		})
	}
}

// marker is stored by one shard only, and does not compress.
func marker(shard uint32) []byte { return fmt.Appendf(nil, "\x01\xf3shard %d is here\x9b\x07", shard) }

// fill gives every shard a count of one and, in a checkpoint, its marker between blocks of its own.
func (r *rig) fill(shards uint32) {
	for shard := range shards {
		for _, n := range r.nodes {
			c := n.counters[shard]
			n.Life().Post(func() {
				for i := range 3 {
					noise := make([]byte, 8<<10)
					for j := range noise {
						noise[j] = byte(r.Rand.Uint32())
					}
					if i == 1 {
						copy(noise[4<<10:], marker(shard))
					}
					c.shard.Put(1, fmt.Sprint("noise", i), noise)
				}
			})
		}
		r.count(shard)
	}
	r.Run(16 * time.Second)
}

// flip changes a bit of some text wherever it is under dir.
func (r *rig) flip(n *testNode, dir string, text []byte) {
	flipped := false
	for _, path := range n.Disk.Files(dir) {
		n.Disk.Rewrite(path, func(data []byte) {
			if at := bytes.Index(data, text); at >= 0 {
				data[at], flipped = data[at]^1, true
			}
		})
	}
	require.True(r.t, flipped, "%q is not in %s", text, dir)
}

// readMarkers has the running nodes read all their shards' markers, and reports whether all were right.
func (r *rig) readMarkers(shards uint32) bool {
	right := 0
	for _, n := range r.running() {
		n.Life().Post(func() {
			for shard := range shards {
				if c := n.counters[shard]; c != nil {
					if noise, _ := c.shard.Get(1, "noise1"); bytes.Contains(noise, marker(shard)) {
						right++
					}
				}
			}
		})
	}
	r.Run(10 * time.Millisecond)
	return right == len(r.running())*int(shards)
}

func (r *rig) restartAfter(harm func(), nodes ...*testNode) {
	for _, n := range nodes {
		n.Kill()
	}
	harm()
	for _, n := range nodes {
		n.Start()
	}
}

func (r *rig) snapshots() (received uint64) {
	for _, n := range r.running() {
		received += n.Stats().SnapshotsReceived
	}
	return received
}

func (r *rig) ids() (ids []cluster.NodeID) {
	for _, n := range r.nodes {
		ids = append(ids, n.Self())
	}
	return ids
}

func (n *testNode) hasSetAside() bool {
	return slices.ContainsFunc(n.Disk.Files("/node"), func(path string) bool { return strings.Contains(path, "set-aside") })
}

func TestABadBitInATableCostsOnlyItsReplica(t *testing.T) {
	const shards = 4
	// Each case says which shard is damaged on each node.
	for _, damaged := range [][]uint32{{0}, {0, 1}, {0, 1, 2}, {3, 3}} {
		t.Run(fmt.Sprint(damaged), func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: shards})
			r.fill(shards)
			ids := r.ids()
			r.restartAfter(func() {
				for i, shard := range damaged {
					r.flip(r.nodes[i], storeDir, marker(shard))
				}
			}, r.nodes[:len(damaged)]...)
			r.within(20*time.Second, "every replica is sound", func() bool { return r.readMarkers(shards) })
			r.whole(5 * time.Second)
			assert.EqualValues(t, len(damaged), r.snapshots())
			assert.Equal(t, ids, r.ids())
			for shard := range uint32(shards) {
				assert.EqualValues(t, 2, r.count(shard))
			}
			r.within(5*time.Second, "the damaged stores are deleted", func() bool { return !slices.ContainsFunc(r.nodes, (*testNode).hasSetAside) })
		})
	}
}

// The only sound store is the one whose log is behind, so a replica without state must lead first.
func TestOneSoundStoreRepairsTheOthersAndKeepsWhatOnlyTheirLogsHold(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	r.fill(2)
	sound, others := r.nodes[2], r.nodes[:2]
	sound.Kill()
	r.Run(time.Second)
	require.EqualValues(t, 2, r.count(0))
	r.restartAfter(func() {
		for _, n := range others {
			n.Disk.Delete(storeDir)
		}
	}, others...)
	r.Run(3 * time.Second)
	require.Nil(t, r.leader(0))
	sound.Start()
	r.whole(10 * time.Second)
	assert.EqualValues(t, 3, r.count(0))
	assert.True(t, r.readMarkers(2))
}

func TestADamagedStoreIsKeptWhileNoOtherCopyIsThere(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	r.fill(2)
	r.nodes[2].Kill()
	r.restartAfter(func() {
		r.flip(r.nodes[0], storeDir, marker(0))
		r.flip(r.nodes[1], storeDir, marker(0))
	}, r.nodes[:2]...)
	r.readMarkers(2)
	r.Run(10 * time.Second)
	assert.EqualValues(t, 2, r.count(1), "the other shard goes on")
	assert.Contains(t, strings.Join(r.status(r.nodes[0]).Advice, " "), "Found damaged data")
	assert.True(t, r.nodes[0].hasSetAside() && r.nodes[1].hasSetAside())
	r.nodes[2].Start()
	r.whole(10 * time.Second)
	assert.EqualValues(t, 2, r.count(0))
}

// Each entry is on two nodes only, and one of those has a bad bit in it.
func TestBadBitsInTwoLogsCostOnlyTheirReplicas(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 3})
	ids := r.ids()
	r.nodes[2].Kill()
	r.Run(time.Second)
	for shard := range uint32(3) {
		require.EqualValues(t, 1, r.propose(shard, marker(shard)))
	}
	r.count(2)
	r.restartAfter(func() {
		r.flip(r.nodes[0], logDir, marker(0))
		r.flip(r.nodes[1], logDir, marker(1))
	}, r.nodes...)
	r.whole(10 * time.Second)
	assert.Equal(t, []uint64{2, 2, 3}, []uint64{r.count(0), r.count(1), r.count(2)})
	assert.Equal(t, ids, r.ids())
	assert.EqualValues(t, 2, r.snapshots())
}

func TestAnEntryThatIsDamagedInEveryLogStopsItsShardAndIsNotForgotten(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	r.nodes[2].Kill()
	r.Run(time.Second)
	require.EqualValues(t, 1, r.propose(0, marker(0)))
	r.count(1)
	r.restartAfter(func() {
		r.flip(r.nodes[0], logDir, marker(0))
		r.flip(r.nodes[1], logDir, marker(0))
	}, r.nodes...)
	r.Run(20 * time.Second)
	assert.EqualValues(t, 2, r.count(1))
	r.Run(20 * time.Second)
	r.restartAfter(func() {}, r.nodes...)
	r.Run(5 * time.Second)
	assert.Nil(t, r.leader(0))
}

func TestADamagedSmallFileOnEveryNodeCostsNothing(t *testing.T) {
	for _, name := range []string{"identity", "identity.copy", "data/catalog", "data/catalog.copy", "data/headers"} {
		t.Run(name, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 2})
			r.count(0)
			ids := r.ids()
			r.restartAfter(func() {
				r.nodes[0].Disk.Delete("/node/" + name)
				r.nodes[1].Disk.Corrupt("/node/" + name)
				r.nodes[2].Disk.Corrupt("/node/" + name)
			}, r.nodes...)
			r.whole(5 * time.Second)
			assert.EqualValues(t, 2, r.count(0))
			assert.Equal(t, ids, r.ids())
			assert.Zero(t, r.snapshots())
		})
	}
}

// The other nodes are down during the salvage, and must not be needed for the sound shard.
func TestAFailedDiskCallDuringASalvageCostsNoSoundReplica(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	r.fill(2)
	n, id := r.nodes[0], r.nodes[0].Self()
	for _, n := range r.nodes {
		n.Kill()
	}
	r.flip(n, storeDir, marker(0))
	n.Start()
	n.Ended = func(error) {}
	r.readMarkers(2)
	require.Nil(t, n.Life(), "the damage was not noticed")
	n.PowerOff()
	damaged := n.Disk.Backup()
	for failing, calls := int64(1), int64(1); failing <= calls; failing += *callStride {
		n.Disk.Restore(damaged)
		damaged = n.Disk.Backup()
		counter := failFrom(n, failing, failing%3 > 0)
		n.Start()
		n.Disk.FailCalls(nil)
		calls = max(calls, counter.Load()+*callStride)
		if failing > counter.Load() {
			calls = 0
		}
		n.Kill()
		if failing%2 == 0 {
			n.PowerOff()
		}
		n.Start()
		require.NotNil(t, n.Life(), "after call %d failed", failing)
		require.Equal(t, id, n.Self())
		require.Nil(t, n.counters[0])
		require.NotNil(t, n.counters[1], "after call %d failed", failing)
		require.EqualValues(t, 1, n.counters[1].value)
		n.PowerOff()
	}
}
