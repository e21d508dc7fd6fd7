package fleet

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/bench"
)

// A hundred seconds are paid for, so each is 1%.
func TestTheBillExcusesNothing(t *testing.T) {
	const s = time.Second
	a := newAccount(&Config{Work: Work{Duration: time.Minute}, Sites: []Site{{}}})
	a.addLife(paidLife{Slots: 1, To: 50 * s})
	a.addLife(paidLife{Slots: 2, To: 10 * s, WasPreempted: true})
	a.addLife(paidLife{Slots: 1, Health: slow, From: 20 * s, To: 50 * s})
	for _, r := range []run{
		{Job: 1, Fate: killed, Start: s, End: 10 * s},
		{Job: 2, Fate: stopped, Start: 2 * s, End: 10 * s},
		{Job: 1, Fate: stored, Length: 20 * s, Start: 10 * s, End: 31 * s},
		{Job: 3, Fate: cancelled, Start: 31 * s, End: 35 * s},
		{Job: 2, Fate: stored, Health: slow, Length: 5 * s, Start: 20 * s, End: 45 * s},
	} {
		a.addRun(r)
	}
	require.Equal(t, bench.Report{
		"paid_s": 100.0, "useful_s": 25.0, "lost_percent": 75.0, "complete": true,
		"end_s": 16.0, "longest_job_s": 20.0, "last_exit_s": 4.0, "mean_lifetime_s": 90.0,
		"lost_by_cause": map[string]float64{"idle": 13, "end": 15, "killed": 9, "stopped": 8, "discarded": 4, "saving": 0, "sick": 25, "unended": 0, "overrun": 1},
	}, a.bill([]ending{{EmptyAt: 30 * s, DoneAt: 46 * s}}, 1, 50*s))
	require.Equal(t, false, a.bill([]ending{{EmptyAt: 30 * s, DoneAt: 46 * s}}, 2, 50*s)["complete"])
	require.Equal(t, 20.0, a.bill([]ending{{EmptyAt: 30 * s, DoneAt: never}}, 1, 50*s)["end_s"])
}

func TestOnlyAsManyMachinesBootAsTheWaitingJobsNeed(t *testing.T) {
	gone, preempt := context.WithCancel(t.Context())
	preempt()
	v := new(vacancies)
	for _, due := range []context.Context{gone, t.Context(), t.Context(), t.Context()} {
		v.open = append(v.open, vacancy{due, 16, make(chan struct{})})
	}
	v.bootFor(0)
	require.Len(t, v.open, 4)
	v.bootFor(17)
	require.Len(t, v.open, 1)
}
