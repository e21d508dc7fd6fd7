package cluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
)

// stopInOrder is what a server does at SIGTERM.
func (r *rig) stopInOrder(n *testNode) {
	for _, step := range []func() bool{n.Resign, n.Seal} {
		done := false
		r.within(2*time.Second, "the node may stop", func() bool {
			n.Life().Post(func() { done = step() })
			return done
		})
	}
	n.Kill()
	r.Run(time.Second)
}

// sealedBesideTheDead returns a shard that has counted to one with a bare majority, of which one node has then been stopped in order.
func sealedBesideTheDead(t *testing.T, replicas int) (r *rig, sealed, keeper, dead *testNode) {
	r = found(t, replicas, cluster.Config{Shards: 1, Replicas: replicas})
	r.Run(2 * time.Second)
	r.kill(r.nodes[replicas/2+1:]...)
	r.Run(time.Second)
	r.count(0)
	r.stopInOrder(r.nodes[0])
	return r, r.nodes[0], r.nodes[1], r.nodes[replicas-1]
}

func (r *rig) requireNoLeader() {
	r.t.Helper()
	require.False(r.t, r.RunUntil(10*time.Second, func() bool { return r.leader(0) != nil }), "an old disk has voted")
}

func TestANodeThatStoppedInOrderReturnsFromARebootBesideADeadOne(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			r, sealed, keeper, _ := sealedBesideTheDead(t, replicas)
			for i, n := range []*testNode{sealed, keeper, keeper, sealed, sealed} {
				if i > 0 {
					r.Run(61 * time.Second) // A new process has not seen the other die.
					r.stopInOrder(n)
				}
				if i != 3 {
					n.PowerOff()
				}
				n.Start()
				require.EqualValues(t, i+2, r.count(0))
			}
			r.start(r.nodes[replicas/2+1:]...)
			r.whole(10 * time.Second)
		})
	}
}

func TestACopyOfASealedDiskIsNotTrustedOnceTheOriginalHasRun(t *testing.T) {
	for _, story := range []string{"restart", "reboot", "the keeper restarts", "the keeper's disk goes back too"} {
		t.Run(story, func(t *testing.T) {
			r, sealed, keeper, dead := sealedBesideTheDead(t, 3)
			old, keepersOld := sealed.Disk.Backup(), keeper.Disk.Backup()
			if story != "restart" {
				sealed.PowerOff()
			}
			r.start(sealed, dead)
			r.whole(10 * time.Second)
			heal := r.Net.Isolate(keeper.Machine)
			r.Run(2 * time.Second)
			r.count(0)
			dead.Kill()
			sealed.PowerOff()
			sealed.Disk.Restore(old)
			switch story {
			case "the keeper restarts":
				keeper.Kill()
				keeper.Start()
			case "the keeper's disk goes back too":
				keeper.PowerOff()
				keeper.Disk.Restore(keepersOld)
				keeper.Start()
			}
			heal()
			sealed.Start()
			r.requireNoLeader()
		})
	}
}

func TestADiskFromBeforeTheSealIsNotTrusted(t *testing.T) {
	r, sealed, _, _ := sealedBesideTheDead(t, 3)
	old := sealed.Disk.Backup()
	sealed.Start()
	r.count(0)
	r.stopInOrder(sealed)
	sealed.PowerOff()
	sealed.Disk.Restore(old)
	sealed.Start()
	r.requireNoLeader()
}

func TestASealedDiskIsNotUsedBehindItsKeepersBack(t *testing.T) {
	r, sealed, keeper, dead := sealedBesideTheDead(t, 3)
	keeper.PowerOff()
	r.start(sealed, dead)
	r.requireNoLeader()
	keeper.Start()
	require.EqualValues(t, 2, r.count(0))
}

func TestAnyMajorityReturnsAfterAllWereStoppedInTurn(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	r.Run(2 * time.Second)
	for _, n := range r.nodes {
		r.stopInOrder(n)
	}
	r.start(r.nodes[:2]...)
	r.count(0)
}
