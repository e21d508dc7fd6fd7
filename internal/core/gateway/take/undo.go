package take

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/undoid"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// undo has a shard store again what its slot's previous request took. See machine/requests/undo.go.
type undo struct {
	kernel.Request
	room    *Room
	decided bool
}

func (o *undo) Validate(*kernel.Preparer) error {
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
	return o.Span.Home(), o.Span.IsDirected()
}

func (o *undo) command(g *kernel.Gateway, client uint64) *command.Undo {
	stamp := min(o.Stamp, g.LatestStamp()) // an undo is never refused, and a lower stamp cannot make it run twice
	return &command.Undo{Request: command.Request{Space: o.Space, Client: client, Slot: o.Slot, Seq: o.Seq, Stamp: stamp}, Kept: o.Kept}
}

func (o *undo) Start() {
	if o.Name != "" {
		o.decided = true
		o.RunAs(new(acknowledge))
		return
	}
	shard, ok := o.shard()
	if !ok {
		o.decided = true
		o.Reply(&wire.Reply{})
		return
	}
	o.Call(shard, o.command(o.Gateway, o.Client.ID()), func(a *command.Answer) {
		o.decided = true
		o.Conclude(shard, &a.Outcome)
	})
}

// mostAdoptedUndos bounds the undos that a gateway carries on with for clients that have left.
const mostAdoptedUndos = 1 << 16

// adoptedUndos are the calls of those undos.
type adoptedUndos map[command.Request]*link.Call

// Leave carries the undo on without its client, which may have exited during an outage.
func (o *undo) Leave() {
	g, c := o.room, o.command(o.Gateway, o.Client.ID())
	shard, ok := o.shard()
	if !ok || o.decided || g.undos[c.Request] != nil || len(g.undos) >= mostAdoptedUndos {
		return
	}
	g.undos[c.Request] = g.Call(shard, c, func(*command.Answer) { delete(g.undos, c.Request) })
}

// recovery is a take whose name comes from package undoid. It makes that undo, and then runs as any named take.
type recovery struct {
	kernel.Request
	owner   uint64
	earlier *undo
	take    *kernel.Request
}

// WithRecovery returns a prepared request as it is, unless it is a take that must undo another first.
func WithRecovery(p *kernel.Preparer, r *kernel.Request) (*kernel.Request, error) {
	if r.Op != wire.OpIn && r.Op != wire.OpInp || !undoid.Is(r.Name) {
		return r, nil
	}
	owner, request, err := undoid.Parse(r.Request)
	if err != nil {
		return nil, err
	}
	earlier, err := p.Prepare(request, r.Placement)
	if err != nil {
		return nil, err
	}
	return kernel.Bind(&recovery{owner: owner, earlier: earlier.Operation().(*undo), take: r}, r.Request), nil
}

func (o *recovery) Start() {
	shard, ok := o.earlier.shard()
	if !ok {
		o.runTake()
		return
	}
	o.Call(shard, o.earlier.command(o.Gateway, o.owner), func(a *command.Answer) {
		if a.Outcome.Status == command.Done {
			o.runTake()
		} else {
			o.Conclude(shard, &a.Outcome)
		}
	})
}

func (o *recovery) runTake() {
	o.HandOver(o.take)
}
