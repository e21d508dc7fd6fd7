package kernel

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALongTurnIsBlamedOnCallsOnlyIfItHadMany(t *testing.T) {
	const turn = 100 * time.Millisecond
	reported := func(calls uint64) time.Duration {
		h := &Node{Budget: Budget{load: calls}}
		h.NoteTurn(turn)
		return h.Budget.NodeLoad().LongestTurn
	}
	require.Equal(t, turn, reported(5000))
	require.Less(t, reported(10), turn/10)
}
