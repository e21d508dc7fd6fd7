package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestAPollingWorkerGetsASilentWorkersJob(t *testing.T) {
	t.Parallel()
	for _, pattern := range [][]byte{anyJob, encode("job", 0)} {
		_, err := perform(1, nil, func(s *simulation, task *world.Task) {
			poller, silent := s.stockKeyedBag(task, 4, 1), s.newClient()
			silent.must(task, wire.Request{Op: wire.OpClaim, Pattern: pattern})
			silent.cutLink(time.Hour)
			task.Sleep(vanishedAfter+limits.DefaultLease, vanishedAfter+limits.DefaultLease)
			poll := func(forJobs bool) (found uint64) {
				for range 4 {
					task.Sleep(time.Second, time.Second)
					found = poller.must(task, wire.Request{Op: wire.OpRdp, Pattern: pattern, ForJobs: forJobs}).Count
				}
				return found
			}
			s.require(poll(false) == 0, "a mere read has ended a spared claim", s.openCalls)
			s.require(poll(true) == 1, "a spared job is kept from a worker that polls", s.openCalls)
		})
		require.NoError(t, err)
	}
}
