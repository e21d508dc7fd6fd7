package supply_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// renewing returns a machine that has long had its stock renewed.
func renewing(slots int, length, roundTrip time.Duration) *machine {
	m := newMachine(slots, length, roundTrip)
	m.renews = true
	m.run(20 * length)
	return m
}

// The test prints a table of journal/workers/renewed-stock.md.
func TestARenewedMachineIsBusyAndReturnsFewJobs(t *testing.T) {
	for _, c := range []struct {
		slots             int
		length, roundTrip time.Duration
		leastBatch        float64
	}{
		{16, 10 * time.Second, 10 * ms, 1.8},
		{64, 10 * time.Second, 10 * ms, 8},
		{64, 10 * time.Second, 180 * ms, 7},
		{192, 10 * time.Second, 180 * ms, 22},
		{64, 10 * time.Second, 500 * ms, 4},
		{64, 3 * time.Second, 10 * ms, 14},
	} {
		m := renewing(c.slots, c.length, c.roundTrip)
		got := m.run(200 * c.length)
		idlePercent, returned := 100*float64(got.idle)/float64(200*c.length)/float64(c.slots), float64(got.returned)/float64(got.jobs)
		t.Logf("| %d | %v | %v | %.3f | %.1f | %.3f |", c.slots, c.length, c.roundTrip, idlePercent, got.jobsPerRequest(), returned)
		assert.Less(t, idlePercent, 0.1, c)
		assert.Less(t, returned, 0.01, c)
		assert.Greater(t, got.jobsPerRequest(), c.leastBatch, c)
		assert.LessOrEqual(t, got.longestUnsent, 1875*ms, c)
	}
}

func TestARecallReturnsTheStockAndVoidsTheReplyThatItOvertakes(t *testing.T) {
	m := renewing(64, 10*time.Second, 100*ms)
	for m.sending == 0 {
		m.run(ms)
	}
	m.free, m.renews = 0, false
	m.planner.Recall(m.now)
	require.Zero(t, m.planner.Stock())
	m.run(100 * ms)
	require.Greater(t, m.planner.Stock(), 5)
	m.events = nil // The slots are stuck, so only the loop's own rules can free those jobs.
	m.run(time.Second)
	require.Zero(t, m.planner.Stock())
}

func TestAMachineWhoseSlotsAreStuckStopsRenewing(t *testing.T) {
	m := renewing(64, 10*time.Second, 10*ms)
	for m.sending > 0 || m.planner.Stock() < 5 {
		m.run(ms)
	}
	m.events = nil
	m.run(4 * time.Second)
	require.Zero(t, m.planner.Stock())
	require.Zero(t, m.run(time.Minute).requests)
}

func TestAfterARenewedStockTheLastResultsWaitNoLonger(t *testing.T) {
	m := renewing(192, 10*time.Second, 10*ms)
	m.free = 0
	m.planner.Recall(m.now)
	m.run(time.Second)
	require.LessOrEqual(t, m.run(5*time.Minute).longestUnsent, 10*ms)
	require.Len(t, m.idleSince, 192)
}
