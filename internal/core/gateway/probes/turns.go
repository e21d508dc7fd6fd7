package probes

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/probe"
)

// queuedFanOut is round one of a probe, which begins when the crowd has room for it.
type queuedFanOut struct {
	probe *sharedProbe
	// fanOut is nil until then.
	fanOut    *kernel.FanOut
	isStopped bool
}

// inTurn calls start once the probe may ask so many shards. One that waits for no match goes at once, since
// its caller's time runs, and slow hops would leave the turns too few for all of those.
func (p *sharedProbe) inTurn(count int, start func() *kernel.FanOut) probe.Pacer {
	if p.key.mode != UntilMatch {
		return start()
	}
	q := &queuedFanOut{probe: p}
	p.room.Crowd.Ask(&p.turn, p.key.Space, p.stages[0].span, count, func() {
		if p.hasNewSpan {
			p.restartInTurn()
		} else if !q.isStopped {
			q.fanOut = start()
		}
	})
	return q
}

func (q *queuedFanOut) Advance() {
	if q.fanOut != nil {
		q.probe.room.Crowd.Heard(&q.probe.turn)
		q.fanOut.Advance()
	}
}

func (q *queuedFanOut) Stop() {
	if q.isStopped = true; q.fanOut != nil {
		q.fanOut.Stop()
	}
}

// spanChanged leaves a waiter's watches in place until it is its turn to make them anew.
func (p *sharedProbe) spanChanged(span.Span) {
	p.hasNewSpan = true
	p.room.Crowd.Ask(&p.turn, p.key.Space, p.follower.Span, p.follower.Len(), p.restartInTurn)
}

func (p *sharedProbe) restartInTurn() {
	p.hasNewSpan, p.hasTurn = false, true
	p.startRounds()
	p.hasTurn = false
}

func (g *Room) withdrawWatches(watches []*link.Call) {
	g.Crowd.Withdraw(watches, func(*link.Call) link.Handler { return nil })
}
