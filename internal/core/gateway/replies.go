package gateway

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// conclude gives the client the outcome from a shard.
func (t *task) conclude(shard uint32, outcome *command.Outcome) {
	t.reply(t.replyFor(shard, outcome, &wire.Reply{}))
}

func (t *task) replyFor(shard uint32, outcome *command.Outcome, reply *wire.Reply) *wire.Reply {
	switch outcome.Status {
	case command.Done:
		reply.Tuples, reply.Count, reply.Notes, reply.Changed = outcome.Tuples, outcome.Count, outcome.Notes, outcome.Changed
		if t.claims() {
			reply.Claims = t.hold(shard, outcome)
		}
	case command.None:
	case command.Refused:
		reply.Code, reply.Message = outcome.Code, outcome.Message
	case command.Cancelled:
		reply.Code, reply.Message = string(errcode.Timeout), timedOut
	default:
		reply.Code, reply.Message = string(errcode.IDMismatch), "this request's slot and number were already used for another"
	}
	return reply
}

// hold returns the claims in an outcome, and keeps them alive while the client is connected.
func (t *task) hold(shard uint32, outcome *command.Outcome) []wire.ClaimID {
	if outcome.Count == 0 {
		return nil
	}
	claims := make([]wire.ClaimID, outcome.Count)
	for i := range claims {
		claims[i] = wire.ClaimID{Shard: shard, Secret: outcome.Secret + uint64(i)}
		if t.Lease == nil || !t.Lease.Detached {
			t.gateway.holds.add(claims[i], t.client, t.gateway.env.Now())
		}
	}
	return claims
}

const timedOut = "timed out; nothing was changed"

func (t *task) timeOut() { t.reply(&wire.Reply{Code: string(errcode.Timeout), Message: timedOut}) }

func (t *task) fail(err error) { t.reply(errorReply(err)) }

// reply ends the task, unless it has ended already.
func (t *task) reply(reply *wire.Reply) {
	if !t.ended {
		t.client.send(t.Request, reply)
		t.end()
	}
}
