package consensus

import (
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/store"
)

// BenchmarkCommit runs three Hosts on real disks and goroutines, joined by channels.
// One of them leads every group, and keeps some proposals outstanding in each.
func BenchmarkCommit(b *testing.B) {
	for _, c := range []struct{ groups, outstanding, size int }{
		{1, 1, 64}, {1, 32, 64}, {1, 16, 128 << 10}, {64, 1, 4 << 10}, {4096, 1, 64},
	} {
		b.Run(fmt.Sprintf("groups=%d/outstanding=%d/bytes=%d", c.groups, c.outstanding, c.size), func(b *testing.B) {
			nodes := startLiveNodes(b, c.groups)
			leader, data := nodes[0], make([]byte, c.size)
			b.SetBytes(int64(c.size))
			done := make(chan struct{})
			proposed, applied := 0, 0
			propose := func(g Group) {
				if proposed < b.N && g.Propose(data) {
					proposed++
				}
			}
			b.ResetTimer()
			leader.events <- func() {
				leader.applied = func(g Group) {
					applied++
					if applied == b.N {
						close(done)
					}
					propose(g)
				}
				for range c.outstanding {
					for _, g := range leader.led {
						propose(g)
					}
				}
			}
			<-done
			b.StopTimer()
		})
	}
}

type liveNode struct {
	env.Env
	id      NodeID
	peers   []*liveNode
	host    *Host
	started time.Time
	random  uint64
	memory  vfs.FS
	events  chan func()
	work    sync.WaitGroup
	// ticking is set once the first node leads everything. Until then no other runs for leader.
	ticking atomic.Bool

	led     []Group
	leads   chan struct{}
	applied func(Group)
}

func startLiveNodes(b *testing.B, groups int) []*liveNode {
	nodes := make([]*liveNode, 3)
	for i := range nodes {
		nodes[i] = &liveNode{
			id: NodeID(i + 1), peers: nodes, started: time.Now(), memory: vfs.NewMem(),
			events: make(chan func(), 1<<16), leads: make(chan struct{}, groups), applied: func(Group) {},
		}
	}
	for _, n := range nodes {
		dir := b.TempDir()
		engine, err := store.Open(n, store.Options{Dir: filepath.Join(dir, "store")})
		require.NoError(b, err)
		n.host, err = Open(n, Config{Self: n.id, Dir: filepath.Join(dir, "log"), MemoryDir: "mirror", Create: true}, engine, liveOwner{n})
		require.NoError(b, err)
		for group := range uint32(groups) {
			require.NoError(b, n.host.Bootstrap(group, 0, []NodeID{1, 2, 3}))
		}
		stop, stopped := make(chan struct{}), make(chan struct{})
		go func() {
			n.loop(stop)
			close(stopped)
		}()
		b.Cleanup(func() {
			close(stop)
			<-stopped
			n.work.Wait()
			require.NoError(b, n.host.Close())
			require.NoError(b, engine.Close())
		})
	}
	for range groups {
		<-nodes[0].leads
	}
	for _, n := range nodes {
		n.ticking.Store(true)
	}
	return nodes
}

func (n *liveNode) loop(stop chan struct{}) {
	ticker := time.NewTicker(env.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-stop:
			return
		case <-ticker.C:
			if n.id == 1 || n.ticking.Load() {
				n.host.Tick()
			}
		case do := <-n.events:
			do()
		}
		for more := true; more; more = n.host.Flush() {
			for range len(n.events) {
				(<-n.events)()
			}
		}
	}
}

func (n *liveNode) Now() time.Duration { return time.Since(n.started) }
func (n *liveNode) Disk() vfs.FS       { return vfs.Default }
func (n *liveNode) Memory() vfs.FS     { return n.memory }

func (n *liveNode) Random() uint64 {
	n.random++
	return n.random
}

func (n *liveNode) Go(work, done func()) {
	n.work.Go(func() {
		work()
		n.events <- done
	})
}

type liveOwner struct{ *liveNode }

func (liveOwner) LeaderChanged(uint32, NodeID, uint64) {}
func (liveOwner) MembersChanged(uint32)                {}

func (o liveOwner) Send(id NodeID, _ env.Lane, msg []byte) {
	to := o.peers[id-1]
	to.events <- func() { to.host.Receive(o.id, msg) }
}

func (o liveOwner) OpenMachine(_ uint32, _ *store.Shard, g Group) Machine {
	return liveMachine{o.liveNode, g}
}

type liveMachine struct {
	node  *liveNode
	group Group
}

func (m liveMachine) Apply(uint64, []byte) { m.node.applied(m.group) }
func (liveMachine) Save()                  {}
func (liveMachine) Follow()                {}
func (liveMachine) Confirmed(uint64)       {}
func (liveMachine) Close()                 {}

func (m liveMachine) Lead(uint64) {
	m.node.led = append(m.node.led, m.group)
	m.node.leads <- struct{}{}
}
