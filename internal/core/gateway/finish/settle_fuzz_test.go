package finish

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/gatewaytest"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Shards trust what passes the check, so each tuple must be whole and bound for its own shard, and
// each group must keep exactly its own effects.
func FuzzSettle(f *testing.F) {
	gatewaytest.FuzzRequests(f, gatewaytest.OneRoom{New: func() kernel.Operation { return new(settle) }}, func(t *testing.T, p *kernel.Preparer, asked *wire.Request, placement tuple.Placement) {
		if !slices.Contains([]wire.Op{wire.OpFinish, wire.OpRelease, wire.OpFail, wire.OpSettle}, asked.Op) {
			return
		}
		r, err := p.Prepare(asked, placement)
		if err != nil {
			return
		}
		o := r.Operation().(*settle)
		if r.Op != wire.OpSettle {
			gatewaytest.RequireRouted(t, &r.Placement, o.groups[0].effects, gatewaytest.ValueBytes(t, r.Tuples), gatewaytest.Operands(r.Updates))
			return
		}
		require.Len(t, r.Groups, len(o.groups)+len(o.refusals))
		tupleBytes, updates := 0, 0
		for _, g := range o.groups {
			own, ownUpdates := r.Tuples, r.Updates
			for _, earlier := range r.Groups[:g.index] {
				own, ownUpdates = own[earlier.TupleBytes:], ownUpdates[earlier.Updates:]
			}
			size, count := gatewaytest.ValueBytes(t, own[:g.TupleBytes]), gatewaytest.Operands(ownUpdates[:g.Updates])
			gatewaytest.RequireRouted(t, &r.Placement, g.effects, size, count)
			tupleBytes, updates = tupleBytes+size, updates+count
		}
		losers := 0
		for _, c := range o.candidates {
			losers += gatewaytest.Operands(c.parcel().Updates)
		}
		gatewaytest.RequireRouted(t, &r.Placement, gatewaytest.AllParcels(t, o.pack(&p.Packer, 0)), tupleBytes, updates)
		gatewaytest.RequireRouted(t, &r.Placement, gatewaytest.AllParcels(t, cmp.Or(o.packed, o.pack(&p.Packer, len(o.candidates)))), tupleBytes, updates-losers)
	})
}
