package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// waitPollEvery is how often a wait looks again while there is work.
const waitPollEvery = 100 * time.Millisecond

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

// whenNone goes on with next if the query has no match, and waits anew otherwise.
func (o *wait) whenNone(key queryKey, shards []uint32, next func()) {
	o.gateway.probeFor(&o.seat, key, shards, probeWork, func(outcome *command.Outcome) {
		switch outcome.Status {
		case command.None:
			next()
		case command.Done:
			o.after(waitPollEvery, o.start)
		default:
			o.conclude(0, outcome)
		}
	})
}
