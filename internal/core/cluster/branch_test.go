package cluster_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// placed founds a cluster of one shard whose folders know their place, and counts once.
func placed(t *testing.T, nodes int) (*rig, []*testNode) {
	r := found(t, nodes, cluster.Config{Shards: 1, PlaceOf: func(string) string { return "the first disk" }})
	r.count(0)
	return r, slices.Clone(r.nodes)
}

// copies puts each node's folder on a new machine that is off. They are to join each other. A clone keeps its place.
func (r *rig) copies(clone bool, nodes ...*testNode) (copies []*testNode) {
	var join []string
	for i := range nodes {
		join = append(join, addr(len(r.nodes)+i))
	}
	for _, n := range nodes {
		twin := r.add(func(c *cluster.Config) {
			if c.Join, c.PlaceOf = join, n.config.PlaceOf; !clone {
				place := c.Addr
				c.PlaceOf = func(string) string { return place }
			}
		})
		twin.PowerOff()
		twin.Disk.Restore(n.Disk.Backup())
		twin.CopyMemory(n.Machine, r.base.MemoryDir)
		copies = append(copies, twin)
	}
	return copies
}

func (r *rig) start(nodes ...*testNode) {
	for _, n := range nodes {
		n.Start()
	}
}

func (r *rig) kill(nodes ...*testNode) {
	for _, n := range nodes {
		n.Kill()
	}
	r.Run(2 * time.Second)
}

func TestOriginalKeepsItsHistoryBesideUsedCopies(t *testing.T) {
	for name, clone := range map[string]bool{"copied folders": false, "cloned disks": true} {
		t.Run(name, func(t *testing.T) {
			r, originals := placed(t, 3)
			r.kill(originals...)
			copies := r.copies(clone, originals...)
			for range 3 {
				r.start(copies...)
				r.whole(10 * time.Second)
				r.count(0)
				r.kill(copies...)
			}
			// The copy has the later terms, and the only process of the third node.
			copies[2].config.Join = []string{originals[0].Addr()}
			r.start(copies[2], originals[0])
			r.leaderless(copies[2], originals[0])
			r.start(originals[1])
			r.Run(3 * time.Second)
			assert.EqualValues(t, 2, r.count(0))
			r.kill(r.running()...)
			r.start(copies...)
			r.whole(10 * time.Second)
			assert.EqualValues(t, 5, r.count(0))
		})
	}
}

func TestCopiesBesideTheirRunningOriginalsBecomeABranch(t *testing.T) {
	r, originals := placed(t, 3)
	copies := r.copies(false, originals...)
	for _, n := range copies {
		n.Start()
		r.Run(2 * time.Second)
	}
	r.kill(originals...)
	r.whole(10 * time.Second)
	r.count(0)
	r.start(originals...)
	r.Run(5 * time.Second)
	r.kill(copies...)
	r.whole(10 * time.Second)
	assert.EqualValues(t, 2, r.count(0))
}

func TestCopiedMajorityCannotTakeOverThroughTheThirdNode(t *testing.T) {
	r, originals := placed(t, 3)
	r.kill(originals[2])
	copies := r.copies(false, originals[:2]...)
	r.count(0)
	r.kill(originals[:2]...)
	r.start(originals[2], copies[0], copies[1])
	r.leaderless(r.running()...)
	r.start(originals[:2]...)
	r.Run(3 * time.Second)
	assert.EqualValues(t, 3, r.count(0))
}

func TestMoveWithoutOneNodeGoesOnOnceVouchedFor(t *testing.T) {
	r, originals := placed(t, 3)
	r.kill(originals...)
	moved := r.copies(false, originals[:2]...)
	// The third folder is copied later, and has entries whose terms and indexes the branch will use again.
	r.start(originals...)
	for range 3 {
		r.count(0)
	}
	r.kill(originals...)
	moved = append(moved, r.copies(false, originals[2])...)
	moved[2].config.Join = moved[0].config.Join
	r.start(moved[:2]...)
	r.leaderless(moved[:2]...)
	for _, n := range moved[:2] {
		require.NoError(t, r.admin(n, admin.VouchNode, nil, nil))
	}
	r.Run(3 * time.Second)
	assert.EqualValues(t, 2, r.count(0))
	r.start(moved[2])
	r.Run(10 * time.Second)
	r.whole(2 * time.Minute)
	assert.EqualValues(t, 3, r.count(0))
	r.Run(time.Second)
	assert.EqualValues(t, 3, moved[2].counters[0].value)
	assert.Contains(t, strings.Join(moved[2].Disk.Files(r.base.Dir), " "), "other-branch-")
}

func TestMovedClusterTakesInGatewaysNewNodesAndOldDisks(t *testing.T) {
	r, originals := placed(t, 3)
	gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(5 * time.Second)
	r.Run(time.Second)
	r.kill(originals...)
	moved := r.copies(false, originals...)
	gateway.Kill()
	gateway.config.Join = moved[0].config.Join
	id := gateway.Self()
	r.start(append(moved, gateway)...)
	r.whole(20 * time.Second)
	assert.Equal(t, id, gateway.Self())
	assert.EqualValues(t, 2, r.count(0))
	r.kill(moved[0])
	restored := r.copies(false, originals[0])[0]
	restored.config.Join = moved[0].config.Join
	restored.Start()
	r.within(10*time.Second, "the old disk has rejoined", func() bool { return restored.Life() != nil && restored.Ready() })
	require.NoError(t, r.admin(moved[1], admin.RemoveNode, admin.NodeRef{Addr: moved[0].Addr()}, nil))
	r.whole(30 * time.Second)
	assert.EqualValues(t, 2, restored.counters[0].value)
	r.Run(time.Minute)
	names, err := restored.Disk.FS().List(r.base.Dir)
	require.NoError(t, err)
	assert.Contains(t, strings.Join(names, " "), "other-branch-", "no other node is known to have that history")
}

func TestFoldersThatMoveOneByOneStayInTheirBranch(t *testing.T) {
	r, originals := placed(t, 3)
	var moved []*testNode
	for _, n := range originals {
		r.kill(n)
		moved = append(moved, r.copies(false, n)...)
		moved[len(moved)-1].Start()
		r.whole(10 * time.Second)
		r.count(0)
	}
	r.kill(moved[0])
	originals[0].config.Join = []string{moved[1].Addr()}
	originals[0].Start()
	r.whole(20 * time.Second)
	assert.EqualValues(t, 5, r.count(0))
}

func TestNodeThatWasAwayForAWholeMoveComesBack(t *testing.T) {
	r := found(t, 4, cluster.Config{Shards: 4, RebuildAfter: time.Second, PlaceOf: func(string) string { return "the first disk" }})
	r.count(0)
	away, others := r.nodes[3], slices.Clone(r.nodes[:3])
	r.kill(away)
	r.whole(20 * time.Second)
	r.Run(3 * time.Second)
	r.kill(others...)
	moved := r.copies(false, others...)
	r.start(moved...)
	r.whole(10 * time.Second)
	away.config.Join = moved[0].config.Join
	away.Start()
	r.whole(30 * time.Second)
	assert.EqualValues(t, 2, r.count(0))
}

func TestFoldersOfAnOlderReleaseBecomeABranchOnceSuspected(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1, Supports: wire.Version2})
	originals := slices.Clone(r.nodes)
	r.count(0)
	r.kill(originals...)
	copies := r.copies(true, originals...)
	for i, n := range copies {
		n.config.Supports, n.config.Addr = wire.LatestVersion, ""
		require.NoError(t, folder.SuspectCopies(n.Disk.FS(), []string{r.base.Dir}, 1, nil))
		originals[i].config.Supports = wire.LatestVersion
		n.Disk, originals[i].Disk = originals[i].Disk, n.Disk
	}
	// The copies run at the originals' own addresses, so nothing else gives them away.
	r.start(originals...)
	r.whole(10 * time.Second)
	r.count(0)
	r.kill(originals...)
	for i, n := range copies[:2] {
		n.Disk, originals[i].Disk = originals[i].Disk, n.Disk
	}
	r.start(originals...)
	r.leaderless(originals...)
}

func TestNodesAreNotSeparatedFromOthersThatHoldTheirReplicas(t *testing.T) {
	r, nodes := placed(t, 3)
	r.kill(nodes[0])
	require.ErrorIs(t, folder.Separate(nodes[0].Disk.FS(), []string{r.base.Dir}, 7), folder.ErrInseparable)
	nodes[0].Start()
	r.whole(10 * time.Second)
}

func TestAnEmptyLogFolderIsRepairedOnlyIfItIsTheSameFolder(t *testing.T) {
	r, nodes := placed(t, 3)
	n, mounted := nodes[0], nodes[0].config.PlaceOf
	r.kill(n)
	for _, path := range n.Disk.Files("/node/data/log") {
		n.Disk.Delete(path)
	}
	n.config.PlaceOf = func(string) string { return "the mount point" }
	n.Start()
	r.Run(time.Second)
	require.ErrorContains(t, n.err, "mount its disk")
	n.config.PlaceOf = mounted
	n.Start()
	r.whole(20 * time.Second)
	assert.EqualValues(t, 2, r.count(0))
}

// moveInPlace stands for moving each stopped node's folder to another disk of its machine.
func moveInPlace(nodes ...*testNode) {
	for _, n := range nodes {
		n.config.PlaceOf = func(string) string { return "the second disk" }
	}
}

func TestOriginalsKeepTheirDataBesideABranchThatTheyAreToldToJoin(t *testing.T) {
	for name, test := range map[string]struct {
		clone               bool
		survivors, starters int
	}{
		"one original on a new machine":        {clone: true, survivors: 2, starters: 1},
		"two moved originals":                  {survivors: 2, starters: 2},
		"a moved original and a lone survivor": {survivors: 1, starters: 1},
	} {
		t.Run(name, func(t *testing.T) {
			r, originals := placed(t, 3)
			r.kill(originals...)
			rehearsal := r.copies(false, originals...)
			r.start(rehearsal...)
			r.whole(10 * time.Second)
			r.count(0)
			r.kill(rehearsal[test.survivors:]...)
			moved := r.copies(test.clone, originals...)
			for _, n := range moved[:test.starters] {
				n.config.Join = append(slices.Clone(n.config.Join), rehearsal[0].Addr())
				n.Start()
			}
			r.Run(6 * time.Second)
			for i, n := range moved[:test.starters] {
				require.Equal(t, originals[i].Self(), n.Self(), "the folder was set aside")
			}
			r.kill(rehearsal[:test.survivors]...)
			r.start(moved[test.starters:]...)
			r.whole(10 * time.Second)
			assert.EqualValues(t, 2, r.count(0))
		})
	}
}

func TestVouchingForMovedFoldersDoesNotShutOutNodesThatShardsNeed(t *testing.T) {
	r := found(t, 5, cluster.Config{Shards: 8, PlaceOf: func(string) string { return "the first disk" }})
	r.count(0)
	r.Run(10 * time.Second)
	r.whole(10 * time.Second)
	r.kill(r.nodes...)
	moveInPlace(r.nodes[:3]...)
	r.start(r.nodes[:3]...)
	r.Run(2 * time.Second)
	for _, n := range r.nodes[:3] {
		assert.ErrorContains(t, r.admin(n, admin.VouchNode, nil, nil), "shardline recover")
	}
	r.Run(2 * time.Second)
	r.start(r.nodes[3:]...)
	r.whole(10 * time.Second)
	assert.EqualValues(t, 2, r.count(0))
}

func TestARefusedVouchChangesNothing(t *testing.T) {
	r, nodes := placed(t, 3)
	r.kill(nodes...)
	moveInPlace(nodes[:2]...)
	nodes[0].Start()
	r.Run(2 * time.Second)
	assert.ErrorContains(t, r.admin(nodes[0], admin.VouchNode, nil, nil), "shardline recover")
	nodes[1].Start()
	r.Run(5 * time.Second) // with the refused word, these two would found a branch without the third
	nodes[2].Start()
	r.Run(2 * time.Second)
	for _, n := range nodes[:2] {
		assert.NoError(t, r.admin(n, admin.VouchNode, nil, nil))
	}
	r.whole(10 * time.Second)
}

func TestFolderMovedWithinItsMachineServesBesideADeadNode(t *testing.T) {
	r, nodes := placed(t, 3)
	r.kill(nodes[2])
	r.kill(nodes[1])
	moveInPlace(nodes[1])
	nodes[1].Start()
	r.Run(2 * time.Second)
	assert.EqualValues(t, 2, r.count(0))
}

func TestMovedFoldersThatAreKnownToBeOlderDoNotGoOnWithAThirdThatLags(t *testing.T) {
	r, nodes := placed(t, 3)
	r.kill(nodes[2])
	first, second := nodes[0].Disk.Backup(), nodes[1].Disk.Backup()
	r.count(0)
	r.kill(nodes[:2]...)
	nodes[0].Disk.Restore(first)
	nodes[1].Disk.Restore(second)
	moveInPlace(nodes[:2]...)
	r.start(nodes...)
	r.leaderless(nodes...)
}

func TestCopiesWithMirrorsOfTheirOwnAreNotTakenForMovedFolders(t *testing.T) {
	r, nodes := placed(t, 3)
	r.kill(nodes[:2]...)
	moveInPlace(nodes[:2]...)
	for _, n := range nodes[:2] {
		n.config.MemoryDir = "/another"
		n.Start()
	}
	r.leaderless(nodes...)
}

func TestACopyDoesNotTakeOverFromAClusterThatIsBeingStopped(t *testing.T) {
	r, originals := placed(t, 3)
	copies := r.copies(false, originals...)
	copies[0].Start()
	r.Run(2 * time.Second)
	originals[0].Kill()
	r.Run(400 * time.Millisecond)
	r.kill(originals[1:]...)
	r.start(copies[1:]...)
	r.whole(10 * time.Second)
}

func TestAMovedNodeStaysOutOfARehearsalThatCallsIt(t *testing.T) {
	for name, test := range map[string]struct{ gateway, clusterDown bool }{
		"a gateway": {true, false}, "a gateway whose cluster is down": {true, true},
		"a voter": {false, false}, "a voter whose cluster is down": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			r, originals := placed(t, 3)
			n := originals[2]
			if test.gateway {
				n = r.add(func(c *cluster.Config) { c.GatewayOnly = true })
				r.whole(5 * time.Second)
				r.Run(time.Second)
			}
			others := slices.DeleteFunc(originals, func(other *testNode) bool { return other == n })
			id, rehearsal := n.Self(), r.copies(false, others...)
			r.start(rehearsal...)
			r.Run(2 * time.Second)
			for _, twin := range rehearsal {
				require.NoError(t, r.admin(twin, admin.VouchNode, nil, nil))
			}
			r.Run(3 * time.Second)
			r.kill(n)
			if test.clusterDown {
				r.kill(others...)
			}
			moveInPlace(n)
			n.Start()
			r.Run(10 * time.Second)
			n.Disk.Rewrite("/node/identity", func(identity []byte) { assert.NotContains(t, string(identity), `"branch"`) })
			r.kill(rehearsal...)
			if test.clusterDown {
				r.start(others...)
			}
			r.whole(10 * time.Second)
			assert.Equal(t, id, n.Self())
		})
	}
}

func TestCopiesBesideOriginalsOfAnOlderReleaseBecomeABranch(t *testing.T) {
	for name, early := range map[string]int{"all beside the original": 3, "the last once the original has stopped": 2} {
		t.Run(name, func(t *testing.T) { rehearseUpgrade(t, early) })
	}
}

// rehearseUpgrade starts this many of three copies while their originals run.
func rehearseUpgrade(t *testing.T, early int) {
	r := found(t, 3, cluster.Config{Shards: 1, Supports: wire.OldestVersion, PlaceOf: func(string) string { return "the first disk" }})
	originals := slices.Clone(r.nodes)
	r.count(0)
	r.Run(2 * time.Second)
	r.kill(originals...)
	copies := r.copies(false, originals...)
	r.start(originals...)
	r.whole(10 * time.Second)
	for _, n := range copies {
		n.config.Supports = wire.LatestVersion
	}
	for _, n := range copies[:early] {
		n.Start()
		r.Run(3 * time.Second)
	}
	r.kill(originals...)
	r.start(copies[early:]...)
	r.whole(10 * time.Second)
	r.count(0)
	r.kill(copies[2])
	for _, n := range originals {
		n.config.Supports, n.config.Join = wire.LatestVersion, copies[0].config.Join
	}
	r.start(originals[2])
	r.Run(5 * time.Second)
	r.kill(copies[:2]...)
	r.start(originals[:2]...)
	r.whole(10 * time.Second)
	assert.EqualValues(t, 2, r.count(0))
}

func TestATrialOfAnOlderReleasesFolderLeavesItsOriginalsMirrorAlone(t *testing.T) {
	r := found(t, 1, cluster.Config{Shards: 1, Replicas: 1, Supports: wire.Version2})
	n := r.nodes[0]
	r.count(0)
	n.Kill()
	original := n.Disk.Backup()
	require.NoError(t, folder.SuspectCopies(n.Disk.FS(), []string{r.base.Dir}, 1, nil))
	n.config.Supports = wire.LatestVersion
	n.Start()
	r.whole(10 * time.Second)
	r.count(0)
	n.Kill()

	n.Disk.Restore(original)
	n.config.Supports = wire.Version2
	n.Start()
	assert.EqualValues(t, 2, r.count(0))
}

func TestAnOlderReleasesFolderThatNeedsOtherNodesMustKeepItsAddress(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1, Supports: wire.Version2})
	n := r.nodes[0]
	n.Kill()
	suspectAt := func(addr string) error {
		return folder.SuspectCopies(n.Disk.FS(), []string{r.base.Dir}, 1, map[string]string{r.base.Dir: addr})
	}
	require.ErrorIs(t, suspectAt("host0:8400"), folder.ErrInseparable)
	require.NoError(t, suspectAt(n.config.Addr))
	for _, n := range r.nodes {
		n.runProgram(wire.LatestVersion)
	}
	r.whole(10 * time.Second)
}
