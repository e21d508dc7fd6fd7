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
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/operator"
)

var acceptLoss = admin.Consent{AcceptLoss: true}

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
			require.ErrorContains(t, r.admin(behind, admin.RebuildCatalog, nil, nil), "Not answering: ["+r.keepers[0].config.Addr)
			assert.Contains(t, strings.Join(r.status(behind).Advice, "\n"), "node rebuild-catalog")

			require.NoError(t, r.admin(behind, admin.RebuildCatalog, acceptLoss, nil))
			r.whole(10 * time.Second)
			require.NoError(t, r.admin(behind, admin.BeginBackup, latestReader, nil))
			r.requireOneCatalog("kept")
		})
	}
}

func TestACatalogThatCanRecoverIsNotRebuilt(t *testing.T) {
	r := foundKeepers(t, cluster.Config{})
	for _, harm := range []func(){func() {}, r.keepers[0].PowerOff, r.keepers[1].PowerOff} {
		harm()
		r.keepers[1].Start()
		require.ErrorContains(t, r.admin(r.others[0], admin.RebuildCatalog, acceptLoss, nil), "needs no rebuilding")
		assert.NotContains(t, strings.Join(r.status(r.others[0]).Advice, "\n"), "rebuild-catalog")
	}
}

func TestTheOldCatalogGivesWayIfItWasOnlyCutOff(t *testing.T) {
	r := foundKeepers(t, cluster.Config{})
	heal := r.Net.Isolate(r.keepers[0].Machine, r.keepers[1].Machine, r.keepers[2].Machine)
	r.Run(3 * time.Second)
	lost := r.createSpace(r.keepers[0], "lost")
	require.NoError(t, r.admin(r.others[0], admin.RebuildCatalog, acceptLoss, nil))
	assert.Greater(t, r.createSpace(r.others[1], "new").ID, lost.ID)
	heal()
	r.Run(3 * time.Second)
	r.whole(10 * time.Second)
	r.requireOneCatalog("new")
}

func TestTwoRebuildsAtOnceEndInOneCatalog(t *testing.T) {
	r := foundKeepers(t, cluster.Config{})
	r.keepers[0].PowerOff()
	r.keepers[1].PowerOff()
	heal := r.Net.Isolate(r.others[0].Machine, r.others[1].Machine)
	r.Run(3 * time.Second)
	for _, n := range []*testNode{r.others[0], r.others[5]} {
		require.NoError(t, r.admin(n, admin.RebuildCatalog, acceptLoss, nil))
		require.Nil(t, n.View().Restoring)
	}
	heal()
	r.Run(5 * time.Second)
	r.requireOneCatalog()
}

func TestARebuildOutlivesAPowerCutAtAnyMoment(t *testing.T) {
	for stage := time.Duration(0); stage < 200*time.Millisecond; stage = stage*3/2 + time.Millisecond {
		t.Run(stage.String(), func(t *testing.T) {
			r := foundKeepers(t, cluster.Config{})
			r.keepers[0].PowerOff()
			r.keepers[1].PowerOff()
			r.Run(3 * time.Second)
			n, before := r.others[0], r.others[0].View().Version
			n.Life().Post(func() { n.Admin(admin.RebuildCatalog, []byte(`{"accept_loss":true}`), func([]byte, error) {}) })
			require.True(t, r.RunUntil(5*time.Second, func() bool { return n.View().Version > before }))
			r.Run(stage)
			for _, n := range r.running() {
				n.PowerOff()
				n.Start()
			}
			r.Run(5 * time.Second)
			if strings.Contains(strings.Join(r.status(n).Advice, "\n"), "rebuild-catalog") {
				require.NoError(t, r.admin(n, admin.RebuildCatalog, acceptLoss, nil))
			}
			r.requireOneCatalog()
		})
	}
}

func TestACatalogThatWasLostUnderVersion2IsRebuiltAfterAnUpgrade(t *testing.T) {
	r := foundKeepers(t, cluster.Config{Supports: wire.Version2})
	r.keepers[0].PowerOff()
	r.keepers[1].PowerOff()
	for _, n := range r.running() {
		n.runProgram(wire.LatestVersion)
	}
	r.Run(10 * time.Second)
	require.NoError(t, r.admin(r.others[0], admin.RebuildCatalog, acceptLoss, nil))
	r.requireOneCatalog()
}

func TestStatusSaysToRestoreAgainIfTheFirstNodeIsLost(t *testing.T) {
	r, _ := restore(t, 1)
	second := r.add(nil)
	r.within(5*time.Second, "it has joined", func() bool { return second.View() != nil })
	r.nodes[0].PowerOff()
	advice := strings.Join(r.status(second).Advice, "\n")
	assert.Contains(t, advice, "restore again")
	assert.NotContains(t, advice, "rebuild-catalog")
}

// rebuildFromAnOldCopy has the catalog rebuilt on a node that has missed the move of the only shard to later nodes, which are down.
func rebuildFromAnOldCopy(t *testing.T) (r *rig, behind *testNode, later []*testNode) {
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
	require.NoError(t, r.admin(behind, admin.RebuildCatalog, acceptLoss, nil))
	return r, behind, later
}

func TestADrainAfterARebuildFromAnOldCopyWaitsForReplicasThatTheCopyLacks(t *testing.T) {
	r, behind, later := rebuildFromAnOldCopy(t)
	r.start(later...)
	r.Run(5 * time.Second)
	r.add(func(c *cluster.Config) { c.Join = []string{behind.config.Addr} })
	r.Run(time.Second)
	for _, n := range later[:2] {
		require.NoError(t, r.operator(behind, time.Minute).Drain(n.config.Addr))
		require.NoError(t, r.operator(behind, time.Minute).Remove(n.config.Addr))
		n.PowerOff()
	}
	assert.EqualValues(t, 2, r.count(0))
}

func TestAfterARebuildAShardThatIsDownHoldsBackOnlyNodesThatMayHaveIt(t *testing.T) {
	r, behind, later := rebuildFromAnOldCopy(t)
	r.start(later[0])
	join := func(c *cluster.Config) { c.Join = []string{behind.config.Addr} }
	r.add(join)
	r.Run(30 * time.Second)
	empty := r.add(join)
	require.True(t, r.RunUntil(5*time.Second, func() bool { return empty.View() != nil }))
	require.NoError(t, r.operator(behind, 5*time.Second).Drain(empty.config.Addr))
	require.ErrorAs(t, r.operator(behind, 5*time.Second).Drain(later[0].config.Addr), &operator.UnfinishedError{})
}

func TestARebuildFromAnOldCopyKeepsTheShardsOfLaterNodes(t *testing.T) {
	r, _, later := rebuildFromAnOldCopy(t)
	r.start(later...)
	r.Run(20 * time.Second)
	assert.EqualValues(t, 2, r.count(0))
	r.whole(time.Minute)
	assert.EqualValues(t, 3, r.count(0))
}
