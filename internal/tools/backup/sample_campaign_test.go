package backup_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

// cutCampaign names the space of a campaign that a backup or a kill has met halfway,
// so that results were still on their way to their shard.
type cutCampaign string

const cutJobs, cutResults = 500, 8

var cutJob = shardline.Pattern{"dock", shardline.Int}

func resultsOf(job shardline.Tuple) (results []shardline.Tuple) {
	for pose := range int64(cutResults) {
		results = append(results, shardline.Tuple{"docked", job[1], pose})
	}
	return results
}

// run calls cut while workers finish jobs, and then stops them.
func (c cutCampaign) run(t *testing.T, client *shardline.Client, cut func()) {
	ctx, stop := context.WithCancel(bounded(t))
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	_, err := client.CreateSpace(ctx, string(c), map[string]int{"docked": 2})
	require.NoError(t, err)
	client = client.Space(string(c))
	outJobs(t, client, "dock", cutJobs)
	for range 8 {
		workers.Go(func() {
			// An error is the cut, or the stop after it.
			claim, _ := client.Claim(ctx, cutJob, longLease...)
			for claim != nil {
				claim, _ = claim.FinishAndClaim(ctx, shardline.Effects{Outs: resultsOf(claim.Tuple)})
			}
		})
	}
	_, err = client.Rd(ctx, shardline.Pattern{"docked", 5, 0})
	require.NoError(t, err)
	// The workers are in step, and that read ends just as all their results have arrived. So the cut is put at a random point of their round.
	time.Sleep(rand.N(5 * time.Millisecond))
	cut()
}

// check runs the rest of the campaign, and requires each job's results once.
func (c cutCampaign) check(t *testing.T, client *shardline.Client) {
	client = client.Space(string(c))
	takeBack(t, client, cutJob)
	require.NoError(t, client.Work(bounded(t), cutJob, func(_ context.Context, job shardline.Tuple) (shardline.Effects, error) {
		return shardline.Effects{Outs: resultsOf(job)}, nil
	}, shardline.UntilDone()))
	want, found := map[[2]int64]int{}, map[[2]int64]int{}
	for n := range int64(cutJobs * cutResults) {
		want[[2]int64{n / cutResults, n % cutResults}] = 1
	}
	for _, result := range scan(t, client, "docked", shardline.Int, shardline.Int) {
		found[[2]int64{result.Int(1), result.Int(2)}]++
	}
	require.Equal(t, want, found)
}
