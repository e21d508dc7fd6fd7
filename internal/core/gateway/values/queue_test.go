package values

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
)

func TestTheWindowShrinksWithTheDelayButNotAllAtOnce(t *testing.T) {
	if threshold.Small {
		t.Skip("the figures are for the usual thresholds")
	}
	for queueing, states := range map[time.Duration]int{50 * time.Millisecond: 128, 120 * time.Millisecond: 12, time.Second: 2} {
		q := &queue{memory: 1 << 30, isCrowded: func() bool { return false }}
		q.join(stateKey{}, 0, 0)
		q.resize(limits.PieceBytes, 0)
		for range 20_000 {
			q.resize(limits.PieceBytes, queueing)
		}
		require.InDelta(t, states, q.window/mostWeight, 1, queueing)
	}
}
