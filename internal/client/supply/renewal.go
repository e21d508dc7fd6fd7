package supply

import (
	"cmp"
	"slices"
	"time"
)

// A loop of several slots whose jobs are long asks its node to renew the stock. A renewed job counts as if it had come with
// that reply, and the node promises to recall it when it is wanted elsewhere. So the loop need not hand it back
// within a second, and can make its requests last longer. See models/recall.pml and journal/workers/renewed-stock.md.

// renewal is what a planner knows of that promise.
type renewal struct {
	// isRenewing is set while a renewal is unanswered. The last was sent at renewalSentAt.
	isRenewing    bool
	renewalSentAt time.Duration
	// recalls counts them, so that one which has overtaken a reply voids its promise.
	recalls uint64
}

// renewLimit is how long after its arrival a job may still be renewed. Its claim cannot have run out by then.
func (c *Config) renewLimit() time.Duration { return max(c.StartLimit, c.Lease/2) }

// lapses reports whether a job should wait for the unanswered renewal. Handing it back or repeating its reads
// would take a request more, just when the cluster is slow to answer one.
func (p *Planner[J]) lapses(s stocked[J], now time.Duration) bool {
	return p.isRenewing && s.isInRenewal && p.gauge.IsRenewed() && (now-s.arrived >= p.StartLimit || p.loop.HasOldReads(s.job, now))
}

// watchLapsed sets such jobs aside, and hands them back once the renewal has failed or is overdue. It returns when to look again.
func (p *Planner[J]) watchLapsed(c *Conditions, now time.Duration) time.Duration {
	for len(p.stock) > 0 && p.lapses(p.stock[0], now) {
		p.lapsed = append(p.lapsed, p.stock[0])
		p.pop()
	}
	if len(p.lapsed) == 0 {
		return Never
	}
	due := p.renewalSentAt + p.gauge.Patience()
	if now < due && p.isRenewing && p.gauge.IsRenewed() && !p.isHalted(c, now) {
		return due
	}
	for _, s := range p.lapsed {
		p.Return(s.job, now)
	}
	p.lapsed = nil
	return Never
}

// renewalTime returns when the stock must be renewed, even if the loop has nothing else to send. A loop
// that has long started no job lets its stock run out.
func (p *Planner[J]) renewalTime() time.Duration {
	due := p.renewalSentAt + p.gauge.RenewAfter()
	if !p.gauge.IsRenewed() || len(p.stock) == 0 || p.isRenewing || p.ask.Jobs > 0 || due > p.lastStart+p.gauge.OverdueAfter() {
		return Never
	}
	return due
}

// withRenewal adds one to an ask for jobs ahead, or to any other once it is due.
func (p *Planner[J]) withRenewal(ask Ask, now time.Duration) Ask {
	if ask.IsAhead() && p.MayRenew && p.gauge.IsWorthRenewing() || now >= p.renewalTime() {
		ask.Renews, ask.recalls = true, p.recalls
		p.isRenewing, p.renewalSentAt = true, now
		for i := range p.stock {
			p.stock[i].isInRenewal = true
		}
	}
	return ask
}

// hearRenewal notes whether a reply has renewed the stock. An ask ahead without a renewal ends the promise too.
func (p *Planner[J]) hearRenewal(r Reply) {
	if r.Ask.Renews {
		p.isRenewing = false
	}
	if r.Ask.Renews || r.Ask.IsAhead() {
		p.gauge.SetRenewed(r.IsRenewed && r.Ask.recalls == p.recalls)
	}
}

// Unstarted returns the jobs in stock, oldest first.
func (p *Planner[J]) Unstarted() []J {
	jobs := make([]J, 0, p.Stock())
	for _, s := range slices.Concat(p.lapsed, p.stock) {
		jobs = append(jobs, s.job)
	}
	return jobs
}

// Renew follows Replied if that reply has renewed the stock. It offers renews each job that is within its limit, and those that it accepts have come anew.
func (p *Planner[J]) Renew(renews func(job J) bool, now time.Duration) {
	isRenewed := func(s stocked[J]) bool {
		return p.gauge.IsRenewed() && now-s.arrived < p.renewLimit() && renews(s.job)
	}
	for i, s := range p.stock {
		if isRenewed(s) {
			p.stock[i].arrived = now
		}
	}
	var revived []stocked[J]
	for _, s := range p.lapsed {
		if isRenewed(s) {
			revived = append(revived, stocked[J]{job: s.job, arrived: now})
		} else {
			p.Return(s.job, now)
		}
	}
	p.stock, p.lapsed = slices.Insert(p.stock, 0, revived...), nil
	slices.SortStableFunc(p.stock, func(a, b stocked[J]) int { return cmp.Compare(a.arrived, b.arrived) })
}

// Recall hands the stock back. The loop's next jobs then come by a claim, which goes to the most urgent ones on any shard.
func (p *Planner[J]) Recall(now time.Duration) {
	p.recalls++
	p.hasShard = false
	p.gauge.SetRenewed(false)
	p.returnUntil(Never, now)
}
