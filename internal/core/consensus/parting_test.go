package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// withLongLog returns a follower with unsaved entries, and more than leastPartingBytes of log.
func withLongLog(t *testing.T) (*world, *node) {
	w := newWorld(t, 1, 3, 3, 1, func(c *Config) {
		c.CheckpointBytes, c.MostCheckpointBytes, c.UnsavedBytes, c.RetainBytes = 1<<30, 1<<30, 1<<30, 1<<30
	})
	w.write(0, 200, 60000)
	w.until("the followers to catch up", time.Second, w.settled)
	n := w.follower(0)
	n.host.checkpoints.logBytes = 0 // The rig's small store has forced one meanwhile.
	return w, n
}

func TestARestartedVoterIsBehindUntilItHasReplayedItsLog(t *testing.T) {
	w, n := withLongLog(t)
	applied := n.host.replicas[0].applied.index
	n.kill()
	n.start()
	n.host.HoldFollowers(true)
	w.run(time.Second)
	require.True(t, n.host.Behind(0))
	n.host.HoldFollowers(false)
	w.until("the replay", time.Second, func() bool { return !n.host.Behind(0) })
	require.GreaterOrEqual(t, n.host.replicas[0].applied.index, applied)
}

func TestANodeThatSavesForItsRestartReplaysNothing(t *testing.T) {
	w, n := withLongLog(t)
	applied := n.host.replicas[0].applied.index
	require.Less(t, n.host.replicas[0].saved.Applied, applied)
	w.until("the checkpoint", time.Second, n.host.SaveForRestart)
	n.kill()
	n.start()
	require.Equal(t, applied, n.host.replicas[0].saved.Applied)
}
