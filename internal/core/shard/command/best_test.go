package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAKeepBestOfSeveralTuplesWinsIfAnyDoes(t *testing.T) {
	scores := func(values ...int) (batch []byte) {
		for _, value := range values {
			batch, _ = tuple.Append(batch, "best", value)
		}
		return batch
	}
	u := wire.Update{Kind: wire.KeepMax, Field: 1, Operand: scores(1, 900, 3)}
	require.True(t, Replaces(&u, scores(899)))
	require.False(t, Replaces(&u, scores(900)))
}
