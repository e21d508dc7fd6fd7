package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A wait looks again after waitPollEvery while there is work, or more slowly if this node has so many
// that they would look more often than once in waitPollGap.
const waitPollEvery, waitPollGap = 100 * time.Millisecond, 500 * time.Microsecond

// wait ends when no match is waiting or in progress, and no load of the pattern's
// tuples is unfinished just before or just after that.
type wait struct {
	readOnly
	seat probeSeat
}

func (o *wait) leave() { o.seat.leave() }

func (o *wait) needs(shards func(uint32) bool) bool { return o.seat.needs(shards) }

func (o *wait) start() {
	var tag any = tuple.String
	if first := &o.pattern.Fields[0]; first.Kind == tuple.String && !first.Wild {
		tag = first.Value()
	}
	marker, err := tuple.Append(nil, "loading", tag, tuple.String)
	if err != nil { // the first field is too long for any load to have a marker with it
		o.whenNone(o.queryKey(), o.shards, func() { o.reply(&wire.Reply{}) })
		return
	}
	loads := queryKey{space: o.Space, area: wire.Loading, pattern: string(marker)}
	shards, _ := o.placement.Candidates(tuple.MustParsePattern(marker))
	o.whenNone(loads, shards, func() {
		o.whenNone(o.queryKey(), o.shards, func() {
			o.whenNone(loads, shards, func() { o.reply(&wire.Reply{}) })
		})
	})
}

func (o *wait) lookAgain() {
	g, now := o.gateway, o.gateway.env.Now()
	g.lastWaitPoll = max(g.lastWaitPoll+waitPollGap, now+waitPollEvery)
	o.after(g.lastWaitPoll-now, o.start)
}

// whenNone goes on with next if the query has no match, and waits anew otherwise.
func (o *wait) whenNone(key queryKey, shards []uint32, next func()) {
	o.gateway.probeFor(&o.seat, key, shards, probeWork, func(outcome *command.Outcome) {
		switch outcome.Status {
		case command.None:
			next()
		case command.Done:
			o.lookAgain()
		default:
			o.conclude(0, outcome)
		}
	})
}
