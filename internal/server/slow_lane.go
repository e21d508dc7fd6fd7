package server

import (
	"github.com/shardline/shardline/internal/core/gateway"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/server/socket"
)

// A connection whose requests can all afford it moves to the slow lane: a reader that reads once in each step of the gateway's rounds.
// Its packets then wake nobody. The first request that is in a hurry may wait for that one step, and takes the connection back.

// slowAfter is how many such requests in a row move a connection. Pings do not count either way.
const slowAfter = 4

// reader is a Poller and the requests that it has read in its current round.
type reader struct {
	poller *socket.Poller
	intake intake
	isSlow bool
}

func newReader(l *loop, isSlow bool) (r *reader, err error) {
	r = &reader{intake: intake{clients: l.clients}, isSlow: isSlow}
	if r.poller, err = socket.NewPoller(socket.ReadBytes, r.endRound, func() { l.askFront(r.poller.IsBehind()) }); err == nil && isSlow {
		r.poller.Pace(gateway.RoundStep)
	}
	return r, err
}

// lanes is one connection's place among the readers. It belongs to whichever reads it.
type lanes struct {
	// Both are nil for a connection that has a goroutine of its own.
	current, other *reader
	// unhurried counts the requests since the last one that was in a hurry, up to slowAfter.
	unhurried int
}

func (l *lanes) shouldChange() bool {
	return l.current != nil && l.current.isSlow != (l.unhurried == slowAfter)
}

// chooseLane follows each request.
func (in *input) chooseLane(r *wire.Request) {
	l := &in.lanes
	if r.Op == wire.OpPing {
		return
	}
	if l.unhurried = min(l.unhurried+1, slowAfter); !gateway.MayBeReadLate(r) {
		l.unhurried = 0
	}
	if l.shouldChange() {
		if in.intake.leaving == nil {
			in.intake.leaving = map[*input]struct{}{}
		}
		in.intake.leaving[in] = struct{}{}
	}
}

// endRound hands over the round's requests before any connection leaves, which keeps each one's requests in order.
func (r *reader) endRound() {
	r.intake.handOver()
	for in := range r.intake.leaving {
		if l := &in.lanes; l.shouldChange() {
			other := l.other
			r.poller.HandTo(other.poller, in.client.conn.Conn, func() { l.current, l.other, in.intake = other, r, &other.intake })
		}
	}
	r.intake.leaving = nil
}
