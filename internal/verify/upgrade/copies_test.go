package upgrade

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestARollingUpgradeBesideSavesAndCopies(t *testing.T) {
	source := release06.source(t)
	released, present := build(t, source, "./cmd/shardline"), clustertest.Binary(t)
	sources := map[string]string{"released": source, "present": absolute(t, checkout)}
	f := startFleet(t, released)
	f.mustRun(released, "out", `("saver", 0)`, `("saver", 1)`)
	f.save(nil)
	c := f.startCampaign(f.Addrs(), 0, sources)
	c.startWorker("released command", source, "sh", "testdata/worker.sh", released)
	c.startWorker("present command", source, "sh", "testdata/worker.sh", present)
	sums := f.startSums(sources)
	c.awaitProgress("on the release")

	// The second node goes back once, and each step has saves and hung runs under way.
	for _, step := range []struct {
		node    int
		program string
	}{{0, present}, {1, present}, {1, released}, {2, present}, {1, present}} {
		require.Equal(t, release06.version, dial(t, f.Addrs()[0]).ClusterVersion())
		sums.add()
		require.NoError(t, f.replace(step.node, step.program))
		c.awaitProgress("during the upgrade")
		sums.check()
	}
	f.awaitLatestVersion(present)
	sums.add()
	c.awaitProgress("at the latest version")
	sums.check()
	c.finish()
	requireSavedStates(t, f.Addrs()[0])
	require.EqualValues(t, wire.LatestVersion, dial(t, f.Addrs()[0]).ClusterVersion())
	require.ErrorContains(t, f.replace(2, released), "identity has format 7, and this build reads format")
}

// sums are the jobs of testdata/saver.go.
type sums struct {
	*campaign
	jobs int
}

const sumsAtOnce, sumsThatHang = 40, 2

func (f *fleet) startSums(sources map[string]string) *sums {
	s := &sums{campaign: &campaign{t: f.t, client: connect(f.t, f.Addrs()), addrs: f.Addrs(), logs: f.logs()}}
	for age, source := range sources {
		s.startWorker(age+" saver", source, build(f.t, source, absolute(f.t, "testdata/saver.go")))
	}
	return s
}

func (s *sums) add() {
	for range sumsAtOnce {
		require.NoError(s.t, s.client.Out(s.t.Context(), shardline.Tuple{"sum", s.jobs, hangs(s.jobs)}))
		s.jobs++
	}
}

func hangs(job int) bool { return job%sumsAtOnce >= sumsAtOnce-sumsThatHang }

// check waits for all jobs. Each must count once, and those that hung must have resumed.
func (s *sums) check() {
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*maxWait)
	defer cancel()
	require.NoError(s.t, s.client.Wait(ctx, shardline.Pattern{"sum", shardline.Int, shardline.Bool}))
	times := make([]int, s.jobs)
	for total, err := range s.client.Scan(ctx, shardline.Pattern{"total", shardline.Int, shardline.Int, shardline.Int, shardline.String}) {
		require.NoError(s.t, err)
		job := int(total[1].(int64))
		times[job]++
		require.EqualValues(s.t, 55, total[2], "%v", total)
		require.False(s.t, hangs(job) && total[3].(int64) == 0, "%v", total)
	}
	for job, count := range times {
		require.Equal(s.t, 1, count, "totals of job %d", job)
	}
}
