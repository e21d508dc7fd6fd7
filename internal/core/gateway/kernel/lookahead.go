package kernel

import (
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A listing goes from shard to shard, so it would take a round trip for each. Once a shard has had little for it, it
// therefore asks as many of the next ones at once as are likely to fit its page. It still takes their answers in order.

// stuckPollEvery is how often a page that waits for such an answer looks whether the shard is down.
const stuckPollEvery = 100 * time.Millisecond

// longestLookahead is how long a page may have taken, and still wait for shards that it can leave to the next.
const longestLookahead = 3 * time.Second

// IsPageOverdue reports whether a listing should reply with what it has. Its caller may have less patience than that.
func (r *Request) IsPageOverdue() bool {
	longest := longestLookahead * r.Gateway.Cluster.View().TimeoutScale()
	if r.PatienceMillis > 0 {
		longest = min(longest, time.Duration(r.PatienceMillis)*time.Millisecond)
	}
	return r.Gateway.Env.Now()-r.began >= longest
}

// Lookahead is the calls that one request has made ahead. Its zero value has none.
type Lookahead struct {
	early map[uint32]*earlyCall
}

type earlyCall struct {
	// One of these is set by whichever comes first, the answer or the listing.
	answer  *command.Answer
	handler link.Handler
}

// Sample is all that one shard had for a listing, or the room that is left in its page.
type Sample struct{ Count, Bytes int }

// Allowance is how much to ask of each shard ahead. It leaves room for shards that have several times as much.
func (s Sample) Allowance() Sample {
	const times, leastCount, leastBytes = 4, 16, 16 << 10
	return Sample{times*s.Count + leastCount, min(times*s.Bytes+leastBytes, limits.BatchBytes)}
}

// Ask sends a command to as many of the shards as would fill the room if each had the sample. It does nothing if that is
// only one, or if the first has been asked.
func (l *Lookahead) Ask(r *Request, shards []uint32, sample, room Sample, c command.Command) {
	count := min(len(shards), r.Gateway.Widest(len(r.Pattern), len(shards)))
	if sample.Count > 0 {
		count = min(count, room.Count/sample.Count, room.Bytes/max(sample.Bytes, 1))
	}
	if count <= 1 || l.Has(shards[0]) {
		return
	}
	l.early = make(map[uint32]*earlyCall, count)
	for _, shard := range shards[:count] {
		early := new(earlyCall)
		l.early[shard] = early
		r.Call(shard, c, func(a *command.Answer) {
			if early.answer = new(*a); early.handler != nil {
				early.handler(early.answer)
			}
		})
	}
}

// IsUnused reports whether no shard has been asked.
func (l *Lookahead) IsUnused() bool { return l.early == nil }

// Has reports whether a shard has been asked, and its answer has not been taken.
func (l *Lookahead) Has(shard uint32) bool { return l.early[shard] != nil }

// Take calls handler with such a shard's answer, perhaps at once.
// If the shard is down or the page overdue, it calls ifStuck instead, unless that is nil.
func (l *Lookahead) Take(r *Request, shard uint32, handler link.Handler, ifStuck func()) {
	early := l.early[shard]
	if delete(l.early, shard); early.answer != nil {
		handler(early.answer)
		return
	}
	early.handler = handler
	var look func()
	look = func() {
		switch {
		case early.answer != nil || ifStuck == nil:
		case r.Gateway.Links.IsStuck(shard) || r.IsPageOverdue():
			early.handler = nil
			ifStuck()
		default:
			r.Later(stuckPollEvery, look)
		}
	}
	look()
}
