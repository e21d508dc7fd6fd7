package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallRequestsCannotKeepALargeOneOutForGood(t *testing.T) {
	const bound, size = 1000, 100
	var q largeQueue
	q.notePassing(10 * size) // before any frame waits
	for range 2 {
		q.frames.push(frameSource{}, size, &clientEvent{size: size})
	}
	require.True(t, q.isDue(bound, bound))
	require.False(t, q.isDue(2*bound, bound))

	q.notePassing(size)
	require.True(t, q.isDue(2*bound, bound))
	require.False(t, q.isDue(overdueBacklog*bound+1, bound), "the backlog stays bounded")
	q.pop()
	require.False(t, q.isDue(2*bound, bound), "each frame waits for its own share")
}

func TestLargeFramesTakeTurnsBySpaceAndEndingsGoSooner(t *testing.T) {
	var turns frameTurns[int]
	for n := range 100 {
		turns.push(frameSource{space: 1}, 800, n)
	}
	turns.push(frameSource{space: 2}, 800, 200)
	for n := range 9 {
		turns.push(frameSource{space: 1, endsWork: true}, 800, 300+n)
	}
	require.True(t, turns.remove(frameSource{space: 1}, 1))
	var order []int
	for range 12 {
		order = append(order, turns.pop())
	}
	require.Equal(t, []int{300, 301, 302, 303, 304, 305, 306, 0, 200, 307, 308, 2}, order)
}

func TestAFrameThatGivesUpTakesNoRoom(t *testing.T) {
	room := frameRoom{free: 10}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.True(t, room.take(t.Context(), frameSource{}, 6))
	require.False(t, room.take(ended, frameSource{}, 6))
	room.giveBack(6)
	require.True(t, room.take(ended, frameSource{}, 10))
}
