package server

import (
	"time"

	"github.com/shardline/shardline/internal/core/env"
)

// Waking a thread costs more than the small turn that it is woken for. So a busy node reads its clients in rounds, and
// a round's requests share their turns, packets and syncs. Clients that say that they are in no hurry have long
// rounds (slow_lane.go). The others are read as often as their habits call for: at once for a lone worker or a hot tuple,
// whose speed is the node's latency, and less often if they spend nearly all their time on their own work.
const (
	// From leisureRate requests a second, clients at leisure are read once in each leisureGap. Fewer would leave most rounds empty.
	leisureRate, leisureGap = 300, 2 * time.Millisecond
	// They are at leisure if they are away for awayFactor times as long as they wait, that gap included.
	awayFactor = 10
	// Above busyRate, other clients are read in rounds too. Their gap is a gapsPerRequest'th
	// of the time between one client's requests, within these bounds.
	busyRate                  = 12_000
	leastReadGap, mostReadGap = 200 * time.Microsecond, 1200 * time.Microsecond
	gapsPerRequest            = 20
	// longestCounted keeps one long absence or wait from outweighing all the others.
	longestCounted = 2 * time.Second
	// Demand is summed over about this many ticks.
	demandTicks = 8
)

// demand is what the clients outside the slow lane have asked of the node lately. It belongs to the front.
type demand struct {
	requests int64
	// away is the time that clients had no request open, and waited the time that answers took.
	away, waited time.Duration
}

func (d *demand) noteRequest(away time.Duration) {
	d.requests++
	d.away += min(away, longestCounted)
}

func (d *demand) noteAnswer(waited time.Duration) { d.waited += min(waited, longestCounted) }

// rate is in requests a second.
func (d *demand) rate() int64 { return d.requests * int64(time.Second/env.TickInterval) / demandTicks }

// readGap is how far apart the rounds of reading clients should be. It must be a small part
// of the time between one client's requests, or a few quick readers would lose half their speed.
func (d *demand) readGap() time.Duration {
	if d.rate() >= leisureRate && d.away >= awayFactor*(d.waited+time.Duration(d.requests)*leisureGap) {
		return leisureGap
	}
	if d.rate() <= busyRate {
		return 0
	}
	gap := (d.away + d.waited) / time.Duration(d.requests*gapsPerRequest)
	if gap < leastReadGap {
		return 0
	}
	return min(gap, mostReadGap)
}

// tick forgets a part of the past.
func (d *demand) tick() {
	d.requests = d.requests * (demandTicks - 1) / demandTicks
	d.away -= d.away / demandTicks
	d.waited -= d.waited / demandTicks
}
