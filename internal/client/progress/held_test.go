package progress

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const grace = time.Second

func (c *fakeCluster) beginWithGrace() (r *Run, stop func()) {
	unstopped, stop := context.WithCancel(context.Background())
	return c.begin(1, Start{SignalGrace: grace, Unstopped: unstopped}), stop
}

func (c *fakeCluster) storedText() (state string) {
	c.with(func() { state = string(c.states[1].State) })
	return state
}

func heldText(state string) State { return Bytes([]byte(state)).Held() }

func TestAStateIsDroppedIfTheWorkerIsStoppedWithinTheGrace(t *testing.T) {
	inBubble(t, func(t *testing.T, c *fakeCluster) {
		r, stop := c.beginWithGrace()
		require.NoError(t, r.Save(heldText("whole")))
		time.Sleep(grace + time.Millisecond)
		time.AfterFunc(grace/2, stop)
		require.ErrorIs(t, r.SaveAndWait(t.Context(), heldText("half")), errStoppedInGrace)
		require.NoError(t, r.Flush(t.Context()))
		require.Equal(t, "whole", c.storedText())

		began := time.Now()
		require.NoError(t, r.SaveAndWait(t.Context(), heldText("on SIGTERM")))
		require.Less(t, time.Since(began), grace/2)
		require.Equal(t, "on SIGTERM", c.storedText())
	})
}

func TestAJobThatSavesAllTheTimeGetsStatesThroughTheGrace(t *testing.T) {
	inBubble(t, func(t *testing.T, c *fakeCluster) {
		r, stop := c.beginWithGrace()
		defer stop()
		for range 600 {
			require.NoError(t, r.Save(heldText("running")))
			time.Sleep(grace / 10)
		}
		require.Equal(t, "running", c.storedText())
		require.NoError(t, r.Save(heldText("last")))
		require.NoError(t, r.Flush(t.Context()))
		require.Equal(t, "last", c.storedText())
	})
}

func TestAJobIsHandedOnWithAStateThatHasOnlyWaitedOutTheGrace(t *testing.T) {
	inBubble(t, func(t *testing.T, c *fakeCluster) {
		isHandedOn := false
		r := c.begin(1, Start{SignalGrace: grace, Unstopped: t.Context(), HandOn: func() { isHandedOn = true }})
		c.with(func() { c.handOn = []uint32{0} })
		require.NoError(t, r.SaveAndWait(t.Context(), heldText("slow")))
		require.True(t, isHandedOn)
	})
}
