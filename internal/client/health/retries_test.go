package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func leaves(r *Record, failures int, fleet Fleet) bool {
	return r.LeavesToOthers(1, failures, func() Fleet { return fleet })
}

func TestAJobIsLeftToWorkersThatHaveNotFailedIt(t *testing.T) {
	r := NewRecord(1)
	require.False(t, r.LeavesToOthers(1, 1, nil), "it failed elsewhere")
	r.Charged(1, 1)
	require.False(t, leaves(r, 1, Fleet{Workers: 1}))
	require.True(t, leaves(r, 1, Fleet{Workers: 2}))
	require.False(t, leaves(r, 2, Fleet{Workers: 2}), "both have had it")
	require.True(t, leaves(r, 2, Fleet{Workers: 3}))
	r.Charged(1, 3)
	require.True(t, leaves(r, 3, Fleet{Workers: 2}), "the two take turns")
	require.False(t, leaves(r, 1, Fleet{Workers: 2}), "it was requeued")
}

func TestAJobIsLeftToOthersOnlyWhileTheyFinishJobs(t *testing.T) {
	r := NewRecord(1)
	r.Charged(1, 1)
	for minutes := range int64(60) {
		require.True(t, leaves(r, 1, Fleet{Workers: 2, Finished: minutes, At: time.Duration(minutes) * time.Minute}))
	}
	r.Finished(Success{})
	stalled := Fleet{Workers: 2, Finished: 60, At: time.Hour}
	require.False(t, leaves(r, 1, stalled), "its own job is no progress of theirs")
	stalled.LongRun = time.Minute
	require.True(t, leaves(r, 1, stalled))
}
