package fleet

import (
	"cmp"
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
	// killed and stopped runs were under way when their machines went, without notice or with it.
	killed
	stopped
	// unended runs outlasted the benchmark.
	unended
	fates
)

// run is one try of a job in one slot.
type run struct {
	Job  int64
	Site int
	Kind kind
	Fate fate
	// Length is what the job needs. A busy load generator lets it end later. Reported is when its fate was known.
	Length, Start, End, Reported time.Duration
}

// paidLife is the time for which a machine was on.
type paidLife struct {
	Site, Slots int
	Kind        kind
	From, To    time.Duration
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

// siteAccount is where the time of one site went, or that of one kind of machine.
type siteAccount struct {
	Site
	paid, overrun series
	spent         [fates]series
	// finishes counts the stored runs by step.
	finishes []int64
	// cutRuns counts the complete runs that overlapped the site's cut, and cutLosses those that did not count.
	cutRuns, cutLosses int64
}

// account is where the fleet's time went.
type account struct {
	sites  []*siteAccount
	byKind [kinds]*siteAccount
	// doubtful has the complete runs that were not confirmed, by job. One of them may have been stored all the same.
	doubtful map[int64][]run
	// runs counts the booked ones.
	runs [fates]int64
}

func newAccount(c *Config) *account {
	a, steps := &account{doubtful: map[int64][]run{}}, c.Duration/step
	open := func(site Site) *siteAccount {
		s := &siteAccount{Site: site, paid: make(series, steps), overrun: make(series, steps), finishes: make([]int64, steps)}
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
	return a
}

func (a *account) addLife(l paidLife) {
	a.sites[l.Site].paid.add(l.From, l.To, int64(l.Slots))
	a.byKind[l.Kind].paid.add(l.From, l.To, int64(l.Slots))
}

func (a *account) addRun(r run) {
	if r.Fate == refused || r.Fate == unanswered {
		a.doubtful[r.Job] = append(a.doubtful[r.Job], r)
	} else {
		a.book(r)
	}
}

// settle books the doubtful runs. If a job has results that no machine heard confirmed, its last complete run counts.
func (a *account) settle(hasUnconfirmedResults func(job int64) bool) {
	for job, runs := range a.doubtful {
		if hasUnconfirmedResults(job) {
			slices.SortFunc(runs, func(a, b run) int { return cmp.Compare(b.Start, a.Start) })
			runs[0].Fate, runs[0].Reported = stored, runs[0].End
		}
		for _, r := range runs {
			a.book(r)
		}
	}
	clear(a.doubtful)
}

func (a *account) book(r run) {
	a.runs[r.Fate]++
	a.sites[r.Site].book(r)
	a.byKind[r.Kind].book(r)
}

func (s *siteAccount) book(r run) {
	s.spent[r.Fate].add(r.Start, r.End, 1)
	s.overrun.add(r.Start+r.Length, r.End, 1)
	if i := int(r.Reported / step); r.Fate == stored && i < len(s.finishes) {
		s.finishes[i]++
	}
	if r.Fate <= unanswered && r.End > s.CutAt && r.Start < s.CutAt+s.CutFor {
		if s.cutRuns++; r.Fate != stored {
			s.cutLosses++
		}
	}
}
