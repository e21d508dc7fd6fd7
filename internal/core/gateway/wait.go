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
func (t *task) wait() {
	var tag any = tuple.String
	if first := &t.pattern.Fields[0]; first.Kind == tuple.String && !first.Wild {
		tag = first.Value()
	}
	marker, err := tuple.Append(nil, "loading", tag, tuple.String)
	if err != nil { // the first field is too long for any load to have a marker with it
		t.whenNone(t.query(), t.shards, func() { t.reply(&wire.Reply{}) })
		return
	}
	loads := queryKey{space: t.Space, area: wire.Loading, pattern: string(marker)}
	shards, _ := t.placement.Candidates(tuple.MustParsePattern(marker))
	t.whenNone(loads, shards, func() {
		t.whenNone(t.query(), t.shards, func() {
			t.whenNone(loads, shards, func() { t.reply(&wire.Reply{}) })
		})
	})
}

// whenNone goes on with next if the query has no match, and waits anew otherwise.
func (t *task) whenNone(key queryKey, shards []uint32, next func()) {
	t.gateway.probeFor(t, key, shards, probeWork, func(outcome *command.Outcome) {
		switch outcome.Status {
		case command.None:
			next()
		case command.Done:
			t.after(waitPollEvery, t.wait)
		default:
			t.conclude(0, outcome)
		}
	})
}
