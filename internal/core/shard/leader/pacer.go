package leader

import (
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
)

// A drain or an export would use all the processor that it can get. While tuples are being
// written to a node's shards, its large answers are therefore spaced out. Their callers have
// only a few outstanding.
const (
	// pacedRate is the tuples a second that are always allowed. So is twice the rate of
	// writing, so that collectors catch up.
	pacedRate = 2_400_000
	// The node is busy while at least busyInserts tuples are written in each pacePeriod.
	busyInserts, pacePeriod = 200, 200 * time.Millisecond
	// longestPause bounds an answer's wait, however many there are.
	longestPause = time.Second
)

// mostHeld bounds the answers that wait, and so their memory. Past it, the oldest goes.
var mostHeld = threshold.Of(64, 2)

// pacedTuples is the size from which an answer is large.
var pacedTuples = threshold.Of[uint64](2048, 2)

type pacer struct {
	// rate is tuples a second, or zero for no limit. It was set at `since`, from the inserts before.
	rate    float64
	since   time.Duration
	inserts uint64
	// paidAt is when the answers sent so far will have been within the rate.
	paidAt time.Duration
	held   []heldAnswer
}

type heldAnswer struct {
	ticket link.Ticket
	answer command.Answer
	at     time.Duration
}

// answerPaced sends the answer to a take or a scan, now or in its turn.
func (l *leader) answerPaced(c *call, answer *command.Answer) {
	if answer.Outcome.Count < pacedTuples || len(answer.Outcome.Tuples) == 0 {
		c.ticket.Answer(answer)
		return
	}
	p := &l.host.pacer
	p.held = append(p.held, heldAnswer{c.ticket, *answer, l.now()})
	p.release(l.now())
}

func (p *pacer) tick(now time.Duration, inserts uint64) {
	if elapsed := now - p.since; elapsed >= pacePeriod {
		if p.rate = 0; inserts-p.inserts >= busyInserts {
			p.rate = max(pacedRate, 2*float64(inserts-p.inserts)/elapsed.Seconds())
		}
		p.since, p.inserts = now, inserts
	}
	p.release(now)
}

func (p *pacer) release(now time.Duration) {
	for len(p.held) > 0 && (p.rate == 0 || p.paidAt <= now || len(p.held) > mostHeld || now-p.held[0].at >= longestPause) {
		next := &p.held[0]
		if p.rate > 0 {
			// Some unused time is kept, since answers are let go only at ticks.
			cost := time.Duration(float64(next.answer.Outcome.Count) / p.rate * float64(time.Second))
			p.paidAt = min(max(p.paidAt, now-pacePeriod/4), now) + cost
		}
		next.ticket.Answer(&next.answer)
		p.held[0], p.held = heldAnswer{}, p.held[1:]
	}
}
