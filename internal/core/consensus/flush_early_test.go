package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A busy server calls FlushBeforeApply in every turn.
func TestMessagesMayLeaveBeforeALongApply(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3)
	early := 0
	w.beforeFlush = func(n *node) {
		applied := n.host.stats.Applied
		if n.host.FlushBeforeApply() {
			early++
			require.Empty(t, n.host.filled, "a message was left behind")
		}
		require.Equal(t, applied, n.host.stats.Applied)
	}
	w.write(0, 1, 100)
	w.until("all to apply", 100*ms, w.settled)
	require.Zero(t, early, "a small entry is not worth a second send")

	for group := range uint32(3) {
		w.write(group, 20, longApplyBytes)
	}
	w.until("all to apply", 100*ms, w.settled)
	require.Positive(t, early)
}

// A busy server also flushes once with its followers held.
func TestLeadersApplyWhileFollowersAreHeld(t *testing.T) {
	w := newWorld(t, 2, 3, 3, 9)
	ledFirst := 0
	w.beforeFlush = func(n *node) {
		n.host.FlushBeforeApply()
		before := map[*replica]uint64{}
		for _, r := range n.host.followed.replicas {
			before[r] = r.applied.index
		}
		applied := n.host.stats.Applied
		n.host.HoldFollowers(true)
		n.host.Flush()
		n.host.HoldFollowers(false)
		for r, index := range before {
			require.Equal(t, index, r.applied.index)
		}
		if len(before) > 0 && n.host.stats.Applied > applied {
			ledFirst++
		}
	}
	for range 200 {
		for group := range uint32(9) {
			w.offerLoad(group, 2*leastFollowedSlice)
		}
		w.run(ms / 4)
	}
	w.until("all to apply", time.Second, w.settled)
	require.Positive(t, ledFirst)
}
