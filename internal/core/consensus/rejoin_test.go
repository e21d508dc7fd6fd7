package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
)

// cloneRunning returns two worlds of one seed, whose first node leads.
func cloneRunning(t *testing.T) (original, rehearsal *world) {
	original, rehearsal = newWorld(t, 1, 3, 3, 1), newWorld(t, 1, 3, 3, 1)
	for _, w := range []*world{original, rehearsal} {
		w.makeLeader(0, w.nodes[0])
		w.write(0, 5, 100)
	}
	return original, rehearsal
}

// takeClone stops the third node, and puts the rehearsal's in its place.
func (w *world) takeClone(rehearsal *world, onItsWay func(*node)) (own, clone *node) {
	own, clone = w.nodes[2], rehearsal.nodes[2]
	rehearsal.run(time.Second)
	rehearsal.isolate(clone)
	onItsWay(clone)
	rehearsal.run(time.Second)
	own.kill()
	w.run(rehearsal.now)
	w.nodes[2], rehearsal.nodes[2], clone.world = clone, own, w
	clone.schedule(env.TickInterval, clone.tick)
	return own, clone
}

func TestAForkWithinOneTermIsFound(t *testing.T) {
	original, rehearsal := cloneRunning(t)
	original.write(0, 20, 100)
	rehearsal.write(0, 5, 200)
	_, clone := original.takeClone(rehearsal, func(*node) {})
	commit := clone.host.replicas[0].state.Commit
	original.run(10 * time.Second)
	require.True(t, original.nodes[0].host.Shuns(clone.id))
	require.Equal(t, commit, clone.host.replicas[0].state.Commit)
	original.write(0, 1, 100)
}

// The originals neither write nor elect, so they have no landmark to show.
func TestIdleOriginalsAreNotOverwrittenFromARunningClone(t *testing.T) {
	for name, onItsWay := range map[string]func(*node){
		"it runs on":           func(*node) {},
		"its process restarts": func(n *node) { n.kill(); n.start() },
		"it reboots":           func(n *node) { n.cutPower(); n.start() },
	} {
		t.Run(name, func(t *testing.T) {
			original, rehearsal := cloneRunning(t)
			rehearsal.makeLeader(0, rehearsal.nodes[2])
			rehearsal.write(0, 5, 100)
			own, clone := original.takeClone(rehearsal, onItsWay)
			original.run(10 * time.Second)
			require.Equal(t, 5, original.ledgers[0].commands())
			require.Same(t, original.nodes[0], original.leader(0))
			require.Equal(t, clone.id, clone.host.Dispute().Ahead)

			clone.kill()
			original.nodes[2], rehearsal.nodes[2] = own, clone
			own.start()
			original.until("all follow the leader", 5*time.Second, original.settled)
			original.write(0, 1, 100)
			require.Equal(t, 6, original.ledgers[0].commands())
		})
	}
}
