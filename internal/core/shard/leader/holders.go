package leader

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// This file serves the claims that gateways took on before cluster version 4, which they report again and again
// without naming connections. A finish that waits holds its claims in the same way. connections.go serves all others.
//
// A worker that reconnects is known to several gateways for a while, and each can speak only
// of its own connection. So a gateway's word that the worker is connected stands until that
// gateway takes it back, and a claim is an orphan only when no such word stands.
//
// A later leader knows nothing of a gateway that has died. So the leader also tells a gateway
// when another has taken its worker over, and that gateway then never calls the worker dead.
// It takes that back if the other's connection turns out to be the one that has ended.

// takeoverSlack is how much later than its successor a new leader may first hear from a gateway.
const takeoverSlack = 300 * time.Millisecond

// whereabouts is what gateways have said of one claim's worker.
type whereabouts struct {
	holders []holder
	// calledDead is set if a gateway has called the worker dead since another last began to hold it.
	calledDead bool
}

// holder is a gateway that has said, from first to last, that the worker is connected to it.
type holder struct {
	gateway     topology.NodeID
	first, last time.Duration
}

func (w *whereabouts) find(gateway topology.NodeID) int {
	return slices.IndexFunc(w.holders, func(h holder) bool { return h.gateway == gateway })
}

// isLeftWith reports whether the worker is dead as soon as this gateway's connection ends.
func (w *whereabouts) isLeftWith(gateway topology.NodeID) bool {
	return w.calledDead && len(w.holders) == 1 && w.holders[0].gateway == gateway
}

// serveHold takes in a gateway's report on its workers.
func (l *leader) serveHold(c *call, report *command.Hold) {
	gateway := c.ticket.Caller()
	for _, secret := range report.Orphans {
		t := l.attachedTimer(secret)
		if t == nil {
			continue
		}
		hasMovedOn := t.standing.Latest != command.FirstConnection
		if hasMovedOn {
			l.noteClosed(t, gateway, &command.Holding{State: command.ConnectionClosed})
		} else {
			l.noteGone(t, gateway, !report.Moved)
		}
		if hasMovedOn || !t.orphaned {
			c.moved = append(c.moved, secret)
		}
	}
	for _, secret := range report.Claims {
		if takenOver := l.noteConnected(secret, gateway); takenOver {
			c.moved = append(c.moved, secret)
		}
	}
	l.logSignsOfLife(report.Claims)
	l.confirm(c)
}

// attachedTimer returns the timer of a claim that lasts while its worker is connected, or nil.
func (l *leader) attachedTimer(secret uint64) *timer {
	if t := l.timerOf(secret); t != nil && !t.claim.Lease().Detached {
		return t
	}
	return nil
}

// noteConnected reports whether another gateway may have a newer connection of the worker.
func (l *leader) noteConnected(secret uint64, gateway topology.NodeID) (takenOver bool) {
	t := l.attachedTimer(secret)
	if t == nil {
		return false
	}
	w := &t.worker
	i := w.find(gateway)
	if i < 0 {
		i, *w = len(w.holders), whereabouts{holders: append(w.holders, holder{gateway: gateway, first: l.now()})}
	}
	w.holders[i].last = l.now()
	t.orphaned = false
	l.restartTimer(t, l.now())
	since := w.holders[i].first
	return slices.ContainsFunc(w.holders, func(h holder) bool {
		return h.gateway != gateway && h.first > since-takeoverSlack && h.last >= since
	})
}

func (l *leader) noteGone(t *timer, gateway topology.NodeID, dead bool) {
	w := &t.worker
	w.calledDead = w.calledDead || dead
	if i := w.find(gateway); i >= 0 {
		// A gateway that has been silent since before this one had the worker is one that the worker left.
		gone := w.holders[i]
		w.holders = slices.DeleteFunc(w.holders, func(h holder) bool { return h == gone || h.last < gone.first })
		if w.calledDead || len(w.holders) > 0 {
			l.setDeadline(t, l.now()+t.lease())
		}
		for _, other := range w.holders {
			l.setDeadline(t, max(t.deadline, other.last+limits.LostGatewayLeases*t.lease()))
		}
	}
	if len(w.holders) == 0 && w.calledDead && !t.orphaned {
		t.orphaned = true
		// An earlier leader may have heard of this end long ago.
		if !t.inherited || t.deadline > l.now()+t.lease() {
			l.restartTimer(t, l.now())
		}
	}
}

// answerHold tells a gateway which claims it can stop reporting.
func (l *leader) answerHold(c *call, report *command.Hold) {
	var stayed []uint64
	for _, secret := range report.Claims {
		if t := l.attachedTimer(secret); t != nil && t.worker.isLeftWith(c.ticket.Caller()) {
			stayed = append(stayed, secret)
		}
	}
	ended := slices.DeleteFunc(append(report.Claims, report.Orphans...), func(secret uint64) bool { return l.attachedTimer(secret) != nil })
	c.ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Claims: ended, Moved: c.moved, Stayed: stayed})
}
