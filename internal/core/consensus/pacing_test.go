package consensus

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type copyCase struct {
	isLost, isBusy bool
	syncTime       time.Duration
	retainEntries  int
}

// timeCopy returns how long a new learner's snapshot takes. It must need only one.
func (c copyCase) timeCopy(t *testing.T) time.Duration {
	w := newWorld(t, 1, 4, 3, 1, func(config *Config) {
		config.RetainBytes, config.CheckpointBytes, config.RetainEntries = 1<<30, 16<<20, cmp.Or(c.retainEntries, 1<<20)
	})
	leader, learner := w.leader(0), w.nodes[3]
	load := w.startLoad(0, 4*ms, 12000)
	w.run(2 * time.Second)
	load.stopped = !c.isBusy
	if c.isLost {
		w.follower(0).kill()
	}
	w.run(time.Second)
	learner.syncTime = c.syncTime
	require.NoError(t, leader.host.AddLearner(0, learner.id))
	w.until("the offer", time.Second, func() bool { return len(learner.host.receiving) > 0 })
	took := w.until("the snapshot", time.Minute, func() bool { return w.snapshots() == 1 })
	load.stopped = true
	w.until("the learner to catch up", 5*time.Second, func() bool { return learner.machines[0].count == leader.machines[0].count })
	require.EqualValues(t, 1, w.snapshots())
	return took
}

// All times are simulated.
func TestOnlyACopyBesideOtherWorkIsPaced(t *testing.T) {
	paced := copyCase{isLost: true, isBusy: true, syncTime: 10 * ms}.timeCopy(t)
	require.Less(t, 3*copyCase{isLost: true, syncTime: 10 * ms}.timeCopy(t), paced)
	require.Less(t, 3*copyCase{syncTime: 10 * ms}.timeCopy(t), 2*copyCase{isBusy: true, syncTime: 10 * ms}.timeCopy(t))
	require.Less(t, 2*copyCase{isLost: true, isBusy: true, syncTime: ms}.timeCopy(t), paced)
}

func TestACopyThatHasWaitedForItsTurnStartsFromANewCheckpoint(t *testing.T) {
	w := newWorld(t, 1, 5, 3, 1, func(config *Config) { config.RetainBytes, config.CheckpointBytes = 1<<30, 1<<30 })
	leader, first, second := w.leader(0), w.nodes[3], w.nodes[4]
	w.startLoad(0, 4*ms, 12000)
	w.run(2 * time.Second)
	w.drop = func(_, _ *node, m *message) bool { return m.kind == msgChunk }
	require.NoError(t, leader.host.AddLearner(0, first.id))
	w.until("the first offer", time.Second, func() bool { return len(first.host.receiving) > 0 })
	leader.host.pacing.dueAt += 2 * time.Second // as if that copy were large
	require.NoError(t, leader.host.AddLearner(0, second.id))
	w.until("the second offer", 5*time.Second, func() bool { return len(second.host.receiving) > 0 })
	require.InDelta(t, leader.host.replicas[0].applied.index, second.host.receiving[0].header.Applied, 100)
}

// At its pace, the copy would take longer than the log lasts.
func TestARebuildHurriesBeforeItsLogIsReleased(t *testing.T) {
	copyCase{isLost: true, isBusy: true, syncTime: 300 * ms, retainEntries: 1200}.timeCopy(t)
}
