package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

func TestLengthsFollowSlowJobsAfterManyQuickOnes(t *testing.T) {
	lengths := jobLengths{total: 3000}
	lengths.counts.Add(command.BucketOf(50), 3000)
	for second := range uint64(80) {
		lengths.counts.Add(command.BucketOf(8000), 1)
		lengths.total++
		lengths.fade(1000 * second)
	}
	require.InEpsilon(t, 8000, lengths.counts.Percentile(50), 0.13)
}

func TestNewWorkReplacesTheLengthsButStragglersDoNot(t *testing.T) {
	for began, median := range map[uint64]int{60_000: 30_000, 59_000: 30_000, 40_000: 500} {
		var lengths jobLengths
		for i := range uint64(1000) {
			lengths.add(500, 60*(i+1))
		}
		for range 4 {
			lengths.add(30_000, began+30_000)
		}
		require.InEpsilon(t, median, lengths.counts.Percentile(50), 0.13, "jobs that began at %d", began)
	}
}
