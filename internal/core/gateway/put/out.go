package gateway

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// putRoom has the outs of one gateway.
type putRoom struct {
	*Gateway
	// stripes say where the outs of wide bags go next.
	stripes map[stripeKey]*stripe
}

func newPutRoom(g *Gateway) *putRoom { return &putRoom{Gateway: g} }

// operationFor returns the operation of an out.
func (g *putRoom) operationFor() operation { return &out{room: g} }

// out stores tuples, with one call for each shard that they belong on.
type out struct {
	Request
	room    *putRoom
	parcels []command.Parcel
	// lone is the signature of all its tuples, if their bag may be wide. See wideout.go.
	lone                   tuple.Signature
	pending                int
	stored, lacksGroupSeed bool
	wasRedirected          bool
	refusal                *command.Outcome
}

func (o *out) check(p *preparer) (err error) {
	if err := o.checkSize(); err != nil {
		return err
	}
	r := p.newRouter(&o.placement, o.effectBytes())
	o.parcels, err = r.route(o.Tuples, nil)
	if r.scheduled && o.Area != wire.Waiting {
		return errcode.New(errcode.Invalid, "tuples of area %d cannot have a priority or delay", o.Area)
	}
	if shard, hasGroups := r.lastJobShard(); err == nil && hasGroups {
		if err = o.gatherGroups(shard); err != nil {
			return err
		}
	}
	if o.Attempt != nil || o.Name != "" || len(p.view.Listings(o.Space)) > 0 {
		o.lone = o.loneSignature(p)
	}
	return err
}

func (o *out) start() {
	if o.lacksGroupSeed {
		o.seedGroups()
	}
	switch crowded := slices.IndexFunc(o.parcels, func(p command.Parcel) bool { return o.hasNoRoomFor(p.Shard) }); {
	case len(o.parcels) == 0:
		o.reply(&wire.Reply{})
	case o.lone != nil:
		o.startWide()
	case crowded >= 0:
		o.standBy(o.parcels[crowded].Shard, &command.Standby{})
	case o.standByForMembers(o.home(), &o.parcels[0]):
	default:
		o.pending = len(o.parcels)
		for _, parcel := range o.parcels {
			o.callWrite(parcel.Shard, &command.Out{Request: o.identity(), Area: o.Area, Parcel: parcel}, o.answered)
		}
	}
}

func (o *out) answered(a *command.Answer) {
	if a.Outcome.Status == command.Undecided { // The one shard of an out of groups has made it stand by.
		o.start()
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
		o.reply(&wire.Reply{})
	case o.stored:
		o.fail(errcode.New(errcode.OutcomeUnknown, "only some shards stored their tuples: %s", o.refusal.Message))
	default:
		o.conclude(0, o.refusal)
	}
}
