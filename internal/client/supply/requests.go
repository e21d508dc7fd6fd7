package supply

import (
	"time"

	"github.com/shardline/shardline/internal/client/depth"
	"github.com/shardline/shardline/internal/protocol/limits"
)

const (
	// leastAskLinger is how long endings may always wait for the reply that lets them travel with the next ask.
	leastAskLinger = 40 * time.Millisecond
	// stopLinger is how long a stopped loop gathers, so that all its jobs go back in one request.
	stopLinger = 100 * time.Millisecond
	// stayLengths is for how many job lengths a loop of several slots stays on a shard that gives it jobs.
	stayLengths = 20
)

// Ask is a request for jobs that does not block. It goes to the shard on which the loop last found some.
type Ask struct {
	// Jobs is how many it is for, of which Needed are for idle slots.
	Jobs, Needed int
	// Renews is set if it also renews the stock. It may then be for no jobs.
	Renews bool
	// Linger is how long the node may keep the request, to run it with others.
	Linger          time.Duration
	number, recalls uint64
}

// IsEmpty reports whether it asks for nothing.
func (a Ask) IsEmpty() bool { return a.Jobs == 0 && !a.Renews }

// IsAhead reports whether the cluster should grant jobs only while it has plenty.
func (a Ask) IsAhead() bool { return a.Jobs > a.Needed }

// requests is what a planner knows of those that are unsent or unanswered.
type requests struct {
	// gathered counts the endings that are not yet sent, of which the first came at gatheredAt. None may wait beyond sendBy.
	gathered           int
	gatheredAt, sendBy time.Duration
	// isUrgent is set if those must be sent at once, and hasReturns if they hand jobs back.
	isUrgent, hasReturns bool

	// ask is the unanswered one, unless it is for no jobs. overdue counts those that have been given up.
	ask                Ask
	askedAt, repliedAt time.Duration
	asks               uint64
	overdue            int
	// silentSince is when the first request since the last reply was sent, or Never.
	silentSince time.Duration
	// claiming counts the jobs that the blocking claims are for. The last was made at claimedAt.
	claiming  int
	claimedAt time.Duration

	// hasShard is set while the loop knows where to ask, which it last chose at movedAt.
	hasShard bool
	movedAt  time.Duration
	// mustClaim is set once an ask has left slots idle. isDry lasts until idle slots get their jobs without a wait.
	mustClaim, isDry bool
	// mustAskAgain is set once an ask for jobs ahead has left slots idle. The shard may still have jobs for those.
	mustAskAgain bool
	// hasPlenty is set if the last ask for jobs ahead got them all.
	hasPlenty bool
}

// Gather notes that the loop has another ending to send.
func (r *requests) Gather(now time.Duration) {
	if r.gathered++; r.gathered == 1 {
		r.gatheredAt, r.sendBy = now, Never
	}
}

// NoteExpiry says that the claim of an ending which has just been gathered is too old at this time. The ending may use half of what is left.
func (r *requests) NoteExpiry(expiry, now time.Duration) {
	r.sendBy = min(r.sendBy, now+(expiry-now)/2)
}

// Hurry makes the gathered endings due.
func (r *requests) Hurry() { r.isUrgent = r.gathered > 0 }

// HasOverdue reports whether an ask that was given up may yet bring jobs.
func (r *requests) HasOverdue() bool { return r.overdue > 0 }

// request sends what is due, and returns when something next will be.
func (p *Planner[J]) request(c *Conditions, now time.Duration) time.Duration {
	p.gauge.SetWindingDown(p.isWindingDown(c))
	amounts := p.gauge.Amounts()
	ask := p.wanted(c, amounts.Depth, now)
	isDue := p.gathered > 0 && now >= p.sendTime(c, amounts) || now >= p.renewalTime()
	claimAt := Never
	switch {
	case ask.Needed > 0 && (p.isWindingDown(c) || !p.asksFor(c, ask)):
		if claimAt = p.claim(ask.Needed, now); isDue {
			p.send(Ask{}, now)
		}
	case !isDue && p.isWindingDown(c):
	case ask.Needed == 0 && !isDue && (ask.Jobs < min(amounts.Batch, limits.BatchClaims) || amounts.InBursts && p.gathered > 0):
	case p.gathered == 0:
		p.askApart(ask, now)
	case p.overdue > 0 || ask.Jobs >= depth.FullBatch && p.gathered >= depth.FullBatch/2:
		// These endings may take long to store, and the next jobs need not wait for that.
		if p.askApart(ask, now); now >= p.sendTime(c, amounts) {
			p.send(Ask{}, now)
		}
	default:
		p.send(ask, now)
	}
	return min(claimAt, p.requestTime(c, amounts, now))
}

func (p *Planner[J]) requestTime(c *Conditions, amounts depth.Amounts, now time.Duration) time.Duration {
	if p.gathered > 0 {
		return p.sendTime(c, amounts)
	}
	if due := p.lastStart + p.gauge.Delay(); due > now && amounts.Depth > 0 {
		return due // when a long job's successor is claimed
	}
	return Never
}

// isWindingDown reports whether the loop's last jobs are ending in a busy cluster. A whole fleet's do so at the full
// rate of the campaign, and a request for each would swamp the servers. So their finishes gather as they did while
// jobs were plenty, but for the very last. Idle slots lose nothing by that, since a claim already waits for them.
func (p *Planner[J]) isWindingDown(c *Conditions) bool {
	return p.claiming > 0 && p.idle < p.Slots && !c.IsStopped && p.gauge.IsQueueing()
}

// wanted returns what the loop would ask for now.
func (p *Planner[J]) wanted(c *Conditions, depth int, now time.Duration) Ask {
	if p.ask.Jobs > 0 || len(p.lapsed) > 0 || c.IsFull || c.IsStopped {
		return Ask{}
	}
	needed, ahead := min(max(p.idle-p.claiming, 0), limits.BatchClaims), 0
	if p.mayAskAhead(c, now) {
		if depth > 0 {
			depth = max(depth, p.gauge.Foreseen(p.Slots-p.idle))
		}
		ahead = max(min(depth, p.Limit-c.Queued-needed)-len(p.stock), 0)
	}
	return Ask{Jobs: min(needed+ahead, limits.BatchClaims), Needed: needed}
}

func (p *Planner[J]) mayAskAhead(c *Conditions, now time.Duration) bool {
	switch {
	case !p.hasShard || p.isDry || p.claiming > 0 || p.isFailing || p.isHalted(c, now) || p.gauge.IsPaused(now) || p.isOutOfOrder(c):
		return false
	case p.idle > 0:
		// A refusal costs idle slots a round trip. Several slots must risk that, since under load one of them is always idle.
		return p.hasPlenty || p.Slots > 1
	default:
		running := now - p.lastStart
		return running >= p.gauge.Delay() && running <= p.gauge.OverdueAfter()
	}
}

// isOutOfOrder reports whether an ask would pass jobs that are on their way back. A lone slot runs its jobs in the order of the bag.
func (p *Planner[J]) isOutOfOrder(c *Conditions) bool {
	return p.Slots == 1 && (p.hasReturns || c.IsReturning)
}

// asksFor reports whether idle slots should get their jobs by an ask, rather than a claim.
func (p *Planner[J]) asksFor(c *Conditions, ask Ask) bool {
	switch {
	case !p.hasShard || p.mustClaim && p.mayClaim(ask.Needed):
		return false
	case ask.IsAhead() || p.mustAskAgain || p.Slots > 1 && !p.isDry && p.claiming == 0 && p.gauge.IsQueueing():
		return true
	default:
		return p.gathered > 0 && p.overdue == 0 && !p.isOutOfOrder(c)
	}
}

// mayClaim allows a further claim only if it is as large as all that are blocked. So a loop has few, and yet one that
// is stuck on a shard which is down does not stop the other slots.
func (p *Planner[J]) mayClaim(jobs int) bool { return jobs >= min(p.claiming, limits.BatchClaims) }

// claim makes the claims that are allowed. It returns when to try again if the last one's answer may still be on its way.
func (p *Planner[J]) claim(jobs int, now time.Duration) time.Duration {
	due := p.claimedAt + p.gauge.Latency()
	if p.overdue > 0 || p.gauge.IsQueueing() {
		due = p.claimedAt + p.gauge.Patience()
	}
	if p.claiming > 0 && now < due {
		return due
	}
	for ; jobs > 0 && p.mayClaim(jobs); jobs = min(p.idle-p.claiming, limits.BatchClaims) {
		p.claiming, p.claimedAt, p.mustClaim = p.claiming+jobs, now, false
		p.loop.Claim(jobs)
	}
	return Never
}

// Claimed notes the end of a claim, which took this long. Its jobs go to Receive.
func (p *Planner[J]) Claimed(asked, granted int, took, now time.Duration) {
	p.claiming -= asked
	if granted > 0 {
		// Jobs that are scarce come one by one, so a full grant of several was only slow.
		hasWaited := asked == 1 && took > 2*max(p.gauge.Lead(), p.gauge.Latency())
		p.hasShard, p.movedAt, p.isDry = true, now, granted < asked || hasWaited
	}
}

// sendTime returns when the gathered endings should be sent, even if the loop wants no jobs.
func (p *Planner[J]) sendTime(c *Conditions, amounts depth.Amounts) time.Duration {
	return min(p.usualSendTime(c, amounts), p.sendBy)
}

func (p *Planner[J]) usualSendTime(c *Conditions, amounts depth.Amounts) time.Duration {
	switch {
	case p.isUrgent || p.gathered >= min(max(amounts.Batch, depth.FullBatch), 2*depth.FullBatch):
		return 0
	case c.IsStopped && (p.hasReturns || c.IsFull):
		return p.gatheredAt + stopLinger
	case c.IsStopped: // its last finish does not wait, since the loop's end hurries it
		return p.gatheredAt + max(stopLinger, p.gauge.Linger())
	case p.hasReturns || c.IsFull:
		return 0
	case p.ask.Jobs > 0 || c.IsSending && (p.Slots > 1 || c.Queued > 0):
		return p.gatheredAt + max(p.gauge.BehindRequest(p.gatheredAt-min(p.silentSince, p.gatheredAt)), leastAskLinger)
	case p.isWindingDown(c):
		return p.gatheredAt + p.gauge.Linger()
	case len(p.stock) == 0 && p.idle > 0, !amounts.InBursts && (p.gathered >= amounts.Batch || len(p.stock) == 0):
		return 0
	case amounts.InBursts: // the jobs that have just come will be over in a moment
		return max(p.gatheredAt, p.repliedAt) + p.gauge.Linger()
	default:
		return p.gatheredAt + p.gauge.Linger()
	}
}

func (p *Planner[J]) send(ask Ask, now time.Duration) {
	if p.gathered > 0 {
		ask = p.expect(ask, now)
		p.gathered, p.isUrgent, p.hasReturns = 0, false, false
		p.loop.Send(ask)
	}
}

func (p *Planner[J]) askApart(ask Ask, now time.Duration) {
	if ask.Jobs > 0 || now >= p.renewalTime() {
		p.loop.Ask(p.expect(ask, now))
	}
}

func (p *Planner[J]) expect(ask Ask, now time.Duration) Ask {
	ask, p.silentSince = p.withRenewal(ask, now), min(p.silentSince, now)
	if !p.isUrgent && (ask.Jobs > 0 || !p.hasReturns) {
		ask.Linger = p.gauge.NodeLinger(ask.Needed > 0, ask.IsAhead() || len(p.stock) > 0 || p.gauge.IsWindingDown())
	}
	if ask.Jobs > 0 {
		p.asks++
		ask.number = p.asks
		p.ask, p.askedAt, p.mustAskAgain = ask, now, false
	}
	return ask
}

// watchAsk gives up on jobs that are overdue, and returns when to look again. An ask waits while its shard is down,
// or the shard of a result that travels with it. Other shards may have jobs, and a claim will find them.
func (p *Planner[J]) watchAsk(now time.Duration) time.Duration {
	if p.ask.Jobs == 0 {
		return Never
	}
	if due := p.askedAt + p.gauge.Patience(); now < due {
		return due
	}
	p.ask, p.hasShard = Ask{}, false
	p.overdue++
	p.loop.GiveUp()
	return Never
}

// Reply is the answer to a request of Send or Ask.
type Reply struct {
	Ask Ask
	// Granted counts its jobs, which go to Receive.
	Granted int
	// IsDiverted is set if the node may not have looked for jobs, because it wants the loop on another shard.
	IsDiverted bool
	// IsRenewed is set if the node has renewed the stock. [Planner.Renew] must then follow.
	IsRenewed bool
	// LeadsBack is set if its hint names the shard that the loop has left last.
	LeadsBack bool
	// Took is 0 if the request, or one of its endings, was refused.
	Took time.Duration
}

// Follows reports whether the loop should move to the shard that a reply's hint names. Until its running jobs
// have ended, it would then need a request for each shard. After a short visit, most of them are on the shard that it came from.
func (p *Planner[J]) Follows(r Reply, now time.Duration) bool {
	if p.Slots > 1 && r.Granted >= r.Ask.Jobs && !r.LeadsBack && now < p.movedAt+stayLengths*p.gauge.Mean() {
		return false
	}
	p.movedAt = now
	return true
}

// Replied notes a reply.
func (p *Planner[J]) Replied(r Reply, now time.Duration) {
	p.silentSince = Never
	if p.hearRenewal(r); r.Granted > 0 {
		p.repliedAt = now
	}
	switch ask := r.Ask; {
	case ask.Jobs == 0:
	case ask != p.ask:
		p.overdue--
	case !ask.IsAhead():
		p.ask, p.mustClaim, p.isDry = Ask{}, r.Granted < ask.Needed, r.Granted < ask.Needed
	default:
		// A claim would take the loop to any shard, and its finishes would then need a request for each.
		isShort := r.Granted < ask.Needed
		p.ask, p.mustAskAgain = Ask{}, isShort && p.Slots > 1 && !r.IsDiverted
		p.mustClaim, p.isDry = isShort && !p.mustAskAgain, p.isDry || p.mustAskAgain
		if r.Granted > 0 || !r.IsDiverted {
			p.hasPlenty = r.Granted == ask.Jobs
			p.gauge.Grant(ask.Jobs-ask.Needed, max(r.Granted-ask.Needed, 0), now)
		}
	}
	if r.Took > 0 {
		p.gauge.Reply(r.Took, now)
	}
}
