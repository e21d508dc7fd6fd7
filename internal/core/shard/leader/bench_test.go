package leader_test

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// BenchmarkJob is what one job with 22 results for another shard costs its Packer and its leader.
func BenchmarkJob(b *testing.B) {
	for _, load := range []struct{ requests, groups int }{{1, 1}, {32, 1}, {1, 64}} {
		b.Run(fmt.Sprintf("%d requests of %d groups", load.requests, load.groups), func(b *testing.B) {
			benchmarkJob(b, load.requests, load.groups)
		})
	}
}

func benchmarkJob(b *testing.B, requests, groups int) {
	const workers, firstID = 6000, 1 << 32
	r, pattern := newRig(b, 1), anyJob.pattern()
	r.startCampaign(0, 0)
	results, stock := command.Run{Count: 22}, command.Run{Count: 4096}
	for i := range results.Count {
		results.Tuples = append(results.Tuples, encode("result", firstID, i, r.random.Float64())...)
	}
	for i := range stock.Count {
		stock.Tuples = append(stock.Tuples, encode("job", firstID+int64(i), 0)...)
	}
	for range (b.N+2*workers*groups)/int(stock.Count) + 1 {
		r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{stock}}}))
	}
	held := make([]uint64, workers)
	for w := range held {
		held[w] = r.claim(uint32(groups)).Outcome.Secret
	}
	var packer command.Packer
	effects := []command.Parcel{{Shard: farShard, Runs: []command.Run{results}}}
	r.far.discards = true
	b.ReportAllocs()
	b.ResetTimer()
	for n := 0; n*groups < b.N; n += requests {
		packer.Begin(0, requests*groups)
		for i := n; i < n+requests; i++ {
			packer.AddRequest(command.Request{Space: space, Client: 1<<40 + uint64(i%workers), Seq: uint64(i + 1), Stamp: 1}, uint32(groups), groups == 1)
			for g := range uint64(groups) {
				packer.AddGroup(wire.EndFinish, []uint64{held[i%workers] + g}, "", effects)
			}
		}
		c := packer.Settle()
		c.Pattern = pattern
		r.links.Call(0, c, func(a *command.Answer) {
			for i := range requests {
				if outcome := a.OutcomeOf(i); outcome.Count != uint64(groups) || len(outcome.LostGroups) > 0 {
					b.Fatalf("%+v", outcome)
				}
				held[(n+i)%workers] = a.OutcomeOf(i).Secret
			}
		})
		r.settle()
		r.log, r.applied = r.log[:0], 0
		if n*groups%8192 == 0 {
			r.pass(env.TickInterval, env.TickInterval)
		}
	}
}
