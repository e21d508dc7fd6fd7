package dashboard_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/server/dashboard"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// These tests compare the page's figures with what has really happened.

func TestAFullSpaceDoesNotLookHealthy(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 100)
	require.NoError(t, command(t, cluster, "space", "set", "default", "--max-bytes", "100B").Run())
	const advice = `The space "default" holds .* of its quota of 100 B`
	p.shows("#notices", advice)
	p.shows("#bags", `held back by its quota 100 [^A-Z]*$`)
	status, err := command(t, cluster, "status").Output()
	require.NoError(t, err)
	require.Regexp(t, advice, string(status))
}

func TestAScoreIsShownWholeFromItsFirstWriteAndInItsOwnSpace(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	for i := range 6 {
		require.NoError(t, client.Out(t.Context(), tuple{fmt.Sprint("total ", i), 740740680}))
	}
	p.shows("#scores", `default 740,740,680 .* And 2 more`)
	require.NoError(t, createKeyedSpace(t, client, "screen").Out(t.Context(), tuple{"best", 1040, 100}))
	p.do(chromedp.Navigate("http://" + cluster.Addrs()[0] + "/?space=screen"))
	p.shows("#scores .plots h2", `^\("best", \?int, \?int\) screen Field 1 1,040 \("best", \?int, \?int\) screen Field 2 100$`)
}

func TestErrorsThatDifferOnlyByANumberAreBothShown(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	writeJobs(t, client, "job", 3)
	for _, status := range []int{404, 503, 404} {
		failJob(t, client, 1, fmt.Sprint("exit status 22\nThe requested URL returned error: ", status))
	}
	p.submit("#pattern", `("job", ?int)`)
	p.shows("#matches .group", `error: 404 \("job", 0\) [^(]* \("job", 2\) [^(]* error: 503 \("job", 1\)`)
}

func TestFailedAndCancelledJobsKeepTheirWarnings(t *testing.T) {
	p, client, cluster := startWithShortLog(t)
	writeJobs(t, client, "job", 40)
	holdJob(t, client)
	failJob(t, client, 100, "the licence has expired")
	writeJobs(t, client, "other", 5)
	other, err := client.Claim(t.Context(), pattern{"other", shardline.Int})
	require.NoError(t, err)
	require.NoError(t, other.Finish(t.Context(), shardline.Effects{}))
	require.NoError(t, command(t, cluster, "cancel", `("other", ?int)`).Run())
	p.restartAndReload(client, cluster)
	p.showsText(".campaign .warn", "jobs have failed, with no finish seen yet")
	p.showsText(".campaign .warn", "empty, with cancelled jobs")
}

// requireWaste waits until the workers have reported at least this much.
func requireWaste(t *testing.T, cluster *localcluster.Cluster, least time.Duration) {
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+cluster.Addrs()[0]+"/v1/bags", nil)
		require.NoError(c, err)
		reply, err := http.DefaultClient.Do(request)
		require.NoError(c, err)
		defer reply.Body.Close()
		var bags struct{ Bills []bill.Statement }
		require.NoError(c, json.NewDecoder(reply.Body).Decode(&bags))
		require.Len(c, bags.Bills, 1)
		b := bags.Bills[0]
		require.GreaterOrEqual(c, b.PaidSeconds*(b.LostByCause["failures"]+b.LostByCause["machines"])/100, least.Seconds())
	}, maxWait, 100*time.Millisecond)
}

func TestEveryRunWithoutAResultIsLostTime(t *testing.T) {
	t.Parallel()
	run := func(name string, lose func(*testing.T, *shardline.Client, *localcluster.Cluster) time.Duration) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1})
			client := connect(t, cluster)
			writeJobs(t, client, "job", 2)
			requireWaste(t, cluster, lose(t, client, cluster))
		})
	}
	run("a batch fails its jobs", func(t *testing.T, client *shardline.Client, cluster *localcluster.Cluster) time.Duration {
		_ = client.WorkBatches(t.Context(), anyJob, 2, func(_ context.Context, jobs []*shardline.BatchJob) error {
			requireWaste(t, cluster, 0)
			for _, job := range jobs {
				time.Sleep(600 * time.Millisecond)
				job.Err = errors.New("bad valence")
			}
			return nil
		}, shardline.WithTries(1), shardline.UntilDone()) // it reports the parked jobs
		return time.Second
	})
	run("a job is taken back", func(t *testing.T, client *shardline.Client, cluster *localcluster.Cluster) time.Duration {
		runs := 0
		require.NoError(t, client.Work(t.Context(), anyJob, func(context.Context, tuple) (shardline.Effects, error) {
			if runs++; runs == 1 {
				requireWaste(t, cluster, 0)
				time.Sleep(time.Second)
				assert.NoError(t, command(t, cluster, "held", `("job", 0)`, "--take-back").Run())
			}
			return shardline.Effects{}, nil
		}, shardline.UntilDone()))
		return time.Second
	})
	run("a job that never ends is taken back", func(t *testing.T, _ *shardline.Client, cluster *localcluster.Cluster) time.Duration {
		worker := command(t, cluster, "work", `("job", ?int)`, "-j", "2")
		worker.Args = append(worker.Args, "--", "sh", "-c", "touch $0/$2; sleep 600", t.TempDir())
		require.NoError(t, worker.Start())
		t.Cleanup(func() { _, _ = worker.Process.Kill(), worker.Wait() })
		require.Eventually(t, func() bool {
			_, err := os.Stat(filepath.Join(worker.Args[len(worker.Args)-1], "0"))
			return err == nil
		}, maxWait, 10*time.Millisecond)
		time.Sleep(3 * time.Second)
		require.NoError(t, command(t, cluster, "held", `("job", 0)`, "--take-back").Run())
		return 3 * time.Second
	})
	run("a steady worker is killed", func(t *testing.T, _ *shardline.Client, cluster *localcluster.Cluster) time.Duration {
		doomed := command(t, cluster, "work", `("job", ?int)`)
		doomed.Args = append(doomed.Args, "--", "sh", "-c", "sleep 600")
		require.NoError(t, doomed.Start())
		requireWaste(t, cluster, 0)
		time.Sleep(5 * time.Second)
		require.NoError(t, doomed.Process.Kill())
		_ = doomed.Wait() // it was killed
		return 4 * time.Second
	})
}

// withoutCluster opens a page whose modules a test feeds itself.
func withoutCluster(t *testing.T) *page {
	t.Parallel()
	server := httptest.NewServer(dashboard.New(http.NotFoundHandler()))
	t.Cleanup(server.Close)
	return openPage(t, needChromium(t), server.URL)
}

func TestAFleetsFiguresCoverWhatThePageHasSeen(t *testing.T) {
	p := withoutCluster(t)
	// A fleet is its figures at each time, or false while the nodes do not know it. The page refreshes every 2 s for 20 s.
	for name, c := range map[string]struct{ fleet, want string }{
		"the first workers come": {`t > 4 && {joined: 2}`, "Came2"},
		"all nodes restart":      {`t < 10 ? {left: t} : t > 14 && {}`, "Went8"},
	} {
		require.Contains(t, evaluate[string](p, `(async () => {
			const { followFleets, showFleets } = await import("/dashboard/fleets.js");
			let fleets;
			for (let t = 0; t <= 20; t += 2) {
				const now = `+c.fleet+`;
				const row = { space: "default", text: "(?)", workers: 2, slots: 4, busy_slots: 4, joined: 0, left: 0, ...now };
				fleets = followFleets(now ? [row] : [], fleets, { time: t, whole: true });
			}
			showFleets(fleets);
			return document.querySelector(".fleet dl").textContent;
		})()`), c.want, name)
	}
}
