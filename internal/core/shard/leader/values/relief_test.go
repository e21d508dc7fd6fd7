package values

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

func TestOnlyTheYoungestJobsAreTakenBackAndOnlyIfThatMakesRoom(t *testing.T) {
	chosen := func(lack uint64, stamps ...uint64) (claims []uint64) {
		var jobs command.StuckJobs
		for claim, stamp := range stamps {
			jobs = append(jobs, command.StuckJob{Claim: uint64(claim), Stamp: stamp, Bytes: 10})
		}
		for _, job := range chooseToGiveBack(jobs, lack) {
			claims = append(claims, job.Claim)
		}
		return claims
	}
	require.Equal(t, []uint64{1, 3}, chosen(1, 2, 4, 1, 3))
	require.Equal(t, []uint64{1, 3, 0}, chosen(30, 2, 4, 1, 3))
	require.Empty(t, chosen(31, 2, 4, 1, 3), "the disk is full of other things")
	require.Empty(t, chosen(1, 1))
	require.Equal(t, []uint64{3}, chosen(1, 1, 1, 1, 2), "the oldest batch stays whole")
	require.Equal(t, []uint64{3, 2}, chosen(1, 1, 1, 1, 1), "jobs that were claimed together are halved too")
}
