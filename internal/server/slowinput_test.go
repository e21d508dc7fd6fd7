package server

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/shardline/shardline/internal/protocol/limits"
)

func TestALargeFrameMayTakeAsLongAsItKeepsArriving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowRoom := semaphore.NewWeighted(limits.FrameBytes)
		arrives := func(moving, stalled time.Duration) bool {
			ctx, cancel := context.WithTimeout(t.Context(), moving+stalled)
			defer cancel()
			var reads atomic.Uint64
			for at := time.Second; at < moving; at += time.Second {
				defer time.AfterFunc(at, func() { reads.Add(1) }).Stop()
			}
			return keepsArriving(ctx, limits.FrameBytes, &reads, slowRoom)
		}
		require.True(t, arrives(10*time.Minute, 0))
		require.False(t, arrives(0, limits.LargeFrameTime+time.Second))
		require.False(t, arrives(time.Minute, 2*limits.LargeFrameTime))

		require.True(t, slowRoom.TryAcquire(1), "the room was given back")
		require.True(t, arrives(limits.LargeFrameTime-time.Second, 0))
		require.False(t, arrives(time.Minute, 0), "slow frames leave room for the others")
	})
}
