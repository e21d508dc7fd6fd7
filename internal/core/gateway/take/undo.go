package gateway

import (
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/undoid"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// undo has a shard store again what its slot's previous request took. See machine/undo.go.
type undo struct {
	Request
	room    *takeRoom
	decided bool
}

func (o *undo) check(*preparer) error {
	if o.Name != "" && wire.DrainOf(o.Name) == "" {
		return errcode.New(errcode.Invalid, "a named take cannot be undone; repeat it to get its tuples")
	}
	return nil
}

// shard returns the one shard on which the take can have won. An open take without an attempt has none.
func (o *undo) shard() (shard uint32, ok bool) {
	if o.Attempt != nil {
		return o.Attempt.Shard, true
	}
	return o.span.Home(), o.span.IsDirected()
}

func (o *undo) command(g *Gateway, client uint64) *command.Undo {
	stamp := min(o.Stamp, g.latestStamp()) // an undo is never refused, and a lower stamp cannot make it run twice
	return &command.Undo{Request: command.Request{Space: o.Space, Client: client, Slot: o.Slot, Seq: o.Seq, Stamp: stamp}, Kept: o.Kept}
}

func (o *undo) start() {
	if o.Name != "" {
		o.decided = true
		o.runAs(new(acknowledge))
		return
	}
	shard, ok := o.shard()
	if !ok {
		o.decided = true
		o.reply(&wire.Reply{})
		return
	}
	o.call(shard, o.command(o.gateway, o.client.id), func(a *command.Answer) {
		o.decided = true
		o.conclude(shard, &a.Outcome)
	})
}

// mostAdoptedUndos bounds the undos that a gateway carries on with for clients that have left.
const mostAdoptedUndos = 1 << 16

// adoptedUndos are the calls of those undos.
type adoptedUndos map[command.Request]*link.Call

// leave carries the undo on without its client, which may have exited during an outage.
func (o *undo) leave() {
	g, c := o.room, o.command(o.gateway, o.client.id)
	shard, ok := o.shard()
	if !ok || o.decided || g.undos[c.Request] != nil || len(g.undos) >= mostAdoptedUndos {
		return
	}
	g.undos[c.Request] = g.call(shard, c, func(*command.Answer) { delete(g.undos, c.Request) })
}

// recovery is a take whose name comes from package undoid. It makes that undo, and then runs as any named take.
type recovery struct {
	Request
	owner   uint64
	earlier *undo
	take    *Request
}

// withRecovery returns a prepared request as it is, unless it is a take that must undo another first.
func (p *preparer) withRecovery(r *Request) (*Request, error) {
	if r.Op != wire.OpIn && r.Op != wire.OpInp || !undoid.Is(r.Name) {
		return r, nil
	}
	owner, request, err := undoid.Parse(r.Request)
	if err != nil {
		return nil, err
	}
	earlier, err := p.prepare(request, r.placement)
	if err != nil {
		return nil, err
	}
	return bind(&recovery{owner: owner, earlier: earlier.operation.(*undo), take: r}, r.Request), nil
}

func (o *recovery) start() {
	shard, ok := o.earlier.shard()
	if !ok {
		o.runTake()
		return
	}
	o.call(shard, o.earlier.command(o.gateway, o.owner), func(a *command.Answer) {
		if a.Outcome.Status == command.Done {
			o.runTake()
		} else {
			o.conclude(shard, &a.Outcome)
		}
	})
}

func (o *recovery) runTake() {
	o.handOver(o.take)
}
