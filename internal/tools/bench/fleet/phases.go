package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/shardline/shardline/internal/tools/bench"
)

// career is when one machine got through each phase of a campaign.
type career struct {
	paidLife
	// started counts the slots that have had a job, the last of them at fullAt.
	started int
	fullAt  time.Duration
	// last is the run that ended last.
	last run
}

func (c *career) addRun(r run) {
	if r.IsSlotsFirst {
		c.started, c.fullAt = c.started+1, max(c.fullAt, r.Start)
	}
	if r.End > c.last.End {
		c.last = r
	}
}

func (c *career) String() string {
	text := fmt.Sprintf("machine %d of site %d: %s, %d slots, booted at %.1f s", c.Number, c.Site, healthNames[c.Health], c.Slots, c.From.Seconds())
	if c.last.End == 0 {
		return text + ", and had no job"
	}
	return text + fmt.Sprintf("; its last run began at %.1f s after a wait of %.1f s, needed %.1f s, and was %s",
		c.last.Start.Seconds(), c.last.Waited.Seconds(), (c.last.Length-c.last.From.At).Seconds(), fateNames[c.last.Fate])
}

// phase is a stretch of each machine's life, which begins where the one before has ended.
type phase struct {
	name string
	// isEarly counts the machines of the first boot. Otherwise those count that were not preempted.
	isEarly bool
	// endOf is never if the machine did not get that far.
	endOf func(*career) time.Duration
}

var phases = []phase{
	{"connect", true, func(c *career) time.Duration { return c.ConnectedAt }},
	{"first_jobs", true, func(c *career) time.Duration { return onlyIf(c.started == c.Slots, c.fullAt) }},
	{"steady", false, func(c *career) time.Duration { return onlyIf(c.started > 0, c.DryAt) }},
	{"end", false, func(c *career) time.Duration { return onlyIf(c.started > 0, c.last.End) }},
	{"exit", false, func(c *career) time.Duration { return c.To }},
}

func onlyIf(isReached bool, at time.Duration) time.Duration {
	if isReached {
		return at
	}
	return never
}

// finishers returns the machines that got through the phase, in the order in which they did.
func (p phase) finishers(careers map[int]*career) (done []*career) {
	for _, c := range careers {
		if counts := p.isEarly && !c.IsReplacement || !p.isEarly && !c.WasPreempted; counts && p.endOf(c) != never {
			done = append(done, c)
		}
	}
	slices.SortFunc(done, func(a, b *career) int { return cmp.Or(cmp.Compare(p.endOf(a), p.endOf(b)), a.Number-b.Number) })
	return done
}

// phases has a line for each phase that any machine got through. Its shares cover the time from when
// 90% had finished the phase before until 90% had finished this one, but not beyond limit, a multiple of step.
func (a *account) phases(limit time.Duration) (lines []bench.Report) {
	var from time.Duration
	for _, p := range phases {
		done := p.finishers(a.careers)
		if len(done) == 0 {
			continue
		}
		rank := func(percent int) int { return (len(done)*percent+99)/100 - 1 }
		at := func(percent int) time.Duration { return p.endOf(done[rank(percent)]) }
		to := max(from, min(at(90).Truncate(step)+step, limit))
		line := a.shares(from, to)
		line["phase"], line["machines"], line["from_s"], line["to_s"] = p.name, len(done), from.Seconds(), to.Seconds()
		line["half_s"], line["p90_s"], line["last_s"] = round(at(50).Seconds()), round(at(90).Seconds()), round(at(100).Seconds())
		line["all"], line["last_percent"], line["last"] = traits(done), traits(done[rank(99):]), done[len(done)-1].String()
		lines, from = append(lines, line), to
	}
	return lines
}

// traits has what may set the last machines apart from the others.
func traits(careers []*career) bench.Report {
	var sick, slots, bootedAt, lastJob float64
	for _, c := range careers {
		sick, slots = sick+float64(min(c.Health, 1)), slots+float64(c.Slots)
		bootedAt, lastJob = bootedAt+c.From.Seconds(), lastJob+c.last.Length.Seconds()
	}
	n := float64(len(careers))
	return bench.Report{"sick_percent": percent(sick, n), "mean_slots": round(slots / n), "mean_boot_s": round(bootedAt / n), "mean_last_job_s": round(lastJob / n)}
}

// shares says what the slots did between two multiples of step. They add up to 100, unless nothing was paid for.
func (a *account) shares(from, to time.Duration) bench.Report {
	t := spentBetween(a.sites, from, to)
	connecting, first, next := a.connecting.seconds(from, to), a.awaitingFirst.seconds(from, to), a.awaitingNext.seconds(from, to)
	return bench.Report{
		"computing_percent":  percent(t.paid-t.idle-t.paused, t.paid),
		"saving_percent":     percent(t.paused, t.paid),
		"connecting_percent": percent(connecting, t.paid),
		"first_job_percent":  percent(first, t.paid),
		"next_job_percent":   percent(next, t.paid),
		"no_job_percent":     percent(t.idle-connecting-first-next, t.paid),
	}
}

// leastTime is when the healthy machines had been on for as long as all counted jobs need, or when the longest job
// could have ended. No scheduler could be done sooner with these machines. It is at most limit, a multiple of step.
func (a *account) leastTime(limit time.Duration) time.Duration {
	useful := a.byHealth[0].useful + a.byHealth[1].useful
	steps := sort.Search(int(limit/step), func(i int) bool { return a.byHealth[0].paid.seconds(0, time.Duration(i)*step) >= useful })
	return max(time.Duration(steps)*step, a.longestJob)
}
