package cluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// keptCatalog is a cluster of nine with two shards, in which three keepers hold the catalog and nothing else.
type keptCatalog struct {
	*rig
	keepers, others []*testNode
}

func foundKeepers(t *testing.T, base cluster.Config) keptCatalog {
	base.Shards = 2
	r := keptCatalog{rig: found(t, 9, base)}
	r.Run(5 * time.Second)
	r.count(0)
	for _, n := range r.nodes {
		if _, keeps := n.Replica(2); keeps {
			require.Zero(t, n.Stats().Replicas)
			r.keepers = append(r.keepers, n)
		} else {
			r.others = append(r.others, n)
		}
	}
	return r
}

func (r keptCatalog) createSpace(n *testNode, name string) (space admin.Space) {
	r.t.Helper()
	require.NoError(r.t, r.admin(n, admin.CreateSpace, admin.Space{Name: name}, &space))
	return space
}

// requireOneCatalog checks that every running node has these spaces beside the default, and hears of a new one.
func (r keptCatalog) requireOneCatalog(want ...string) {
	r.t.Helper()
	running := r.running()
	r.createSpace(running[len(running)-1], "last")
	for _, n := range running {
		var spaces []admin.Space
		require.NoError(r.t, r.admin(n, admin.ListSpaces, nil, &spaces))
		var names []string
		for _, space := range spaces {
			names = append(names, space.Name)
		}
		require.Equal(r.t, slices.Concat([]string{admin.DefaultSpace}, want, []string{"last"}), names, n.config.Addr)
	}
	assert.EqualValues(r.t, 2, r.count(0))
}

// takeBack leaves the catalog with one keeper that missed the lost time, and one whose disk is from before it.
func (r keptCatalog) takeBack(lostTime func()) (old *testNode) {
	old, lost, away := r.keepers[0], r.keepers[1], r.keepers[2]
	// Without an entry, the group would begin from a copy.
	require.NoError(r.t, r.admin(old, admin.PutSetting, admin.Setting{Key: "early", Value: "1"}, nil))
	away.Kill()
	r.Run(2 * time.Second)
	snapshot := old.Disk.Backup()
	lostTime()
	r.Run(2 * time.Second)
	r.kill(old, lost)
	old.Disk.Restore(snapshot)
	r.start(old, away)
	r.Run(2 * time.Second)
	return old
}

func TestARecoveryKeepsWhatAnyNodeHasHeardOfTheCatalog(t *testing.T) {
	r := foundKeepers(t, cluster.Config{})
	old := r.takeBack(func() {
		r.createSpace(r.others[0], "heard")
		r.add(nil)
	})
	r.recover(old)
	r.createSpace(old, "new")
	r.requireOneCatalog("heard", "new")
	r.whole(10 * time.Second)
}

func TestARecoveryKeepsAChangeThatOnlyARemainingLogHas(t *testing.T) {
	r := foundKeepers(t, cluster.Config{})
	r.kill(r.others...)
	var leader *testNode
	var followers []*testNode
	for _, n := range r.keepers {
		if status, _ := n.Replica(2); status.Leading {
			leader = n
		} else {
			followers = append(followers, n)
		}
	}
	before := leader.View().Version
	leader.Life().Post(func() { leader.Admin(admin.CreateSpace, []byte(`{"name":"logged"}`), func([]byte, error) {}) })
	require.True(t, r.RunUntil(time.Second, func() bool { return leader.View().Version > before }))
	for _, n := range r.keepers {
		n.PowerOff()
	}
	r.start(followers...)
	r.start(r.others...)
	r.Run(2 * time.Second)
	for _, n := range followers {
		require.Equal(t, before, n.View().Version)
	}
	r.recover(followers[0])
	r.requireOneCatalog("logged")
}

func TestASoleFounderThatOnceStartedFromAnOlderDiskLeadsTheRebuiltCatalog(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	n := r.nodes[0]
	snapshot := n.Disk.Backup()
	r.count(0)
	r.Run(time.Second)
	r.restartAfter(func() { n.Disk.Restore(snapshot) }, n)
	r.whole(10 * time.Second)
	r.kill(r.nodes[1:]...)
	r.Run(3 * time.Second)
	r.recover(n)
	require.NoError(t, r.admin(n, admin.CreateSpace, admin.Space{Name: "after"}, nil))
}

func TestALostCatalogIsRebuiltFromTheNewestCopy(t *testing.T) {
	for lost := 2; lost <= 3; lost++ {
		t.Run(fmt.Sprint(lost, " disks"), func(t *testing.T) {
			r := foundKeepers(t, cluster.Config{})
			behind := r.others[0]
			behind.Kill()
			r.createSpace(r.others[1], "kept")
			for _, n := range r.keepers[:lost] {
				n.startEmpty(r.others[1])
			}
			behind.Start()
			listed := r.listLosses(behind)
			require.True(t, listed.CatalogLost)
			require.Empty(t, listed.Losses)
			require.Len(t, listed.Absent, lost)
			assert.Contains(t, strings.Join(r.status(behind).Advice, "\n"), "shardline recover")

			r.recover(behind)
			r.whole(10 * time.Second)
			require.NoError(t, r.admin(behind, admin.BeginBackup, latestReader, nil))
			r.requireOneCatalog("kept")
		})
	}
}

func TestACatalogThatCanRecoverIsNotRebuilt(t *testing.T) {
	r := foundKeepers(t, cluster.Config{})
	for _, harm := range []func(){func() {}, r.keepers[0].PowerOff} {
		harm()
		require.False(t, r.recover(r.others[0]).Needed)
		assert.NotContains(t, strings.Join(r.status(r.others[0]).Advice, "\n"), "shardline recover")
	}
}

func TestStatusSaysToRestoreAgainIfTheFirstNodeIsLost(t *testing.T) {
	r, _ := restore(t, 1)
	second := r.add(nil)
	r.within(5*time.Second, "it has joined", func() bool { return second.View() != nil })
	r.nodes[0].PowerOff()
	advice := strings.Join(r.status(second).Advice, "\n")
	assert.Contains(t, advice, "restore again")
	_, err := r.recovery(second).Run()
	assert.ErrorContains(t, err, "restore again")
	assert.NotContains(t, advice, "shardline recover")
}

func TestSpaceIDsDoNotRepeatAfterEveryReplicaOfTheCatalogWentBack(t *testing.T) {
	for _, command := range []string{admin.CreateSpace, admin.EmptySpace, admin.DropSpace} {
		t.Run(command, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1})
			newID := func() uint64 {
				var space admin.Space
				require.NoError(t, r.admin(r.nodes[0], command, admin.Space{ID: 1, Name: "new"}, &space))
				return space.ID
			}
			r.Run(3 * time.Second)
			var goBack []func()
			for _, n := range r.nodes {
				snapshot := n.Disk.Backup()
				goBack = append(goBack, func() { n.Disk.Restore(snapshot) })
			}
			lost := newID()
			r.kill(r.nodes...)
			for _, restore := range goBack {
				restore()
			}
			r.start(r.nodes...)
			r.whole(10 * time.Second)
			assert.Greater(t, newID(), lost)
		})
	}
}

func TestACatalogThatWasOnlyCutOffNeverMixesWithTheRecoveredOne(t *testing.T) {
	r := foundKeepers(t, cluster.Config{})
	heal := r.Net.Isolate(r.keepers[0].Machine, r.keepers[1].Machine, r.keepers[2].Machine)
	r.Run(3 * time.Second)
	lost := r.createSpace(r.keepers[0], "lost")
	_, err := r.recoveryAmong(r.others).Run()
	require.NoError(t, err)
	assert.Greater(t, r.createSpace(r.others[1], "new").ID, lost.ID)
	heal()
	r.Run(10 * time.Second)
	require.Equal(t, "lost", r.keepers[0].View().Spaces()[1].Name)
	r.kill(r.keepers...)
	r.requireOneCatalog("new")
}

func TestEachRecoveryPassesTheTermsOfThoseBefore(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	left, lost := r.nodes[:2], r.nodes[2]
	rebootAndRecover := func() uint64 {
		lost.PowerOff()
		for _, n := range left {
			n.PowerOff()
		}
		r.start(left...)
		r.Run(2 * time.Second)
		require.NotEmpty(t, r.recover(left[0]).Losses)
		lost.startEmpty(left[0]) // Two voters alone would vouch for each other.
		r.whole(20 * time.Second)
		r.count(0)
		status, _ := r.leader(0).Replica(0)
		r.Run(2 * time.Second)
		return status.Term
	}
	rebootAndRecover()
	first, second := left[0].Disk.Backup(), left[1].Disk.Backup()
	rebootAndRecover()
	for range 3 { // The lost time has elections.
		r.kill(left...)
		r.start(left...)
		r.Run(time.Second)
	}
	before, _ := r.leader(0).Replica(0)
	r.kill(left...)
	left[0].Disk.Restore(first)
	left[1].Disk.Restore(second)
	assert.Greater(t, rebootAndRecover(), before.Term)
}

// missTheMove leaves one node running. It has missed the move of the only shard to later nodes.
func missTheMove(t *testing.T) (r *rig, behind *testNode, later []*testNode) {
	r = found(t, 4, cluster.Config{Shards: 1, RebuildAfter: 10 * time.Second})
	r.count(0)
	first, behind := slices.Clone(r.nodes[:3]), r.nodes[3]
	r.Run(3 * time.Second)
	r.kill(behind)
	later = []*testNode{r.add(nil), r.add(nil), r.add(nil)}
	r.whole(time.Minute)
	for _, n := range first {
		require.NoError(t, r.admin(n, admin.DrainNode, admin.NodeRef{Addr: n.Addr()}, nil))
	}
	r.within(time.Minute, "the later nodes have the shard", func() bool {
		_, most := spread(first, replicas)
		return most == 0
	})
	r.whole(10 * time.Second)
	r.kill(slices.Concat(first, later)...)
	behind.Start()
	r.Run(3 * time.Second)
	return r, behind, later
}

func TestARecoveryThroughAnOldCopyFindsTheNodesThatItLacks(t *testing.T) {
	r, behind, later := missTheMove(t)
	later[0].Start()
	r.Run(3 * time.Second)
	require.Contains(t, r.recover(behind).Nodes, later[0].Addr())
	r.requireCounts(2)
}

func TestNodesThatARecoveryNeverKnewOfKeepTheirData(t *testing.T) {
	r, behind, later := missTheMove(t)
	require.True(t, r.recover(behind).Losses[0].Empty)
	r.start(later...)
	r.Run(20 * time.Second)
	require.Nil(t, r.leader(0))

	r.kill(r.running()...)
	r.start(later...)
	r.requireCounts(2)
}
