package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestWaitersOfManyGatewaysKeepWithinTheirShare(t *testing.T) {
	r := newRig(t, 1)
	r.host.MemoryBytes = 2 << 20
	r.raiseVersion()
	put := func(encoded []byte) {
		r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: encoded}}}}))
	}
	put(encode("reply", -1))
	won := r.request(&command.Take{Pattern: encode("reply", -1)})
	require.EqualValues(t, 1, r.do(won).Outcome.Count)

	var answers []*command.Answer
	for i := range 1000 {
		query := queryOf(encode("reply", i))
		answers = append(answers, r.send([]command.Command{
			r.request(&command.Take{Pattern: query.Pattern}), &command.Read{Query: query}, &command.Reserve{Query: query}, &command.Watch{Query: query},
		}[i%4]))
		if i%20 == 0 {
			r.pass(env.TickInterval, env.TickInterval)
		}
	}
	r.pass(2*time.Second, 100*time.Millisecond)
	require.LessOrEqual(t, r.host.WaiterBytes(), 1<<20+4096)
	for i := range 4 {
		require.Empty(t, answers[i].Outcome.Code)
		require.EqualValues(t, errcode.Overloaded, answers[len(answers)-1-i].Outcome.Code)
	}
	require.EqualValues(t, 1, r.do(won).Outcome.Count, "a retry gets what it has won")

	worker := r.send(r.request(&command.Take{Pattern: encode("job", tuple.Int), Lease: &wire.Lease{}}))
	r.settle()
	put(encode("job", 1))
	r.settle()
	require.EqualValues(t, 1, worker.Outcome.Count)
}
