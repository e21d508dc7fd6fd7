package screen

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestIDsAreShuffledAndParametersSkewed(t *testing.T) {
	c := Campaign{Seed: rand.Uint32()}
	const jobs = 100_000
	descents, firstParam := 0, 0
	for number := range int64(jobs) {
		require.Equal(t, number, c.Number(c.ID(number)))
		if c.ID(number+1) < c.ID(number) {
			descents++
		}
		if c.paramOf(c.ID(number)) == 0 {
			firstParam++
		}
	}
	require.Greater(t, descents, jobs/4)
	require.InDelta(t, 0.179, float64(firstParam)/jobs, 0.01, "1 over the sum of k^-1.1 up to 1,000")
}

// collect shows the audit the poses from first up to end of a job.
func collect(a *Audit, number, first, end int64) error {
	var batch shardline.Batch
	id := a.ID(number)
	for pose := first; pose < end; pose++ {
		batch.Text("result").Int(id).Int(pose).Float(a.expected(id).score(pose)).End()
	}
	return a.checkResults(&batch)
}

func TestAuditCatchesWhatTotalsHide(t *testing.T) {
	a := &Audit{Campaign: Campaign{Seed: 5}}
	require.NoError(t, collect(a, 0, 0, Poses))
	require.NoError(t, collect(a, 1, 1, Poses))
	require.ErrorContains(t, collect(a, 0, 3, 4), "seen twice")
	_, err := a.Verify(t.Context(), nil, 2)
	require.ErrorContains(t, err, "has 21 of 22 results")

	require.NoError(t, collect(a, 1, 0, 1))
	_, err = a.Verify(t.Context(), nil, 3)
	require.ErrorContains(t, err, "was lost")
	require.NoError(t, a.Unfinished(a.ID(1)))
	_, err = a.Verify(t.Context(), nil, 2)
	require.ErrorContains(t, err, "still there: true")

	require.ErrorContains(t, collect(a, 2, Poses, Poses+1), "is wrong")
	var forged shardline.Batch
	forged.Text("result").Int(a.ID(2)).Int(0).Float(0.5).End()
	require.ErrorContains(t, a.checkResults(&forged), "is wrong")
}

func TestMergeJoinsSplitJobsAndCatchesOverlap(t *testing.T) {
	var here, there, whole Audit
	require.NoError(t, collect(&here, 700, 0, 5))
	require.NoError(t, collect(&there, 700, 5, Poses))
	require.NoError(t, collect(&whole, 700, 0, Poses))
	require.NoError(t, here.Merge(there.Export()))
	require.Equal(t, whole.Export(), here.Export())
	require.ErrorContains(t, here.Merge(there.Export()), "seen twice")
	require.ErrorContains(t, here.Merge([]byte{1}), "malformed")
}
