package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func leaves(r *Record, failures int, fleet Fleet) bool {
	return r.LeavesToOthers(1, failures, failures == 4, func() Fleet { return fleet })
}

func TestAJobIsLeftToWorkersThatHaveNotFailedIt(t *testing.T) {
	r := NewRecord(1)
	require.False(t, r.LeavesToOthers(1, 1, false, nil), "it failed elsewhere")
	r.Charged(Try{Job: 1, Failures: 1})
	require.False(t, leaves(r, 1, Fleet{Workers: 1}))
	require.True(t, leaves(r, 1, Fleet{Workers: 2}))
	require.False(t, leaves(r, 2, Fleet{Workers: 2}), "both have had it")
	require.True(t, leaves(r, 2, Fleet{Workers: 3}))
	r.Charged(Try{Job: 1, Failures: 3})
	require.True(t, leaves(r, 3, Fleet{Workers: 2}), "the two take turns")
	require.False(t, leaves(r, 1, Fleet{Workers: 2}), "it was requeued")
}

func TestAJobThatKeepsFailingIsLeftToOthersWhileTheyFinishJobs(t *testing.T) {
	r := NewRecord(1)
	r.Charged(Try{Job: 1, Failures: 1})
	r.Charged(Try{Job: 1, Failures: 2})
	for minutes := range int64(60) {
		require.True(t, leaves(r, 2, Fleet{Workers: 2, Finished: minutes, At: time.Duration(minutes) * time.Minute}))
	}
	r.Finished(Success{})
	stalled := Fleet{Workers: 2, Finished: 60, At: time.Hour}
	require.False(t, leaves(r, 2, stalled), "its own job is no progress of theirs")
	stalled.LongRun = time.Minute
	require.True(t, leaves(r, 2, stalled))
}

func TestASlowWorkerDoesNotSetThePaceOfRetriesThatSucceed(t *testing.T) {
	r, slow := NewRecord(1), func(minutes int64) Fleet {
		return Fleet{Workers: 2, Finished: 100 + minutes, At: time.Duration(minutes) * time.Minute}
	}
	r.Charged(Try{Job: 1, Failures: 1})
	require.True(t, leaves(r, 1, slow(0)))
	require.False(t, leaves(r, 1, slow(2)), "the other has had its chance")

	r.Finished(Success{Job: func() uint64 { return 1 }, IsRetry: true})
	r.Charged(Try{Job: 1, Failures: 1})
	require.False(t, leaves(r, 1, slow(3)), "retries succeed here")
	r.Charged(Try{Job: 2, Failures: 4})
	require.True(t, r.LeavesToOthers(2, 4, true, func() Fleet { return slow(3) }), "a last try is still for another")

	r.Charged(Try{Job: 1, Failures: 2})
	require.True(t, leaves(r, 2, slow(4)))
	r.Charged(Try{Job: 3, Failures: 1})
	require.True(t, r.LeavesToOthers(3, 1, false, func() Fleet { return slow(4) }), "a retry has failed here")
}

func TestNoTimerLetsAnExceptionStand(t *testing.T) {
	r := NewRecord(1)
	r.Charged(Try{Job: 1, Failures: 1, WouldStand: true})
	require.True(t, leaves(r, 1, Fleet{Workers: 2}))
	require.True(t, leaves(r, 1, Fleet{Workers: 2, At: 24 * time.Hour}))
	require.True(t, leaves(r, 1, Fleet{IsUnknown: true, At: 24 * time.Hour}))
	require.False(t, leaves(r, 1, Fleet{Workers: 1, At: 24 * time.Hour}), "the other has left")
}
