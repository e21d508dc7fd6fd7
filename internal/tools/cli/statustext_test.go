package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
)

func TestTheTimeLeftIsTheNodesOwn(t *testing.T) {
	at := func(second int64, done, leftMillis uint64) *statusReport {
		bag := admin.Bag{Waiting: 40 - done, Claimed: 4, Done: done, Work: admin.Work{LeftMillis: leftMillis}}
		return &statusReport{at: time.Unix(second, 0), Bags: []bagReport{{Bag: bag}}}
	}
	for want, now := range map[string]*statusReport{"0.4\t30m0s": at(10, 8, 1_800_000), "-\t1s": at(10, 4, 20), "0.4\t-": at(10, 8, 0)} {
		require.Equal(t, want, now.pace(now.Bags[0], at(0, 4, 0)))
	}
}
