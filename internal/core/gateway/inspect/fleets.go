package inspect

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A gateway keeps running sums of what its workers report, so showing them costs the same for any number of workers.

// Reports only serve displays and the choice of a worker for a retry, so those beyond these bounds are left out.
const mostFleets, mostLoopsOfClient, fleetPatternBytes = 256, 256, 512

// A loop reports every 70 s or sooner, so one that has not for frozenAfter does no work.
const frozenAfter = 80 * time.Second

// fleets has the sums for each pattern.
type fleets map[kernel.QueryKey]*admin.SlotUse

// reportedLoop is a loop's last report, and the sums that include it.
type reportedLoop struct {
	wire.SlotReport
	fleet   *admin.SlotUse
	heardAt time.Duration
	// frozenMillis is what a freeze has added to the sums. The loop will report that time again if it thaws.
	frozenMillis uint64
}

// count adds the loop to its sums, or with a sign of -1 takes it out.
func (l *reportedLoop) count(sign int64) {
	l.fleet.Add(admin.SlotUse{Workers: sign, Slots: float64(sign) * l.Slots, BusySlots: float64(sign) * l.Busy})
}

// of returns nil for a pattern that is not shown.
func (f fleets) of(space uint64, pattern []byte) *admin.SlotUse {
	key := kernel.QueryKey{Space: space, Pattern: string(pattern[:min(len(pattern), fleetPatternBytes+1)])}
	if f[key] != nil || len(pattern) > fleetPatternBytes {
		return f[key]
	}
	if len(f) == mostFleets {
		maps.DeleteFunc(f, func(_ kernel.QueryKey, use *admin.SlotUse) bool { return use.Workers == 0 })
	}
	if _, err := tuple.ParsePattern(pattern); err == nil && len(f) < mostFleets {
		f[key] = new(admin.SlotUse)
	}
	return f[key]
}

// HearSlotReport replaces a loop's last report of its slots.
func (g *Room) HearSlotReport(c *kernel.Client, r *wire.Request) {
	const steps = 1024 // Sums of such fractions are exact.
	loop := reportedLoop{heardAt: g.Env.Now()}
	if wire.Decode(r.Body, &loop.SlotReport) != nil || !(0 <= loop.Busy && loop.Busy <= loop.Slots && loop.Slots <= math.MaxUint32) {
		return
	}
	loop.Slots, loop.Busy = math.Round(loop.Slots*steps)/steps, math.Round(loop.Busy*steps)/steps
	if i := slices.IndexFunc(g.loops[c], func(known reportedLoop) bool { return known.Loop == loop.Loop }); i >= 0 {
		g.loops[c][i].count(-1)
		known := g.loops[c][i].frozenMillis
		if known > 0 {
			known += uint64(g.loops[c][i].Slots * float64(max(loop.heardAt-g.loops[c][i].heardAt-frozenAfter, 0).Milliseconds()))
		}
		repeated := min(known, loop.WastedMillis)
		loop.WastedMillis, loop.frozenMillis = loop.WastedMillis-repeated, known-repeated
		g.loops[c] = slices.Delete(g.loops[c], i, i+1)
	}
	if loop.fleet = g.fleets.of(r.Space, r.Pattern); loop.fleet == nil || len(g.loops[c]) == mostLoopsOfClient {
		return
	}
	if loop.fleet.WastedMillis += loop.WastedMillis; loop.IsFirst {
		loop.fleet.Joined++
	}
	if loop.IsLast {
		loop.fleet.Left++
		return
	}
	loop.count(1)
	g.loops[c] = append(g.loops[c], loop)
	heardAt := loop.heardAt
	g.Later(frozenAfter, func() { g.freezeLoops(c, heardAt) })
}

// freezeLoops takes the runs of the loops that have not reported since then for lost, and their slots for idle.
func (g *Room) freezeLoops(c *kernel.Client, heardAt time.Duration) {
	for i := range g.loops[c] {
		if loop := &g.loops[c][i]; loop.heardAt == heardAt && loop.Busy > 0 {
			lost := loop.RunningMillis + uint64(loop.Busy*float64(frozenAfter.Milliseconds()))
			loop.fleet.Add(admin.SlotUse{BusySlots: -loop.Busy, WastedMillis: lost})
			loop.Busy, loop.RunningMillis, loop.frozenMillis = 0, 0, lost
		}
	}
}

// forgetLoops takes a closed connection's loops for dead, unless it was told to move. Then they report to another node.
func (g *Room) forgetLoops(c *kernel.Client) {
	for _, loop := range g.loops[c] {
		if loop.count(-1); !c.WasSentAway() {
			loop.fleet.Add(admin.SlotUse{Left: 1, WastedMillis: loop.RunningMillis})
		}
	}
	delete(g.loops, c)
}

// Fleets returns this gateway's share of each.
func (g *Room) Fleets() []admin.Fleet {
	own := map[kernel.QueryKey]admin.Fleet{}
	for key, use := range g.fleets {
		own[key] = admin.Fleet{Space: key.Space, Pattern: []byte(key.Pattern), SlotUse: *use}
	}
	return appendSorted(nil, own)
}

func sumFleets(shares []admin.Fleet) []admin.Fleet {
	sums := map[kernel.QueryKey]admin.Fleet{}
	for _, share := range shares {
		key := kernel.QueryKey{Space: share.Space, Pattern: string(share.Pattern)}
		share.Add(sums[key].SlotUse)
		sums[key] = share
	}
	return appendSorted(nil, sums)
}
