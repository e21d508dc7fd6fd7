package rates

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// longestDebt bounds how long a bag stands still for jobs that have started late.
const longestDebt = 5 * time.Second

// bucket has the permits that a bag's keeper may give out. Its level is below 0 while it is owed some.
type bucket struct {
	level    float64
	filledAt time.Duration
	// noGapBefore is when it last had a whole permit, filled at the whole rate, or got its rate.
	noGapBefore time.Duration
	// asks are served in turn.
	asks []waitingAsk
}

type waitingAsk struct {
	call  *kernel.Call
	since time.Duration
}

func (a waitingAsk) command() *command.AskPermits { return a.call.Command.(*command.AskPermits) }

type grant struct {
	bag    *bag
	count  uint64
	waited time.Duration
}

// fill adds what the bucket has gained by now, and what has come back.
func (l *Leader) fill(b *bag, returned int64) {
	now := l.Now()
	if b.bucket.level >= 1 {
		b.bucket.noGapBefore = now
	}
	if b.PerSecond > 0 {
		perSecond := b.PerSecond * l.shareOf(b)
		if perSecond == b.PerSecond { // A narrow bag does so without loans, which is no gap once it is widened.
			b.bucket.noGapBefore = now
		}
		most := 1 + perSecond*bucketTime.Seconds()
		level := min(b.bucket.level+perSecond*(now-b.bucket.filledAt).Seconds(), most)
		b.bucket.level = max(min(level+float64(returned), most), -1-b.PerSecond*longestDebt.Seconds())
	}
	b.bucket.filledAt = now
	l.wake(b)
}

func (l *Leader) serveAsk(c *kernel.Call) {
	c.Ticket.Await(c)
	l.queue(waitingAsk{c, l.Now()})
}

func (l *Leader) queue(ask waitingAsk) {
	asked := ask.command()
	b := l.byBag[l.keyOf(asked.Space, asked.Signature)]
	switch {
	case asked.Jobs == 0:
		if ask.call.Answer(command.Outcome{Status: command.Done}); b != nil {
			l.fill(b, asked.Returned)
			l.giveOut(b)
		}
	case b == nil:
		l.early = append(l.early, ask)
	default:
		b.bucket.asks = append(b.bucket.asks, ask)
		l.giveOut(b)
	}
}

// giveOut shares the bucket's permits among the oldest asks.
func (l *Leader) giveOut(b *bag) {
	k := &b.bucket
	k.asks = slices.DeleteFunc(k.asks, func(ask waitingAsk) bool { return ask.call.EndsIfWithdrawn() })
	if len(k.asks) > 0 {
		b.borrowed.neededUntil = l.Now() + loanTime
	}
	for l.fill(b, 0); len(k.asks) > 0 && k.level >= 1; k.asks = kernel.DropFirst(k.asks) {
		ask := k.asks[0]
		count := min(ask.command().Jobs, max(uint64(k.level)/uint64(len(k.asks)), 1))
		k.level, k.noGapBefore = k.level-float64(count), l.Now()
		l.granted[ask.call] = grant{b, count, l.Now() - ask.since}
		l.needs.AfterBarrier(ask.call)
	}
}

func (l *Leader) answerAsk(c *kernel.Call) {
	g := l.granted[c]
	delete(l.granted, c)
	c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done, Count: g.count}, Stock: uint64(g.waited.Milliseconds())})
}

func (l *Leader) takeGrantBack(c *kernel.Call) {
	g := l.granted[c]
	delete(l.granted, c)
	l.fill(g.bag, int64(g.count))
}
