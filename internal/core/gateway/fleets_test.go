package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAFrozenWorkersTimeIsLostOnce(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	report := func(report wire.SlotReport) {
		w.send(wire.Request{Op: wire.OpPing, Pattern: encode(tuple.Int), Body: wire.Append(nil, &report)})
		w.expectReply()
	}
	for range 3 {
		report(wire.SlotReport{Slots: 4, Busy: 4, RunningMillis: 4 * 10_000})
		r.pass(70 * time.Second)
	}
	require.EqualValues(t, 4, r.gateway.Fleets()[0].BusySlots)
	require.Zero(t, r.gateway.Fleets()[0].WastedMillis)

	r.pass(30 * time.Second)
	frozen := r.gateway.Fleets()[0]
	require.Equal(t, []float64{4, 0}, []float64{frozen.Slots, frozen.BusySlots})
	require.InEpsilon(t, 4*90_000, frozen.WastedMillis, 0.01)

	report(wire.SlotReport{Slots: 4, Busy: 4, WastedMillis: 4 * 111_000})
	require.EqualValues(t, 4, r.gateway.Fleets()[0].BusySlots)
	require.InEpsilon(t, 4*91_000, r.gateway.Fleets()[0].WastedMillis, 0.01)
}
