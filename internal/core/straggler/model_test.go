package straggler

import (
	"container/heap"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// This is a model of whole campaigns, in which the package's own rules choose the copies. It has one shard and one gateway,
// and requests take no time. `go test -run Model -v -full` prints the figures of journal/jobs/a-copy-only-helps.md.

var full = flag.Bool("full", false, "run the model at full size, with each rule left out in turn")

const second, minute, hour = 1000, 60_000, 3_600_000

type campaign struct {
	name string
	// Lengths are log-normal, and are drawn again until they lie within their bounds.
	mean, sigma, shortest, longest float64
	slots, machineSlots            int
	// work is that of a slot. A job saves every saveEvery, and a machine lives for lifetime on average. Either may be 0.
	work, saveEvery, lifetime uint64
	// A run that resumes first takes fetch to get its state. A job saves nothing in the last quietEnd of its length.
	fetch    uint64
	quietEnd float64
	// trickle is the share of the slots that may have a job at once, or 0 for all.
	trickle float64
	// Of the machines, these shares run at a fifth of their speed, or end no job.
	slow, hung float64
	// hangsLate has the hung ones work until the last job starts, so that nothing warns of them.
	hangsLate bool
}

// rules changes what the package has decided, to show what each rule gains.
type rules struct {
	name                          string
	limits                        func(*Limits)
	neverReplaces, takesAnyWorker bool
	neverRelieves                 bool
	// replaces ends the copy that a further one would set aside, and neverHedges waits until that is overdue.
	replaces, neverHedges bool
}

type machine struct {
	id                  uint64
	speed               float64
	idle                int
	isOff, hasFinished  bool
	isListed, willHang  bool
	bootedAt, slotCount uint64
	runs                map[*run]bool
}

type job struct {
	length, saved float64
	// ran is the run time that the save embodies.
	ran, savedAt    uint64
	holder, copy    *run
	aside           []*run
	ended, replaced uint32
	copier, endedAt uint64
	// isOvertaken is set while the holder does not descend from the save, and isMoved if a copy has sent the job back to its bag.
	isOvertaken, isMoved bool
}

type run struct {
	id       uint64
	job      *job
	machine  *machine
	start    uint64
	progress float64
	ran      uint64
	// readyAt is when it has its state, and held is set while it keeps its first save back, as a copy does.
	readyAt                          uint64
	held, hasSaved, relieves, isOver bool
}

type event struct {
	at, order uint64
	do        func()
}

type events []event

func (e events) Len() int { return len(e) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

type model struct {
	campaign
	rules
	random     *rand.Rand
	now, ids   uint64
	events     events
	machines   []*machine
	idle       []*machine
	unwritten  int
	returned   []*job
	running    map[uint64]*job // by holder
	record     Record
	known      Limits
	seenAt     map[uint64]uint64
	emptiedAt  uint64
	longestJob float64
	// doubled is the time for which jobs have had further runs, and needless the part of it in which the holder was healthy.
	// Both include the fetches of copies, and of the runs that follow a holder which a copy has stopped.
	paid, doubled, needless, copies uint64
}

func (m *model) after(millis uint64, do func()) {
	m.ids++
	heap.Push(&m.events, event{m.now + millis, m.ids, do})
}

func (m *model) boot() {
	m.ids++
	on := &machine{id: m.ids, speed: 1, bootedAt: m.now, slotCount: uint64(m.machineSlots), runs: map[*run]bool{}}
	// Sick machines are spaced evenly, so that even a small fleet has its share.
	isDue := func(share, offset float64) bool {
		n := float64(len(m.machines)) + 100 + offset
		return int((n+1)*share) > int(n*share)
	}
	if on.willHang = isDue(m.hung, 0); on.willHang && !m.hangsLate {
		on.speed = 0
	} else if isDue(m.slow, 1) {
		on.speed = 0.2
	}
	m.machines = append(m.machines, on)
	m.free(on, m.machineSlots)
	if m.lifetime > 0 {
		m.after(uint64(m.random.ExpFloat64()*float64(m.lifetime)), func() { m.preempt(on) })
	}
}

// preempt gives half the machines notice, on which their jobs save. The others' claims last for another 30 s.
func (m *model) preempt(on *machine) {
	hasNotice := m.random.IntN(2) == 0
	runs := make([]*run, 0, len(on.runs))
	for r := range on.runs {
		runs = append(runs, r)
	}
	slices.SortFunc(runs, func(a, b *run) int { return int(a.id) - int(b.id) })
	for _, r := range runs {
		if hasNotice {
			m.save(r)
			m.after(0, func() { m.giveUp(r) })
		} else {
			m.after(30*second, func() { m.giveUp(r) })
		}
	}
	m.turnOff(on)
	if m.unwritten > 0 {
		m.boot()
	}
}

func (m *model) turnOff(on *machine) {
	if !on.isOff {
		on.isOff, on.idle = true, 0
		m.paid += (m.now - on.bootedAt) * on.slotCount
	}
}

func (m *model) free(on *machine, slots int) {
	if on.isOff {
		return
	}
	if on.idle += slots; !on.isListed {
		on.isListed, m.idle = true, append(m.idle, on)
	}
}

// nextIdle returns the machine that has waited longest, and puts it last.
func (m *model) nextIdle() *machine {
	for len(m.idle) > 0 {
		on := m.idle[0]
		if m.idle, on.isListed = m.idle[1:], false; on.idle > 0 {
			m.free(on, 0)
			return on
		}
	}
	return nil
}

func (m *model) handOut() {
	for len(m.returned) > 0 || m.unwritten > 0 && (m.trickle == 0 || float64(len(m.running)) < m.trickle*float64(m.slots)) {
		on := m.nextIdle()
		if on == nil {
			return
		}
		j := &job{}
		if len(m.returned) > 0 {
			j, m.returned = m.returned[0], m.returned[1:]
		} else {
			j.length = m.drawLength()
			m.longestJob, m.unwritten, m.emptiedAt = max(m.longestJob, j.length), m.unwritten-1, m.now
			m.hangIfLast()
		}
		if j.holder, j.ended, j.replaced = m.start(j, on), 0, 0; j.isMoved {
			j.isMoved, m.doubled, m.needless = false, m.doubled+m.fetch, m.needless+m.fetch
		}
		m.running[j.holder.id] = j
	}
}

func (m *model) hangIfLast() {
	for i := 0; m.unwritten == 0 && i < len(m.machines); i++ {
		if m.machines[i].willHang {
			m.machines[i].speed = 0
		}
	}
}

func (m *model) drawLength() float64 {
	for {
		if length := m.mean * math.Exp(m.sigma*m.random.NormFloat64()-m.sigma*m.sigma/2); m.shortest <= length && length <= m.longest {
			return length
		}
	}
}

func (m *model) start(j *job, on *machine) *run {
	m.ids++
	r := &run{id: m.ids, job: j, machine: on, start: m.now, readyAt: m.now, progress: j.saved, ran: j.ran}
	on.idle, on.runs[r] = on.idle-1, true
	if j.saved > 0 {
		r.readyAt += m.fetch
	}
	if on.speed > 0 {
		m.after(r.readyAt-m.now+uint64((j.length-j.saved)/on.speed), func() { m.finish(r) })
		m.after(r.readyAt-m.now, func() { m.keepSaving(r) })
	}
	return r
}

func (m *model) keepSaving(r *run) {
	if m.saveEvery > 0 && !r.isOver {
		m.after(m.saveEvery, func() {
			if !r.held {
				m.save(r)
			}
			r.held = false
			m.keepSaving(r)
		})
	}
}

func (m *model) save(r *run) {
	j, reached := r.job, r.progress+float64(m.now-r.readyAt)*r.machine.speed
	if m.saveEvery == 0 || r.isOver || r.machine.isOff || r.machine.speed == 0 || m.now < r.readyAt || reached > j.length*(1-m.quietEnd) {
		return
	}
	m.record.Saved(m.describe(r).Silence)
	if r == j.holder && j.isOvertaken {
		m.giveUp(r)
		j.ended, j.isMoved = max(j.ended, j.replaced)+1, j.holder == nil
		return
	}
	j.saved, j.ran, j.savedAt, r.hasSaved = reached, r.ran+m.now-r.readyAt, m.now, true
	handsOn := r == j.holder && j.copy != nil && j.copy.relieves
	for _, other := range j.copies() {
		if other != r {
			m.endUncounted(other)
		}
	}
	if r != j.holder {
		j.copy, j.aside, j.isOvertaken = r, nil, true
	} else if handsOn {
		j.isMoved = true
		m.giveUp(r)
	}
}

// copies returns them oldest first.
func (j *job) copies() []*run {
	return slices.DeleteFunc(append(slices.Clone(j.aside), j.copy), func(r *run) bool { return r == nil })
}

func (m *model) endUncounted(r *run) {
	before := r.job.ended
	m.end(r)
	r.job.ended = before
}

// drop takes a run out of its job's copies, and books the time for which it was one.
func (m *model) drop(r *run) {
	j := r.job
	if m.doubled += m.now - r.start; j.holder.machine.speed == 1 {
		m.needless += m.now - r.start
	}
	if j.aside = slices.DeleteFunc(j.aside, func(other *run) bool { return other == r }); r == j.copy {
		j.copy = nil
	}
}

func (m *model) end(r *run) {
	j := r.job
	r.isOver = true
	delete(r.machine.runs, r)
	m.free(r.machine, 1)
	if r == j.copy {
		j.ended, j.copier, j.endedAt = j.ended+1, r.machine.id, m.now
	}
	if r != j.holder {
		m.drop(r)
		return
	}
	delete(m.running, r.id)
	var next *run
	if copies := j.copies(); len(copies) > 0 {
		next = copies[0]
		m.drop(next)
		m.running[next.id] = j
	}
	j.holder, j.isOvertaken = next, false
}

func (m *model) giveUp(r *run) {
	if r.isOver {
		return
	}
	if m.end(r); r.job.holder == nil {
		m.returned = append(m.returned, r.job)
	}
}

func (m *model) describe(r *run) Job {
	silence := m.now - max(r.job.savedAt, r.start)
	return Job{Holder: r.id, Worker: r.machine.id, Age: m.now - r.start, Spent: r.job.ran + silence, Silence: silence, HasLostWorker: r.job.isOvertaken}
}

func (m *model) finish(r *run) {
	if r.isOver || r.machine.isOff || r.machine.speed == 0 {
		return
	}
	winner := m.describe(r)
	m.record.Finish(&winner)
	r.machine.hasFinished = true
	for _, other := range append(r.job.copies(), r.job.holder) {
		if other != r {
			m.record.Outrun(new(m.describe(other)), &winner)
		}
		m.end(other)
	}
}

// period is longer than a gateway's for long jobs, which only saves the model time.
func (m *model) period() uint64 { return max(m.known.Period(), uint64(m.mean)/200) }

func (m *model) survey() {
	if m.nextIdle() == nil {
		m.after(m.period(), m.survey)
		return
	}
	s, visited := NewSurvey(m.known, Suspects{}, []*Record{&m.record}), map[uint64]Job{}
	for _, holder := range slices.Backward(slices.Sorted(maps.Keys(m.running))) { // A shard visits the newest first.
		j := m.running[holder]
		seen := m.describe(j.holder)
		if seen.Ended, seen.Copier, seen.Since = j.ended, j.copier, m.now-j.endedAt; j.copy != nil {
			seen.Silence, seen.Ended = m.describe(j.copy).Silence, j.replaced
			if seen.Copy, seen.Copier, seen.Since = j.copy.id, j.copy.machine.id, m.now-j.copy.start; m.neverReplaces {
				seen.Ended = math.MaxUint32
			}
		}
		seen.HasRoom = len(j.aside) < MostSetAside && !m.replaces && !m.neverHedges
		for _, r := range j.aside {
			seen.EarlierCopiers = append(seen.EarlierCopiers, r.machine.id)
		}
		s.Visit(seen)
		visited[holder] = seen
	}
	s.End()
	found := s.Findings(func(holder uint64) (Job, bool) { return visited[holder], true })
	if m.known = found.Limits(); m.limits != nil {
		m.limits(&m.known)
	}
	seenAt, copies := map[uint64]uint64{}, m.copies
	for _, behind := range found.Behind {
		if at, wasSeen := m.seenAt[behind.Holder]; wasSeen {
			seenAt[behind.Holder] = at
		} else {
			seenAt[behind.Holder] = m.now
		}
		if m.known.Wants(&behind) && m.offer(&behind, found, m.now-seenAt[behind.Holder]) {
			delete(seenAt, behind.Holder)
		}
	}
	if m.seenAt = seenAt; m.copies > copies && len(found.Behind) == MostListed {
		m.after(ShortestPeriod, m.survey)
	} else {
		m.after(m.period(), m.survey)
	}
}

func (m *model) offer(behind *Job, found *Findings, waited uint64) bool {
	for range min(len(m.idle), 64) {
		on := m.nextIdle()
		if on == nil {
			return false
		}
		taker := Taker{Worker: on.id, HasFinished: on.hasFinished, IsSlow: slices.Contains(found.SlowWorkers, on.id)}
		if m.takesAnyWorker {
			taker = Taker{Worker: on.id, HasFinished: true}
		}
		if !m.known.Suits(behind, taker, waited) {
			continue
		}
		j := m.running[behind.Holder]
		if j.copy != nil && j.copy.hasSaved && m.known.Ousts(behind) {
			m.end(j.holder)
		} else {
			m.makeRoom(j, on)
		}
		j.copy, m.copies = m.start(j, on), m.copies+1
		j.copy.held, j.copy.relieves = true, m.known.Relieves(behind, taker) && !m.neverRelieves
		return true
	}
	return false
}

func (m *model) makeRoom(j *job, on *machine) {
	own := slices.IndexFunc(j.copies(), func(r *run) bool { return r.machine == on })
	if own >= 0 || j.copy != nil {
		j.replaced++
	}
	if own >= 0 {
		m.endUncounted(j.copies()[own])
	}
	switch {
	case j.copy == nil:
	case len(j.aside) < MostSetAside && !m.replaces:
		j.aside, j.copy = j.copies(), nil
	default:
		m.endUncounted(j.copy)
	}
}

// outcome has the time from the last job's first start to the last result, in lengths of the longest job. The costs are percentages of the bill.
type outcome struct{ end, doubled, needless, copies float64 }

// givenUp is the end at which a run is cut off.
const givenUp = 10

func (c campaign) run(r rules, seed uint64) outcome {
	m := &model{campaign: c, rules: r, random: rand.New(rand.NewPCG(seed, 0)), running: map[uint64]*job{}, known: Unknown}
	m.unwritten = int(float64(c.slots) * float64(c.work) / c.mean)
	for range c.slots / c.machineSlots {
		m.after(m.random.Uint64N(uint64(min(c.mean, minute))), m.boot)
	}
	m.after(0, m.survey)
	for m.unwritten+len(m.returned)+len(m.running) > 0 && (m.unwritten > 0 || float64(m.now-m.emptiedAt) < givenUp*m.longestJob) {
		next := heap.Pop(&m.events).(event)
		m.now = next.at
		next.do()
		m.handOut()
	}
	for _, on := range m.machines {
		m.turnOff(on)
	}
	return outcome{float64(m.now-m.emptiedAt) / m.longestJob, 100 * float64(m.doubled) / float64(m.paid), 100 * float64(m.needless) / float64(m.paid), float64(m.copies)}
}

// campaigns returns those of the target, and some that are hard in other ways. Their fleets are 1/shrink of the full ones.
func campaigns(shrink int) []campaign {
	short := campaign{name: "10 s", mean: 10 * second, sigma: 1, longest: minute, slots: 30_000 / shrink, machineSlots: 16, work: 10 * minute, lifetime: 2 * hour, slow: 0.005, hung: 0.005}
	bundles, long := short, short
	bundles.name, bundles.mean, bundles.sigma, bundles.longest, bundles.work, bundles.saveEvery = "30 min", 30*minute, 0.3, hour, 8*hour, minute
	long.name, long.mean, long.shortest, long.longest, long.work, long.saveEvery, long.slots = "1-4 h", 150*minute, hour, 4*hour, 48*hour, 5*minute, 20_000/shrink
	bundles.fetch, long.fetch = 10*second, minute
	vary := func(c campaign, name string, change func(*campaign)) campaign {
		change(&c)
		c.name += ", " + name
		return c
	}
	return []campaign{
		short, bundles, long,
		vary(short, "four jobs a slot", func(c *campaign) { c.work, c.machineSlots = 40*second, 32 }),
		vary(short, "a large fleet, few long jobs", func(c *campaign) {
			c.sigma, c.work, c.machineSlots, c.slots, c.lifetime = 0.6, 60*second, 64, 600_000/shrink, 0
		}),
		vary(short, "one job a slot", func(c *campaign) { c.work, c.machineSlots, c.slots = 10*second, 32, 30_000 }),
		vary(short, "one slot a machine", func(c *campaign) { c.machineSlots = 1 }),
		vary(short, "half the slots idle", func(c *campaign) { c.trickle, c.work = 0.5, 5*minute }),
		vary(short, "late hangs", func(c *campaign) { c.slow, c.hung, c.hangsLate = 0, 0.01, true }),
		vary(short, "half idle, late hangs", func(c *campaign) { c.trickle, c.work, c.slow, c.hung, c.hangsLate = 0.5, minute, 0, 0.01, true }),
		vary(short, "half idle, a tenth hang late", func(c *campaign) {
			c.trickle, c.work, c.slow, c.hung, c.hangsLate = 0.5, minute, 0, 0.1, true
		}),
		vary(short, "one of four slow", func(c *campaign) { c.slots, c.slow, c.hung = 64, 0.25, 0 }),
		vary(bundles, "late hangs", func(c *campaign) { c.slow, c.hung, c.hangsLate = 0, 0.01, true }),
		vary(bundles, "a last fifth without saves", func(c *campaign) { c.quietEnd = 0.2 }),
		vary(bundles, "one slot a machine", func(c *campaign) { c.machineSlots = 1 }),
		vary(bundles, "half the slots idle", func(c *campaign) { c.trickle, c.work = 0.5, 4*hour }),
		vary(bundles, "no saves", func(c *campaign) { c.saveEvery, c.lifetime = 0, 0 }),
		vary(bundles, "equal lengths, no saves", func(c *campaign) { c.saveEvery, c.lifetime, c.sigma = 0, 0, 0.01 }),
		vary(long, "calm", func(c *campaign) { c.lifetime = 0 }),
		vary(long, "one job a slot, all healthy", func(c *campaign) { c.lifetime, c.work, c.slow, c.hung = 0, 150*minute, 0, 0 }),
		vary(long, "one job a slot", func(c *campaign) { c.lifetime, c.work = 0, 150*minute }),
	}
}

func TestModel(t *testing.T) {
	all, shrink, seeds := []rules{{name: "chosen"}}, 8, uint64(1)
	if *full {
		shrink, seeds = 3, 3
		all = append(all,
			rules{name: "copy all", limits: func(l *Limits) { l.Late = 0 }, neverReplaces: true},
			rules{name: "no scores", limits: func(l *Limits) { l.Mean = 0 }},
			rules{name: "no silence", limits: func(l *Limits) { l.Quiet = Never }},
			rules{name: "any worker", takesAnyWorker: true},
			rules{name: "no relief", neverRelieves: true},
			rules{name: "one copy", neverReplaces: true},
			rules{name: "replacing", replaces: true},
			rules{name: "no hedging", neverHedges: true},
		)
	}
	for _, c := range campaigns(shrink) {
		for _, r := range all {
			t.Run(fmt.Sprint(c.name, "/", r.name), func(t *testing.T) {
				t.Parallel()
				var mean, worst outcome
				for seed := range seeds {
					o, n := c.run(r, seed), float64(seeds)
					mean = outcome{mean.end + o.end/n, mean.doubled + o.doubled/n, mean.needless + o.needless/n, mean.copies + o.copies/n}
					worst = outcome{end: max(worst.end, o.end), doubled: max(worst.doubled, o.doubled), needless: max(worst.needless, o.needless)}
				}
				t.Logf("%-45s %-13s end %.2f (worst %.2f), copies %.2f%%, needless %.2f%%, %.0f made", c.name, r.name, mean.end, worst.end, mean.doubled, mean.needless, mean.copies)
				if r.name == "chosen" {
					require.Less(t, worst.end, 2.0)
					require.Less(t, worst.needless, 1.0)
					require.True(t, c.saveEvery == 0 || worst.doubled < 1, "copies and their fetches cost %.2f%%", worst.doubled)
				}
			})
		}
	}
}
