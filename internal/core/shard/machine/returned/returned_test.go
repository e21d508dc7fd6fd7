package returned

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// returnedWith adds spans of three jobs to one bag. They begin at the multiples of ten.
func returnedWith(spans int) *State {
	r := &State{}
	for i := range uint64(spans) {
		r.add("bag", returnedSpan{10 * i, 10*i + 3, 1})
	}
	return r
}

func TestAFullListOfReturnedJobsDoesNotGrow(t *testing.T) {
	r := returnedWith(returnedSpans + 1)
	require.EqualValues(t, returnedSpans, r.spans)
	r.Remove("bag", command.Span{First: 11, End: 12})
	require.Equal(t, []returnedSpan{{0, 3, 1}, {10, 11, 1}, {20, 23, 1}}, r.byBag["bag"][:3], "a split has no room for its second part")
	r.Remove("bag", command.Span{First: 0, End: 3})
	r.Remove("bag", command.Span{First: 21, End: 22})
	require.Equal(t, []returnedSpan{{10, 11, 1}, {20, 21, 1}, {22, 23, 1}}, r.byBag["bag"][:3])
	require.EqualValues(t, returnedSpans, r.spans)
}

func TestAWaveOfJobsWithDifferentCountsIsListedWhole(t *testing.T) {
	const jobs = 300_000
	r, count := &State{}, func(number uint64) uint8 {
		if number%1000 == 0 {
			return 16
		}
		return uint8(1 + number%3)
	}
	for number := range uint64(jobs) {
		r.Mark("bag", number, number+1, r.Join("bag", number, count(number)))
	}
	for number := range uint64(jobs) {
		got := r.Remove("bag", command.Span{First: number, End: number + 1})
		require.True(t, got >= count(number) && got <= max(count(number), 3), number)
	}
}
