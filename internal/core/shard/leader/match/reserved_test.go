package match

import (
	"math"
	"math/rand/v2"
	"slices"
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

func TestReservedSpansAgreeWithASetInAnyOrderOfChanges(t *testing.T) {
	const numbers = 48
	random := rand.New(rand.NewPCG(1, 2))
	r, bag := newReservations(), store.BagKey("bag")
	var held []command.Span
	isHeld := func(seq uint64) bool {
		return slices.ContainsFunc(held, func(span command.Span) bool { return span.First <= seq && seq < span.End })
	}
	for range 20_000 {
		first, at := random.Uint64N(numbers), random.IntN(len(held)+1)
		if inOrder := random.IntN(4) > 0; inOrder && len(held) > 0 {
			first, at = held[len(held)-1].End%numbers, 0
		}
		switch step := random.IntN(9); {
		case step < 4 && !isHeld(first) && !isHeld(first+1):
			held = append(held, command.Span{First: first, End: first + 2})
			r.add(bag, held[len(held)-1], 2)
		case step < 4 || at == len(held):
		case step < 8:
			r.remove(&Reservation{bag: bag, spans: held[at : at+1], count: int(held[at].End - held[at].First)})
			held = slices.Delete(held, at, at+1)
		case held[at].End == held[at].First+2:
			head, tail := r.bags[bag].split(held[at], held[at].First+1)
			held = slices.Replace(held, at, at+1, head, tail)
		}
		count, gap := 0, uint64(numbers+1)
		for seq := gap; seq != math.MaxUint64; seq-- {
			if isHeld(seq) {
				count++
			} else {
				gap = seq
			}
			if r.bags[bag].has(seq) != isHeld(seq) || r.bags[bag].nextGap(seq) != gap {
				t.Fatalf("at %d, %v are reserved, but it has %+v", seq, held, r.bags[bag])
			}
		}
		require.Equal(t, count, r.bags[bag].count())
	}
}
