package consensus

import (
	"testing"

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
