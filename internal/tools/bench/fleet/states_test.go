package fleet

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStateThatIsTornOrAnotherJobsIsFound(t *testing.T) {
	s := newStates(1000)
	state, later := s.encode(7, position{1, ms}), s.encode(7, position{1, 2 * ms})
	at, err := s.decode(7, state)
	require.NoError(t, err)
	require.Equal(t, position{1, ms}, at)
	for complaint, wrong := range map[string][]byte{
		"torn": slices.Concat(state[:500], later[500:]), "999 bytes": state[:999], "state of job 8": s.encode(8, at),
	} {
		_, err := s.decode(7, wrong)
		require.ErrorContains(t, err, complaint)
	}
}

func TestAStateThatIsOutOfDateOrMadeUpIsFound(t *testing.T) {
	first := run{ID: 1, IsRestored: true, Saved: 9 * ms, Confirmed: 5 * ms, ConfirmedAt: 6 * ms}
	resume := func(start time.Duration, from position) error {
		return checkResumes([]run{first, {ID: 2, IsRestored: true, Start: start, From: from}})
	}
	require.NoError(t, resume(10*ms, position{1, 5 * ms}))
	require.NoError(t, resume(5*ms, position{1, 4 * ms}))
	require.ErrorContains(t, resume(10*ms, position{1, 4 * ms}), "had been confirmed")
	require.ErrorContains(t, resume(10*ms, position{}), "had been confirmed")
	require.ErrorContains(t, resume(10*ms, position{1, 10 * ms}), "no run had saved")
	require.ErrorContains(t, resume(10*ms, position{3, 5 * ms}), "no run had saved")
}

func TestARunThatWasOvertakenBeforeItsStartMayStoreNothing(t *testing.T) {
	second := run{ID: 1, MayBeCopy: true, IsRestored: true, Start: 4 * ms, Saved: 9 * ms, Confirmed: 5 * ms, ConfirmedAt: 6 * ms}
	late := run{ID: 2, IsRestored: true, Start: 10 * ms, Unstarted: 7 * ms, Saved: 8 * ms}
	require.NoError(t, checkResumes([]run{second, late}))

	askedLater, confirmed, heir := late, late, run{ID: 3, IsRestored: true, Start: 20 * ms, From: position{2, 8 * ms}}
	askedLater.Unstarted, confirmed.Confirmed, confirmed.ConfirmedAt = 3*ms, ms, 12*ms
	for _, runs := range [][]run{{second, askedLater}, {second, confirmed}, {second, late, heir}} {
		require.ErrorContains(t, checkResumes(runs), "had been confirmed")
	}
}

func TestAnOvertakenRunMayCountOnlyBesideASecondCopy(t *testing.T) {
	settle := func(isCopy bool, late fate) error {
		a := newAccount(&Config{Work: Work{Duration: time.Second}, Sites: []Site{{}}})
		a.addRun(run{ID: 1, Fate: cancelled, MayBeCopy: isCopy, IsRestored: true, Start: 4 * ms, Saved: 9 * ms, Confirmed: 5 * ms, ConfirmedAt: 6 * ms})
		a.addRun(run{ID: 2, Fate: late, IsRestored: true, Start: 10 * ms, Unstarted: 7 * ms})
		return a.settle(func(int64) bool { return late == unanswered })
	}
	require.NoError(t, settle(true, stored))
	require.NoError(t, settle(false, refused))
	require.ErrorContains(t, settle(false, stored), "had been confirmed")
	require.ErrorContains(t, settle(false, unanswered), "had been confirmed", "only its results show that it has counted")
}

// A hundred seconds are paid for, so each is 1%.
func TestWorkThatACountedRunDescendsFromIsUseful(t *testing.T) {
	const s = time.Second
	a := newAccount(&Config{Work: Work{Duration: 2 * time.Minute}, Sites: []Site{{}}})
	a.addLife(paidLife{Slots: 1, To: 100 * s})
	for _, r := range []run{
		{ID: 4, Fate: stored, From: position{3, 35 * s}, Paused: s, Start: 60 * s, End: 76 * s},
		{ID: 1, Fate: killed, Saved: 24 * s, End: 25 * s},
		{ID: 2, Fate: cancelled, From: position{1, 20 * s}, Saved: 25 * s, Start: 25 * s, End: 32 * s},
		{ID: 3, Fate: stopped, From: position{1, 20 * s}, Saved: 35 * s, Paused: 2 * s, Start: 40 * s, End: 58 * s},
	} {
		r.Length = 50 * s
		a.addRun(r)
	}
	require.NoError(t, a.settle(func(int64) bool { return false }))
	bill := a.bill([]ending{{EmptyAt: 76 * s, DoneAt: 76 * s}}, 1, 100*s)
	require.Equal(t, 50.0, bill["useful_s"])
	require.Equal(t, map[string]float64{"idle": 10, "end": 24, "killed": 5, "stopped": 1, "discarded": 7, "saving": 3, "sick": 0, "unended": 0, "overrun": 0}, bill["lost_by_cause"])
}
