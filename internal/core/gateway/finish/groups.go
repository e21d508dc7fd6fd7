package finish

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/routing"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// group is claims that end together, with their checked effects.
type group struct {
	*wire.Group
	// index is the group's place in the client's request.
	index   uint32
	effects []command.Parcel
}

// loneGroup is the memory of a finish, release or fail, which is one group with one claim.
type loneGroup struct {
	asked   [1]wire.Group
	checked [1]group
	claim   [1]uint64
	parcels [2]command.Parcel
	run     [1]command.Run
}

func (o *settle) Validate(p *kernel.Preparer) error {
	check := o.checkLoneGroup
	if o.Op == wire.OpSettle {
		check = o.checkGroups
	}
	if err := check(p); err != nil {
		return err
	}
	var err error
	if o.saves, err = checkSaves(o.Request.Request, p.View().ClusterVersion >= wire.Version7); err != nil {
		return err
	}
	o.setWideBagsApart(p)
	o.findCandidates()
	if len(o.groups) == 0 && o.saves == nil || o.SaveBytes() > mergedRequestBytes || len(o.groups) > mergedRequestGroups || o.EffectBytes() > mergedRequestBytes {
		o.packed = o.pack(&p.Packer, len(o.candidates))
	}
	return nil
}

func (o *settle) checkLoneGroup(p *kernel.Preparer) error {
	if err := o.CheckClaim(); err != nil {
		return err
	}
	lone := &o.lone
	o.shard, lone.claim[0] = o.Claim.Shard, o.Claim.Secret
	lone.asked[0] = wire.Group{Ending: wire.EndFinish, Claims: lone.claim[:], DelayMillis: o.DelayMillis}
	switch o.Op {
	case wire.OpRelease:
		lone.asked[0].Ending, o.Tuples, o.Updates = wire.EndRelease, nil, nil
		if o.Interrupted {
			lone.asked[0].Ending, lone.asked[0].Error = wire.EndInterrupt, o.Error
		}
	case wire.OpFail:
		lone.asked[0].Ending, lone.asked[0].Error, o.Tuples, o.Updates = wire.EndFail, o.Error, nil, nil
	default:
	}
	if err := o.CheckSize(); err != nil {
		return err
	}
	r := p.NewRouter(&o.Placement, o.EffectBytes())
	r.UseMemory(lone.parcels[:0], lone.run[:0])
	effects, err := checkGroup(&r, &lone.asked[0], o.Tuples, o.Updates)
	if lone.asked[0].Ending == wire.EndRelease && o.Streak != 0 {
		lone.asked[0].Ending, lone.asked[0].Error = wire.EndPassOver, command.EncodePassOver(o.Streak, o.Stamp)
	}
	if lone.asked[0].Ending == wire.EndRelease && o.IsLater {
		lone.asked[0].Ending = wire.EndLater
	}
	if o.Op == wire.OpFail && o.Park {
		lone.asked[0].Ending = wire.EndPark
	}
	o.groups = append(lone.checked[:0], group{Group: &lone.asked[0], effects: effects})
	return err
}

// checkGroups refuses bad groups one by one. That depends on the request alone, so a retry on
// any gateway sends its shard the same groups.
func (o *settle) checkGroups(p *kernel.Preparer) error {
	if err := o.checkTotals(); err != nil {
		return err
	}
	count := len(o.Groups)
	o.shard, o.groups = o.Shard, make([]group, 0, count)
	r := p.NewRouter(&o.Placement, o.EffectBytes())
	r.UseMemory(make([]command.Parcel, 0, count+len(o.Updates)), make([]command.Run, 0, count))
	tuples, updates := o.Tuples, o.Updates
	for i := range o.Groups {
		asked := &o.Groups[i]
		effects, err := checkGroup(&r, asked, tuples[:asked.TupleBytes], updates[:asked.Updates])
		tuples, updates = tuples[asked.TupleBytes:], updates[asked.Updates:]
		switch {
		case err != nil:
			cause := errcode.From(err)
			o.refusals = append(o.refusals, wire.Refusal{Index: uint32(i), Code: string(cause.Code), Message: cause.Message})
		case r.Runs() > limits.RequestTuples:
			return errcode.New(errcode.TooLarge, "a request holds at most %d runs of tuples with one signature", limits.RequestTuples)
		default:
			o.groups = append(o.groups, group{asked, uint32(i), effects})
		}
	}
	return nil
}

func (o *settle) checkTotals() error {
	var claims, tupleBytes, updates int
	for i := range o.Groups {
		g := &o.Groups[i]
		claims, tupleBytes, updates = claims+len(g.Claims), tupleBytes+int(g.TupleBytes), updates+int(g.Updates)
	}
	switch {
	case o.Shard >= o.Placement.Shards:
		return errcode.New(errcode.Invalid, "the request names no shard of this cluster")
	case tupleBytes != len(o.Tuples) || updates != len(o.Updates):
		return errcode.New(errcode.Invalid, "the groups have %d bytes of tuples and %d updates, but the request has %d and %d",
			tupleBytes, updates, len(o.Tuples), len(o.Updates))
	case claims > limits.SettledClaims:
		return errcode.New(errcode.TooLarge, "%d claims are more than the limit of %d", claims, limits.SettledClaims)
	}
	return o.CheckSize()
}

// checkGroup returns the parcels of a group's effects.
func checkGroup(r *routing.Router, g *wire.Group, tuples []byte, updates []wire.Update) ([]command.Parcel, error) {
	switch {
	case g.Ending < wire.EndFinish || g.Ending > wire.EndTakeBack:
		return nil, errcode.New(errcode.Invalid, "unknown ending %d", g.Ending)
	case len(g.Claims) == 0:
		return nil, errcode.New(errcode.Invalid, "a group needs at least one claim")
	case g.Ending != wire.EndFinish && len(tuples)+len(updates) > 0:
		return nil, errcode.New(errcode.Invalid, "only a finish can have tuples or updates")
	case g.Ending == wire.EndFinish && g.DelayMillis > 0:
		return nil, errcode.New(errcode.Invalid, "a finish has no delay of its own; put a schedule before its tuples")
	case len(g.Error) > limits.ErrorBytes:
		return nil, errcode.New(errcode.TooLarge, "an error text of %d bytes is over the limit of %d", len(g.Error), limits.ErrorBytes)
	case len(updates) > limits.Updates:
		return nil, errcode.New(errcode.TooLarge, "%d updates are more than the limit of %d", len(updates), limits.Updates)
	}
	if err := (wire.Schedule{DelayMillis: g.DelayMillis}).Check(); err != nil {
		return nil, err
	}
	for i := range updates {
		if u := &updates[i]; u.Kind == wire.Swap || len(u.Initial) == 0 {
			return nil, errcode.New(errcode.Invalid, "a finish's updates must be unable to fail: add, set or keep-best, with an initial tuple")
		}
	}
	return r.RouteFinish(g.Claims[0], tuples, updates)
}
