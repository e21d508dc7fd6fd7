//go:build linux

package scenarios

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestFinishAndWaitOutlastTheShardOfAResult(t *testing.T) {
	c := start(t, 5)
	pair, healthy, down := c.splitShards()
	c.client = c.connect(c.Others(pair...)...)
	job := c.tupleOn(healthy[0], "job")
	c.out(job...)
	claim, err := c.client.Claim(c.inTime(), shardline.Pattern(job))
	require.NoError(t, err)
	pair[0].Kill()
	pair[1].Kill()

	effects := shardline.Effects{Outs: []shardline.Tuple{c.tupleOn(down[0], "result"), c.tupleOn(healthy[0], "result")}}
	name := shardline.WithID("finish")
	require.ErrorIs(t, claim.Finish(c.within(unanswered), effects, name), shardline.ErrOutcomeUnknown)
	require.Equal(t, effects.Outs[1], c.read(effects.Outs[1]), "the job's own shard has finished it")
	require.ErrorIs(t, c.client.Wait(c.within(unanswered), shardline.Pattern(job)), shardline.ErrTimeout)

	// Nobody but the shards is left to deliver the result.
	id := claim.ID()
	_ = c.client.Close() // it reports the undecided finish
	c.CutPower(c.Members...)
	c.Mend()
	c.client = c.connect()
	require.NoError(t, c.client.Wait(c.inTime(), shardline.Pattern(job)))
	require.EqualValues(t, 2, c.count(open("result")...).Waiting)
	claim, err = c.client.ResumeClaim(id)
	require.NoError(t, err)
	require.NoError(t, claim.Finish(c.inTime(), effects, name))
	require.EqualValues(t, 2, c.count(open("result")...).Waiting)
}

func TestAnAddInAFinishThatOverflowsParksItsSum(t *testing.T) {
	c := start(t, 3)
	for end, delta := range map[int64]int64{math.MaxInt64: 2, math.MinInt64: -2} {
		total, initial := shardline.Pattern{"total", delta, shardline.Int}, shardline.Tuple{"total", delta, end - delta/2}
		c.out(initial...)
		add := shardline.Add(total, 2, delta).OrCreate(initial)
		_, _, err := c.client.Update(c.inTime(), add)
		require.ErrorIs(t, err, shardline.ErrOverflow)

		for range 2 {
			c.out("job", 1)
			claim, err := c.client.Claim(c.inTime(), anyJob)
			require.NoError(t, err)
			require.NoError(t, claim.Finish(c.inTime(), shardline.Effects{Updates: []shardline.Update{add}}))
		}
		_, _, err = c.client.Update(c.inTime(), add)
		require.ErrorIs(t, err, shardline.ErrOverflow)
		require.Zero(t, c.count(total...).Waiting)
		var parts []int64
		for part, err := range c.client.ScanParked(c.inTime(), total) {
			require.NoError(t, err)
			require.Contains(t, part.Error, "64-bit")
			parts = append(parts, part.Tuple.Int(2))
		}
		require.Equal(t, []int64{end - delta/2, delta, delta}, parts)
	}
}
