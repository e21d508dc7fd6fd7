package gateway

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func (t *task) out() {
	if t.refuseIfStuck() {
		return
	}
	pending, stored := len(t.parcels), false
	var refusal *command.Outcome
	answered := func(a *command.Answer) {
		if a.Outcome.Status == command.Done {
			stored = true
		} else if refusal == nil || a.Outcome.Code == string(errcode.OutcomeUnknown) {
			// One shard's refusal must not speak for another that may have stored its tuples.
			refusal = new(a.Outcome)
		}
		switch pending--; {
		case pending > 0:
		case refusal == nil:
			t.reply(&wire.Reply{})
		case stored && refusal.Code != string(errcode.NoSpace):
			t.fail(errcode.New(errcode.OutcomeUnknown, "only some shards stored their tuples: %s", refusal.Message))
		default:
			t.conclude(0, refusal)
		}
	}
	for i := range t.parcels {
		out := &command.Out{Request: t.identity(), Area: t.Area, Parcel: t.parcels[i]}
		t.call(t.parcels[i].Shard, out, answered)
	}
	if len(t.parcels) == 0 {
		t.reply(&wire.Reply{})
	}
}

// refuseIfStuck ends a write for which there is no room. It may be a retry, so its
// outcome is not known.
func (t *task) refuseIfStuck() bool {
	links := t.gateway.links
	if links.StuckBytes() < t.gateway.maxStuckBytes {
		return false
	}
	silent := t.Op == wire.OpFinish && links.IsStuck(t.Claim.Shard) ||
		slices.ContainsFunc(t.parcels, func(p command.Parcel) bool { return links.IsStuck(p.Shard) })
	if silent {
		t.fail(errcode.New(errcode.OutcomeUnknown, "overloaded: too many writes are waiting for a shard that does not answer"))
	}
	return silent
}

var endings = map[wire.Op]wire.Ending{wire.OpFinish: wire.EndFinish, wire.OpRelease: wire.EndRelease, wire.OpFail: wire.EndFail}

func (t *task) settleClaim() {
	if len(t.parcels)+len(t.letters) > 0 && t.refuseIfStuck() {
		return
	}
	claim := *t.Claim
	if t.Op == wire.OpRenew {
		renew := &command.Renew{Request: t.identity(), Claim: claim.Secret, Alone: t.Alone}
		t.call(claim.Shard, renew, func(a *command.Answer) { t.conclude(claim.Shard, &a.Outcome) })
		return
	}
	c := command.SettleOne(t.identity(), endings[t.Op], claim.Secret, t.Error)
	c.Parcels, c.Letters = t.parcels, t.letters
	if t.supply = t.gateway.supplyFor(t); t.claimsNext() {
		c.Requests[0].Max, c.Pattern, c.Lease, c.WantStock = 1, t.Pattern, *t.lease(), t.supply != nil
	}
	t.call(claim.Shard, c, func(a *command.Answer) {
		if c.WantStock {
			t.supply.hear(claim.Shard, a.Stock)
		}
		if a.Outcome.Status == command.Done {
			t.gateway.holds.remove(claim)
		}
		reply := t.replyFor(claim.Shard, &a.Outcome, &wire.Reply{})
		if t.supply != nil && len(c.Pattern) == 0 && reply.Code == "" && reply.Count == 0 {
			reply.Hint = t.supply.redirect(claim.Shard)
		}
		t.reply(reply)
	})
}

// claimsNext reports whether a finish is to claim the next job on its own shard.
func (t *task) claimsNext() bool {
	if t.supply != nil {
		return t.supply.keepsWorker(t.Claim.Shard)
	}
	return t.pattern != nil && (!t.directed || t.shards[0] == t.Claim.Shard)
}
