package take

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/gatewaytest"
	"github.com/shardline/shardline/internal/core/gateway/probes"
	"github.com/shardline/shardline/internal/core/gateway/routing"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAFarShardRestsOnlyWhileOthersEmptyItAndTheNearOneYields(t *testing.T) {
	node, g := gatewaytest.NewFakeNode(3)
	anyInt, _ := tuple.Append(nil, tuple.Int)
	collector := &openTake{room: New(g, probes.New(g, nil), nil, struct{ hostFinder }{})}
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
	require.Equal(t, []*source{untended}, p.collection.behind)
	require.Equal(t, []*source{tended}, p.collection.resting)

	node.Time += restTime
	collector.noteYield(0, 1, 0)
	p.endRests()
	require.Contains(t, p.stocked, tended, "no rest lasts longer than restTime")

	takeFromAll()
	require.Equal(t, []*source{tended}, p.collection.resting)
	require.NotContains(t, p.stocked, tended)
	node.Time += flowGap
	p.endRests()
	require.Contains(t, p.stocked, tended, "no shard rests once the near one is dry")
}

func TestAShardWithABacklogGetsEveryOtherTakeWhileTheOthersTrickle(t *testing.T) {
	const shards, deep, takes = 16, 5, 320
	_, g := gatewaytest.NewFakeNode(1)
	anyInt, _ := tuple.Append(nil, tuple.Int)
	collector := &openTake{room: New(g, probes.New(g, nil), nil, struct{ hostFinder }{})}
	collector.Request.Request, collector.Route, collector.Gateway = &wire.Request{Op: wire.OpInp, Max: 65536}, &routing.Route{Span: span.Of(tuple.MustParsePattern(anyInt), &tuple.Placement{Shards: shards})}, g
	p := collector.room.poolFor(collector)
	p.collection.active = true
	for shard := range uint32(shards) {
		p.stock(p.sources[shard])
	}
	visits := map[uint32]int{}
	for range takes {
		s := p.nextStocked()
		p.stock(s)
		if visits[s.shard]++; s.shard == deep {
			collector.noteYield(deep, 40_000, 1_000_000)
		} else {
			collector.noteYield(s.shard, 10, 20)
		}
	}
	require.InDelta(t, takes/2, visits[deep], shards)
	for shard := range uint32(shards) {
		require.GreaterOrEqual(t, visits[shard], takes/2/shards)
	}

	took := func(left uint64) *command.Answer {
		return &command.Answer{Outcome: command.Outcome{Count: 40_000}, Stock: left}
	}
	require.NotNil(t, collector.hint(deep, took(1_000_000)), "a batch in columns is smaller than a full one of rows")
	require.Nil(t, collector.hint(deep, took(500)))
}
