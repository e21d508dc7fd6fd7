package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
)

func TestAWaveOfLongJobsDoesNotShortenTheTimeLeft(t *testing.T) {
	at := func(second int64, done uint64) *statusReport {
		bag := admin.Bag{Waiting: 40 - done, Claimed: 4, Done: done, Work: admin.Work{MeanMillis: 200_000}}
		return &statusReport{at: time.Unix(second, 0), Bags: []bagReport{{Bag: bag}}}
	}
	now := at(10, 8)
	require.Equal(t, "0.0\t30m0s", now.pace(now.Bags[0], at(0, 4)))
}
