package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A worker that reconnects is known to several gateways for a while, and each can speak only
// of its own connection. So a gateway's word that the worker is connected stands until that
// gateway takes it back, and a claim is an orphan only when no such word stands.

// holder is a gateway that has said, from first to last, that a claim's worker is connected to it.
type holder struct {
	gateway     topology.NodeID
	first, last time.Duration
}

// hold takes in a gateway's report on its workers.
func (l *leader) hold(c *call) {
	gateway := c.ticket.Caller()
	for _, secret := range c.Orphans {
		claim := l.attachedClaim(secret)
		if claim == nil {
			continue
		}
		l.noteGone(claim, gateway)
		if !claim.Timer.Orphaned {
			c.moved = append(c.moved, secret)
		}
	}
	for _, secret := range c.Claims {
		l.noteConnected(secret, gateway)
	}
}

// attachedClaim returns a claim that lasts while its worker is connected, or nil.
func (l *leader) attachedClaim(secret uint64) *machine.Claim {
	if claim := l.machine.Claim(secret); claim != nil && !claim.Lease.Detached {
		return claim
	}
	return nil
}

func holderIndex(holders []holder, gateway topology.NodeID) int {
	return slices.IndexFunc(holders, func(h holder) bool { return h.gateway == gateway })
}

func (l *leader) noteConnected(secret uint64, gateway topology.NodeID) {
	claim := l.attachedClaim(secret)
	if claim == nil {
		return
	}
	holders := l.upkeep.holders[secret]
	if i := holderIndex(holders, gateway); i >= 0 {
		holders[i].last = l.now()
	} else {
		l.upkeep.holders[secret] = append(holders, holder{gateway: gateway, first: l.now(), last: l.now()})
	}
	claim.Timer.Orphaned = false
	l.restartTimer(claim)
}

func (l *leader) noteGone(claim *machine.Claim, gateway topology.NodeID) {
	timer, holders := &claim.Timer, l.upkeep.holders[claim.Secret]
	if i := holderIndex(holders, gateway); i >= 0 {
		// A gateway that has been silent since before this one had the worker is one that the worker left.
		gone := holders[i]
		holders = slices.DeleteFunc(holders, func(h holder) bool { return h == gone || h.last < gone.first })
		l.upkeep.holders[claim.Secret] = holders
		timer.Deadline = l.now() + leaseOf(claim)
		for _, other := range holders {
			timer.Deadline = max(timer.Deadline, other.last+limits.LostGatewayLeases*leaseOf(claim))
		}
	}
	if len(holders) == 0 && !timer.Orphaned {
		timer.Orphaned = true
		l.restartTimer(claim)
	}
}

func (l *leader) dropHoldersOfEndedClaims() {
	maps.DeleteFunc(l.upkeep.holders, func(secret uint64, _ []holder) bool { return l.machine.Claim(secret) == nil })
}

// answerHold tells a gateway which claims it can stop reporting.
func (l *leader) answerHold(c *call) {
	ended := slices.DeleteFunc(append(c.Claims, c.Orphans...), func(secret uint64) bool { return l.attachedClaim(secret) != nil })
	c.ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Claims: ended, Moved: c.moved})
}
