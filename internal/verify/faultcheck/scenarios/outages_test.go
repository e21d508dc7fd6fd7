//go:build linux

package scenarios

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
)

func TestALoopDoesTheHealthyShardsJobsWhileOthersAreDown(t *testing.T) {
	// A gateway sends loops to each shard in turn, and with small thresholds it soon does.
	const jobs, firstToured = 1000, 1
	c := startWith(t, rig.Config{Nodes: 5, SmallThresholds: true})
	pair, healthy, _ := c.splitShardsAgainst(firstToured)
	keys := map[string]int{"job": 1}
	space, err := c.client.CreateSpace(c.inTime(), "keyed", keys)
	require.NoError(t, err)
	c.client = c.connect(c.Others(pair...)...).Space("keyed")
	var tuples []shardline.Tuple
	reachable := 0
	for number := range jobs {
		tuples = append(tuples, shardline.Tuple{"job", number})
		if slices.Contains(healthy, c.shardIn(tuple.Placement{Space: space.ID, Shards: shards, Keys: keys}, "job", number)) {
			reachable++
		}
	}
	require.NoError(t, c.client.OutMany(c.inTime(), tuples))
	pair[0].Kill()
	pair[1].Kill()

	working, stop := context.WithCancel(t.Context())
	started := make(chan struct{}, jobs)
	var loop sync.WaitGroup
	loop.Go(func() {
		_ = c.client.Work(working, anyJob, func(context.Context, shardline.Tuple) (shardline.Effects, error) { // The jobs are what is judged.
			time.Sleep(2 * time.Millisecond) // so that the campaign lasts for several tours of the shards
			started <- struct{}{}
			return shardline.Effects{}, nil
		})
	})
	defer loop.Wait()
	defer func() { _ = c.client.Close() }()
	defer stop()
	for done := range reachable {
		select {
		case <-started:
		case <-c.inTime().Done():
			require.FailNow(t, "a loop has stopped beside a shard that is down", "after %d of %d jobs", done, reachable)
		}
	}
}

func TestFinishesThatWaitForOneShardHoldUpNoOther(t *testing.T) {
	// Together they are more than a node has under way to a shard.
	const finishes, resultBytes = 24, 512 << 10
	c := start(t, 5)
	pair, healthy, down := c.splitShards()
	gateway := c.Others(pair...)[0]
	c.client = c.connect(gateway)
	pair[0].Kill()
	pair[1].Kill()

	job := c.tupleOn(healthy[0], "job")
	var claims []*shardline.Claim
	for range finishes {
		c.out(job...)
		claims = append(claims, c.hold(shardline.Pattern(job)))
	}
	ended := make(chan error, finishes)
	for _, claim := range claims {
		result := c.tupleOn(down[0], "result")
		result[1] = noise(resultBytes)
		go func() { ended <- claim.Finish(t.Context(), shardline.Effects{Outs: []shardline.Tuple{result}}) }()
	}
	const heldUp = "finishes that wait have held up a healthy shard"
	other := c.connect(gateway)
	// Each job leaves its claim as its finish is logged.
	for logged, timeUp := 0, c.inTime(); logged < finishes; time.Sleep(20 * time.Millisecond) {
		counts, err := other.Count(timeUp, shardline.Pattern(job))
		require.NoError(t, err, heldUp)
		logged = finishes - int(counts.Claimed)
	}
	for _, shard := range healthy {
		probe := c.tupleOn(shard, "probe")
		probe[1] = noise(resultBytes)
		require.NoError(t, other.Out(c.inTime(), probe), heldUp)
		_, err := other.In(c.inTime(), shardline.Pattern{probe[0], shardline.String})
		require.NoError(t, err, heldUp)
	}
	require.Empty(t, ended, "a finish has ended without its result")

	c.Mend()
	for range finishes {
		select {
		case err := <-ended:
			require.NoError(t, err)
		case <-c.inTime().Done():
			require.FailNow(t, "a finish is stuck after an outage")
		}
	}
	require.EqualValues(t, finishes, c.count(c.tupleOn(down[0], "result")[0], shardline.String).Waiting)
}

// noise is text that hardly compresses. A tuple's shard does not depend on its later fields' values.
func noise(size int) string {
	text := make([]byte, size)
	_, _ = rand.Read(text) // never fails
	for i := range text {
		text[i] &= 0x7f
	}
	return string(text)
}
