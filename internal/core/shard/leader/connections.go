package leader

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A worker that reconnects has several connections for a while, and each gateway can speak only of its own. The
// claim lasts while any is open, and only the end of the latest one says that the worker is gone. The latest is the
// one that the shard heard of last. That is logged, since its gateway may be dead when the next leader needs to know.
//
// A report of a move or an end is answered only once the log has it, so the gateway never has to repeat it.
// models/leases.pml checks all of this.

const never = time.Duration(math.MaxInt64)

// counts is false if the gateway has not been heard since before a later connection, which has come and gone.
func (t *timer) counts(a attachment) bool { return a.reporter.heardAt >= t.supersededAt }

// isKept reports whether a live gateway has a connection of the claim's worker.
func (t *timer) isKept() bool { return t.leaseEnd() == never }

// awaitsHeartbeat reports whether a gateway's next heartbeat would keep the claim, and wake no timer.
func (t *timer) awaitsHeartbeat() bool {
	return slices.ContainsFunc(t.attachments, func(a attachment) bool { return !t.counts(a) && !a.reporter.isSilent })
}

// leaseEnd is when the lease runs out unless something changes.
func (t *timer) leaseEnd() time.Duration {
	end := t.deadline
	for _, a := range t.attachments {
		switch r := a.reporter; {
		case !t.counts(a):
		case !r.isSilent:
			return never
		default:
			end = max(end, r.heardAt+r.excused+limits.LostGatewayLeases*t.lease())
		}
	}
	return end
}

func (t *timer) findAttachment(connection uint64) int {
	return slices.IndexFunc(t.attachments, func(a attachment) bool { return a.connection == connection })
}

// reportAnswer is what a Report will be answered with.
type reportAnswer struct {
	token uint64
	ended []uint64
}

func (l *leader) serveReport(c *call, report *command.Report) {
	r := l.hearReporter(c, report.Token)
	if r == nil {
		return
	}
	c.report = &reportAnswer{token: r.token}
	if report.Serial < r.serial { // The network has repeated it.
		l.answerReport(c)
		return
	}
	r.serial = report.Serial
	var assign command.Assign
	var used command.Elapse
	isLogged := false
	for i := range report.Holdings {
		h := &report.Holdings[i]
		for _, secret := range h.Claims {
			t := l.attachedTimer(secret)
			if t == nil {
				c.report.ended = append(c.report.ended, h.Connection, secret)
				continue
			}
			latest := t.latest
			if h.State == command.ConnectionOpen {
				l.noteOpen(t, r, h)
			} else {
				l.noteClosed(t, c.ticket.Caller(), h)
			}
			if t.latest != latest {
				assign.Add(t.latest, secret)
			}
			if h.State != command.ConnectionOpen || t.noted.LeaseLeft > 0 {
				l.noteUsage(t, &used)
			}
			isLogged = isLogged || t.latest != latest || h.State != command.ConnectionOpen || h.Source != command.ClaimKnown
		}
	}
	if l.logUsages(&used); isLogged {
		c.become(&assign)
		l.propose(c)
	} else {
		l.confirm(c)
	}
}

func (l *leader) answerReport(c *call) { c.answerGateway(c.report.token, c.report.ended) }

func (l *leader) assignApplied(c *call, _ result) { l.answerReport(c) }

func (l *leader) noteOpen(t *timer, r *reporter, h *command.Holding) {
	if t.findAttachment(h.Connection) >= 0 {
		return
	}
	t.attach(r, h.Connection, l.now())
	if h.Source != command.ClaimKnown || t.latest == command.NoConnection {
		t.latest = h.Connection
	}
	if t.orphaned = false; !t.running {
		l.restartTimer(t, l.now())
	}
}

func (l *leader) noteClosed(t *timer, gateway topology.NodeID, h *command.Holding) {
	if !t.running {
		l.restartTimer(t, l.now())
	}
	isLatest := t.latest == h.Connection || t.latest == command.FirstConnection && h.Source != command.ClaimListed
	i := t.findAttachment(h.Connection)
	if i >= 0 {
		if isLatest {
			t.supersededAt = max(t.supersededAt, t.attachments[i].since)
		}
		t.detach(i)
	}
	w := &t.worker
	w.holders = slices.DeleteFunc(w.holders, func(other holder) bool { return other.gateway == gateway || other.last < t.supersededAt })

	// A worker is not dead if it has left for a connection that this leader has yet to hear of. Nor is one that was
	// sent away and has yet to find a node that reaches this shard.
	knowsLatest, isSentAway := isLatest || t.findAttachment(t.latest) >= 0, h.State == command.ConnectionSentAway
	deadline := l.now() + t.lease()
	if i >= 0 && !knowsLatest || isSentAway && (isLatest || h.Source != command.ClaimKnown) {
		deadline = l.now() + limits.LostGatewayLeases*t.lease()
	}
	for _, other := range w.holders {
		deadline = max(deadline, other.last+limits.LostGatewayLeases*t.lease())
	}
	if isLatest {
		t.passOnLatest(isSentAway)
	}
	if knowsLatest || deadline > t.deadline {
		l.setDeadline(t, deadline)
	}
	l.lookAgainBy(t, l.leases.nextCheck)
}

// passOnLatest follows the end of the claim's latest connection.
func (t *timer) passOnLatest(isSentAway bool) {
	switch {
	case len(t.attachments) > 0:
		t.latest = slices.MaxFunc(t.attachments, func(a, b attachment) int { return cmp.Compare(a.reporter.heardAt, b.reporter.heardAt) }).connection
	case len(t.worker.holders) > 0: // They have no ID, so the next end counts.
		t.latest = command.FirstConnection
	case !isSentAway:
		t.latest, t.orphaned = command.NoConnection, true
	}
}
