package gateway

import (
	"testing"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Shards trust what passes the check, so each tuple must be whole and bound for its own shard.
func FuzzOut(f *testing.F) {
	fuzzRequests(f, oneRoom{New: func() operation { return new(out) }}, func(t *testing.T, p *preparer, asked *wire.Request, placement tuple.Placement) {
		if asked.Op != wire.OpOut {
			return
		}
		r, err := p.prepare(asked, placement)
		if err != nil {
			return
		}
		requireRouted(t, &r.placement, r.Operation().(*out).parcels, valueBytes(t, r.Tuples), 0)
	})
}
