package leases

import (
	"container/heap"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A claim's time starts at the first check after it was made. Most claims of a fast campaign have
// ended by the second, so only those that last until then, or that a call names, get a timer. One that lasts
// while its worker is connected has longer, by when it usually has a keeper instead (keepers.go).
//
// A million claims may need a timer, a note or an expiry at once. So a check does a little of that work, and the
// rest goes on in steps, which wait while the log is behind. That makes claims end late, and never early.

const leaseCheckEvery = 200 * time.Millisecond

// A leader's pause that is longer than leastPause uses up neither leases nor maximum ages.
const leastPause = limits.MinLease / 2

// youngFor ends just before the use of an unreported claim's lease would first be logged.
const youngFor = limits.MinLease - leaseCheckEvery

// The budget that starting or looking at a timer uses up, and that which an expiry adds.
const timerCost, expiryCost = 8, 24

// leaseCommandsAhead is how many of the leader's own commands about leases may be unapplied before the work on timers waits for them.
const leaseCommandsAhead = 8

// Leader is a term's timers of claims.
type Leader struct {
	*kernel.Term
	needs Needs

	// untimed need timers one check after their time has started, and young once that is youngFor ago. The oldest are first.
	untimed, young []startedSecrets
	keepers        keepers
	// inherited is over the claims that the leader found. It is nil once it has ended.
	inherited *machine.ClaimWalk
	// unapplied counts the leader's own commands about leases, and isQueued says that a step will go on with the timers.
	unapplied int
	isQueued  bool
	// timers are listed by the secrets of their claims.
	timers map[uint64]*timer
	queue  timerQueue
	// reporters are in the order of their first calls.
	reporters []*reporter
	// retrying has the time at which a heartbeat last named each client.
	retrying map[uint64]time.Duration
	sparing  sparing

	lastCheck, nextCheck time.Duration
	// stalled is for how long checks have been put off, because the log stands still.
	stalled time.Duration
	// Only claims whose time was over at the horizon may end. It is the last check, unless a round of pauses is behind.
	horizon time.Duration
	round   pauseRound
	// searching are Settles that have had to wait for a search. Some may have been logged since.
	searching []*kernel.Call
}

// secrets are those of the claims that one command made.
type secrets struct{ first, count uint64 }

type startedSecrets struct {
	secrets
	at time.Duration
}

// timer is the leader's view of when a claim ends.
type timer struct {
	claim *machine.Claim
	// deadline is when the lease ends if no attachment keeps it longer.
	started, renewedAt, deadline time.Duration
	// graceUntil is the earliest end of a claim whose time began under an earlier leader.
	graceUntil time.Duration
	// due is when the timer is next looked at. It is never after the claim's end.
	due time.Duration
	// place is the timer's index in the queue, which it leaves when its expiry is proposed.
	place int
	// A timer that is not running starts again at the next check.
	running, orphaned, expiring bool
	// attachments and standing are explained in connections.go, and holders in holders.go.
	attachments []attachment
	standing    command.Standing
	holders     []holder
	// followedAt is when the worker was last known to have left its earlier connections. Up to unheardUntil,
	// it may have one that has not been reported to this leader.
	followedAt, unheardUntil time.Duration
	// spared is nil unless the claim has outlasted its lease; see sparing.go.
	spared *spared
	// noted is the latest usage that was proposed, and everNoted is set once any had a LeaseLeft.
	// The deadline is inherited while it is the one that an earlier leader left.
	noted                command.Usage
	everNoted, inherited bool
}

// timerQueue is a heap, with the timer that is due first on top.
type timerQueue []*timer

func (q timerQueue) Len() int           { return len(q) }
func (q timerQueue) Less(i, j int) bool { return q[i].due < q[j].due }

func (q timerQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i, j
}

func (q *timerQueue) Push(t any) {
	t.(*timer).place, *q = len(*q), append(*q, t.(*timer))
}

func (q *timerQueue) Pop() any {
	last := len(*q) - 1
	t := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return t
}

// Start times the claims that a new leader finds.
func (l *Leader) Start() {
	l.lastCheck, l.horizon, l.nextCheck = -1, -1, l.Now()
	l.keepers = keepers{byMark: map[uint64]*keeper{}, timed: l.Machine.NewMark()}
	l.sparing.zeroAt = l.Now() - time.Duration(l.Machine.SpareClock())*spareStep
	l.inherited = l.Machine.WalkClaims(anyBag, func(claim *machine.Claim) {
		if claim.Usage() != (command.Usage{}) {
			l.timerOf(claim.Secret())
		} else {
			l.noteFresh(secrets{claim.Secret(), 1}, claim.Lease())
		}
	})
	budget := l.BeginSearch()
	l.findInherited(&budget)
	l.EndSearch(&budget)
	l.queueLeaseWork()
}

func anyBag(store.BagKey) bool { return true }

func (l *Leader) findInherited(budget *int) { stepClaimWalk(&l.inherited, budget) }

// stepClaimWalk goes on with a walk that starts timers, if there is one, and clears it at its end.
func stepClaimWalk(walk **machine.ClaimWalk, budget *int) {
	if *walk != nil {
		allowed := max(*budget/timerCost, 1)
		left := allowed
		if (*walk).Step(&left) {
			*walk = nil
		}
		*budget -= (allowed - left) * timerCost
	}
}

// TrackClaims follows the claims that an applied call has made.
func (l *Leader) TrackClaims(c *kernel.Call, outcome *command.Outcome, others []command.Outcome) {
	switch logged := c.Command.(type) {
	case *command.Take:
		if logged.Lease != nil {
			l.noteFresh(secrets{outcome.Secret, outcome.Count}, *logged.Lease)
		}
	case *command.ClaimCopy:
		l.noteFresh(secrets{outcome.Secret, outcome.Count}, logged.Lease)
	case *command.Settle:
		l.noteFresh(secrets{outcome.Secret, outcome.Count}, logged.Lease)
		for i := range others {
			l.noteFresh(secrets{others[i].Secret, others[i].Count}, logged.Lease)
		}
	}
}

// needsNoTimerYet is true of the terms on which a claim lasts while its worker is connected.
func needsNoTimerYet(lease wire.Lease) bool { return !lease.Detached && lease.MaxAgeMillis == 0 }

func (l *Leader) noteFresh(made secrets, lease wire.Lease) {
	list, at := &l.untimed, max(l.nextCheck, l.Now())
	if needsNoTimerYet(lease) {
		list = &l.young
	}
	if last := len(*list) - 1; made.count > 0 && (last < 0 || (*list)[last].at != at || !(*list)[last].join(made)) {
		*list = append(*list, startedSecrets{made, at})
	}
}

// join reports whether more are just before or after s, and then adds them.
func (s *secrets) join(more secrets) bool {
	if more.first+more.count == s.first {
		s.first = more.first
	} else if s.first+s.count != more.first {
		return false
	}
	s.count += more.count
	return true
}

// dropTimer is for a claim that has ended. It may have no timer. A space may go with a million
// claims, which is too many for one turn, so their timers stay until they are due.
func (l *Leader) dropTimer(secret uint64) {
	if t := l.timers[secret]; t != nil && (t.expiring || !l.isOfDroppedSpace(t)) {
		l.removeTimer(t)
	}
}

func (l *Leader) isOfDroppedSpace(t *timer) bool {
	return l.Machine.Dropped(t.claim.Bag().Space())
}

func (l *Leader) removeTimer(t *timer) {
	t.detachAll()
	l.sparing.remove(t)
	delete(l.timers, t.claim.Secret())
	if !t.expiring {
		heap.Remove(&l.queue, t.place)
	}
}

// timerOf returns the timer of a claim in force, or nil. A new one is not running, unless an earlier leader has logged the claim's usage.
func (l *Leader) timerOf(secret uint64) *timer {
	if t := l.timers[secret]; t != nil && !l.isOfDroppedSpace(t) {
		return t
	}
	claim := l.Machine.Claim(secret)
	if claim == nil {
		return nil
	}
	t := &timer{claim: claim, due: l.nextCheck, standing: claim.Standing(), orphaned: claim.Standing().Latest.HasEnded()}
	l.timers[secret] = t
	heap.Push(&l.queue, t)
	l.takeOverFromKeeper(t)
	if usage := claim.Usage(); usage != (command.Usage{}) {
		l.resumeTimer(t, usage)
	}
	if t.standing.Latest == command.SeveralConnections {
		if !t.running {
			l.restartTimer(t, l.Now())
		}
		t.unheardUntil = t.deadline
	}
	return t
}

func (t *timer) lease() time.Duration {
	if millis := t.claim.Lease().Millis; millis != 0 {
		return time.Duration(millis) * time.Millisecond
	}
	return limits.DefaultLease
}

// tooOldAt is when the claim reaches its maximum age, if it has one.
func (t *timer) tooOldAt() (at time.Duration, ok bool) {
	return t.started + t.maxAge(), t.maxAge() > 0 && (t.spared == nil || !t.claim.Lease().Backstop)
}

func (t *timer) end() time.Duration {
	end := t.leaseEnd()
	if t.spared != nil {
		end = max(end, t.spared.until)
	}
	if at, ok := t.tooOldAt(); ok {
		end = min(end, at)
	}
	return max(end, t.graceUntil)
}

// restartTimer gives a claim its whole time from a moment on. A connected worker's gateway
// says when the worker is gone, so silence means that the gateway is.
func (l *Leader) restartTimer(t *timer, from time.Duration) {
	lease := t.lease()
	if !t.claim.Lease().Detached && !t.orphaned {
		lease *= limits.LostGatewayLeases
	}
	if !t.running {
		t.running, t.started = true, from
	}
	t.renewedAt = from
	l.setDeadline(t, from+lease)
}

func (l *Leader) setDeadline(t *timer, deadline time.Duration) {
	t.deadline, t.inherited = deadline, false
	l.lookAgainBy(t, t.end())
	if t.noted.LeaseLeft > 0 || t.orphaned {
		l.lookAgainBy(t, l.nextCheck)
	}
}

// lookAgainBy leaves a timer where it is if it is due sooner, so that a renewal costs no reordering.
func (l *Leader) lookAgainBy(t *timer, at time.Duration) {
	if at < t.due && !t.expiring {
		t.due = at
		heap.Fix(&l.queue, t.place)
	}
}

// RestartAges is for a Settle whose effects have found no room. Its jobs have ended, so the time until its retry is not theirs.
func (l *Leader) RestartAges(settle *command.Settle) {
	for _, secret := range settle.Claims {
		if claim := l.Machine.Claim(secret); claim != nil && claim.Lease().MaxAgeMillis > 0 {
			l.timerOf(secret).started = l.Now()
		}
	}
}

// serveRenew restarts the timer before it answers, so that an expiry cannot follow a renewal that
// succeeded. A later leader restarts the timer too, unless its use has been logged, so most renewals need no entry.
func (l *Leader) serveRenew(c *kernel.Call, renew *command.Renew) {
	t := l.timerOf(renew.Claim)
	if t == nil {
		l.Propose(c)
		return
	}
	l.restartTimer(t, l.Now())
	t.noted.LeaseLeft = 0
	if t.expiring || t.everNoted || renew.Alone || c.IsNamed() {
		l.Propose(c)
	} else {
		l.Confirm(c)
	}
}

func (l *Leader) answerRenew(c *kernel.Call, renew *command.Renew) {
	if l.Machine.ClaimIn(c.Space, renew.Claim) == nil {
		c.Answer(command.ClaimLost())
	} else {
		l.answerWithAge(c, command.Outcome{Status: command.Done})
	}
}

// answerWithAge tells a renewal how many milliseconds its claim has until its maximum age.
// The worker's clock cannot tell, since a claim does not age while its shard stands still.
func (l *Leader) answerWithAge(c *kernel.Call, outcome command.Outcome) {
	if t := l.timers[c.Command.(*command.Renew).Claim]; outcome.Status == command.Done && t != nil && t.running && t.maxAge() > 0 {
		now := l.Now()
		age := now - t.started
		if late := now - l.nextCheck + l.stalled; late > leastPause || l.stalled > 0 { // The next check takes this pause off.
			age -= late
		}
		outcome.Count = uint64(max((t.maxAge() - max(age, 0)).Milliseconds(), 1))
	}
	c.Answer(outcome)
}

func (l *Leader) checkLeases() {
	now := l.Now()
	// Renewals and reports wait behind a log that stands still, so that counts as a pause.
	late := now - l.nextCheck + l.stalled
	if l.needs.LogStandstill() > leastPause {
		l.stalled, l.nextCheck = late+leaseCheckEvery, now+leaseCheckEvery
		return
	}
	budget := l.BeginSearch()
	defer l.EndSearch(&budget)
	// After a pause of its own, the leader cannot know who tried to renew meanwhile.
	var paused time.Duration
	if late > leastPause || l.stalled > 0 {
		paused, l.stalled = late, 0
		for _, t := range l.queue {
			t.deadline += min(late, max(now-t.renewedAt, 0))
			t.started += min(late, max(now-t.started, 0))
		}
		for _, list := range [...][]startedSecrets{l.untimed, l.young} {
			for i := range list {
				list[i].at = min(list[i].at+late, now)
			}
		}
	}
	l.checkReporters(now, paused)
	l.lastCheck, l.nextCheck = now, now+leaseCheckEvery
	l.advanceHorizon()
	l.startTimers(&budget)
	l.timeClaimsOfSilent(&budget)
	l.expireClaims(&budget)
	l.pauseLeasesOfFinishes(&budget)
	l.sparing.beginSweep()
	l.queueLeaseWork()
}

// queueLeaseWork has what the last check left over done in steps.
func (l *Leader) queueLeaseWork() {
	if l.isQueued || l.inherited == nil && l.keepers.walk == nil && !l.keepers.isWalkDue && l.overdue() == nil &&
		!l.round.isUnderWay() && !l.mayLookAtTimer() && !l.hasUnwoken() && l.sparing.unswept == 0 {
		return
	}
	l.isQueued = true
	l.QueueSearch(func() {
		// Each kind gets a part, so that no flood of new claims keeps old ones from ending.
		for _, work := range [...]func(*int){l.findInherited, l.startTimers, l.timeClaimsOfSilent, l.wakeTimers, l.sweepSpared, l.expireClaims, l.continuePauses} {
			budget := kernel.StepBudget
			work(&budget)
			l.Spend(kernel.StepBudget - budget)
		}
		l.isQueued = false
		l.queueLeaseWork()
	})
}

func (l *Leader) mayLookAtTimer() bool {
	return len(l.queue) > 0 && l.queue[0].due <= l.horizon && l.unapplied < leaseCommandsAhead
}

func (l *Leader) proposeForLeases(c command.Command) {
	l.unapplied++
	l.ProposeOwn(c)
}

func (l *Leader) leaseCommandApplied(*kernel.Call, command.Outcome) {
	l.unapplied--
	l.queueLeaseWork()
}

// overdue returns a list whose first claims need timers, or nil.
func (l *Leader) overdue() *[]startedSecrets {
	switch {
	case len(l.untimed) > 0 && l.untimed[0].at+leaseCheckEvery <= l.lastCheck:
		return &l.untimed
	case len(l.young) > 0 && l.young[0].at+youngFor <= l.lastCheck:
		return &l.young
	default:
		return nil
	}
}

// startTimers times the claims that have lasted long enough, unless they have keepers.
func (l *Leader) startTimers(budget *int) {
	for list := l.overdue(); list != nil && *budget > 0; list = l.overdue() {
		made := &(*list)[0]
		count := min(made.count, uint64(*budget/timerCost+1))
		*budget--
		for claim := range l.Machine.ClaimsFrom(made.first, count) {
			if *budget--; !l.keepers.knows(claim) {
				*budget -= timerCost - 1
				l.restartTimer(l.timerOf(claim.Secret()), made.at)
			}
		}
		if made.first, made.count = made.first+count, made.count-count; made.count == 0 {
			*list = (*list)[1:]
		}
	}
}

// expireClaims ends only claims whose time was over at the horizon, since only a check allows for a pause of the leader.
func (l *Leader) expireClaims(budget *int) {
	var charged, orphans []uint64
	var used command.Elapse
	var assign command.Assign
	queue, now := &l.queue, l.Now()
	for *budget > 0 && l.mayLookAtTimer() {
		t := (*queue)[0]
		*budget -= timerCost
		if l.isOfDroppedSpace(t) {
			l.removeTimer(t)
			continue
		}
		if !t.running {
			l.restartTimer(t, now)
		}
		l.awaitRetry(t)
		before := t.standing
		l.reviewStanding(t)
		if l.spareIfDue(t); t.end() > l.horizon {
			if t.standing != before {
				assign.Add(t.standing, t.claim.Secret())
			}
			l.noteUsage(t, &used)
			t.due = min(t.end(), t.nextNote(now))
			heap.Fix(queue, t.place)
			continue
		}
		t.expiring, *budget = true, *budget-expiryCost-len(t.claim.Tuple)/kernel.BytesPerCost
		for range l.Machine.ValuesOf(t.claim) { // Their pieces are deleted with the claim.
			*budget -= kernel.LookUpCost
		}
		heap.Remove(queue, t.place)
		// A backstop is reached only by a worker that was frozen, which is no more the job's fault than a death is.
		if at, ok := t.tooOldAt(); !ok || l.horizon < at || t.spared != nil || t.claim.Lease().Backstop {
			orphans = append(orphans, t.claim.Secret())
		} else {
			charged = append(charged, t.claim.Secret())
		}
	}
	l.logUsages(&used)
	l.logAssign(&assign)
	slices.Sort(charged)
	slices.Sort(orphans)
	l.needs.CountExpired(uint64(len(charged) + len(orphans)))
	for secrets := range slices.Chunk(charged, kernel.ClaimsPerCommand) {
		l.proposeForLeases(&command.Expire{Charged: secrets})
	}
	for secrets := range slices.Chunk(orphans, kernel.ClaimsPerCommand) {
		l.proposeForLeases(&command.Expire{Orphans: secrets})
	}
}
