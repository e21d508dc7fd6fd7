package take

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/gatewaytest"
	"github.com/shardline/shardline/internal/core/gateway/routing"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAFarShardRestsOnlyWhileOthersEmptyItAndTheNearOneYields(t *testing.T) {
	node, g := gatewaytest.NewFakeNode(3)
	anyInt, _ := tuple.Append(nil, tuple.Int)
	collector := &openTake{room: New(g, nil, nil, struct{ hostFinder }{})}
	collector.Request.Request, collector.Route, collector.Gateway = &wire.Request{Op: wire.OpInp, Max: 100}, &routing.Route{Span: span.Of(tuple.MustParsePattern(anyInt), &tuple.Placement{Shards: 3})}, g
	p := collector.room.poolFor(collector)
	p.collection.active = true
	tended, untended := p.sources[1], p.sources[2]
	takeFromAll := func() {
		collector.noteYield(0, 1000, 0)
		collector.noteYield(tended.shard, 20, 0)
		collector.noteYield(untended.shard, 100, 900)
		p.stock(tended)
		p.stock(untended)
		p.endRests()
	}
	takeFromAll()
	require.Equal(t, []*source{untended}, p.stocked)

	node.Time += restTime
	collector.noteYield(0, 1, 0)
	p.endRests()
	require.Contains(t, p.stocked, tended, "no rest lasts longer than restTime")

	takeFromAll()
	require.NotContains(t, p.stocked, tended)
	node.Time += flowGap
	p.endRests()
	require.Contains(t, p.stocked, tended, "no shard rests once the near one is dry")
}
