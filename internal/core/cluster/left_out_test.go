package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// startAt starts a stopped node at another address.
func (n *testNode) startAt(addr string) {
	n.Move(addr)
	n.config.Addr = addr
	n.Start()
}

// recoverAt leaves one of three nodes running, at this address.
func recoverAt(t *testing.T, addr string) (r *rig, left *testNode, gone []*testNode) {
	r = found(t, 3, cluster.Config{Shards: 2})
	left, gone = r.nodes[2], slices.Clone(r.nodes[:2])
	r.kill(r.nodes...)
	if addr == gone[0].Addr() {
		gone[0].Move("away:7400")
	}
	left.startAt(addr)
	r.Run(time.Second)
	r.recover(left)
	return r, left, gone
}

func TestLeftOutNodesServeNothingBesideASurvivorThatHasMoved(t *testing.T) {
	r, _, gone := recoverAt(t, "moved:7400")
	r.start(gone...)
	r.Run(5 * time.Second)
	r.requireLeftOut(gone...)
}

func TestLeftOutNodesFindTheRecoveredClusterThatTheyAreToldToJoin(t *testing.T) {
	r, left, gone := recoverAt(t, "moved:7400")
	join := func(c *cluster.Config) { c.Join = []string{left.Addr()} }
	added := r.add(join)
	r.add(join)
	r.whole(20 * time.Second)
	r.kill(left)
	for _, n := range gone {
		n.config.Found, n.config.Join = false, []string{added.Addr()}
	}
	r.start(gone...)
	r.Run(5 * time.Second)
	r.requireLeftOut(gone...)
}

func TestALostMemberThatReturnsElsewhereDoesNotMakeARecoveryARehearsal(t *testing.T) {
	r, _, gone := recoverAt(t, addr(0))
	gone[1].Start()
	r.Run(3 * time.Second)
	life := gone[1].Life()
	gone[0].startAt("elsewhere:7400")
	r.Run(10 * time.Second)
	require.True(t, life == gone[1].Life(), "it restarted to serve again")
	r.requireLeftOut(gone[1])
}

func TestARehearsalElsewhereDoesNotStopTheOriginalsWhenItsMemberIsDown(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	originals := slices.Clone(r.nodes)
	r.Run(time.Second)
	clone := r.copies(true, originals[2])
	heal := r.Net.Isolate(clone[0].Machine)
	r.start(clone...)
	r.Run(time.Second)
	_, err := r.recoveryAmong(clone).Run()
	require.NoError(t, err)
	heal()
	r.Run(5 * time.Second)
	r.kill(originals[2])
	r.Run(5 * time.Second)
	require.NoError(t, originals[0].Unready())
	r.requireCounts(1)
}

func TestOfTwoRecoveriesAtOneInstantAcrossAPartitionOnlyOneGoesOn(t *testing.T) {
	r := found(t, 4, cluster.Config{Shards: 4})
	r.Run(10 * time.Second)
	sides := [][]*testNode{r.nodes[:2], r.nodes[2:]}
	heal := r.Net.Isolate(sides[0][0].Machine, sides[0][1].Machine)
	r.Run(3 * time.Second)
	for _, side := range sides {
		command := r.recoveryAmong(side)
		command.Now = func() time.Time { return time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC) }
		found, err := command.Run()
		require.NoError(t, err)
		require.True(t, found.Needed)
	}
	heal()
	r.Run(5 * time.Second)
	if sides[0][0].LeftOut() == nil {
		slices.Reverse(sides)
	}
	r.requireLeftOut(sides[0]...)
	for i := range 2 {
		require.Positive(t, sides[0][i].Stats().Replicas)
		require.Nil(t, sides[1][i].LeftOut())
	}
}

func TestARehearsalAtAnAddressToJoinDoesNotStopTheOriginals(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	originals := slices.Clone(r.nodes)
	removed := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(2 * time.Second)
	vacated := removed.Addr()
	require.NoError(t, r.admin(removed, admin.RemoveNode, admin.NodeRef{Addr: vacated}, nil))
	r.within(2*time.Second, "it has stopped", func() bool { return removed.err != nil })
	removed.Move("away:7400")
	clone := r.copies(true, originals[2])
	r.kill(originals[1])
	originals[1].config.Join = []string{originals[0].Addr(), vacated}
	r.start(originals[1])
	r.Run(6 * time.Second)
	heal := r.Net.Isolate(clone[0].Machine)
	clone[0].startAt(vacated)
	r.Run(time.Second)
	_, err := r.recoveryAmong(clone).Run()
	require.NoError(t, err)
	heal()
	r.Run(5 * time.Second)
	for _, n := range originals {
		require.Nil(t, n.LeftOut())
	}
}

func TestARehearsalIsRememberedUntilTheNodeIsToldToJoinIt(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	originals := slices.Clone(r.nodes)
	r.Run(time.Second)
	clone := r.copies(true, originals[2])
	heal := r.Net.Isolate(clone[0].Machine)
	r.start(clone...)
	r.Run(time.Second)
	_, err := r.recoveryAmong(clone).Run()
	require.NoError(t, err)
	heal()
	r.Run(5 * time.Second)
	r.kill(originals...)
	rest := originals[:2]
	r.start(rest...)
	r.Run(10 * time.Second)
	for _, n := range rest {
		require.Nil(t, n.LeftOut())
	}

	r.kill(rest...)
	for _, n := range rest {
		n.config.Found, n.config.Join = false, []string{clone[0].Addr()}
	}
	r.start(rest...)
	r.Run(5 * time.Second)
	r.requireLeftOut(rest...)
}

func TestOldNodesThatReturnWithACopysOriginalDoNotTakeItsRecoveryForARehearsal(t *testing.T) {
	returns := map[string]func(r *rig, originals []*testNode, recovered *testNode){
		"together": func(r *rig, originals []*testNode, _ *testNode) { r.start(originals...) },
		"the original last": func(r *rig, originals []*testNode, _ *testNode) {
			r.start(originals[:2]...)
			r.Run(10 * time.Second)
			r.start(originals[2])
		},
		"told to join it, and cut off at first": func(r *rig, originals []*testNode, recovered *testNode) {
			defer r.Net.Isolate(recovered.Machine)()
			for _, n := range originals {
				n.config.Found, n.config.Join = false, []string{recovered.Addr()}
			}
			r.start(originals...)
			r.Run(10 * time.Second)
		},
	}
	for name, comeBack := range returns {
		t.Run(name, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 2})
			originals := slices.Clone(r.nodes)
			r.Run(time.Second)
			clone := r.copies(true, originals[2])
			r.kill(originals...)
			r.start(clone...)
			r.Run(time.Second)
			r.recover(clone[0])
			comeBack(r, originals, clone[0])
			r.Run(10 * time.Second)
			r.requireLeftOut(originals[:2]...)
		})
	}
}

func TestARunningClusterThatARehearsalStoppedServesOnceTheOriginalIsBack(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	originals := slices.Clone(r.nodes)
	r.Run(5 * time.Second)
	clone := r.copies(true, originals[2])
	r.kill(originals[2])
	heal := r.Net.Isolate(clone[0].Machine)
	r.start(clone...)
	r.Run(time.Second)
	_, err := r.recoveryAmong(clone).Run()
	require.NoError(t, err)
	heal()
	r.Run(5 * time.Second)
	r.requireLeftOut(originals[:2]...)
	r.start(originals[2])
	r.Run(10 * time.Second)
	for _, n := range originals {
		require.NoError(t, n.Unready())
	}
}
