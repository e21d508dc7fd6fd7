package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// fate is what became of a run.
type fate uint8

const (
	// stored runs are those that count.
	stored fate = iota
	// refused runs ended, but their claims had been lost or were given up.
	refused
	// unanswered runs ended, but their machines went off before the results were stored.
	unanswered
	// cancelled runs were cut short by their workers, since their claims had been lost.
	cancelled
	// killed and stopped runs were under way when their machines went, without notice or with it.
	killed
	stopped
	// unended runs outlasted the benchmark.
	unended
	fates
)

var fateNames = [fates]string{"stored", "refused", "unanswered", "cancelled", "killed", "stopped", "unended"}

// run is one try of a job in one slot.
type run struct {
	Job           int64
	Machine, Site int
	Kind          kind
	Health        health
	Fate          fate
	// Length is what the job needs on a healthy machine. A busy load generator lets it end later. Reported is when its fate was known.
	Length, Start, End, Reported time.Duration
	// Waited is how long its slot had been without a job. For the first, that counts from when the machine had connected.
	Waited       time.Duration
	IsSlotsFirst bool

	// ID is 0 unless the run could save. It began From a state, once IsRestored, and was Paused for restoring and saving.
	ID         uint64
	From       position
	IsRestored bool
	Paused     time.Duration
	// Unstarted is how long before Start its claim was asked for.
	Unstarted time.Duration
	// MayBeCopy is false if the run is known to be no second copy.
	MayBeCopy bool
	// Saves counts its saves, of which the last reached the position Saved. At ConfirmedAt it knew that a state of Confirmed was stored.
	Saves                         int
	Saved, Confirmed, ConfirmedAt time.Duration
	// handedOn is the part of its work that the job's counted run descends from.
	handedOn time.Duration
}

func (r run) String() string {
	return fmt.Sprintf("(%s on %s machine %d from %.1f to %.1f s, after a wait of %.1f s and %.1f s after its request; may be a copy: %t; restored: %t, at %v; saved %v, confirmed %v)",
		fateNames[r.Fate], healthNames[r.Health], r.Machine, r.Start.Seconds(), r.End.Seconds(), r.Waited.Seconds(), r.Unstarted.Seconds(), r.MayBeCopy, r.IsRestored, r.From.At, r.Saved, r.Confirmed)
}

// due is when the run ends, unless it is cut short or paused again.
func (r *run) due() time.Duration { return r.Start + r.Paused + r.Health.stretch(r.Length-r.From.At) }

// timeSpent is the slot time of some machines, in seconds.
type timeSpent struct {
	paid, idle, overrun, paused float64
	onRuns                      [fates]float64
}

// paidLife is the time for which a machine was on.
type paidLife struct {
	Number, Site, Slots int
	Kind                kind
	Health              health
	From, To            time.Duration
	// DryAt is when the first of its slots had ended its last job. Both may be never.
	ConnectedAt, DryAt time.Duration
	IsReplacement      bool
	// WasPreempted is false if its worker ended by itself, or with the benchmark.
	WasPreempted bool
}

// step is the resolution of all figures over time.
const step = 100 * time.Millisecond

// series is slot time by step. It takes the same time to add a span of any length.
type series []struct {
	// rise is the change of the number of slots within this step, and partial is the time that those add to it.
	rise, partial int64
}

func (s series) add(from, to time.Duration, slots int64) {
	if from < to {
		s.change(from, slots)
		s.change(to, -slots)
	}
}

func (s series) change(at time.Duration, slots int64) {
	if i := int(at / step); i < len(s) {
		s[i].rise += slots
		s[i].partial += slots * int64(step-at%step)
	}
}

// seconds returns the slot time between two multiples of step.
func (s series) seconds(from, to time.Duration) (sum float64) {
	var slots int64
	for i, each := range s[:to/step] {
		if i >= int(from/step) {
			sum += time.Duration(slots*int64(step) + each.partial).Seconds()
		}
		slots += each.rise
	}
	return sum
}

// siteAccount is where the time of one site went, or that of one kind of machine, or of the healthy or sick ones.
type siteAccount struct {
	Site
	paid, overrun, paused series
	spent                 [fates]series
	// useful is the seconds that its counted jobs need on a healthy machine.
	useful float64
	// finishes counts the stored runs by step.
	finishes []int64
	// cutRuns counts the complete runs that overlapped the site's cut, and cutLosses those that did not count.
	cutRuns, cutLosses int64
}

// spentBetween adds up some accounts between two multiples of step.
func spentBetween(sites []*siteAccount, from, to time.Duration) (t timeSpent) {
	for _, s := range sites {
		paid := s.paid.seconds(from, to)
		t.paid, t.idle, t.overrun = t.paid+paid, t.idle+paid, t.overrun+s.overrun.seconds(from, to)
		paused := s.paused.seconds(from, to)
		t.paused, t.idle = t.paused+paused, t.idle-paused
		for f := range fates {
			seconds := s.spent[f].seconds(from, to)
			t.onRuns[f], t.idle = t.onRuns[f]+seconds, t.idle-seconds
		}
	}
	return t
}

// account is where the fleet's time went.
type account struct {
	sites  []*siteAccount
	byKind [kinds]*siteAccount
	// byHealth has the healthy machines, and then the sick ones.
	byHealth [2]*siteAccount
	// open has the runs that cannot be booked yet, by job. A complete one that was not confirmed may have been stored
	// all the same, and what one has saved is useful if the counted run descends from it.
	open map[int64][]run
	// saves counts those that jobs made, and resumes the runs that began from one.
	saves, resumes int64
	// runs counts the booked ones.
	runs [fates]int64
	// preempted counts the machines that were taken away, and machineSeconds is the time for which all were on.
	preempted      int64
	machineSeconds float64
	// lastOff is when the last machine went off, and longestJob is what the longest counted job needs.
	lastOff, longestJob time.Duration

	// careers has every machine by its number.
	careers map[int]*career
	waits   waits
	// These are parts of the idle time. In the rest of it, slots waited for a job that never came.
	connecting, awaitingFirst, awaitingNext series
}

func newAccount(c *Config) *account {
	a, steps := &account{open: map[int64][]run{}, careers: map[int]*career{}}, c.Duration/step
	a.connecting, a.awaitingFirst, a.awaitingNext = make(series, steps), make(series, steps), make(series, steps)
	open := func(site Site) *siteAccount {
		s := &siteAccount{Site: site, paid: make(series, steps), overrun: make(series, steps), paused: make(series, steps), finishes: make([]int64, steps)}
		for f := range s.spent {
			s.spent[f] = make(series, steps)
		}
		return s
	}
	for _, site := range c.Sites {
		a.sites = append(a.sites, open(site))
	}
	for k := range kinds {
		a.byKind[k] = open(Site{})
	}
	a.byHealth = [...]*siteAccount{open(Site{}), open(Site{})}
	return a
}

// partsOf returns the accounts that a machine's time goes into.
func (a *account) partsOf(site int, k kind, h health) [3]*siteAccount {
	return [...]*siteAccount{a.sites[site], a.byKind[k], a.byHealth[min(h, 1)]}
}

func (a *account) careerOf(machine int) *career {
	if a.careers[machine] == nil {
		a.careers[machine] = new(career)
	}
	return a.careers[machine]
}

func (a *account) addLife(l paidLife) {
	a.careerOf(l.Number).paidLife = l
	a.connecting.add(l.From, min(l.ConnectedAt, l.To), int64(l.Slots))
	if l.ConnectedAt != never {
		a.waits.add(forConnection, l.ConnectedAt-l.From)
	}
	for _, s := range a.partsOf(l.Site, l.Kind, l.Health) {
		s.paid.add(l.From, l.To, int64(l.Slots))
	}
	a.machineSeconds, a.lastOff = a.machineSeconds+(l.To-l.From).Seconds(), max(a.lastOff, l.To)
	if l.WasPreempted {
		a.preempted++
	}
}

func (a *account) addRun(r run) {
	a.careerOf(r.Machine).addRun(r)
	kind, awaiting := forNextJob, a.awaitingNext
	if r.IsSlotsFirst {
		kind, awaiting = forFirstJob, a.awaitingFirst
	}
	awaiting.add(r.Start-r.Waited, r.Start, 1)
	if a.waits.add(kind, r.Waited); r.Fate == stored {
		a.waits.add(forFinish, r.Reported-r.End)
	}
	if r.Fate == refused || r.Fate == unanswered || r.ID != 0 {
		a.open[r.Job] = append(a.open[r.Job], r)
	} else {
		a.book(r)
	}
}

// settle books the open runs, and checks the states that they began from. If a job has results that no machine heard
// confirmed, its last complete run counts.
func (a *account) settle(hasUnconfirmedResults func(job int64) bool) error {
	var wrongs []error
	for job, runs := range a.open {
		slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(b.Start, a.Start) })
		counted := slices.IndexFunc(runs, func(r run) bool { return r.Fate == stored })
		if counted < 0 && hasUnconfirmedResults(job) {
			if counted = slices.IndexFunc(runs, func(r run) bool { return r.Fate <= unanswered }); counted >= 0 {
				runs[counted].Fate, runs[counted].Reported = stored, runs[counted].End
			}
		}
		if counted >= 0 && a.sites[0].covers(runs[counted].End) {
			creditSaves(runs, &runs[counted])
		}
		if wrong := checkResumes(runs); wrong != nil && len(wrongs) < loggedErrors {
			wrongs = append(wrongs, wrong)
		}
		for _, r := range runs {
			a.book(r)
		}
	}
	clear(a.open)
	return errors.Join(wrongs...)
}

func (a *account) book(r run) {
	a.runs[r.Fate]++
	if a.saves += int64(r.Saves); r.From.Run != 0 {
		a.resumes++
	}
	if r.Fate == stored {
		a.longestJob = max(a.longestJob, r.Length)
	}
	for _, s := range a.partsOf(r.Site, r.Kind, r.Health) {
		s.book(r)
	}
}

func (s *siteAccount) covers(at time.Duration) bool { return int(at/step) < len(s.paid) }

// book puts a run's pauses first, and then the work that it handed on.
func (s *siteAccount) book(r run) {
	began := min(r.Start+r.Paused, r.End)
	handedOnAt := began
	if r.handedOn > 0 {
		handedOnAt = min(began+r.Health.stretch(r.handedOn), r.End)
	}
	s.paused.add(r.Start, began, 1)
	s.spent[stored].add(began, handedOnAt, 1)
	s.spent[r.Fate].add(handedOnAt, r.End, 1)
	s.overrun.add(r.due(), r.End, 1)
	if s.useful += r.handedOn.Seconds(); r.Fate == stored && s.covers(r.End) {
		s.useful += (r.Length - r.From.At).Seconds()
	}
	if i := int(r.Reported / step); r.Fate == stored && i < len(s.finishes) {
		s.finishes[i]++
	}
	if r.Fate <= unanswered && r.End > s.CutAt && r.Start < s.CutAt+s.CutFor {
		if s.cutRuns++; r.Fate != stored {
			s.cutLosses++
		}
	}
}
