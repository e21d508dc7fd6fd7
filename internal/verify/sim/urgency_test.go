package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// A lone worker stays on one shard while that has plenty, and the urgent jobs are on others.
func TestUrgentJobsReachAWorkerOnAnotherShard(t *testing.T) {
	t.Parallel()
	const urgent = 4
	for _, jobLength := range []time.Duration{10 * time.Millisecond, 20 * time.Second} {
		t.Run(fmt.Sprint("jobs of ", jobLength), func(t *testing.T) {
			t.Parallel()
			var passedOver int
			_, err := perform(1, nil, func(s *simulation, task *world.Task) {
				operator, worker := s.stockKeyedBag(task, 12, 12_000), s.newClient()
				claim := wire.Request{Op: wire.OpClaim, Pattern: encode("job", tuple.Int)}
				job := worker.must(task, claim)
				var writtenAt time.Duration
				for done, urgentDone := 0, 0; urgentDone < urgent && passedOver == 0; done++ {
					if done == 3 {
						for number := range urgent {
							operator.must(task, wire.Request{Op: wire.OpOut, Tuples: wire.Schedule{Priority: 1}.Before(encode("job", -1-number))})
						}
						writtenAt = s.Now()
					}
					task.Sleep(jobLength, jobLength)
					job = worker.must(task, wire.Request{Op: wire.OpFinish, Claim: &job.Claims[0], Pattern: claim.Pattern})
					if job.Count == 0 {
						job = worker.must(task, claim)
					}
					if job.Priority > 0 {
						urgentDone++
					} else if done >= 3 && s.Now()-writtenAt > time.Second {
						passedOver++
					}
				}
			})
			require.NoError(t, err)
			require.Zero(t, passedOver, "urgent jobs waited for over a second while others were claimed")
		})
	}
}
