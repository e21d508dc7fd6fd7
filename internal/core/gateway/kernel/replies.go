package kernel

import (
	"encoding/json"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Conclude gives the client the outcome from a shard.
func (r *Request) Conclude(shard uint32, outcome *command.Outcome) {
	r.Reply(r.ReplyFor(shard, outcome, &wire.Reply{}))
}

// ReplyFor fills in reply from a shard's outcome, and holds the claims that it has won.
func (r *Request) ReplyFor(shard uint32, outcome *command.Outcome, reply *wire.Reply) *wire.Reply {
	if !r.fits(outcome) {
		reply.Code, reply.Message = string(errcode.IDMismatch), numberReused
		return reply
	}
	switch outcome.Status {
	case command.Done:
		reply.Tuples, reply.Count, reply.Notes, reply.Changed = outcome.Tuples, outcome.Count, outcome.Notes, outcome.Changed
		reply.Priority = outcome.Priority
		if !r.Columns {
			reply.Tuples = outcome.Rows()
		}
		if r.claims() {
			reply.Claims = r.hold(shard, outcome)
		}
	case command.None:
	case command.FromLoad:
		reply.FromLoad = true
	case command.Refused:
		reply.Code, reply.Message, reply.TakenBack = outcome.Code, outcome.Message, outcome.Changed
	case command.Cancelled:
		reply.Code, reply.Message = string(errcode.Timeout), TimedOut
	default:
		reply.Code, reply.Message = string(errcode.IDMismatch), numberReused
	}
	return reply
}

const numberReused = "this request's slot and number were already used for another"

// fits reports whether an outcome has the shape of an answer to r. A shard repeats what it has
// recorded under a slot and number, whichever request comes with them.
func (r *Request) fits(outcome *command.Outcome) bool {
	switch {
	case outcome.Status != command.Done:
		return true
	case !r.claims():
		return outcome.Secret == 0
	case outcome.Count == 0:
		return r.Op != wire.OpClaim
	}
	// The jobs of one outcome have matched one pattern, so the first speaks for all.
	fields, _ := tuple.Header(outcome.Tuples)
	return outcome.Secret != 0 && (r.Route == nil || fields == len(r.Parsed.Fields))
}

// claims reports whether the request is of a kind that can claim jobs.
func (r *Request) claims() bool {
	return r.Op == wire.OpClaim || r.Op == wire.OpFinish || r.Op == wire.OpSettle
}

// hold returns the claims in an outcome, and keeps them alive while the client is connected.
func (r *Request) hold(shard uint32, outcome *command.Outcome) []wire.ClaimID {
	if outcome.Count == 0 {
		return nil
	}
	r.Client.hasClaimed = true
	claims := make([]wire.ClaimID, outcome.Count)
	for i := range claims {
		claims[i] = wire.ClaimID{Shard: shard, Secret: outcome.Secret + uint64(i)}
	}
	if !r.LeaseTerms().Detached {
		r.Gateway.Leases.On(shard).AddWon(&r.Client.holder, outcome.Secret, outcome.Count, r.isFirstCopy)
	}
	return claims
}

// HoldIfAbandoned takes the outcome of a call that was withdrawn. The claims that it has won all the
// same belong to the client, and must run out if that is gone.
func (r *Request) HoldIfAbandoned(shard uint32, outcome *command.Outcome) {
	if !r.Client.IsOpen() && r.fits(outcome) {
		r.hold(shard, outcome)
	}
}

// TimedOut is the message of a request that has timed out here.
const TimedOut = errcode.TimedOutAtNode

// TimeOut ends a request that has changed nothing.
func (r *Request) TimeOut() { r.Reply(&wire.Reply{Code: string(errcode.Timeout), Message: TimedOut}) }

// Fail ends the request with an error.
func (r *Request) Fail(err error) { r.Reply(ErrorReply(err)) }

// suggestMove tells the client that this node cannot reach the group that the request needs. If the node
// still hears others, those may be no better, so the client is asked to try a named node first.
func (r *Request) suggestMove(group uint32) {
	toward := r.Gateway.unheardReplicas(group, r.Client.id)
	r.Client.mayLeaveUntil = max(r.Client.mayLeaveUntil, r.Gateway.Env.Now()+LeavesWithin)
	r.Client.send(r.Request, &wire.Reply{Move: true, Toward: toward, TryFirst: len(toward) > 0 && !r.Gateway.isIsolated()})
}

// unheardReplicas returns their addresses, rotated so that clients spread over them. The leader
// comes last, since the shards that this node leads are as far out of its reach.
func (g *Gateway) unheardReplicas(group uint32, rotation uint64) (addrs []string) {
	unheard := g.Cluster.Unheard()
	if len(unheard) == 0 {
		return nil
	}
	var leader []string
	replicas := g.Cluster.View().Replicas(group)
	for i := range uint64(len(replicas)) {
		node := replicas[(rotation+i)%uint64(len(replicas))]
		if addr, ok := unheard[node]; ok && node == g.Links.LastLeader(group) {
			leader = []string{addr}
		} else if ok {
			addrs = append(addrs, addr)
		}
	}
	return append(addrs, leader...)
}

func (g *Gateway) isIsolated() bool {
	return g.Env.Now()-time.Duration(g.heardAt.Load()) > isolatedAfter
}

// SuggestMoveToCatalog is suggestMove for the catalog, whose group follows the shards'.
func (r *Request) SuggestMoveToCatalog() { r.suggestMove(r.Gateway.Cluster.View().Shards) }

// Reply ends the request, unless it has ended already. Claimed jobs first get their reads.
func (r *Request) Reply(reply *wire.Reply) { r.ReplyAfter(r.Gateway.rooms, reply) }

// ReplyAfter is reply, with a reader of its own for the claimed jobs' reads.
func (r *Request) ReplyAfter(reader ClaimReader, reply *wire.Reply) {
	reply.HeldBack = reply.HeldBack || r.wasMostlyHeld()
	r.notePause(reply)
	r.noteVainPoll(reply)
	switch {
	case r.ended:
	case len(r.otherDigests) > 0 && reply.Code == string(errcode.IDMismatch):
		r.Area = r.askedArea
		again := r.Gateway.Prepare(r.Request, r.Gateway.Cluster.View())
		again.digest, again.otherDigests = r.otherDigests[0], r.otherDigests[1:]
		r.HandOver(again)
	case r.awaitsArrivals(reply):
	case (len(reply.Claims) > 0 || reply.Renewed && len(r.Rereads) > 0) && len(r.Reads) > 0 && !r.Cancel:
		next, kept := reader.ReadFor(r)
		*kept = *reply
		r.HandOver(next)
	default:
		r.Client.noteAnswered(r)
		r.Client.send(r.Request, reply)
		r.End()
	}
}

// ReplyJSON ends the request with a value as the reply's body.
func (r *Request) ReplyJSON(value any) {
	body, _ := json.Marshal(value) // plain data
	r.Reply(&wire.Reply{Body: body})
}

// awaitsArrivals sees a request's reply, and reports whether that is a move's "none", which it will send later.
func (r *Request) awaitsArrivals(reply *wire.Reply) bool {
	if !r.Ships() || reply.Count > 0 || reply.FromLoad || reply.Code != "" {
		return false
	}
	o, ok := r.operation.(Shipper)
	if ok {
		o.AwaitArrivals()
	}
	return ok
}
