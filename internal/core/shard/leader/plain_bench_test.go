package leader_test

import (
	"testing"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// BenchmarkOutAndTake is what one plain operation costs its leader and its link, while 6,000 clients each write a tuple and take one.
func BenchmarkOutAndTake(b *testing.B) {
	const clients, perTurn = 6000, 250
	r, pattern := newRig(b, 1), anyJob.pattern()
	runs := []command.Run{{Count: 1, Tuples: encode("job", int64(1<<32), 0)}}
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: runs[0].Tuples}}}}))
	var outs [perTurn]command.Out
	var takes [perTurn]command.Take
	answered := func(a *command.Answer) {
		if a.Outcome.Status != command.Done {
			b.Fatalf("%+v", a.Outcome)
		}
	}
	b.ReportAllocs()
	b.ResetTimer()
	for n := 0; n < b.N; n += perTurn {
		for i := range perTurn {
			count := n + i
			request := command.Request{Space: space, Client: 1<<40 + uint64(count*2311%clients), Seq: uint64(count + 1), Stamp: 1}
			if count < clients/2 || count%2 == 0 {
				outs[i] = command.Out{Request: request, Parcel: command.Parcel{Runs: runs}}
				r.links.Call(0, &outs[i], answered)
			} else {
				takes[i] = command.Take{Request: request, Pattern: pattern, IfNone: command.Wait}
				r.links.Call(0, &takes[i], answered)
			}
		}
		r.settle()
		r.log, r.applied = r.log[:0], 0
		if n%(16*perTurn) == 0 {
			r.pass(env.TickInterval, env.TickInterval)
		}
	}
}
