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
