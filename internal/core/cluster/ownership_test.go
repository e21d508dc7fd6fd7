package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
)

func (n *testNode) plant(t *testing.T, path string) {
	disk := n.Disk.FS()
	require.NoError(t, disk.MkdirAll(disk.PathDir(path), 0o700))
	file, err := disk.Create(path, "")
	require.NoError(t, err)
	_, err = file.Write([]byte("CCO ethanol\n"))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestANewNodeRefusesAFolderWithAUsersFileOfItsNames(t *testing.T) {
	for _, name := range []string{
		"data/molecules.smi", "data/log/run.txt", "data/node0/identity", "identity", "identity.copy", "identity.new",
		"LOCK", "restoring", "set-aside-0123456789abcdef/actives.smi",
	} {
		t.Run(name, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1})
			n := r.nodes[1]
			r.restartAfter(func() {
				n.Disk.Wipe()
				n.plant(t, "/node/"+name)
			}, n)
			require.ErrorContains(t, n.err, "left as it is")
			assert.Equal(t, []string{"/node/" + name}, n.Disk.Files("/node"))
		})
	}
}

func TestANodeLeavesAUsersOtherFilesAlone(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	n, paths := r.nodes[1], []string{"/node/set-aside-compounds.smi", "/node/set-aside-for-validation/actives.smi", "/node/notes"}
	r.restartAfter(func() {
		n.Disk.Wipe()
		for _, path := range paths {
			n.plant(t, path)
		}
	}, n)
	r.whole(5 * time.Second)
	r.Run(5 * time.Second)
	assert.Subset(t, n.Disk.Files("/node"), paths)
}

func TestAUsersFileIsNotSetAsideWithDamagedData(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	n := r.nodes[1]
	r.restartAfter(func() {
		n.plant(t, "/node/data/molecules.smi")
		n.Disk.Delete(logDir)
	}, n)
	r.whole(5 * time.Second)
	r.within(time.Minute, "the damaged data is deleted", func() bool { return !n.hasSetAside() })
	assert.Contains(t, n.Disk.Files("/node"), "/node/data/molecules.smi")
}

var smallFiles = []string{"/node/identity", "/node/identity.copy", "/node/data/catalog", "/node/data/catalog.copy"}

func TestANodeThatLosesItsIdentityAndItsCatalogGoesOnAsAnEmptyOne(t *testing.T) {
	for name, more := range map[string][]string{"only those": nil, "and its log": {logDir}, "and its headers": {"/node/data/headers"}} {
		t.Run(name, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1})
			r.count(0)
			n := r.nodes[1]
			r.restartAfter(func() {
				for _, path := range slices.Concat(smallFiles, more) {
					n.Disk.Delete(path)
				}
			}, n)
			require.NoError(t, n.err)
			r.whole(5 * time.Second)
			assert.EqualValues(t, 2, r.count(0))
		})
	}
}

func TestAnOnlyCopyThatLosesItsIdentityAndItsCatalogChangesNothing(t *testing.T) {
	r := found(t, 1, cluster.Config{Shards: 1, Replicas: 1})
	r.count(0)
	n := r.nodes[0]
	r.restartAfter(func() {
		n.config.Replicas = 0 // Only a founder is told.
		for _, path := range smallFiles {
			n.Disk.Delete(path)
		}
	}, n)
	require.ErrorContains(t, n.err, "left as it is")
	assert.False(t, n.hasSetAside())
}

func TestANodeWhoseDataFolderIsEmptiedGoesOnAsAnEmptyOne(t *testing.T) {
	r, nodes := placed(t, 3)
	n := nodes[1]
	r.restartAfter(func() {
		n.Disk.Delete("/node/data")
		require.NoError(t, n.Disk.FS().MkdirAll("/node/data", 0o700))
	}, n)
	require.NoError(t, n.err)
	r.whole(5 * time.Second)
}

func TestAStartWithoutAMountedDiskChangesNothing(t *testing.T) {
	for _, dir := range []string{"/node/data", logDir} {
		t.Run(dir, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1})
			r.count(0)
			ids := r.ids()
			r.restartAfter(func() {
				for _, n := range r.nodes {
					require.NoError(t, n.Disk.FS().Rename(dir, "/away"))
					require.NoError(t, n.Disk.FS().MkdirAll(dir, 0o700))
				}
			}, r.nodes...)
			for _, n := range r.nodes {
				require.ErrorContains(t, n.err, "mount its disk")
				n.Disk.Delete(dir)
				require.NoError(t, n.Disk.FS().Rename("/away", dir))
				n.Start()
			}
			r.whole(5 * time.Second)
			assert.Equal(t, ids, r.ids())
			assert.EqualValues(t, 2, r.count(0))
		})
	}
}

func TestNodesThatStartedWithoutTheirDataAreThemselvesOnceItIsBack(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	r.count(0)
	ids := r.ids()
	move := func(from, to string) {
		r.restartAfter(func() {
			for _, n := range r.nodes {
				require.NoError(t, n.Disk.FS().RemoveAll(to))
				require.NoError(t, n.Disk.FS().Rename(from, to))
			}
		}, r.nodes...)
	}
	move("/node/data", "/away")
	r.Run(5 * time.Second)
	require.Nil(t, r.leader(0))
	move("/away", "/node/data")
	r.whole(5 * time.Second)
	assert.Equal(t, ids, r.ids())
	assert.EqualValues(t, 2, r.count(0))
}

func TestNodesThatStartedBeforeTheirLogsNewDiskWasMountedAreThemselvesOnceItIs(t *testing.T) {
	for name, test := range map[string]struct{ nodes, early int }{"all": {3, 3}, "one": {3, 1}, "two that join again": {5, 2}} {
		t.Run(name, func(t *testing.T) {
			const shards = 8
			r := found(t, test.nodes, cluster.Config{Shards: shards, PlaceOf: func(string) string { return "the first disk" }})
			for shard := range uint32(shards) {
				r.count(shard)
			}
			// Those without a replica of the catalog come first.
			nodes := slices.Clone(r.nodes)
			keepsCatalog := func(n *testNode) int { return n.Stats().Consensus.Replicas - n.Stats().Replicas }
			slices.SortStableFunc(nodes, func(a, b *testNode) int { return keepsCatalog(a) - keepsCatalog(b) })
			move := func(from, to string) {
				r.restartAfter(func() {
					for _, n := range nodes[:test.early] {
						require.NoError(t, n.Disk.FS().RemoveAll(to))
						require.NoError(t, n.Disk.FS().Rename(from, to))
						require.NoError(t, n.Disk.FS().MkdirAll(from, 0o700))
					}
				}, nodes[:test.early]...)
			}
			move(logDir, "/faster")
			r.Run(10 * time.Second)
			move("/faster", logDir)
			r.whole(2 * time.Minute)
			for shard := range uint32(shards) {
				assert.EqualValues(t, 2, r.count(shard))
			}
		})
	}
}

func TestAFlagThatIsGivenEmptyReplacesTheSavedOne(t *testing.T) {
	r := newRig(t, cluster.Config{Shards: 1})
	r.add(nil)
	r.add(nil)
	n := r.add(func(c *cluster.Config) { c.GatewayOnly, c.Zone = true, "east" })
	r.Run(time.Second)
	r.restartAfter(func() {
		n.config.GatewayOnly, n.config.Zone, n.config.Forget.GatewayOnly, n.config.Forget.Zone = false, "", true, true
	}, n)
	assert.Empty(t, r.whole(5 * time.Second).Nodes[2].Zone)

	gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(5 * time.Second)
	r.restartAfter(func() { gateway.config.GatewayOnly, gateway.config.Forget.GatewayOnly = false, true }, gateway)
	require.ErrorContains(t, gateway.err, "cannot come to hold replicas")
}
