package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/bench"
)

const ms = time.Millisecond

// Two slots are paid for ten seconds, so each second of a slot is 5%.
func TestLostTimeIsIdleTimeAndRunsThatEndedInVain(t *testing.T) {
	c := &Config{Work: Work{Duration: 10 * time.Second}, Sites: []Site{{CutAt: time.Second, CutFor: 4 * time.Second}}}
	a := newAccount(c)
	a.addLife(paidLife{Slots: 2, To: time.Minute})
	for _, r := range []run{
		{Job: 1, Fate: refused, Start: 50 * ms, End: 2050 * ms},
		{Job: 1, Fate: stored, Start: 2050 * ms, End: 4050 * ms},
		{Job: 2, Fate: unanswered, Start: 4050 * ms, End: 5050 * ms},
		{Job: 3, Fate: refused, Start: 0, End: 1500 * ms},
		{Job: 3, Fate: unanswered, Start: 1500 * ms, End: 3000 * ms}, // its finish had reached the cluster
		{Job: 4, Fate: killed, Start: 3000 * ms, End: 6000 * ms},
		{Job: 5, Fate: stopped, Start: 6000 * ms, End: 6020 * ms},
		{Job: 6, Fate: unended, Start: 8000 * ms, End: time.Minute},
		{Job: 7, Fate: refused, Start: 8000 * ms, End: 11000 * ms}, // only its time before the end counts
	} {
		r.Length, r.Reported = r.End-r.Start, r.End
		a.addRun(r)
	}
	require.NoError(t, a.settle(func(job int64) bool { return job == 3 }))
	require.Equal(t, bench.Report{
		"lost_percent": 57.4, "idle_percent": 24.9, "discarded_percent": 27.5, "unstored_percent": 5.0,
		"counted_percent": 17.5, "killed_percent": 15.0, "stopped_percent": 0.1, "unended_percent": 10.0, "overrun_percent": 0.0,
		"paid_slots": int64(2), "jobs_per_s": int64(0), "rtt_ms": int64(0), "cut_runs_discarded_percent": 60.0, "busy_after_cut_s": 3.0,
	}, a.sites[0].report(&c.Work))
	require.EqualValues(t, 2, a.runs[stored])
	require.Equal(t, 100.0, figures(a.sites, 7*time.Second, 8*time.Second)["lost_percent"])
}

func TestTheWorstRateIsComparedWithThatBeforeTheEvent(t *testing.T) {
	a := newAccount(&Config{Work: Work{Duration: 30 * time.Second}, Sites: []Site{{}}})
	for at := time.Duration(0); at < 30*time.Second; at += step {
		if at < 20*time.Second || at >= 21500*ms {
			a.addRun(run{Reported: at})
		}
	}
	worst, ok := a.worstRate(15*time.Second, 30*time.Second)
	require.True(t, ok)
	require.Equal(t, 50.0, worst)
	_, ok = a.worstRate(0, 30*time.Second)
	require.False(t, ok)
}
