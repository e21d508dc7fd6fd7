//go:build linux

package scenarios

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

func TestAJobClaimedByAFinishOutlastsTheShardOfItsResult(t *testing.T) {
	const outage = (limits.LostGatewayLeases + 2) * limits.MinLease
	c := start(t, 5)
	pair, healthy, down := c.splitShards()
	c.client = c.connect(c.Others(pair...)...)
	pair[0].Kill()
	pair[1].Kill()
	job := c.tupleOn(healthy[0], "job")
	c.out(job...)
	c.out(job...)
	claim, err := c.client.Claim(c.inTime(), shardline.Pattern(job), shardline.WithLease(limits.MinLease), shardline.WithTries(1))
	require.NoError(t, err)

	next := make(chan *shardline.Claim, 1)
	go func(ctx context.Context, result shardline.Tuple) {
		claimed, _ := claim.FinishAndClaim(ctx, shardline.Effects{Outs: []shardline.Tuple{result}}) // nil after an error
		next <- claimed
	}(c.within(outage+4*verdict.Bound), c.tupleOn(down[0], "result"))
	for end := time.Now().Add(outage); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		require.Zero(t, c.count(job...).Parked, "a job that no worker has seen was parked")
	}
	c.Mend()
	claim = <-next
	require.NotNil(t, claim)
	require.NoError(t, claim.Finish(c.inTime(), shardline.Effects{}))
}
