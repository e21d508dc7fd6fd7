package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// starvedEvery is how often the shards hear of the workers that poll with one pattern.
const starvedEvery = time.Second

// starvedBytes roughly bounds the patterns of which they hear in that time.
const starvedBytes = 256 << 10

// tellIfStarved has a shard end the claims that it spares for silent workers (leader/sparing.go), unless
// another shard may have a job for the pool's takers.
func (p *reservationPool) tellIfStarved(sparing uint32) {
	if p.takers.Len() > 0 && p.isDry() {
		p.gateway.links.Call(sparing, &command.Starved{Query: p.key.query()}, nil)
	}
}

// isDry reports whether every shard that answers has said that it has no free match.
func (p *reservationPool) isDry() bool {
	return !p.span.Any(func(shard uint32) bool {
		s := p.sources[shard]
		return (s == nil || s.parked == 0) && !p.gateway.links.IsStuck(shard)
	})
}

// noteVainPoll does the same for a worker that polls, once its probe has found no job.
func (r *Request) noteVainPoll(reply *wire.Reply) {
	g := r.gateway
	if !r.ForJobs || r.Op != wire.OpRdp || reply.Code != "" || reply.Count > 0 {
		return
	}
	key := r.queryKey()
	if g.starved[key] || len(g.starved)*len(key.pattern) > starvedBytes {
		return
	}
	g.starved[key] = true
	var calls []*link.Call
	for _, shard := range r.knownSpan().Shards() {
		calls = append(calls, g.links.Call(shard, &command.Starved{Query: key.query()}, nil))
	}
	g.after(starvedEvery, func() {
		delete(g.starved, key)
		for _, call := range calls {
			g.links.Withdraw(call, nil)
		}
	})
}
