package reads

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/gatewaytest"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func TestCopiesStayWithinTheirMemory(t *testing.T) {
	table, most := newLookups(64<<10), 0
	for i := range 100 {
		l := table.find(command.Query{Space: 1, Pattern: gatewaytest.Encode(i, tuple.String)}, &tuple.Placement{Space: 1, Shards: 64})
		l.bag.isSteady = true
		match := command.Outcome{Status: command.Done, Count: 1, Tuples: gatewaytest.Encode(i, strings.Repeat("x", 4<<10))}
		table.keepCopy(l, command.BagVersion{Tail: 1, Live: 1}, &readOutcome{Outcome: match}, true)
		kept := 0
		for _, l := range table.byQuery {
			if l.copy != nil {
				kept += len(l.copy.outcome.Tuples)
			}
		}
		require.Less(t, kept, 64<<10)
		most = max(most, kept)
	}
	require.Greater(t, most, 32<<10)
}
