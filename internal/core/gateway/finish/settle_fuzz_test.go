package gateway

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Shards trust what passes the check, so each tuple must be whole and bound for its own shard, and
// each group must keep exactly its own effects.
func FuzzSettle(f *testing.F) {
	fuzzRequests(f, oneRoom{New: func() operation { return new(settle) }}, func(t *testing.T, p *preparer, asked *wire.Request, placement tuple.Placement) {
		if !slices.Contains([]wire.Op{wire.OpFinish, wire.OpRelease, wire.OpFail, wire.OpSettle}, asked.Op) {
			return
		}
		r, err := p.prepare(asked, placement)
		if err != nil {
			return
		}
		o := r.Operation().(*settle)
		if r.Op != wire.OpSettle {
			requireRouted(t, &r.placement, o.groups[0].effects, valueBytes(t, r.Tuples), operands(r.Updates))
			return
		}
		require.Len(t, r.Groups, len(o.groups)+len(o.refusals))
		tupleBytes, updates := 0, 0
		for _, g := range o.groups {
			own, ownUpdates := r.Tuples, r.Updates
			for _, earlier := range r.Groups[:g.index] {
				own, ownUpdates = own[earlier.TupleBytes:], ownUpdates[earlier.Updates:]
			}
			size, count := valueBytes(t, own[:g.TupleBytes]), operands(ownUpdates[:g.Updates])
			requireRouted(t, &r.placement, g.effects, size, count)
			tupleBytes, updates = tupleBytes+size, updates+count
		}
		losers := 0
		for _, c := range o.candidates {
			losers += operands(c.parcel().Updates)
		}
		requireRouted(t, &r.placement, allParcels(t, o.pack(&p.packer, 0)), tupleBytes, updates)
		requireRouted(t, &r.placement, allParcels(t, cmp.Or(o.packed, o.pack(&p.packer, len(o.candidates)))), tupleBytes, updates-losers)
	})
}
