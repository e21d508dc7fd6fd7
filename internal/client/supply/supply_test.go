package supply_test

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/client/supply"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const ms = time.Millisecond

func (t totals) jobsPerRequest() float64 { return float64(t.jobs) / float64(t.requests) }

// The test prints the table of journal/workers/many-slots.md.
func TestAMachineIsBusyAndBatches(t *testing.T) {
	for _, c := range []struct {
		slots             int
		length, roundTrip time.Duration
		mostIdlePercent   float64
		leastBatch        float64
	}{
		{16, 10 * time.Second, 10 * ms, 0.1, 0.95},
		{64, 10 * time.Second, 10 * ms, 0.1, 3.5},
		{192, 10 * time.Second, 10 * ms, 0.1, 10},
		{64, 10 * time.Second, 80 * ms, 0.1, 3},
		{64, 10 * time.Second, 500 * ms, 1, 4},
		{16, time.Second, 10 * ms, 0.1, 3.5},
		{64, time.Second, 10 * ms, 0.1, 14},
		{16, 250 * ms, 240 * ms, 2, 14},
		{192, 250 * ms, 240 * ms, 2, 150},
		{64, 2 * time.Minute, 10 * ms, 0.1, 0.95},
		{64, time.Hour, 80 * ms, 0.1, 0.95},
	} {
		m := newMachine(c.slots, c.length, c.roundTrip)
		m.run(20 * c.length)
		got := m.run(200 * c.length)
		idlePercent := 100 * float64(got.idle) / float64(200*c.length) / float64(c.slots)
		t.Logf("| %d | %v | %v | %.3f | %.1f | %.2f |", c.slots, c.length, c.roundTrip, idlePercent, got.jobsPerRequest(), float64(got.returned)/float64(got.jobs))
		assert.Less(t, idlePercent, c.mostIdlePercent, c)
		assert.Greater(t, got.jobsPerRequest(), c.leastBatch, c)
		assert.LessOrEqual(t, got.longestUnstarted, 800*ms+3*c.roundTrip, c)
		assert.LessOrEqual(t, got.longestUnsent, max(min(c.length/2, 875*ms), 2*c.roundTrip), c)
	}
}

func TestBatchesGrowAsRepliesSlowDown(t *testing.T) {
	for _, isRationed := range []bool{false, true} {
		m, last := newMachine(64, time.Second, 0), 0.0
		m.isRationed = isRationed
		for _, m.roundTrip = range []time.Duration{10 * ms, 400 * ms, time.Second, 5 * time.Second} {
			m.run(time.Minute)
			batch := m.run(5 * time.Minute).jobsPerRequest()
			assert.Greater(t, batch, min(last, 30), "replies take %v", m.roundTrip)
			last = batch
		}
	}
}

func TestAMachineChangesShardsOnlyIfItMustOrHasLongStayed(t *testing.T) {
	m := newMachine(64, 10*time.Second, 10*ms)
	served, short := supply.Reply{Ask: supply.Ask{Jobs: 5}, Granted: 5}, supply.Reply{Ask: supply.Ask{Jobs: 5}, Granted: 4}
	m.run(time.Minute)
	require.False(t, m.planner.Follows(served, m.now))
	require.True(t, m.planner.Follows(supply.Reply{Ask: served.Ask, Granted: served.Granted, LeadsBack: true}, m.now))
	require.True(t, m.planner.Follows(short, m.now))
	m.run(5 * time.Minute)
	require.True(t, m.planner.Follows(served, m.now))
	require.False(t, m.planner.Follows(served, m.now))
}

func TestOneClaimServesAllSlotsAtBoot(t *testing.T) {
	m := newMachine(192, time.Hour, 10*ms)
	require.Equal(t, totals{requests: 1, idle: 192 * 10 * ms}, m.run(time.Second))
}

func TestAFirstResultWaitsForNoOther(t *testing.T) {
	m := newMachine(64, 10*time.Second, 10*ms)
	for m.jobs == 0 {
		m.run(ms)
	}
	require.Empty(t, m.gathered)
}

func TestACampaignsTailDelaysNoResultAndBlocksFewClaims(t *testing.T) {
	m := newMachine(192, 10*time.Second, 10*ms)
	m.run(time.Minute)
	m.free = 0
	blocked := m.run(2 * time.Second).blocked
	tail := m.run(5 * time.Minute)
	require.Len(t, m.idleSince, 192)
	require.LessOrEqual(t, tail.longestUnsent, 10*ms)
	require.LessOrEqual(t, blocked+tail.blocked, 8)
}

func TestATailInABusyClusterGathersAllResultsButTheLast(t *testing.T) {
	m := newMachine(192, 10*time.Second, 10*ms)
	m.run(time.Minute)
	m.roundTrip = 60 * ms
	require.LessOrEqual(t, m.run(3*time.Second).longestUnsent, 875*ms, "only the tail has the longer period")
	m.free = 0
	m.run(2 * time.Second)
	tail := m.run(5 * time.Second)
	require.Greater(t, tail.jobsPerRequest(), 12.0)
	require.LessOrEqual(t, tail.longestUnsent, 1875*ms)
	for len(m.idleSince) < 192 {
		m.run(ms)
	}
	require.Empty(t, m.gathered)
}

func TestATailOfShortJobsInABusyClusterGathersForAPartOfTheirLength(t *testing.T) {
	const length = 2 * time.Second
	m := newMachine(64, length, 10*ms)
	m.run(time.Minute)
	m.roundTrip = 60 * ms
	m.run(3 * time.Second)
	m.free = 0
	tail := m.run(time.Minute)
	require.Len(t, m.idleSince, 64)
	require.LessOrEqual(t, tail.longestUnsent, 875*ms)
}

func TestAMachineThatGetsNothingAheadStaysOnItsShard(t *testing.T) {
	m := newMachine(64, 10*time.Second, 10*ms)
	m.run(time.Minute)
	m.isRationed = true
	rationed := m.run(time.Minute)
	require.Greater(t, rationed.jobs, 300)
	require.Equal(t, 1, m.claims, "only the boot needed a claim")
}

func TestALoopThatOutrunsItsClusterEndsAndReplacesItsJobsInOneRequest(t *testing.T) {
	m := newMachine(1, time.Microsecond, 200*ms)
	m.run(5 * time.Second)
	require.InDelta(t, 17, m.run(time.Minute).jobsPerRequest(), 1)
}

func TestALoneSlotsQueuedJobsEndTogetherWhileItsLinkIsDown(t *testing.T) {
	m := newMachine(1, 100*time.Microsecond, ms)
	m.run(time.Second)
	m.free = 0
	m.run(time.Second)
	m.idleSince, m.roundTrip, m.queued = nil, time.Minute, 200
	m.planner.Dismiss() // The slot no longer waits, since it has a queue.
	for i := range m.queued {
		m.after(time.Duration(i)*100*time.Microsecond, func() {
			m.queued, m.gathered = m.queued-1, append(m.gathered, m.now)
			m.planner.Gather(m.now)
		})
	}
	require.LessOrEqual(t, m.run(time.Second).requests, 5)
	require.Empty(t, m.gathered)
}

func TestAStoppedMachineAsksNoMoreOfItsNodeThanABusyOne(t *testing.T) {
	m := newMachine(100, 10*time.Second, 10*ms)
	m.run(time.Minute)
	busy := m.run(10 * time.Second)
	m.isStopped = true
	m.run(time.Second) // Its unstarted jobs go back.
	stopped := m.run(10 * time.Second)
	require.Greater(t, stopped.jobs, 50)
	require.LessOrEqual(t, stopped.requests, busy.requests)
	require.Zero(t, stopped.hurried)
	require.LessOrEqual(t, stopped.longestUnsent, 875*ms)
}

func TestAfterACutOldJobsAreSwappedTogetherUnlessTheyAreScarce(t *testing.T) {
	for _, isScarce := range []bool{false, true} {
		m := newMachine(64, 10*time.Second, 240*ms)
		m.isRationed = isScarce
		m.run(time.Minute)
		m.reconnects = true
		for m.roundTrip = time.Minute; m.roundTrip > 240*ms; m.roundTrip -= 10 * ms {
			m.run(10 * ms)
		}
		require.Greater(t, len(m.idleSince), 60)
		m.reconnects = false
		checked := m.run(4 * m.roundTrip).checked
		require.Less(t, len(m.idleSince), 4)
		if isScarce {
			require.Greater(t, checked, 32)
		} else {
			require.Zero(t, checked)
		}
	}
}

func TestALinkThatBreaksDuringEveryRequestStillLetsJobsStart(t *testing.T) {
	m := newMachine(64, 10*time.Second, 10*ms)
	m.run(time.Minute)
	m.reconnects, m.roundTrip = true, 2*time.Second
	m.run(time.Minute)
	require.Greater(t, m.run(100*time.Second).jobs, 640/2)
}
