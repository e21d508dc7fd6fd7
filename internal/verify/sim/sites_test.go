package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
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
	const shards, jobs = 4, 12
	for name, stockOthers := range map[string]func(s *simulation, task *world.Task, c *client, dry uint32){
		"keyed": func(s *simulation, task *world.Task, c *client, dry uint32) {
			for number, stored := 1, 0; stored < jobs; number++ {
				c.must(task, wire.Request{Op: wire.OpOut, Tuples: encode("job", number)})
				job, ending := c.must(task, wire.Request{Op: wire.OpClaim, Pattern: encode("job", number)}).Claims[0], wire.OpFinish
				if job.Shard != dry {
					stored, ending = stored+1, wire.OpRelease
				}
				c.must(task, wire.Request{Op: ending, Claim: &job})
			}
		},
		"wide": func(s *simulation, task *world.Task, c *client, dry uint32) {
			s.require(s.setWidth(task, s.bagOf(s.space, encode("job", 1)), admin.Wide), "the bag was not widened", s.openCalls)
			task.Sleep(3*time.Second, 3*time.Second)
			for number := range uint32(jobs) {
				c.must(task, wire.Request{Op: wire.OpOut, Tuples: encode("job", 1), Attempt: &wire.Attempt{Number: 1, Shard: (dry + 1 + number%(shards-1)) % shards}})
			}
		},
	} {
		_, err := perform(1, nil, func(s *simulation, task *world.Task) {
			operator, silent, worker := s.stockKeyedBag(task, shards, 1), s.newClient(), s.newClient()
			if name == "wide" {
				s.space = 1
				operator.must(task, wire.Request{Op: wire.OpOut, Tuples: encode("job", 0)})
			}
			claim := wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: anyJob}
			spared := silent.must(task, claim).Claims[0]
			silent.cutLink(time.Hour)
			stockOthers(s, task, worker, spared.Shard)
			task.Sleep(vanishedAfter+limits.DefaultLease, vanishedAfter+limits.DefaultLease)
			// Claims of an open pattern wait at every shard, also at the one that has only the spared job.
			open := wire.Request{Op: wire.OpClaim, Space: s.space, Pattern: encode(tuple.String, tuple.Int)}
			for end := s.Now() + 3*time.Second; s.Now() < end; {
				open.Name = s.newName()
				job := worker.must(task, open).Claims[0]
				s.require(job.Shard != spared.Shard, "the silent worker's job came back while others waited", s.openCalls)
				worker.must(task, wire.Request{Op: wire.OpRelease, Claim: &job})
			}
			for range jobs {
				job := worker.must(task, claim).Claims[0]
				s.require(job.Shard != spared.Shard, "the silent worker's job came back while others waited", s.openCalls)
				task.Sleep(500*time.Millisecond, 500*time.Millisecond)
				worker.must(task, wire.Request{Op: wire.OpFinish, Claim: &job})
			}
			count := operator.must(task, wire.Request{Op: wire.OpCount, Pattern: anyJob})
			s.require(count.Claimed == 1, "the silent worker's job came back while others waited", s.openCalls)
			s.require(worker.start(claim, time.Second).wait(task).Code == "", "a worker waited in vain for the silent worker's job", s.openCalls)
		})
		require.NoError(t, err, name)
	}
}
