package straggler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheJobsOfSickWorkersAreListedAheadOfLateOnes(t *testing.T) {
	const slowWorker, sickJobs = 1, MostListed + 10
	survey := NewSurvey(Limits{Late: 55_000, Quiet: Never, Mean: 27_000}, Suspects{slowWorker: true}, nil)
	jobs := map[uint64]Job{}
	for holder := range uint64(1000) {
		job := Job{Holder: holder, Worker: slowWorker, Age: 5_000, Spent: 5_000}
		if holder >= sickJobs {
			job = Job{Holder: holder, Worker: holder, Age: 58_000, Spent: 58_000}
		}
		jobs[holder] = job
		survey.Visit(job)
	}
	survey.End()
	describe := func(holder uint64) (Job, bool) {
		job, isRunning := jobs[holder]
		return job, isRunning
	}
	first := survey.Findings(describe)
	require.True(t, first.MayHaveMoreSick())
	for _, job := range first.Behind {
		require.EqualValues(t, slowWorker, job.Worker)
		delete(jobs, job.Holder)
	}
	second := survey.Findings(describe)
	require.False(t, second.MayHaveMoreSick())
	require.EqualValues(t, slowWorker, second.Behind[sickJobs-MostListed-1].Worker)
}
