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

// noteVainPoll has the shards end the claims that they spare for silent workers (leader/sparing.go), once a worker's poll has found no job.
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
