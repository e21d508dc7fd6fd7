package leases

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A worker that reconnects has several connections for a while, and each gateway can speak only of its own. Only the end
// of the latest one says that the worker is gone. A client numbers its connections, since the shard may hear of them in
// any order. Without numbers, the claim lasts as long as any connection would keep it. The latest is logged, since its
// gateway may be dead when the next leader needs to know.
//
// A report of a move or an end is answered only once the log has it, so the gateway never has to repeat it.
// models/leases.pml checks all of this.

const never = time.Duration(math.MaxInt64)

// isKept reports whether a live gateway has a connection of the claim's worker.
func (t *timer) isKept() bool { return t.leaseEnd() == never }

// leaseEnd is when the lease runs out unless something changes.
func (t *timer) leaseEnd() time.Duration {
	end := t.deadline
	for _, a := range t.attachments {
		end = max(end, t.keptUntil(a))
	}
	return end
}

func (t *timer) keptUntil(a attachment) time.Duration {
	if r := a.reporter; r.isSilent {
		return r.heardAt + r.excused + limits.LostGatewayLeases*t.lease()
	}
	return never
}

func (t *timer) findAttachment(connection uint64) int {
	return slices.IndexFunc(t.attachments, func(a attachment) bool { return a.connection == connection })
}

// reportAnswer is the Note of a Report, and of the Assign that it becomes.
type reportAnswer struct {
	token uint64
	ended []uint64
}

func (l *Leader) serveReport(c *kernel.Call, report *command.Report) {
	r := l.hearReporter(c, report.Token)
	if r == nil {
		return
	}
	answer := &reportAnswer{token: r.token}
	c.Note = answer
	if report.Serial < r.serial { // The network has repeated it.
		l.answerReport(c)
		return
	}
	r.serial = report.Serial
	var assign command.Assign
	var used command.Elapse
	isLogged := false
	for i := range report.Holdings {
		h, last := &report.Holdings[i], (*keeper)(nil)
		for _, secret := range h.Claims {
			switch claim := l.Machine.Claim(secret); {
			case claim == nil:
			case l.keep(claim, r, h, &last, &assign):
				isLogged = isLogged || last.hasMoved
				continue
			case h.State != command.ConnectionOpen && l.keepers.hasLeft(claim, h):
				isLogged = true // The move must be in the log before this gateway forgets the claim.
				continue
			}
			t := l.attachedTimer(secret)
			if t == nil {
				answer.ended = append(answer.ended, h.Connection, secret)
				continue
			}
			before := t.standing
			if h.State == command.ConnectionOpen {
				l.noteOpen(t, r, h)
			} else {
				l.noteClosed(t, c.Ticket.Caller(), h)
			}
			if t.standing != before {
				assign.Add(t.standing, secret)
			}
			if h.State != command.ConnectionOpen || t.noted.LeaseLeft > 0 {
				l.noteUsage(t, &used)
			}
			isLogged = isLogged || t.standing != before || h.State != command.ConnectionOpen || h.Source != command.ClaimKnown
		}
	}
	if l.logUsages(&used); isLogged {
		c.Become(&assign)
		l.Propose(c)
	} else {
		l.Confirm(c)
	}
}

func (l *Leader) answerReport(c *kernel.Call) {
	answer := c.Note.(*reportAnswer)
	answerGateway(c, answer.token, answer.ended)
}

func (l *Leader) assignApplied(c *kernel.Call, outcome command.Outcome) {
	if c.Note != nil {
		l.answerReport(c)
	} else {
		l.leaseCommandApplied(c, outcome)
	}
}

func (l *Leader) noteOpen(t *timer, r *reporter, h *command.Holding) {
	key, latest := h.Key(t.claim.Client()), t.standing.Latest
	if !t.running {
		l.restartTimer(t, l.Now())
	}
	if t.findAttachment(h.Connection) >= 0 || latest.Follows(key) {
		return
	}
	switch isFirst := latest == command.FirstConnection; {
	case key == latest, isFirst && h.Source == command.ClaimKnown:
	case key.Follows(latest), isFirst && h.Source == command.ClaimRetried:
		t.detachAll()
		t.standing.Latest, t.followedAt = key, l.Now()
	case latest.HasEnded():
		t.standing.Latest = key
	default:
		if latest != command.SeveralConnections && !t.hasHeardOfLatest() {
			t.unheardUntil = t.deadline
		}
		t.standing.Latest = command.SeveralConnections
		l.lookAgainBy(t, l.Now()+t.lease())
	}
	t.attach(r, h.Connection, key)
	t.orphaned = false
	l.stopSparing(t)
}

// hasHeardOfLatest reports whether the latest connection has been reported as open to this leader.
func (t *timer) hasHeardOfLatest() bool {
	return slices.ContainsFunc(t.attachments, func(a attachment) bool {
		return a.key == t.standing.Latest || t.standing.Latest == command.FirstConnection
	})
}

func (l *Leader) noteClosed(t *timer, gateway topology.NodeID, h *command.Holding) {
	if !t.running {
		l.restartTimer(t, l.Now())
	}
	key, latest := h.Key(t.claim.Client()), t.standing.Latest
	if i := t.findAttachment(h.Connection); i >= 0 {
		t.detach(i)
	}
	t.holders = slices.DeleteFunc(t.holders, func(other holder) bool { return other.gateway == gateway || other.last < t.followedAt })
	if latest.Follows(key) {
		return
	}

	// A worker that was sent away is not dead. It may be long in finding a node that reaches this shard.
	mayBeLatest := latest == key || latest == command.SeveralConnections || latest == command.FirstConnection && h.Source != command.ClaimListed
	deadline, isSentAway := l.Now()+t.lease(), h.State == command.ConnectionSentAway
	if isSentAway && (mayBeLatest || h.Source != command.ClaimKnown) {
		deadline = l.Now() + limits.LostGatewayLeases*t.lease()
		if latest == command.SeveralConnections {
			t.unheardUntil = deadline
		}
	}
	for _, other := range t.holders {
		deadline = max(deadline, other.last+limits.LostGatewayLeases*t.lease())
	}
	if mayBeLatest {
		if l.stopSparing(t); h.State != command.ConnectionLost {
			t.standing.SparedUntil = command.NotSpared
		}
		if !isSentAway {
			t.passOnLatest(l.Now())
		}
	}
	if mayBeLatest || t.hasHeardOfLatest() || deadline > t.deadline {
		l.setDeadline(t, max(deadline, t.unheardUntil))
	}
	l.lookAgainBy(t, l.nextCheck)
}

// HasLostWorker reports whether a claim's last connection has ended, and its worker has had time to make another.
func (l *Leader) HasLostWorker(secret uint64) bool {
	const reconnectsWithin = time.Second
	t := l.timers[secret]
	return t != nil && t.orphaned && len(t.attachments) == 0 && t.deadline-t.lease()+reconnectsWithin <= l.Now()
}

// passOnLatest follows the end of a connection that may have been the latest.
func (t *timer) passOnLatest(now time.Duration) {
	switch {
	case t.narrow(now):
	case len(t.holders) > 0: // They have no ID, so the next end counts.
		t.standing.Latest = command.FirstConnection
	default:
		t.standing.Latest, t.orphaned = t.standing.Latest.Ended(), true
	}
}

// narrow reports whether the worker may still have a connection. If it can have only one, that becomes the latest.
func (t *timer) narrow(now time.Duration) (mayBeConnected bool) {
	count, key := 0, command.SeveralConnections
	for _, a := range t.attachments {
		if t.keptUntil(a) > now {
			count, key = count+1, a.key
		}
	}
	if count == 1 && now >= t.unheardUntil {
		t.standing.Latest = key
	}
	return count > 0 || now < t.unheardUntil
}

// reviewStanding brings up to date what the passing of time, or a gateway's return, has changed.
func (l *Leader) reviewStanding(t *timer) {
	if t.standing.Latest == command.SeveralConnections {
		t.narrow(l.Now())
	}
	if t.isKept() && !t.standing.Latest.HasEnded() {
		l.stopSparing(t)
	}
}
