package outlook

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheTimeLeftHeedsARateAndJobsThatSayLater(t *testing.T) {
	jobs, _ := schedule(400, 4, func(int) uint64 { return 60_000 })
	bag, work := look(jobs, 130_000)
	track := Track{}.With(bag, millis(130_000))
	require.NotZero(t, track.MillisLeft(bag, work))

	bag.Rate = 1.0 / 600
	require.InEpsilon(t, 600_000*bag.Waiting, track.MillisLeft(bag, work), 0.1)

	bag.Laters += 10
	require.Zero(t, track.With(bag, millis(132_000)).MillisLeft(bag, work))
}
