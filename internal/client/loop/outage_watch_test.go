package loop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheFirstSecondOfAConnectionBelongsToTheOutageBeforeIt(t *testing.T) {
	const ms = time.Millisecond
	var w outageWatch
	require.Zero(t, w.take(500*ms, 0, 500*ms), "the loop has just begun")
	require.Equal(t, 10_250*ms, w.take(20_250*ms, 10_000*ms, 250*ms))
	require.Equal(t, 750*ms, w.take(25_000*ms, 10_000*ms, 5000*ms))
	require.Zero(t, w.take(30_000*ms, 10_000*ms, 2000*ms), "it has only moved")
	require.Equal(t, 5000*ms, w.take(40_000*ms, 15_000*ms, 12_000*ms), "its node has been cut off")
}
