package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALongRunElsewhereDoesNotLetOneJobKillEveryNewWorker(t *testing.T) {
	census := &Census{Waiting: 20, Claimed: 2, Own: 1, OldestRun: time.Hour}
	failure := Fatal{New: true, Urgent: true, Held: time.Second, MarkAge: 3 * time.Second}
	first := failure.Judge(census)
	require.Equal(t, Verdict{Streak: fatalStreak(22, 0)}, first)

	failure.Streak = first.Streak
	require.Equal(t, Verdict{Streak: first.Streak, Delay: 6 * time.Second}, failure.Judge(census))
	failure.MarkAge = time.Hour
	require.Equal(t, longestFatalDelay, failure.Judge(census).Delay)

	failure.New = false
	require.True(t, failure.Judge(census).CostsTry)
}
