package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindsLossesDuplicatesAndStrangers(t *testing.T) {
	var l Ledger
	require.NoError(t, l.CheckEach(0))
	require.NoError(t, l.Mark(0, 1))
	require.NoError(t, l.Mark(2, 1))
	require.ErrorContains(t, l.CheckEach(3), "item 1 was lost")
	require.NoError(t, l.Mark(1, 1))
	require.NoError(t, l.CheckEach(3))
	require.ErrorContains(t, l.CheckEach(4), "item 3 was lost")
	require.ErrorContains(t, l.CheckEach(2), "item 2 was never written")

	require.NoError(t, l.Mark(1, 2))
	require.ErrorContains(t, l.Mark(1, 6), "seen twice")
	require.ErrorContains(t, l.Mark(-1, 1), "never written")
	require.NoError(t, l.Mark(Items-1, 1))
	require.ErrorContains(t, l.CheckEach(3), "never written")
}
