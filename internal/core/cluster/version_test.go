package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var (
	oldCluster   = cluster.Config{Shards: 4, Supports: wire.OldestVersion}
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
	r.within(raiseTime, "the version is raised", func() bool { return r.allHaveVersion(wire.LatestVersion) })
}

func TestANewClusterHasTheLatestVersionAndRefusesOldNodes(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4})
	require.True(t, r.allHaveVersion(wire.LatestVersion))

	old := r.add(supporting(wire.OldestVersion))
	r.within(5*time.Second, "the old node stops", func() bool { return old.err != nil })
	require.ErrorContains(t, old.err, "this program follows only version 5")
	require.Len(t, r.status(r.nodes[0]).Nodes, 3)

	r.nodes[1].runProgram(wire.OldestVersion)
	require.ErrorContains(t, r.nodes[1].err, "has format 7")
}

func TestAClusterFoundedWithAnOldNodeStartsAtItsVersion(t *testing.T) {
	r := newRig(t, cluster.Config{Shards: 4})
	r.add(nil)
	r.add(nil)
	old := r.add(supporting(wire.OldestVersion))
	r.whole(5 * time.Second)
	require.True(t, r.allHaveVersion(wire.OldestVersion))
	old.runProgram(wire.LatestVersion)
	r.awaitRaise()
}

func TestTheVersionRisesOnlyOnceEveryMemberSupportsIt(t *testing.T) {
	r := found(t, 3, oldCluster)
	gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(5 * time.Second)
	for _, n := range r.nodes[:3] {
		n.runProgram(wire.LatestVersion)
	}
	r.Run(raiseTime)
	require.True(t, r.allHaveVersion(wire.OldestVersion), "the version rose while a member runs the old program")

	r.nodes[0].runProgram(wire.OldestVersion)
	require.NoError(t, r.nodes[0].err, "until the raise, a node can go back")
	r.nodes[0].runProgram(wire.LatestVersion)

	gateway.Kill()
	r.Run(raiseTime)
	require.True(t, r.allHaveVersion(wire.OldestVersion), "a member that is down may come back with the old program")

	require.NoError(t, r.admin(r.nodes[0], admin.RemoveNode, admin.NodeRef{Addr: gateway.Addr()}, nil))
	r.awaitRaise()
	require.EqualValues(t, wire.LatestVersion, r.status(r.nodes[0]).ClusterVersion)
}

func TestTheVersionWaitsUntilEveryFolderIsMarked(t *testing.T) {
	r := found(t, 3, oldCluster)
	full := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(5 * time.Second)
	full.runProgram(wire.LatestVersion)
	r.Run(time.Second)
	full.Disk.Full++
	for _, n := range r.nodes[:3] {
		n.runProgram(wire.LatestVersion)
	}
	r.Run(raiseTime)
	require.NoError(t, full.err)
	require.True(t, r.allHaveVersion(wire.OldestVersion), "the version rose while the old program could still open a folder")
	full.Disk.Full--
	r.awaitRaise()
}

// A node goes back to the old program, or an old one joins, at each stage of a raise.
func TestAnOldProgramIsEitherRefusedOrHoldsTheVersionBack(t *testing.T) {
	for name, intrude := range map[string]func(*rig) *testNode{
		"returning": func(r *rig) *testNode { r.nodes[1].runProgram(wire.OldestVersion); return r.nodes[1] },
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
						n.runProgram(wire.LatestVersion)
					}
					r.Run(delay)
					old := intrude(r)
					r.Run(raiseTime / 2)
					if old.err != nil {
						require.ErrorContains(t, old.err, "use a newer one")
						refused <- struct{}{}
					} else {
						require.True(t, r.allHaveVersion(wire.OldestVersion))
						admitted <- struct{}{}
					}
					old.runProgram(wire.LatestVersion)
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
		n.runProgram(wire.LatestVersion)
	}
	r.awaitRaise()
	r.count(0)

	stale.PowerOff()
	stale.Disk.Restore(unmarked)
	stale.runProgram(wire.OldestVersion)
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

func TestFoldersOfRelease02AreRaisedWithoutWaitingForADeadMember(t *testing.T) {
	config := cluster.Config{Shards: 1, Supports: wire.Version2}
	config.AmendSetting = func(setting admin.Setting) admin.Setting { return admin.Setting{Key: setting.Key, Value: "amended"} }
	r := found(t, 3, config)
	r.count(0)
	require.NoError(t, r.admin(r.nodes[0], admin.PutSetting, admin.Setting{Key: "key", Value: "old"}, nil))
	r.kill(r.nodes...)
	r.nodes[0].runProgram(wire.LatestVersion)
	r.nodes[0].runProgram(wire.Version2)
	require.ErrorContains(t, r.nodes[0].err, "has format 5", "the folder is marked before the node does anything")

	r.nodes[0].runProgram(wire.LatestVersion)
	r.nodes[1].runProgram(wire.LatestVersion)
	require.EqualValues(t, 2, r.count(0))
	r.within(raiseTime, "the settings are amended", func() bool {
		value, _ := r.nodes[1].View().Setting("key")
		return value == "amended"
	})
	r.nodes[2].runProgram(wire.LatestVersion)
	r.awaitRaise()
}
