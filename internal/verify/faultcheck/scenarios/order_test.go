//go:build linux

package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestOldestMatchGoesFirstAfterAPowerCut(t *testing.T) {
	c := start(t, 3)
	const jobs = 20
	for i := range jobs {
		c.out("job", jobs-i)
	}
	c.CutPower(c.Members...)
	c.Mend()
	for i := range jobs {
		require.EqualValues(t, jobs-i, c.served(c.take(c.client, anyJob))[1])
	}
}

func TestOneOutWakesTheOldestTakerOnly(t *testing.T) {
	c := start(t, 3)
	const takers = 10
	var takes []<-chan taken
	for i := range uint64(takers) {
		takes = append(takes, c.take(c.connect(), anyJob))
		c.awaitWaiters(i + 1)
	}
	for i, take := range takes {
		c.out("job", i)
		require.Equal(t, shardline.Tuple{"job", int64(i)}, c.served(take))
	}
	bags, err := c.client.Bags(c.inTime())
	require.NoError(t, err)
	require.LessOrEqual(t, bags.WakeUps, uint64(takers))
}

func TestABatchIsTheOldestMatchesOfBagsWithTheSameTypes(t *testing.T) {
	c := start(t, 3)
	const bags, each, most = 2 * shards, 7, 5
	var tuples []shardline.Tuple
	for i := range bags * each {
		tuples = append(tuples, shardline.Tuple{i % bags, i / bags, []any{true, "other"}[i%bags%2]})
	}
	require.NoError(t, c.client.OutMany(c.inTime(), tuples))
	oldest := map[int64]int64{}
	for left := len(tuples); left > 0; {
		batch, err := c.client.InMany(c.inTime(), shardline.Pattern{shardline.Int, shardline.Int, shardline.Any}, most)
		require.NoError(t, err)
		require.NotEmpty(t, batch)
		require.LessOrEqual(t, len(batch), most)
		for _, taken := range batch {
			bag := taken.Int(0)
			require.Equal(t, shardline.Tuple{bag, oldest[bag], batch[0][2]}, taken)
			require.Equal(t, c.shardOf(batch[0]...), c.shardOf(taken...))
			oldest[bag]++
		}
		left -= len(batch)
	}
}
