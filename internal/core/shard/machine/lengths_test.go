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
