package fleet

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// never is a time after any run, to which others can still be added.
const never = time.Duration(math.MaxInt64 / 4)

// largestWave is the largest share of the machines that one wave takes, when they have a lifetime.
const largestWave = 0.3

// life is what happens to one machine.
type life struct {
	// Place is the Number of the machine that it stands in for, or else its own.
	Number, Place, Slots, Site int
	// NoticeAt and KillAt may be never.
	BootAt, NoticeAt, KillAt time.Duration
	// Crashes says that its connections close when it is killed.
	Crashes bool
	Kind    kind
	Health  health
}

// health is how a machine runs jobs. The worker of a sick one is alive and connected all the same.
type health uint8

const (
	healthy health = iota
	slow
	hung
)

var healthNames = [...]string{"healthy", "slow", "hung"}

// stretch returns how long a job of this length takes.
func (h health) stretch(length time.Duration) time.Duration {
	const slowdown = 5
	switch h {
	case slow:
		return min(length, never/slowdown) * slowdown
	case hung:
		return never
	}
	return length
}

// waves yields the time of each wave of preemption, and the share of the fleet that has gone once it is over.
func (c *Config) waves(random *rand.Rand) iter.Seq2[time.Duration, float64] {
	p := c.Preemption
	from, to := cmp.Or(p.From, c.Boot), cmp.Or(p.To, c.Duration)
	return func(yield func(time.Duration, float64) bool) {
		for wave, gone := 1, 0.0; p.Lifetime > 0 || wave <= p.Waves; wave++ {
			at := from + (to-from)/time.Duration(p.Waves+1)*time.Duration(wave)
			if p.Lifetime == 0 {
				gone = p.Percent / 100 * float64(wave) / float64(p.Waves)
			} else { // The fleet is replaced once in each lifetime, whatever the waves' sizes.
				gone += largestWave * random.Float64()
				at = from + time.Duration(gone*float64(p.Lifetime))
			}
			if at >= to || !yield(at, gone) {
				return
			}
		}
	}
}

// crosses spreads a percentage evenly over numbered things, and reports whether it falls on the nth, from 1.
func crosses(n int, percent float64) bool {
	return math.Round(float64(n)*percent/100) > math.Round(float64(n-1)*percent/100)
}

// plan returns every machine that a run may have. It depends only on the settings, so two builds meet the same fleet.
func (c *Config) plan() (lives []life, machines int) {
	random := rand.New(rand.NewPCG(uint64(c.Seed), 0))
	within := func(d time.Duration) time.Duration { return time.Duration(random.Float64() * float64(d)) }
	// latest has the Number of each place's newest machine.
	latest := map[int]int{}
	add := func(place, slots, site int, bootAt time.Duration) {
		latest[place] = len(lives)
		lives = append(lives, life{Number: len(lives), Place: place, Slots: slots, Site: site, BootAt: bootAt, NoticeAt: never, KillAt: never})
	}
	var sites []int
	for i, site := range c.Sites {
		sites = append(sites, slices.Repeat([]int{i}, site.Share)...)
	}
	for left := c.Slots; left > 0; machines++ {
		slots := min(c.Sizes[machines/len(sites)%len(c.Sizes)], left)
		add(machines, slots, sites[machines%len(sites)], within(c.Boot))
		left -= slots
	}

	p, gone, unnoticed := c.Preemption, 0, 0
	for at, share := range c.waves(random) {
		due := int(math.Round(share * float64(machines)))
		for _, place := range random.Perm(machines) {
			victim := &lives[latest[place]]
			if gone == due || victim.BootAt > at || victim.KillAt != never {
				continue
			}
			if gone++; crosses(gone, p.NoticedPercent) {
				victim.NoticeAt, victim.KillAt = at, at+p.Notice
			} else {
				unnoticed++
				victim.KillAt, victim.Crashes = at, crosses(unnoticed, 100*p.CrashedPercent/(100-p.NoticedPercent))
			}
			if bootAt := at + p.ReplaceAfter + within(p.ReplaceAfter/10); bootAt < c.Duration {
				add(place, victim.Slots, victim.Site, bootAt)
			}
		}
	}

	ranks := random.Perm(machines)
	for i, l := range lives {
		switch rank := ranks[l.Place]; {
		case rank < c.PythonMachines:
			lives[i].Kind = pythonWork
		case rank < c.PythonMachines+c.CommandMachines:
			lives[i].Kind = commandWork
		}
		switch draw := 100 * random.Float64(); {
		case draw < c.SlowPercent:
			lives[i].Health = slow
		case draw < c.SlowPercent+c.HungPercent:
			lives[i].Health = hung
		}
	}
	return lives, machines
}

// lengthOf is the same for each run of a job. A length outside the bounds is drawn again, and in the end cut to them.
func (w *Work) lengthOf(job int64) (length time.Duration) {
	const draws = 100
	random, longest := rand.New(rand.NewPCG(uint64(job), 0)), cmp.Or(w.LongestJob, never)
	for range draws {
		length = time.Duration(min(float64(w.JobLength)*math.Exp(w.Sigma*random.NormFloat64()-w.Sigma*w.Sigma/2), float64(never)))
		if length >= w.ShortestJob && length <= longest {
			break
		}
	}
	return min(max(length, w.ShortestJob), longest)
}
