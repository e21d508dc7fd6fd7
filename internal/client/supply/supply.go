// Package supply keeps a worker loop's slots in jobs. It decides what the loop holds, hands back, sends and asks for,
// and when. It has no clock, goroutine or socket, so the simulation drives the very code that the libraries do.
//
// No slot makes a request. A loop asks for jobs in one request at a time, which also carries the endings that have
// gathered. So the slower the replies are, the more each request carries. Only when that brings too few jobs does the loop
// make a claim that blocks, for all its idle slots together.
//
// This file has the stock of unstarted jobs, which renewal.go keeps fresh, and requests.go decides the requests.
// Package depth gives the amounts and times.
package supply

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/client/depth"
)

const (
	// Never is the time of what is not due.
	Never = time.Duration(math.MaxInt64)
	// haltLength is how long a loop holds no stock after something needed it back.
	haltLength = time.Second
	// bootLinger is how long the first slot waits for the others, so that one claim serves them all.
	bootLinger = 50 * time.Millisecond
)

// Loop carries out a planner's decisions. Its methods must not call the planner.
type Loop[J any] interface {
	Conditions() Conditions
	// Start gives a job to the slot that has waited longest.
	Start(job J)
	// HasOldReads reports whether a job could start only after a request for its reads.
	HasOldReads(job J, now time.Duration) bool
	// Return adds an unstarted job to the gathered endings.
	Return(job J)
	// Send sends the gathered endings, and an ask with them unless it is empty.
	Send(ask Ask)
	// Ask sends an ask by itself.
	Ask(ask Ask)
	// GiveUp says that the unanswered ask is overdue.
	GiveUp()
	// Claim makes a claim that blocks, for up to this many jobs. [Planner.Claimed] must follow.
	Claim(jobs int)
	// Probe asks a job's shard any question. [Planner.Probed] must follow.
	Probe(job J)
}

// Conditions are what a planner must know of the rest of its loop.
type Conditions struct {
	// IsStopped is set once the loop wants no more jobs.
	IsStopped bool
	// IsAlone is set while a job runs alone or waits to.
	IsAlone bool
	// IsFull is set while so many results are unstored that no job may start.
	IsFull bool
	// IsSending is set while a request of Send or Ask is unanswered, and IsReturning while jobs are on their way back.
	IsSending, IsReturning bool
	// Queued counts the unstarted jobs that have left the stock.
	Queued int
}

// Config describes a loop.
type Config struct {
	// Slots is how many jobs it runs at once, and Limit how many more it may hold.
	Slots, Limit int
	// StartLimit is how long after its arrival a job in stock may still start.
	StartLimit time.Duration
	// MayRenew lets the loop keep its stock for longer than that, while the cluster renews it.
	MayRenew bool
	// Lease is that of its claims.
	Lease time.Duration
}

// Planner is told a loop's events, and [Planner.Advance] acts on them. Times are measured from any fixed start.
type Planner[J any] struct {
	Config
	loop  Loop[J]
	gauge depth.Gauge
	requests
	renewal

	// stock is the unstarted jobs, oldest first, and idle counts the slots that wait for one.
	stock []stocked[J]
	idle  int
	// lapsed has the unstarted jobs that cannot start before the unanswered renewal has come.
	lapsed []stocked[J]
	// isFailing is set from a failure to the next success, and isProbing while a probe is unanswered.
	isFailing, isProbing   bool
	lastStart, haltedUntil time.Duration
	// bootEnd is when the first claim is made.
	bootEnd time.Duration
	// swappedAt is when the loop began to swap old jobs, or Never once a fresh one has come.
	swappedAt time.Duration
}

type stocked[J any] struct {
	job     J
	arrived time.Duration
	// isInRenewal is set if it was in stock when the last renewal was sent.
	isInRenewal bool
}

// New returns the planner of a loop.
func New[J any](loop Loop[J], config Config) *Planner[J] {
	gauge := depth.New(config.Slots, config.Limit, config.StartLimit, config.renewLimit())
	return &Planner[J]{Config: config, loop: loop, gauge: gauge, requests: requests{silentSince: Never}, bootEnd: Never, swappedAt: Never}
}

// Stock is how many unstarted jobs there are.
func (p *Planner[J]) Stock() int { return len(p.stock) + len(p.lapsed) }

// Mean is the mean length of recent jobs.
func (p *Planner[J]) Mean() time.Duration { return p.gauge.Mean() }

// Succeeded notes a job's length, and its size with its results.
func (p *Planner[J]) Succeeded(took time.Duration, bytes int) {
	p.isFailing = false
	p.gauge.Job(took, bytes)
}

// Failed stops the loop from claiming ahead until a job succeeds.
func (p *Planner[J]) Failed() { p.isFailing = true }

// IsFailing reports whether the last job to end has failed.
func (p *Planner[J]) IsFailing() bool { return p.isFailing }

// Halt hands the stock back, and takes no more for a while. Idle slots still get jobs.
func (p *Planner[J]) Halt(now time.Duration) { p.haltedUntil = now + haltLength }

func (p *Planner[J]) isHalted(c *Conditions, now time.Duration) bool {
	return now < p.haltedUntil || c.IsStopped || c.IsAlone
}

// Next returns the job that Take would remove, if one may start now.
func (p *Planner[J]) Next(now time.Duration) (job J, ok bool) {
	if c := p.loop.Conditions(); len(p.stock) == 0 || c.IsFull || p.isUnfit(&c, now) || p.lapses(p.stock[0], now) {
		return job, false
	}
	return p.stock[0].job, true
}

// Take removes the job that Next has returned, for a slot to start.
func (p *Planner[J]) Take(now time.Duration) J {
	p.lastStart = now
	return p.pop()
}

func (p *Planner[J]) pop() J {
	job := p.stock[0].job
	p.stock[0], p.stock = stocked[J]{}, p.stock[1:]
	return job
}

// Wait counts a slot as idle until it is given a job.
func (p *Planner[J]) Wait(now time.Duration) {
	if p.idle++; p.idle == p.Slots {
		p.bootEnd = now
	} else if p.bootEnd == Never {
		p.bootEnd = now + bootLinger
	}
}

// SkipBoot is for a loop whose slots never wait here, since they claim their own jobs.
func (p *Planner[J]) SkipBoot() { p.bootEnd = 0 }

// Dismiss forgets the idle slots of a loop that has stopped.
func (p *Planner[J]) Dismiss() { p.idle = 0 }

// Receive takes in a job, whose age counts from arrived. Unless it is swapped, an idle slot gets it however old it is, and must then check its claim.
func (p *Planner[J]) Receive(job J, arrived, now time.Duration) {
	if p.swaps(arrived, now) {
		p.Return(job, now)
		return
	}
	p.stock = append(p.stock, stocked[J]{job: job, arrived: arrived})
	if c := p.loop.Conditions(); p.idle > 0 && len(p.stock) == 1 && !c.IsFull && !c.IsStopped {
		p.idle--
		p.loop.Start(p.Take(now))
	}
}

// swaps reports whether a job should go back for a fresh one. Those that were asked for on an earlier connection are old when they
// come, and checking their claims and reads would take two requests each, just when a whole site or server's machines do the same.
// Scarce jobs are kept, lest they go from one idle machine to the next. So are replacements, or a bad link would let none start.
func (p *Planner[J]) swaps(arrived, now time.Duration) bool {
	if now-arrived < p.StartLimit {
		p.swappedAt = Never
		return false
	}
	if p.Slots == 1 || !p.hasPlenty || arrived >= p.swappedAt {
		return false
	}
	p.swappedAt = min(p.swappedAt, now)
	return true
}

// Advance does what is due, and returns when something next will be.
func (p *Planner[J]) Advance(now time.Duration) (due time.Duration) {
	if now < p.bootEnd {
		return p.bootEnd
	}
	c := p.loop.Conditions()
	p.watchAsk(now)
	if p.isHalted(&c, now) || p.claiming > 0 { // Its finishes then wait no longer than those of any other loop.
		p.gauge.SetRenewed(false)
	}
	lapsedUntil := p.watchLapsed(&c, now)
	if len(p.stock) > 0 && p.isUnfit(&c, now) {
		p.returnUntil(Never, now)
	}
	for ; p.idle > 0 && len(p.stock) > 0 && !c.IsFull; p.idle-- {
		p.loop.Start(p.Take(now))
	}
	due = p.watchStock(now)
	return min(due, lapsedUntil, p.request(&c, now), p.watchAsk(now), p.renewalTime())
}

// isUnfit reports whether the stock must go back. Only jobs that came too late can take it past its limit.
func (p *Planner[J]) isUnfit(c *Conditions, now time.Duration) bool {
	return p.isHalted(c, now) || now-p.stock[0].arrived >= p.StartLimit || p.Stock() > p.Limit+p.idle
}

// returnUntil hands back the jobs that had arrived by a time.
func (p *Planner[J]) returnUntil(arrived, now time.Duration) {
	for len(p.stock) > 0 && p.stock[0].arrived <= arrived {
		p.Return(p.pop(), now)
	}
}

// Return hands back a job that was never started.
func (p *Planner[J]) Return(job J, now time.Duration) {
	p.loop.Return(job)
	p.Gather(now)
	p.hasReturns = true
}

// watchStock hands back the jobs that have waited too long, and returns when to look again. It keeps them while their
// shard is silent. During an election a returned job would help nobody, and this worker would lose the jobs that carry it through.
func (p *Planner[J]) watchStock(now time.Duration) time.Duration {
	if len(p.stock) == 0 {
		return Never
	}
	oldest, hold := p.stock[0], p.gauge.Hold()
	switch {
	case now < oldest.arrived+hold:
		return oldest.arrived + min(hold, p.StartLimit)
	case p.Slots > 1 && p.ask.Jobs == 0: // one request swaps them for fresh ones
		p.returnUntil(now-hold, now)
		return p.watchStock(now)
	case p.Slots == 1 && !p.isProbing:
		p.isProbing = true
		p.loop.Probe(oldest.job)
	}
	return oldest.arrived + p.StartLimit
}

// Probed notes that a probe has been answered.
func (p *Planner[J]) Probed(now time.Duration) {
	p.isProbing = false
	if len(p.stock) > 0 && now >= p.stock[0].arrived+p.gauge.Hold() {
		p.returnUntil(Never, now)
	}
}
