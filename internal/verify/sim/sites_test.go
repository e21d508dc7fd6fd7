package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestSites(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range 2 * *leaseSeeds {
		report, err := RunSites(seed+1, nil)
		require.NoError(t, err, "seed %d", seed+1)
		for name, count := range report.Counts {
			counts[name] += count
		}
	}
	require.Positive(t, counts["runs kept through a cut"])
	require.Positive(t, counts["digests read"])
}

func TestAJobSurvivesACutLinkAndADeadServer(t *testing.T) {
	t.Parallel()
	playLeaseScriptFrom(t, wire.LatestVersion, 3, func(l *leaseScript) {
		claim := l.claim(wire.Lease{})
		l.pass(time.Second)
		l.worker.cutLink(90 * time.Second)
		l.task.Sleep(0, 30*time.Second)
		if l.Rand.IntN(2) == 0 {
			l.first.Kill()
			l.worker.only = l.other
		}
		l.replaceLeader(claim.Shard)
		l.worker.must(l.task, wire.Request{Op: wire.OpFinish, Claim: &claim})
	})
}

// The silent worker's shard runs dry long before the others, and a pool keeps a request there all the while.
func TestASpreadBagSparesASilentWorkersJobUntilAllItsShardsAreEmpty(t *testing.T) {
	t.Parallel()
	const jobs = 12
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		operator, silent, worker := s.stockKeyedBag(task, 4, 1), s.newClient(), s.newClient()
		claim := wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: anyJob}
		spared := silent.must(task, claim).Claims[0]
		silent.cutLink(time.Hour)
		for number, stored := 1, 0; stored < jobs; number++ {
			operator.must(task, wire.Request{Op: wire.OpOut, Tuples: encode("job", number)})
			if job := worker.must(task, wire.Request{Op: wire.OpClaim, Pattern: encode("job", number)}).Claims[0]; job.Shard == spared.Shard {
				worker.must(task, wire.Request{Op: wire.OpFinish, Claim: &job})
			} else {
				worker.must(task, wire.Request{Op: wire.OpRelease, Claim: &job})
				stored++
			}
		}
		task.Sleep(vanishedAfter+limits.DefaultLease, vanishedAfter+limits.DefaultLease)
		for range jobs {
			job := worker.must(task, claim).Claims[0]
			task.Sleep(500*time.Millisecond, 500*time.Millisecond)
			worker.must(task, wire.Request{Op: wire.OpFinish, Claim: &job})
		}
		if claimed := operator.must(task, wire.Request{Op: wire.OpCount, Pattern: anyJob}).Claimed; claimed != 1 {
			s.Failf("the silent worker's job came back while others waited")
		}
		if reply := worker.start(claim, time.Second).wait(task); reply.Code != "" {
			s.Failf("a worker waited in vain for the silent worker's job")
		}
	})
	require.NoError(t, err)
}
