package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Gateways merge a busy bag's requests into a few large commands, and its leader must still be seen as busy.
func TestALargeCommandCountsAsMuchLoad(t *testing.T) {
	r := newRig(t, 1)
	load := func() uint64 {
		all, _, _ := r.host.Load(0)
		return all
	}
	r.do(r.request(outOf(jobNumber(0))))
	require.EqualValues(t, 1, load())

	var jobs []item
	for i := range 1000 {
		jobs = append(jobs, jobNumber(int64(i)))
	}
	r.do(r.request(outOf(jobs...)))
	require.Greater(t, load(), uint64(10))
}
