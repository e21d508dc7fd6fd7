package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/store"
)

// freeze returns a cut of n, and the last index that its leader of group 0 has applied.
func freeze(w *world, n *node) (*Cut, uint64) {
	prepared := false
	cut, err := n.host.PrepareCut(func(err error) { prepared = err == nil })
	require.NoError(w.t, err)
	w.until("the cut is prepared", time.Second, func() bool { return prepared })
	groups, err := cut.Freeze(1, 0)
	require.NoError(w.t, err)
	require.Equal(w.t, []uint32{0}, groups)
	return cut, n.host.replicas[0].applied.index
}

// capture returns the last index that the captured state has applied.
func capture(w *world, cut *Cut) (index uint64, err error) {
	ended := false
	cut.Capture(CutMark{ID: 1}, func(exporters map[uint32]*store.Exporter, failure error) {
		if ended, err = true, failure; err == nil {
			saved, _ := parseHeader(exporters[0].Header())
			index = saved.Applied
			exporters[0].Close()
		}
	})
	w.until("the cut ends", time.Minute, func() bool { return ended })
	return index, err
}

func TestACutCapturesTheFrozenState(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	leader := w.leader(0)
	w.startLoad(0, ms, 100)
	w.run(100 * ms)
	cut, frozenAt := freeze(w, leader)
	_, err := leader.host.PrepareCut(nil)
	require.ErrorIs(t, err, ErrBusy)
	w.run(100 * ms)
	require.Greater(t, leader.host.replicas[0].state.Commit, frozenAt)
	index, err := capture(w, cut)
	require.NoError(t, err)
	require.Equal(t, frozenAt, index)
	require.Greater(t, leader.host.replicas[0].applied.index, frozenAt)
}

func TestAnAbandonedFreezeEndsByItself(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	leader := w.leader(0)
	cut, frozenAt := freeze(w, leader)
	w.offerLoad(0, 100)
	w.until("the leader applies again", 450*ms, func() bool { return leader.host.replicas[0].applied.index > frozenAt })
	_, err := capture(w, cut)
	require.ErrorIs(t, err, errCutOver)
}

func TestALeaderThatWasReplacedUnawaresFailsItsCut(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	old := w.leader(0)
	w.isolate(old)
	old.frozen = true
	w.run(time.Second)
	w.write(0, 1, 100)
	old.resume()
	cut, _ := freeze(w, old)
	_, err := capture(w, cut)
	require.ErrorIs(t, err, errCutDeposed)
}

func TestACutFailsIfItsCheckpointDoes(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	leader := w.leader(0)
	w.write(0, 1, 100)
	leader.storeFull.Store(true)
	cut, _ := freeze(w, leader)
	_, err := capture(w, cut)
	require.ErrorIs(t, err, errCutUnsaved)
}
