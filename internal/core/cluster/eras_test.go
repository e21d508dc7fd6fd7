package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// rehearseOnClones runs clones of the nodes' disks at the same addresses in a network of their own, and stops them.
func (r *rig) rehearseOnClones() (clones []*testNode) {
	other := &rig{World: world.New(2, nil), t: r.t, base: r.base}
	r.t.Cleanup(other.Close)
	other.base.Supports = wire.LatestVersion
	for _, n := range r.nodes {
		clone := other.add(nil)
		clone.PowerOff()
		clone.Disk.Restore(n.Disk.Backup())
	}
	for range 3 {
		other.start(other.nodes...)
		other.whole(10 * time.Second)
		other.count(0)
		other.count(0)
		other.Run(3 * time.Second)
		for _, n := range other.nodes {
			n.PowerOff()
		}
	}
	return other.nodes
}

func TestAnOriginalThatHasRunSinceKeepsOutAUsedCloneAtItsAddress(t *testing.T) {
	for name, test := range map[string]struct {
		supports uint32
		stops    bool
	}{
		"one that was stopped":  {wire.LatestVersion, true},
		"one that kept running": {wire.LatestVersion, false},
		"one that was upgraded": {wire.Version2, true},
		"one of release 0.1":    {wire.Version1, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1, Supports: test.supports})
			r.count(0)
			r.Run(time.Second)
			clone, n := r.rehearseOnClones()[2], r.nodes[2]
			if test.stops {
				r.restartAfter(func() {
					for _, n := range r.nodes {
						n.config.Supports = wire.LatestVersion
					}
				}, r.nodes...)
				r.whole(10 * time.Second)
			}
			r.count(0)
			r.Run(3 * time.Second)
			n.PowerOff()
			own := n.Disk.Backup()
			n.Disk.Restore(clone.Disk.Backup())
			n.Start()
			r.Run(3 * time.Second)
			r.kill(r.nodes[:2]...)
			r.start(r.nodes[:2]...)
			r.Run(5 * time.Second)
			assert.Positive(t, n.Stats().Consensus.Unvouched, "the clone takes part")
			n.PowerOff()
			n.Disk.Restore(own)
			n.Start()
			r.whole(20 * time.Second)
			assert.EqualValues(t, 3, r.count(0))
		})
	}
}

func TestOldDisksFromBeforeAnEraCatchUp(t *testing.T) {
	r, nodes := placed(t, 3)
	first, second := nodes[0].Disk.Backup(), nodes[1].Disk.Backup()
	for range 2 {
		r.kill(nodes...)
		r.start(nodes...)
		r.whole(10 * time.Second)
		r.count(0)
	}
	for _, n := range nodes {
		n.PowerOff()
	}
	nodes[0].Disk.Restore(first)
	nodes[1].Disk.Restore(second)
	r.start(nodes...)
	r.whole(10 * time.Second)
	assert.EqualValues(t, 4, r.count(0))
}
