package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func succeed(s *Slots, slot int, job uint64) {
	s.Succeeded(slot, time.Minute, func() uint64 { return job })
}

// failJobs fails the jobs from first up to end in a slot, and returns how many of those were doubted.
func failJobs(s *Slots, slot int, first, end uint64) (doubts int) {
	for job := first; job < end; job++ {
		if _, doubted := s.Failed(slot, time.Millisecond, job); doubted {
			doubts++
		}
	}
	return doubts
}

func TestASlotIsDoubtedOnlyWhileItFailsQuicklyBesideOneThatWorks(t *testing.T) {
	s := NewSlots(2)
	require.Zero(t, failJobs(s, 0, 0, 10), "the whole worker may be broken, which is for its Record to say")
	succeed(s, 1, 100)
	require.Equal(t, 5, failJobs(s, 0, 10, 15))
	require.Zero(t, failJobs(s, 1, 0, 15), "the slot that succeeded last parks the bad jobs")
	_, doubted := s.Failed(0, time.Hour, 15)
	require.False(t, doubted, "the job hung")
	succeed(s, 0, 101)
	require.Zero(t, failJobs(s, 0, 0, 15))
}

func TestASlotIsBrokenOnceOthersHaveDoneItsJobs(t *testing.T) {
	s := NewSlots(2)
	failJobs(s, 0, 0, disproofs)
	for job := range uint64(disproofs) {
		succeed(s, 1, job)
		verdict, _ := s.Failed(0, time.Millisecond, 100+job)
		require.Equal(t, job == disproofs-1, verdict.Broken)
		require.False(t, verdict.CostsTry)
	}
}

func TestASlotIsBrokenInABagTooDeepForItsJobsToComeBack(t *testing.T) {
	s := NewSlots(2)
	failJobs(s, 0, 0, trustedFailures)
	for round := range uint64(longestStreak) {
		succeed(s, 1, 1_000_000+round)
		verdict, _ := s.Failed(0, time.Millisecond, 100+round)
		require.Equal(t, round == longestStreak-1, verdict.Broken)
	}
}

func TestASlotIsDoubtedAlthoughAllJobsAreEqual(t *testing.T) {
	s := NewSlots(2)
	var verdict Verdict
	for range trustedFailures + disproofs {
		verdict, _ = s.Failed(1, time.Millisecond, 7)
		succeed(s, 0, 7)
	}
	require.True(t, verdict.Broken)
}
