package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/bench"
)

// tenMachines have one slot each. Machine n connects after n+1 tenths of a second, waits a second for a job of 2 s,
// and half a second for another. The last is slow, and all are off at 30 s. An eleventh is a replacement that never connects.
func tenMachines() *account {
	const s = time.Second
	a := newAccount(&Config{Work: Work{Duration: 40 * s}, Sites: []Site{{Share: 1}}})
	for n := range 10 {
		l := paidLife{Number: n, Slots: 1, ConnectedAt: time.Duration(n+1) * step, To: 30 * s}
		if n == 9 {
			l.Health = slow
		}
		l.DryAt = l.ConnectedAt
		for i, waited := range []time.Duration{s, s / 2} {
			r := run{Machine: n, Health: l.Health, Length: 2 * s, Start: l.DryAt + waited, Waited: waited, IsSlotsFirst: i == 0}
			r.End = r.due()
			r.Reported, l.DryAt = r.End+time.Millisecond, r.End
			a.addRun(r)
		}
		a.addLife(l)
	}
	a.addLife(paidLife{Number: 10, Slots: 1, From: 25 * s, To: 26 * s, ConnectedAt: never, IsReplacement: true, WasPreempted: true})
	return a
}

func TestEachPhaseSaysWhenItsMachinesFinishedAndWhichWasLast(t *testing.T) {
	lines := tenMachines().phases(40 * time.Second)
	got := map[any][3]any{}
	for _, line := range lines {
		require.Equal(t, 10, line["machines"])
		got[line["phase"]] = [3]any{line["half_s"], line["p90_s"], line["last_s"]}
	}
	require.Equal(t, map[any][3]any{
		"connect": {0.5, 0.9, 1.0}, "first_jobs": {1.5, 1.9, 2.0}, "steady": {6.0, 6.4, 22.5}, "end": {6.0, 6.4, 22.5}, "exit": {30.0, 30.0, 30.0},
	}, got)
	end := lines[3]
	require.Contains(t, end["last"], "machine 9 of site 0: slow")
	require.Equal(t, 100.0, end["last_percent"].(bench.Report)["sick_percent"])
	require.Equal(t, 10.0, end["all"].(bench.Report)["sick_percent"])
	require.Equal(t, 55.0, lines[0]["connecting_percent"], "of the first second")
}

func TestIdleTimeIsSplitByWhatTheSlotsWaitedFor(t *testing.T) {
	a, paid := tenMachines(), 301.0
	require.Equal(t, bench.Report{
		"computing_percent": percent(56, paid), "saving_percent": 0.0, "connecting_percent": percent(6.5, paid),
		"first_job_percent": percent(10, paid), "next_job_percent": percent(5, paid), "no_job_percent": percent(223.5, paid),
	}, a.shares(0, 40*time.Second))
	lines := a.waits.report()
	require.Len(t, lines, 4)
	for i, want := range []float64{500, 1000, 500, 1} {
		require.InEpsilon(t, want, lines[i]["p50_ms"], 0.01, lines[i]["wait"])
	}
	require.Equal(t, 4500*time.Millisecond, a.leastTime(40*time.Second), "nine healthy slots share 40 s of work")
}
