package progress

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEarlierStateTakesBackOnlyASaveThatWasStored(t *testing.T) {
	forEachSize(t, func(t *testing.T, c *fakeCluster, state func(int) State) {
		r := c.begin(1, Start{})
		require.NoError(t, r.SaveAndWait(t.Context(), state(2)))
		require.NoError(t, r.SaveAndWait(t.Context(), state(1).Earlier()))
		require.True(t, c.states[1].TakesBack)

		c.with(func() { c.refusal = errStoppedInGrace })
		require.Error(t, r.SaveAndWait(t.Context(), state(4)))
		c.with(func() { c.refusal = nil })
		require.NoError(t, r.SaveAndWait(t.Context(), state(3).Earlier()))
		require.False(t, c.states[1].TakesBack, "it is newer than the stored state, so a copy that began from that must end")
	})
}
