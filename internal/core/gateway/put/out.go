// Package put serves outs, and spreads those of wide bags over their shards.
package put

import (
	"slices"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Room has the outs of one gateway.
type Room struct {
	*kernel.Gateway
	// stripes say where the outs of wide bags go next.
	stripes map[stripeKey]*stripe
}

// New returns the room of one gateway.
func New(g *kernel.Gateway) *Room { return &Room{Gateway: g} }

// OperationFor returns the operation of an out.
func (g *Room) OperationFor() kernel.Operation { return &out{room: g} }

// out stores tuples, with one call for each shard that they belong on.
type out struct {
	kernel.Request
	room    *Room
	parcels []command.Parcel
	// lone is the signature of all its tuples, if their bag may be wide. See wideout.go.
	lone                   tuple.Signature
	pending                int
	stored, lacksGroupSeed bool
	wasRedirected          bool
	refusal                *command.Outcome
}

func (o *out) Validate(p *kernel.Preparer) (err error) {
	if err := o.CheckSize(); err != nil {
		return err
	}
	r := p.NewRouter(&o.Placement, o.EffectBytes())
	o.parcels, err = r.Route(o.Tuples, nil)
	if r.HasSchedule() && o.Area != wire.Waiting {
		return errcode.New(errcode.Invalid, "tuples of area %d cannot have a priority or delay", o.Area)
	}
	if shard, hasGroups := r.LastJobShard(); err == nil && hasGroups {
		if err = o.gatherGroups(shard); err != nil {
			return err
		}
	}
	if o.Attempt != nil || o.Name != "" || len(p.View().Listings(o.Space)) > 0 {
		o.lone = o.loneSignature(p)
	}
	return err
}

func (o *out) Start() {
	if o.lacksGroupSeed {
		o.seedGroups()
	}
	switch crowded := slices.IndexFunc(o.parcels, func(p command.Parcel) bool { return o.HasNoRoomFor(p.Shard) }); {
	case len(o.parcels) == 0:
		o.Reply(&wire.Reply{})
	case o.lone != nil:
		o.startWide()
	case crowded >= 0:
		o.StandBy(o.parcels[crowded].Shard, &command.Standby{})
	case o.standByForMembers(o.home(), &o.parcels[0]):
	default:
		o.pending = len(o.parcels)
		for _, parcel := range o.parcels {
			o.CallWrite(parcel.Shard, &command.Out{Request: o.Identity(), Area: o.Area, Parcel: parcel}, o.answered)
		}
	}
}

func (o *out) answered(a *command.Answer) {
	if a.Outcome.Status == command.Undecided { // The one shard of an out of groups has made it stand by.
		o.Start()
		return
	}
	if a.Outcome.Status == command.Done {
		o.stored = true
	} else if o.refusal == nil || a.Outcome.Code == string(errcode.OutcomeUnknown) {
		// One shard's refusal must not speak for another that may have stored its tuples.
		o.refusal = new(a.Outcome)
	}
	o.pending--
	switch {
	case o.pending > 0:
	case o.refusal == nil:
		o.Reply(&wire.Reply{})
	case o.stored:
		o.Fail(errcode.New(errcode.OutcomeUnknown, "only some shards stored their tuples: %s", o.refusal.Message))
	default:
		o.Conclude(0, o.refusal)
	}
}
