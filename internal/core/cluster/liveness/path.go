package liveness

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

const (
	// Of the last timedTrips timings, all but the slowTrips-1 slowest are within their figure.
	timedTrips, slowTrips = 16, 4
	// A delay is constant once it has held up every echo of constantTrips intervals in a row.
	constantTrips = 4
	// A connection is lossy if it lost one segment in lossyShare, in lossyIntervals of the last 32 intervals between probes.
	lossyShare, lossyIntervals = 50, 3
	// resendDelay is what a lost packet costs a client. Between nodes, the packets that follow
	// it show the loss at once, so round trips there hardly grow.
	resendDelay = 200 * time.Millisecond
)

// delays is the latest timings of one path.
type delays struct {
	recent [timedTrips]time.Duration
	count  int
}

func (d *delays) add(delay time.Duration) {
	d.recent[d.count%timedTrips] = delay
	d.count++
}

// figure passes over a few stragglers, but not over a path that often stalls.
func (d *delays) figure() time.Duration {
	sorted := d.recent
	slices.Sort(sorted[:])
	return sorted[timedTrips-slowTrips]
}

// latest returns the last few timings, shortest first.
func (d *delays) latest() (sorted [constantTrips]time.Duration) {
	for i := range min(d.count, constantTrips) {
		sorted[i] = d.recent[(d.count-1-i)%timedTrips]
	}
	slices.Sort(sorted[:])
	return sorted
}

// distanceTrips are the round trips of ten busy minutes.
const distanceTrips = int(10 * time.Minute / heartbeatGap)

// distance is the shortest round trip to a peer, of the last distanceTrips to twice as many. It outlasts outages and restarts.
type distance struct {
	current, previous time.Duration
	count             int
}

func (d *distance) add(trip time.Duration) {
	switch {
	case trip <= 0: // The probe is from this node's last life.
		return
	case d.count == 0:
		d.current, d.previous = trip, trip
	case d.count%distanceTrips == 0:
		d.current, d.previous = trip, d.current
	}
	d.current = min(d.current, trip)
	d.count++
}

func (d *distance) roundTrip() time.Duration { return min(d.current, d.previous) }

// path is the quality of the way to a peer and back. It is sampled once between two probes, so echoes
// that come in a burst make one sample, and those that are overdue count before they come.
type path struct {
	// trips has the longest of each interval, and floors the shortest, or zero if no echo came.
	trips, floors delays
	// longestTrip and shortestTrip are of the echoes since probedAt. owedSince is when the oldest unanswered probe left, or zero.
	probedAt, longestTrip, shortestTrip, owedSince time.Duration

	// sent and lost are the connection's counts at the last probe. losses has a bit for each interval.
	sent, lost, losses uint32
	losesInward        bool
}

// probe ends an interval, with the connection's counts of segments.
func (p *path) probe(now time.Duration, sent, lost uint32) {
	if p.owedSince == 0 {
		p.owedSince = now
	}
	if sent < p.sent { // The connection is new.
		p.sent, p.lost = sent, lost
	}
	if p.probedAt != 0 {
		p.trips.add(max(p.longestTrip, now-p.owedSince))
		p.floors.add(p.shortestTrip)
		p.losses <<= 1
		if lost > p.lost && (lost-p.lost)*lossyShare >= sent-p.sent {
			p.losses |= 1
		}
	}
	// The count of lost segments falls again when a resend proves needless.
	p.probedAt, p.longestTrip, p.shortestTrip, p.sent, p.lost = now, 0, 0, sent, max(p.lost, lost)
}

// echo takes the answer to one of the probes, which are gap apart.
func (p *path) echo(m *Timing, now, gap time.Duration) {
	sentAt := time.Duration(m.SentAt)
	p.longestTrip, p.losesInward, p.owedSince = max(p.longestTrip, now-sentAt), m.Lossy, 0
	p.shortestTrip = min(cmp.Or(p.shortestTrip, now-sentAt), now-sentAt)
	if sentAt != p.probedAt {
		p.owedSince = min(sentAt+gap, p.probedAt)
	}
}

func (p *path) losesOutward() bool { return bits.OnesCount32(p.losses) >= lossyIntervals }

func (p *path) isLossy() bool { return p.losesInward || p.losesOutward() }

// figure is how long one of a client's slower round trips would take on such a path.
func (p *path) figure() time.Duration {
	if p.isLossy() {
		return p.trips.figure() + resendDelay
	}
	return p.trips.figure()
}

// floor is how long even the quickest of the latest round trips took. A stall does not raise it.
func (p *path) floor() time.Duration { return p.floors.latest()[0] }
