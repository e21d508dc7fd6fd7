package meter

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/bill"
)

const s = time.Second

// requireSeconds reads a meter, and compares every part.
func requireSeconds(t *testing.T, m *Meter, now time.Duration, want bill.Times) {
	t.Helper()
	for part := range want {
		want[part] *= 1000
	}
	require.Equal(t, want, m.Read(now, Dry).Account.Times)
}

func run(m *Meter, from, to time.Duration, part bill.Part) {
	m.Begin(from, false)
	r := m.End(from, to)
	m.Book(&r, part)
}

func TestARunIsOpenUntilItIsSavedOrBooked(t *testing.T) {
	m := NewPool(2, 0).NewMeter()
	m.Begin(1*s, false)
	saves := m.NewSaves(true)
	saves.Paused(2 * s)
	requireSeconds(t, m, 10*s, bill.Times{bill.Open: 7, bill.Saving: 2, bill.Idle: 11})
	saves.Sent(8 * s)
	r := m.End(1*s, 11*s)
	r.Saves = saves
	m.Book(&r, bill.Machines)
	saves.Sent(10 * s) // It has come too late.
	m.Book(&r, bill.Failures)
	requireSeconds(t, m, 11*s, bill.Times{bill.Saved: 6, bill.Saving: 2, bill.Machines: 2, bill.Idle: 12})
}

func TestABeatenCopyLosesWhatItHasSaved(t *testing.T) {
	m := NewPool(1, 0).NewMeter()
	m.Begin(0, true)
	saves := m.NewSaves(false)
	saves.Sent(4 * s)
	r := m.End(0, 5*s)
	r.Saves = saves
	m.BookBeaten(&r)
	requireSeconds(t, m, 5*s, bill.Times{bill.Copies: 5})
}

func TestIdleTimeIsTheEndsOrAnOutagesOnlyWithASignOfThat(t *testing.T) {
	m := NewPool(1, 0).NewMeter()
	m.Hear(bill.Advice{IsBusy: true}, 1)
	requireSeconds(t, m, 1*s, bill.Times{bill.Idle: 1})
	run(m, 2*s, 3*s, bill.Finished)
	requireSeconds(t, m, 3*s, bill.Times{bill.Idle: 2, bill.Finished: 1})
	requireSeconds(t, m, 13*s, bill.Times{bill.Idle: 2, bill.Finished: 1, bill.End: 10})
	m.Hear(bill.Advice{TroubleMillis: 3000}, 2)
	m.NoteOutage(2 * s)
	requireSeconds(t, m, 23*s, bill.Times{bill.Idle: 10, bill.Finished: 1, bill.End: 7, bill.Outages: 5})
	m.Hear(bill.Advice{IsBusy: true}, 3)
	require.EqualValues(t, 7000, m.Read(30*s, Supplied).Account.Times[bill.End], "it only pauses after a failure")
}

func TestTheSpacesOfAWorkerPayForEachSlotOnce(t *testing.T) {
	pool := NewPool(2, 0)
	a, b := pool.NewMeter(), pool.NewMeter()
	run(a, 0, 10*s, bill.Finished)
	run(b, 0, 4*s, bill.Failures)
	require.Equal(t, bill.Times{bill.Failures: 4000, bill.Idle: 3000}, b.Read(10*s, Ended).Account.Times)
	requireSeconds(t, a, 20*s, bill.Times{bill.Finished: 10, bill.Idle: 23})
}

func TestAnEmptiedSpaceGetsANewAccount(t *testing.T) {
	m := NewPool(1, 0).NewMeter()
	m.Enter(5, 0)
	run(m, 0, 10*s, bill.Finished)
	m.Begin(10*s, false)
	first := m.Read(11*s, Dry)
	r := m.End(10*s, 12*s)
	m.Forget(&r)
	m.Enter(6, 13*s)
	m.Enter(5, 13*s)
	next := m.Read(15*s, Dry)
	require.NotEqual(t, first.Account.ID, next.Account.ID)
	require.Equal(t, []any{uint64(6), bill.Times{bill.Idle: 2000}}, []any{next.Space, next.Account.Times})
}

func TestOnlyASlowMachineIsBilledAsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		sigma float64
		// factors gives a window's lengths and the fleet's, as multiples of a second.
		factors func(window int) (own, usual float64)
		want    float64
	}{
		"a fifth of the speed":  {0.5, func(int) (float64, float64) { return 5, 1 }, 0.8},
		"very uneven jobs":      {2, func(int) (float64, float64) { return 1, 1 }, 0},
		"the fleet is unknown":  {0.5, func(int) (float64, float64) { return 5, 0 }, 0},
		"all jobs grow at once": {0.5, func(w int) (float64, float64) { return float64(1 + 9*min(w/50, 1)), float64(1 + 9*min(w/51, 1)) }, 0},
	} {
		random, m := rand.New(rand.NewPCG(1, 2)), NewPool(1, 0).NewMeter()
		var now time.Duration
		var times bill.Times
		for window := range 100 {
			own, usual := c.factors(window)
			for range windowJobs {
				took := time.Duration(own * math.Exp(c.sigma*random.NormFloat64()) * float64(s))
				run(m, now, now+took, bill.Finished)
				now += took
			}
			m.Hear(bill.Advice{UsualMicros: uint64(usual * 1e6)}, 1)
			times = m.Read(now, Dry).Account.Times
		}
		require.InDelta(t, c.want, float64(times[bill.Slow])/float64(times.Paid()), 0.005, name)
	}
}
