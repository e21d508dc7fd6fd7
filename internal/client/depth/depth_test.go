package depth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const term = 1900 * time.Millisecond

// trained returns a gauge that has seen many equal jobs and replies.
func trained(slots, limit int, length time.Duration, bytes int) Gauge {
	g := New(slots, limit, term, term)
	for range 100 {
		g.Job(length, bytes)
		g.Reply(2*time.Millisecond, 0)
	}
	return g
}

func TestTheDepthFollowsTheJobs(t *testing.T) {
	for name, test := range map[string]struct {
		gauge Gauge
		depth int
	}{
		"no job yet":     {New(1, Most, term, term), 0},
		"empty jobs":     {trained(1, Most, time.Microsecond, 500), Most},
		"a limit":        {trained(1, 3, time.Microsecond, 500), 3},
		"large results":  {trained(1, Most, time.Microsecond, 1<<20), 7},
		"short jobs":     {trained(1, Most, 10*time.Millisecond, 500), 3},
		"several slots":  {trained(8, Most, 10*time.Millisecond, 500), 25},
		"long jobs":      {trained(1, Most, time.Second, 500), 1},
		"long, in slots": {trained(8, Most, time.Second, 500), 2},
		"very long jobs": {trained(1, Most, time.Minute, 500), 0},
		"a machine":      {trained(64, Most, 10*time.Second, 500), 5},
		"a slow machine": {trained(64, Most, 5*time.Minute, 500), 0},
	} {
		require.Equal(t, test.depth, test.gauge.Amounts().Depth, name)
		require.Less(t, test.gauge.Hold(), time.Second, name)
	}
}

func TestALongJobsSuccessorIsClaimedNearItsEnd(t *testing.T) {
	g := trained(1, Most, 5*time.Second, 500)
	require.Equal(t, 4500*time.Millisecond, g.Delay())
	g.Job(100*time.Millisecond, 500)
	require.Zero(t, g.Delay())
}

func TestOneLongJobDoesNotPutOffTheNextClaim(t *testing.T) {
	g := New(1, Most, term, term)
	g.Job(3*time.Second, 500)
	require.Zero(t, g.Delay())
}

func TestQuickRefusalsDoNotDeepenTheLoop(t *testing.T) {
	g := trained(1, Most, time.Microsecond, 500)
	for range 100 {
		g.Grant(g.Amounts().Depth, 0, 0)
		g.Reply(time.Millisecond, 0)
	}
	require.Equal(t, leastWindow, g.Amounts().Depth)
}

func TestTheDepthDoesNotDrift(t *testing.T) {
	g, now := trained(1, Most, time.Microsecond, 500), time.Duration(0)
	load := func(replies int) int {
		for range replies {
			latency := 2*time.Millisecond + time.Duration(g.Amounts().Depth)*100*time.Microsecond // a full cluster queues
			now += latency
			g.Reply(latency, now)
		}
		return g.Amounts().Depth
	}
	settled := load(100)
	require.InDelta(t, 980, settled, 5)
	require.InDelta(t, settled, load(100_000), 5)
	for range 1000 { // reconnections
		now += 2 * time.Second
		g.Reply(2*time.Second, now)
		load(3)
	}
	require.InDelta(t, settled, load(100), 40)
}

func TestLoopsThatStartTogetherDoNotDeepenTheirOwnQueue(t *testing.T) {
	g := New(1, Most, term, term)
	for i := range time.Duration(100) {
		g.Job(time.Microsecond, 500)
		g.Reply(200*time.Millisecond, i*200*time.Millisecond)
	}
	require.Equal(t, leastWindow, g.Amounts().Depth)
}

func TestADistantClusterGetsADeeperWindow(t *testing.T) {
	g := trained(1, Most, time.Microsecond, 500)
	for i := range time.Duration(400) {
		g.Reply(60*time.Millisecond, i*60*time.Millisecond)
	}
	require.Equal(t, Most, g.Amounts().Depth)
}
