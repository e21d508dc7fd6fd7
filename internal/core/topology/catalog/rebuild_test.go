package catalog

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAGenerationFollowsItsCopyWhateverTheClockSays(t *testing.T) {
	s := &State{Version: 7, Members: []Member{{ID: 1}, {ID: 2}}}
	for _, year := range []int{1970, 2027, 2041, 2027, 2200, 1970} {
		now := time.Date(year, time.June, 1, 0, 0, 0, 0, time.UTC)
		version := s.NextGeneration(now, 5) << generationShift
		require.Greater(t, version, s.Version, year)
		require.Less(t, version, uint64(math.MaxInt64), year)
		require.NotEqual(t, s.NextGeneration(now, 5), s.NextGeneration(now.Add(periodLength), 6), year)
		s.Version = version | 1
	}
}

func TestTwoRebuildsOfARebuiltCopyShareNoSpaceID(t *testing.T) {
	rebuilt := func(s *State, minute int) *State {
		now := time.Date(2040, time.June, 1, 0, minute, 0, 0, time.UTC)
		return s.Rebuilt(s.NextGeneration(now, 0), []uint64{1}, []uint64{1}, 3)
	}
	snapshot := rebuilt(&State{Version: 7, Members: []Member{{ID: 1}}, Groups: make([]Group, 1)}, 0)
	first, second := rebuilt(snapshot, 1), rebuilt(snapshot, 2)
	require.Greater(t, second.LastSpace, first.LastSpace+skippedSpaces)
	require.Less(t, second.LastSpace, uint64(1<<53), "JSON's numbers are exact")
}
