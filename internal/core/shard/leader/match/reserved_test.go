package match

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
)

// This takes under a second, and minutes if each span costs as much as moving the others.
func TestSpansOfManyCollectorsAreReservedAndReleasedQuickly(t *testing.T) {
	const collectors, each = 100, 10_000
	r, bag, deadline := newReservations(), store.BagKey("bag"), time.Now().Add(30*time.Second)
	all := make([]Reservation, collectors)
	for i := range all {
		held := &all[i]
		held.bag, held.count = bag, each
		for n := range each {
			seq := uint64(n*collectors + i)
			held.spans = append(held.spans, command.Span{First: seq, End: seq + 1})
			r.add(bag, held.spans[n], 1)
		}
		require.True(t, time.Now().Before(deadline))
	}
	require.EqualValues(t, collectors*each, r.bags[bag].nextGap(0))
	for i := range all {
		require.True(t, r.bags[bag].has(uint64(collectors+i)))
		r.remove(&all[i])
		require.False(t, r.bags[bag].has(uint64(collectors+i)))
		require.True(t, time.Now().Before(deadline))
	}
	require.Empty(t, r.bags)
}
