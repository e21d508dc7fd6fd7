package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAMillionSlotsArePreemptedInWavesAndSharedEvenly(t *testing.T) {
	c := &Config{
		Work: Work{Duration: 3 * time.Minute}, Slots: 1_000_000, Sizes: []int{16, 96, 32, 64, 16, 192, 32, 48}, Boot: 10 * time.Second,
		Sites:      []Site{{Share: 3}, {Share: 1, Mbit: 1000}},
		Preemption: Preemption{Percent: 30, NoticedPercent: 50, Waves: 6, Notice: 30 * time.Second, ReplaceAfter: 10 * time.Second},
	}
	lives, machines := c.plan()
	again, _ := c.plan()
	require.Equal(t, lives, again)
	require.InDelta(t, 16_130, machines, 10)

	var noticed, silent, survivingSlots int
	waves := map[time.Duration]bool{}
	for _, l := range lives {
		switch {
		case l.NoticeAt != never:
			noticed++
		case l.KillAt != never:
			silent, waves[l.KillAt] = silent+1, true
		default:
			survivingSlots += l.Slots
		}
	}
	require.InDelta(t, 0.15*float64(machines), noticed, 1)
	require.InDelta(t, noticed, silent, 1)
	require.Len(t, waves, 6)
	require.Equal(t, c.Slots, survivingSlots)

	var mbit float64
	for _, p := range c.divide(lives, Access{}) {
		slots := 0
		for _, l := range p.Lives {
			if l.KillAt == never {
				slots += l.Slots
			}
		}
		require.InEpsilon(t, processSlots, slots, 0.05)
		mbit += p.Links[1].Mbit
	}
	require.InDelta(t, 1000, mbit, 1e-6)
}

func TestMachinesLiveForTheirLifetimeOnAverage(t *testing.T) {
	c := &Config{
		Work: Work{Duration: 200 * time.Hour}, Slots: 1000, Sizes: []int{1}, Sites: []Site{{Share: 1}}, SlowPercent: 2, HungPercent: 1,
		Preemption: Preemption{Lifetime: 2 * time.Hour, NoticedPercent: 50, CrashedPercent: 20},
	}
	lives, _ := c.plan()
	var lived time.Duration
	counts := map[any]float64{}
	for _, l := range lives {
		lived += (min(l.KillAt, c.Duration) - l.BootAt) / time.Duration(len(lives))
		counts[l.Health]++
		switch {
		case l.NoticeAt != never:
			counts["noticed"]++
		case l.Crashes:
			counts["crashed"]++
		}
	}
	require.InEpsilon(t, 2*time.Hour, lived, 0.02)
	for what, share := range map[any]float64{"noticed": 0.5, "crashed": 0.2, slow: 0.02, hung: 0.01} {
		require.InEpsilon(t, share, counts[what]/float64(len(lives)), 0.1, what)
	}
}

func TestJobsKeepWithinTheirBounds(t *testing.T) {
	w, lengths := Work{JobLength: 2 * time.Hour, Sigma: 1, ShortestJob: time.Hour, LongestJob: 4 * time.Hour}, map[time.Duration]bool{}
	for job := range int64(1000) {
		length := w.lengthOf(job)
		require.True(t, length >= time.Hour && length <= 4*time.Hour, length)
		lengths[length] = true
	}
	require.Len(t, lengths, 1000, "no lengths pile up at the bounds")
}

func TestParseSite(t *testing.T) {
	site, err := ParseSite("rtt=240ms,mbit=1000,cut-at=1m,cut-for=43s")
	require.NoError(t, err)
	require.Equal(t, Site{Share: 1, RoundTrip: 240 * ms, Mbit: 1000, CutAt: time.Minute, CutFor: 43 * time.Second}, site)
	for _, bad := range []string{"", "rtt", "rtt=240", "speed=1"} {
		_, err := ParseSite(bad)
		require.ErrorContains(t, err, "is not like")
	}
}
