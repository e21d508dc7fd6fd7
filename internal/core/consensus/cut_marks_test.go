package consensus

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func (marks cutMarks) hasPassed(t *testing.T, cut uint64) bool {
	encoded, err := json.Marshal(header{Version: headerVersion, Cuts: marks})
	require.NoError(t, err)
	return HasPassed(encoded, cut)
}

func TestAMarkDoesNotVouchForACutOfAnotherHistory(t *testing.T) {
	marks := cutMarks{}.with(CutMark{ID: 1}).with(CutMark{ID: 3, Follows: 2})
	require.True(t, marks.hasPassed(t, 3))
	require.False(t, marks.hasPassed(t, 2))
	require.False(t, marks.hasPassed(t, 0))
	require.False(t, HasPassed([]byte("{"), 3))
}

func TestFrequentAndFailedBackupsLeaveTheMarksOfRareOnes(t *testing.T) {
	const rare = 1
	marks, stored := cutMarks{{ID: rare}, {ID: 2}}, uint64(2)
	for id := uint64(3); id < 1000; id++ {
		if marks = marks.with(CutMark{id, stored}); id%100 < 50 {
			stored = id
		}
		require.True(t, marks.hasPassed(t, stored))
	}
	require.True(t, marks.hasPassed(t, rare))

	for id := range uint64(mostCutMarks) {
		marks = marks.with(CutMark{ID: 1000 + id})
	}
	require.Len(t, marks, mostCutMarks)
	require.False(t, marks.hasPassed(t, rare))
}
