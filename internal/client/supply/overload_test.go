package supply_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The test prints a table of journal/speed/fuller-requests.md.
func TestASlowerClusterGetsFewerRequests(t *testing.T) {
	const length, span = 10 * time.Second, 20 * time.Minute
	for _, slots := range []int{16, 64, 192} {
		m, calm := renewing(slots, length, 100*ms), 0
		for _, c := range []struct {
			roundTrip       time.Duration
			mostIdlePercent float64
		}{{100 * ms, 0.5}, {400 * ms, 0.5}, {700 * ms, 1}, {1200 * ms, 1}, {2 * time.Second, 2}, {4 * time.Second, 10}, {8 * time.Second, 35}} {
			m.roundTrip = c.roundTrip
			change := m.run(time.Minute)
			got := m.run(span)
			if calm == 0 {
				calm = got.requests
			}
			idlePercent, returned := 100*float64(got.idle)/float64(span)/float64(slots), float64(got.returned)/float64(got.jobs)
			t.Logf("| %d | %v | %.1f | %.1f | %.3f |", slots, c.roundTrip, idlePercent, got.jobsPerRequest(), returned)
			assert.Less(t, idlePercent, c.mostIdlePercent, "%d slots, %v", slots, c.roundTrip)
			assert.LessOrEqual(t, got.requests, min(calm+calm/10, int(span/c.roundTrip)*21/20), "%d slots, %v", slots, c.roundTrip)
			assert.LessOrEqual(t, max(change.mostUnanswered, got.mostUnanswered), 2, "%d slots, %v", slots, c.roundTrip)
			assert.Less(t, returned, 0.15, "%d slots, %v", slots, c.roundTrip)
		}
		assert.Equal(t, 1, m.claims, "only the boot needed a claim")
	}
}

func TestAMachineStaysOnItsShardWhenABusyClusterSuddenlySlowsDown(t *testing.T) {
	m := renewing(64, 10*time.Second, 20*ms)
	m.roundTrip = 300 * ms
	m.run(5 * time.Second)
	m.roundTrip = 4 * time.Second
	got := m.run(time.Minute)
	require.Zero(t, got.givenUp)
	require.Equal(t, 1, got.mostUnanswered)
}

func TestASilentClusterGetsFewRequests(t *testing.T) {
	m := renewing(192, 10*time.Second, 20*ms)
	m.roundTrip = time.Hour
	got := m.run(time.Minute)
	require.Equal(t, 1, got.givenUp)
	require.LessOrEqual(t, got.mostUnanswered, 6)
	require.Zero(t, m.planner.Stock())
}

// busy returns a machine whose replies have begun to queue.
func busy(slots int) *machine {
	m := renewing(slots, 10*time.Second, 10*ms)
	m.roundTrip = 150 * ms
	m.run(10 * time.Second)
	return m
}

func TestTheEndOfABagBringsABusyClusterNoMoreRequests(t *testing.T) {
	for _, slots := range []int{16, 64, 192} {
		m := busy(slots)
		steady := m.run(10 * time.Second)
		m.free = 0
		m.after(0, func() { m.planner.Recall(m.now) })
		end := m.run(10 * time.Second)
		require.LessOrEqual(t, end.requests-end.blocked, steady.requests, slots)
		require.LessOrEqual(t, end.blocked+m.run(time.Minute).blocked, 5, slots)
	}
}

func TestAMachineThatBootsInABusyClusterSoonHasAStock(t *testing.T) {
	m := newMachine(192, 10*time.Second, 10*ms)
	for m.jobs == 0 {
		m.run(ms)
	}
	m.run(20 * ms)
	m.roundTrip, m.renews = 150*ms, true
	got := m.run(8 * time.Second)
	t.Log(got.requests, got.idle, got.jobs)
	require.Greater(t, got.jobsPerRequest(), 7.0)
}

// lapsing returns a machine whose stock waits for a renewal.
func lapsing(t *testing.T) *machine {
	m := renewing(64, 10*time.Second, time.Second)
	for m.sending == 0 || m.planner.Stock() < 5 {
		m.run(ms)
	}
	m.hasOldReads, m.events = true, nil
	m.after(0, m.wait)
	require.Zero(t, m.run(100*ms).returned)
	require.Len(t, m.idleSince, 1, "a job has started with old reads")
	return m
}

func TestJobsThatWaitForARenewalGoBackWhenTheyAreWanted(t *testing.T) {
	for name, want := range map[string]func(m *machine){
		"a recall": func(m *machine) { m.planner.Recall(m.now) },
		"a halt":   func(m *machine) { m.planner.Halt(m.now) },
		"a stop":   func(m *machine) { m.isStopped = true },
	} {
		m := lapsing(t)
		m.after(0, func() { want(m) })
		m.run(ms)
		require.Zero(t, m.planner.Stock(), name)
	}
}

func TestJobsGoBackOnceTheirRenewalIsOverdue(t *testing.T) {
	m := lapsing(t)
	m.run(5 * time.Second)
	require.Zero(t, m.planner.Stock())
}

func TestNoJobIsRenewedAfterHalfALease(t *testing.T) {
	m := lapsing(t)
	stock := m.planner.Stock()
	m.planner.Renew(func(time.Duration) bool { return true }, m.now+5*time.Second)
	require.Equal(t, stock, m.returned)
}
