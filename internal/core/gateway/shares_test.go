package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// floodWithScans leaves the gateway with all its large pages under way, and many more waiting.
func floodWithScans(r *rig) (underWay []*leaderCall) {
	greedy := r.connect(1)
	for slot := range uint32(100) {
		greedy.send(wire.Request{Op: wire.OpScan, Slot: slot, Pattern: encode("greedy", tuple.Int)})
	}
	for range kernel.MostUnderWay[kernel.LargePage] {
		_, call := expectCall[*command.Scan](r)
		underWay = append(underWay, call)
	}
	r.expectNoCall()
	return underWay
}

func TestClientsTakeTurnsAtLargePages(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	underWay, pattern := floodWithScans(r), encode("modest", tuple.Int)
	r.connect(3).send(wire.Request{Op: wire.OpScan, Pattern: pattern})
	r.expectNoCall()

	var next [][]byte
	for _, call := range underWay[:2] {
		call.answer(status(command.Done))
		scan, _ := expectCall[*command.Scan](r)
		next = append(next, scan.Pattern)
		r.expectNoCall()
	}
	require.Contains(t, next, pattern)
}

func TestOtherKindsDoNotWaitForLargePages(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	floodWithScans(r)
	w := r.connect(3)
	w.send(wire.Request{Op: wire.OpCount, Pattern: encode("job", 7)})
	expectCall[*command.Count](r)
	w.send(wire.Request{Op: wire.OpIn, Slot: 1, Pattern: encode("job", 7), Cancel: true})
	expectCall[*command.Close](r)
}

func TestSlowRequestsGiveUpTheirPlaces(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	floodWithScans(r)
	r.pass(kernel.SlowRequest * 3 / 2)
	require.Len(t, r.calls, kernel.MostUnderWay[kernel.LargePage])
}

func TestAWaitingCancelIsLoggedAfterItsClientHasGone(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpIn, Pattern: encode("job", 7)})
	expectCall[*command.Take](r)
	w.cancel()
	w.client.Close()
	expectCall[*command.Close](r)
}

func TestACountOfManyShardsTakesOnePlace(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	for slot := range uint32(kernel.MostUnderWay[kernel.Search] + 1) {
		w.send(wire.Request{Op: wire.OpCount, Slot: slot, Pattern: encode(tuple.Int, "parameter")})
	}
	r.endTurn()
	require.Len(t, r.calls, kernel.MostUnderWay[kernel.Search]*int(r.placement.Shards))
}
