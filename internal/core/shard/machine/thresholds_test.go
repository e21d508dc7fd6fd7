package machine

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A process chooses its thresholds as it starts, so this test runs again in another.
func TestReplicasApplyAlikeWithSmallThresholds(t *testing.T) {
	t.Run("a range whose pick has gone takes the next match", func(t *testing.T) {
		r := newSavingRig(t, wire.Version3)
		bag := r.BagOf(1, wire.Waiting, r.tupleOf("hot", 0, 0))
		gone := command.Span{First: r.insert(bag, 1, r.tupleOf("hot", 0, 0))}
		gone.End = gone.First + 1
		for n := range 6 {
			r.insert(bag, 1, r.tupleOf("hot", 1+n, 0))
		}
		r.remove(bag, gone, &command.Outcome{})
		pattern := r.tupleOf("hot", tuple.Int, tuple.Where(tuple.Int).Ge(0))
		var haul command.Outcome
		r.takePicked(bag, pattern, &command.Pick{Spans: []command.Span{gone}, From: gone.First}, allPicked, &haul)
		require.Equal(t, r.tupleOf("hot", 1, 0), haul.Tuples)
	})
	t.Run("returned jobs are listed", func(t *testing.T) {
		r := newSavingRig(t, wire.Version3)
		for i := range uint64(100) {
			r.Returned.Mark("bag", 10*i, 10*i+3, 1)
		}
		_, isListed := r.Returned.Next("bag", 990)
		require.True(t, isListed)
	})
	t.Run("a dropped space does not prolong a small record", func(t *testing.T) {
		r := newSavingRig(t, wire.Version3)
		r.Stamp = 1000
		r.Requests.Keep(&command.Request{Space: 1, Client: 1, Seq: 1, Stamp: 1000}, nil, &command.Outcome{Status: command.Done, Count: 1, Tuples: r.newJob(100)})
		r.Stamp = 3000
		r.drop(1)
		r.Requests.Forget(2000)
		require.EqualValues(t, 1000, r.Requests.Floor())
	})
	if !threshold.Small {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), threshold.Variable+"=1")
		output, err := again.CombinedOutput()
		require.NoError(t, err, "with %s=1:\n%s", threshold.Variable, output)
	}
}
