package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallRequestsCannotKeepALargeOneOutForGood(t *testing.T) {
	const bound, size = 1000, 100
	var q largeQueue
	q.notePassing(10 * size) // before any frame waits
	q.frames = []clientEvent{{size: size}, {size: size}}
	require.True(t, q.isDue(bound, bound))
	require.False(t, q.isDue(2*bound, bound))

	q.notePassing(size)
	require.True(t, q.isDue(2*bound, bound))
	require.False(t, q.isDue(overdueBacklog*bound+1, bound), "the backlog stays bounded")
	q.pop()
	require.False(t, q.isDue(2*bound, bound), "each frame waits for its own share")
}
