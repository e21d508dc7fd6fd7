package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

var (
	oldCluster   = cluster.Config{Shards: 4, Supports: wire.Version1}
	latestReader = admin.BackupReader{Supports: wire.LatestVersion}
)

// raiseTime is ample for a raise, and so for seeing that none comes.
const raiseTime = 10 * time.Second

func supporting(version uint32) func(*cluster.Config) {
	return func(c *cluster.Config) { c.Supports = version }
}

// runProgram restarts the node as a program that supports this version.
func (n *testNode) runProgram(version uint32) {
	n.Kill()
	n.config.Supports = version
	n.Start()
}

func (r *rig) allHaveVersion(version uint32) bool {
	return !slices.ContainsFunc(r.running(), func(n *testNode) bool { return n.View() == nil || n.View().ClusterVersion != version })
}

func (r *rig) awaitRaise() {
	r.t.Helper()
	r.within(raiseTime, "the version is raised", func() bool { return r.allHaveVersion(wire.Version2) })
}

func TestANewClusterHasTheLatestVersionAndRefusesOldNodes(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4})
	require.True(t, r.allHaveVersion(wire.LatestVersion))

	old := r.add(supporting(wire.Version1))
	r.within(5*time.Second, "the old node stops", func() bool { return old.err != nil })
	require.ErrorContains(t, old.err, "this program follows only version 1")
	require.Len(t, r.status(r.nodes[0]).Nodes, 3)

	r.nodes[1].runProgram(wire.Version1)
	require.ErrorContains(t, r.nodes[1].err, "has format 4")
}

func TestAClusterFoundedWithAnOldNodeStartsAtVersion1(t *testing.T) {
	r := newRig(t, cluster.Config{Shards: 4})
	r.add(nil)
	r.add(nil)
	old := r.add(supporting(wire.Version1))
	r.whole(5 * time.Second)
	require.True(t, r.allHaveVersion(wire.Version1))
	old.runProgram(wire.Version2)
	r.awaitRaise()
}

func TestTheVersionRisesOnlyOnceEveryMemberSupportsIt(t *testing.T) {
	r := found(t, 3, oldCluster)
	gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(5 * time.Second)
	for _, n := range r.nodes[:3] {
		n.runProgram(wire.Version2)
	}
	r.Run(raiseTime)
	require.True(t, r.allHaveVersion(wire.Version1), "the version rose while a member runs the old program")

	r.nodes[0].runProgram(wire.Version1)
	require.NoError(t, r.nodes[0].err, "until the raise, a node can go back")
	r.nodes[0].runProgram(wire.Version2)

	gateway.Kill()
	r.Run(raiseTime)
	require.True(t, r.allHaveVersion(wire.Version1), "a member that is down may come back with the old program")

	require.NoError(t, r.admin(r.nodes[0], admin.RemoveNode, admin.NodeRef{Addr: gateway.Addr()}, nil))
	r.awaitRaise()
	require.EqualValues(t, wire.Version2, r.status(r.nodes[0]).ClusterVersion)
}

func TestTheVersionWaitsUntilEveryFolderIsMarked(t *testing.T) {
	r := found(t, 3, oldCluster)
	full := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(5 * time.Second)
	full.runProgram(wire.Version2)
	r.Run(time.Second)
	full.Disk.Full++
	for _, n := range r.nodes[:3] {
		n.runProgram(wire.Version2)
	}
	r.Run(raiseTime)
	require.NoError(t, full.err)
	require.True(t, r.allHaveVersion(wire.Version1), "the version rose while the old program could still open a folder")
	full.Disk.Full--
	r.awaitRaise()
}

// closedProcess stands for a process that has closed itself.
type closedProcess struct{ world.Process }

func (closedProcess) Close() error { return nil }

func TestANodeDeletesItsKeptSnapshotsAtItsExitOnlyWhileItMayGoBack(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4, Supports: wire.Version2})
	keepsSnapshot := func(n *testNode) bool {
		const path = logDir + "/0.snapshot"
		n.plant(t, path)
		require.NoError(t, n.Close())
		n.Life().Process = closedProcess{}
		n.Kill()
		_, err := n.Disk.FS().Stat(path)
		return err == nil
	}
	r.nodes[0].runProgram(wire.Version3)
	r.whole(5 * time.Second)
	require.False(t, keepsSnapshot(r.nodes[0]), "release 0.2 would never delete it")

	for _, n := range r.nodes {
		n.runProgram(wire.Version3)
	}
	r.within(raiseTime, "the version is raised", func() bool { return r.allHaveVersion(wire.Version3) })
	require.True(t, keepsSnapshot(r.nodes[0]))
}

// A node goes back to the old program, or an old one joins, at each stage of a raise.
func TestAnOldProgramIsEitherRefusedOrHoldsTheVersionBack(t *testing.T) {
	for name, intrude := range map[string]func(*rig) *testNode{
		"returning": func(r *rig) *testNode { r.nodes[1].runProgram(wire.Version1); return r.nodes[1] },
		"joining":   func(r *rig) *testNode { return r.add(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			refused, admitted := make(chan struct{}, 64), make(chan struct{}, 64)
			t.Cleanup(func() {
				require.NotEmpty(t, refused)
				require.NotEmpty(t, admitted)
			})
			for delay := time.Duration(0); delay < 2*time.Second; delay += 100 * time.Millisecond {
				t.Run(delay.String(), func(t *testing.T) {
					r := found(t, 3, oldCluster)
					for _, n := range r.nodes {
						n.runProgram(wire.Version2)
					}
					r.Run(delay)
					old := intrude(r)
					r.Run(raiseTime / 2)
					if old.err != nil {
						require.ErrorContains(t, old.err, "use a newer one")
						refused <- struct{}{}
					} else {
						require.True(t, r.allHaveVersion(wire.Version1))
						admitted <- struct{}{}
					}
					old.runProgram(wire.Version2)
					r.awaitRaise()
				})
			}
		})
	}
}

func TestAnOldProgramOnAnOldCopyOfAFolderHearsNothing(t *testing.T) {
	r := found(t, 3, oldCluster)
	stale := r.nodes[2]
	stale.PowerOff()
	unmarked := stale.Disk.Backup()
	for _, n := range r.nodes {
		n.runProgram(wire.Version2)
	}
	r.awaitRaise()
	r.count(0)

	stale.PowerOff()
	stale.Disk.Restore(unmarked)
	stale.runProgram(wire.Version1)
	r.Run(raiseTime)
	require.NoError(t, stale.err)
	require.Zero(t, stale.counters[0].value)
	require.False(t, stale.Ready())
	require.EqualValues(t, 2, r.count(0))
}

func TestAnOldProgramCannotBackUpARaisedCluster(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4})
	require.ErrorContains(t, r.admin(r.nodes[0], admin.BeginBackup, nil, nil), "take the backup with a newer program")
	var backup admin.Backup
	require.NoError(t, r.admin(r.nodes[0], admin.BeginBackup, latestReader, &backup))
	require.EqualValues(t, wire.LatestVersion, backup.Catalog.ClusterVersion)
}
