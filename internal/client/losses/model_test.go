package losses

import (
	"math"
	"math/rand/v2"
	"slices"
)

// The model counts whole seconds.
const lease, boot, tries = 10, 10, 5

type job struct {
	length, losses, failures int
	isKiller                 bool
	// end is when its run ends. It is 0 while the job waits for its turn.
	end int
}

type machine struct {
	spread Spread
	held   []*job
	upAt   int
}

// fleet is a campaign on machines that are replaced when they die. Lost jobs go to the front of its bag, as in a shard.
type fleet struct {
	random   *rand.Rand
	machines []*machine
	// suspect and spreads are the rule under test.
	suspect int
	spreads bool
	// meanLife is a machine's, if they are preempted without end.
	meanLife int

	now             int
	front, back     []*job
	lost, postponed map[int][]*job

	left, deaths, paid, busy int
	// ranAlone counts only healthy jobs.
	ranAlone int
	parked   []*job
}

func newFleet(seed uint64, machines, slots, jobs int, meanLength float64) *fleet {
	f := &fleet{
		random: rand.New(rand.NewPCG(seed, 0)), suspect: Suspect, spreads: true,
		left: jobs, lost: map[int][]*job{}, postponed: map[int][]*job{},
	}
	for range machines {
		f.machines = append(f.machines, &machine{spread: Spread{Slots: slots}})
	}
	for range jobs {
		f.back = append(f.back, &job{length: int(math.Ceil(meanLength * math.Exp(0.6*f.random.NormFloat64()-0.18)))})
	}
	return f
}

// addKillers makes every nth job kill its machine soon after its start.
func (f *fleet) addKillers(n int) (killers []*job) {
	for i := n / 2; i < len(f.back); i += n {
		f.back[i].isKiller, f.back[i].length = true, 2
		killers = append(killers, f.back[i])
	}
	return killers
}

func (f *fleet) preempt(share float64) {
	for _, m := range f.machines {
		if m.upAt <= f.now && f.random.Float64() < share {
			f.kill(m)
		}
	}
}

func (f *fleet) kill(m *machine) {
	f.deaths++
	for _, j := range m.held {
		if j.losses < f.suspect || j.end == 0 {
			j.losses++
		} else {
			j.failures++
		}
		if j.failures == tries {
			f.parked, f.left = append(f.parked, j), f.left-1
		} else {
			f.lost[f.now+lease] = append(f.lost[f.now+lease], j)
		}
	}
	*m = machine{spread: Spread{Slots: m.spread.Slots}, upAt: f.now + boot}
}

// run plays for this long, or until the campaign is over.
func (f *fleet) run(seconds int) {
	for end := f.now + seconds; f.now < end && f.left > 0; f.now++ {
		f.front, f.back = append(f.front, f.lost[f.now]...), append(f.back, f.postponed[f.now]...)
		for _, i := range f.random.Perm(len(f.machines)) {
			if m := f.machines[i]; m.upAt <= f.now {
				f.step(m)
			}
		}
	}
}

func (f *fleet) step(m *machine) {
	if slices.ContainsFunc(m.held, func(j *job) bool { return j.isKiller && j.end > 0 && j.end <= f.now }) {
		f.kill(m)
		return
	}
	m.held = slices.DeleteFunc(m.held, func(j *job) bool {
		isDone := j.end > 0 && j.end <= f.now
		if isDone {
			m.spread.Leave(j.losses)
			f.left--
		}
		return isDone
	})
	f.claim(m)
	running := 0
	for _, j := range m.held {
		running += min(j.end, 1)
	}
	if running == 0 && len(m.held) > 0 {
		suspect := m.held[0]
		if suspect.end, running = f.now+suspect.length, 1; !suspect.isKiller {
			f.ranAlone++
		}
	}
	f.paid, f.busy = f.paid+m.spread.Slots, f.busy+running
}

// claim fills a machine's free slots, unless it holds a suspect.
func (f *fleet) claim(m *machine) {
	if slices.ContainsFunc(m.held, func(j *job) bool { return j.losses >= f.suspect }) {
		return
	}
	for len(m.held) < m.spread.Slots && len(f.front)+len(f.back) > 0 {
		bag := &f.front
		if len(f.front) == 0 {
			bag = &f.back
		}
		j := (*bag)[0]
		*bag = (*bag)[1:]
		switch {
		case j.losses >= f.suspect:
			j.end, m.held = 0, append(m.held, j)
		case m.spread.Enter(j.losses) || !f.spreads:
			j.end, m.held = f.now+j.length, append(m.held, j)
		default:
			f.postponed[f.now+1] = append(f.postponed[f.now+1], j)
		}
	}
}

func (f *fleet) idlePercent() float64 { return 100 - 100*float64(f.busy)/float64(f.paid) }
