package put

import (
	"testing"

	"github.com/shardline/shardline/internal/core/gateway/gatewaytest"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Shards trust what passes the check, so each tuple must be whole and bound for its own shard.
func FuzzOut(f *testing.F) {
	gatewaytest.FuzzRequests(f, gatewaytest.OneRoom{New: func() kernel.Operation { return new(out) }}, func(t *testing.T, p *kernel.Preparer, asked *wire.Request, placement tuple.Placement) {
		if asked.Op != wire.OpOut {
			return
		}
		r, err := p.Prepare(asked, placement)
		if err != nil {
			return
		}
		gatewaytest.RequireRouted(t, &r.Placement, r.Operation().(*out).parcels, gatewaytest.ValueBytes(t, r.Tuples), 0)
	})
}
