package leader_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func TestTheWaitersOfALargePatternShareOneCopy(t *testing.T) {
	r := newRig(t, 1)
	r.host.MemoryBytes = 4 << 20
	r.raiseVersion()
	text := strings.Repeat("x", 100_000)
	var answers []*command.Answer
	for range 64 {
		answers = append(answers, r.send(&command.Read{Query: queryOf(encode(tuple.String, text, tuple.Int))}))
		r.settle()
	}
	otherType := r.send(&command.Read{Query: queryOf(encode(tuple.String, text, tuple.String))})
	r.settle()
	require.Less(t, r.host.WaiterBytes(), 5*len(text))

	match := encode("doc", text, 1)
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: 1, Tuples: match}}}}))
	r.settle()
	for _, answer := range answers {
		require.Len(t, answer.Outcome.Tuples, len(match))
	}
	require.Empty(t, otherType.Outcome.Tuples)
	r.pass(3*time.Second, 100*time.Millisecond)
	require.InDelta(t, 2*len(text), r.host.WaiterBytes(), 4096)
	r.restart()
	require.Less(t, r.host.WaiterBytes(), len(text))
}
