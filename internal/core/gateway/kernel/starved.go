package kernel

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

// noteVainPoll has the shards end the claims that they spare for silent workers (leader/leases/sparing.go), once a worker's poll has found no job.
func (r *Request) noteVainPoll(reply *wire.Reply) {
	g := r.Gateway
	if !r.ForJobs || r.Op != wire.OpRdp || reply.Code != "" || reply.Count > 0 {
		return
	}
	key := r.QueryKey()
	if g.starved[key] || len(g.starved)*len(key.Pattern) > starvedBytes {
		return
	}
	g.starved[key] = true
	var calls []*link.Call
	for _, shard := range r.KnownSpan().Shards() {
		calls = append(calls, g.Links.Call(shard, &command.Starved{Query: key.Query()}, nil))
	}
	g.Later(starvedEvery, func() {
		delete(g.starved, key)
		for _, call := range calls {
			g.Links.Withdraw(call, nil)
		}
	})
}
