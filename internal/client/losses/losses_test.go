package losses

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFurtherLossesSpreadJobsThinner(t *testing.T) {
	for losses, want := range map[int]int{0: 100, Free: 100, Free + 1: 25, Free + 2: 1, Suspect - 1: 1} {
		spread, running := Spread{Slots: 100}, 0
		for running < spread.Slots && spread.Enter(losses) {
			running++
		}
		require.Equal(t, want, running)
		require.True(t, spread.Enter(0), "other jobs run beside them")
		spread.Leave(losses)
		require.True(t, spread.Enter(losses))
	}
	require.True(t, (&Spread{Slots: 1}).Enter(Suspect-1))
}

// A scene returns a fleet, and the function that plays it and returns its killers.
type scene func(seed uint64) (*fleet, func() []*job)

// waves takes a share of 100 machines at each of six times. The bag never runs out.
func waves(share float64, gap int, meanLength float64) scene {
	return func(seed uint64) (*fleet, func() []*job) {
		f := newFleet(seed, 100, 64, 6400*(2+7*gap/int(meanLength)), meanLength)
		return f, func() []*job {
			for range 6 {
				f.run(gap)
				f.preempt(share)
			}
			f.run(gap)
			return nil
		}
	}
}

// killers is a whole campaign of one-minute jobs with ten killers, in which this share of the machines goes each minute.
func killers(machines int, share float64) scene {
	return func(seed uint64) (*fleet, func() []*job) {
		f := newFleet(seed, machines, 64, 6400*machines, 60)
		if share > 0 {
			f.meanLife = int(60 / share)
		}
		return f, func() []*job {
			killers := f.addKillers(640 * machines)
			for f.left > 0 && f.now < 1_000_000 {
				f.run(60)
				f.preempt(share)
			}
			return killers
		}
	}
}

var scenes = []struct {
	name string
	scene
}{
	{"30% go in three minutes, jobs of 10 s", waves(0.05, 30, 10)},
	{"30% go in three minutes, jobs of a minute", waves(0.05, 30, 60)},
	{"20% go each minute, jobs of a minute", waves(0.2, 60, 60)},
	{"killers on one machine", killers(1, 0)},
	{"killers on 20 machines", killers(20, 0)},
	{"killers on 20 machines, of which 10% go each minute", killers(20, 0.1)},
}

func TestPreemptionIdlesNoMachineAndOnlyKillersAreParked(t *testing.T) {
	for _, s := range scenes {
		for seed := range uint64(3) {
			f, play := s.scene(seed)
			killers := play()
			for _, killer := range killers {
				require.True(t, slices.Contains(f.parked, killer), s.name)
			}
			for _, parked := range f.parked {
				require.True(t, parked.isKiller || f.meanLife > 0 && parked.length > f.meanLife/2,
					"%s: only a job that machines often fail to outlive can pass for a killer", s.name)
			}
			require.LessOrEqual(t, f.ranAlone, len(killers), "%s: fewer healthy jobs than killers should cost a whole machine", s.name)
			if killers == nil {
				require.Less(t, f.idlePercent(), 0.01, s.name)
			}
		}
	}
}

// BenchmarkRules prints the table of journal/workers/lost-machines.md.
func BenchmarkRules(b *testing.B) {
	for _, s := range scenes {
		for name, rule := range map[string]fleet{"alone at 2": {suspect: 2}, "alone at 5": {suspect: 5}, "alone at 8": {suspect: 8}, "as built": {suspect: Suspect, spreads: true}} {
			b.Run(s.name+"/"+name, func(b *testing.B) {
				f, play := s.scene(0)
				f.suspect, f.spreads = rule.suspect, rule.spreads
				play()
				b.ReportMetric(f.idlePercent(), "idle-percent")
				b.ReportMetric(float64(f.ranAlone), "healthy-alone")
				b.ReportMetric(float64(f.deaths), "deaths")
				b.ReportMetric(float64(f.now), "seconds")
			})
		}
	}
}
