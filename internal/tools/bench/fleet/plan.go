package fleet

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// never is a time after any run, to which others can still be added.
const never = time.Duration(math.MaxInt64 / 4)

// life is what happens to one machine.
type life struct {
	// Place is the Number of the machine that it stands in for, or else its own.
	Number, Place, Slots, Site int
	// NoticeAt and KillAt may be never.
	BootAt, NoticeAt, KillAt time.Duration
	Kind                     kind
}

// plan returns every machine of a run. It depends only on the settings, so two builds meet the same fleet.
func (c *Config) plan() (lives []life, machines int) {
	random := rand.New(rand.NewPCG(uint64(c.Seed), 0))
	within := func(d time.Duration) time.Duration { return time.Duration(random.Float64() * float64(d)) }
	var sites []int
	for i, site := range c.Sites {
		sites = append(sites, slices.Repeat([]int{i}, site.Share)...)
	}
	for left := c.Slots; left > 0; machines++ {
		slots := min(c.Sizes[machines/len(sites)%len(c.Sizes)], left)
		lives = append(lives, life{machines, machines, slots, sites[machines%len(sites)], within(c.Boot), never, never, simulated})
		left -= slots
	}

	p, gone := c.Preemption, 0
	from, to := cmp.Or(p.From, c.Boot), cmp.Or(p.To, c.Duration)
	part := func(n int, percent float64) int { return int(math.Round(float64(n) * percent / 100)) }
	for wave := 1; wave <= p.Waves; wave++ {
		at := from + (to-from)/time.Duration(p.Waves+1)*time.Duration(wave)
		due := part(machines, p.Percent*float64(wave)/float64(p.Waves))
		for _, i := range random.Perm(len(lives)) {
			victim := &lives[i]
			if gone == due || victim.BootAt > at || victim.KillAt != never {
				continue
			}
			victim.KillAt = at
			if gone++; part(gone, p.NoticedPercent) > part(gone-1, p.NoticedPercent) {
				victim.NoticeAt, victim.KillAt = at, at+p.Notice
			}
			if bootAt := at + p.ReplaceAfter + within(p.ReplaceAfter/10); bootAt < c.Duration {
				lives = append(lives, life{len(lives), victim.Place, victim.Slots, victim.Site, bootAt, never, never, simulated})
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
	}
	return lives, machines
}
