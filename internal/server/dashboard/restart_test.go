package dashboard_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

// These tests check that the page's warnings rest on what the shards store, and not on a leader's memory or the page's own.

func startWithShortLog(t *testing.T) (*page, *shardline.Client, *localcluster.Cluster) {
	return startWith(t, localcluster.Options{Nodes: 1, Shards: 1, Args: []string{"--log-size", "1MiB"}})
}

// restartAndReload lets a checkpoint replace the log first, since a node learns job lengths again from its log.
// One more job is finished to show that: it has happened once no length is known.
func (p *page) restartAndReload(client *shardline.Client, cluster *localcluster.Cluster) {
	t, ctx := p.t, p.t.Context()
	require.NoError(t, client.Out(ctx, tuple{"last"}))
	last, err := client.Claim(ctx, pattern{"last"})
	require.NoError(t, err)
	require.NoError(t, last.Finish(ctx, shardline.Effects{}))
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		for range 4 {
			require.NoError(c, client.Out(ctx, tuple{"filler", make([]byte, 512<<10)}))
		}
		require.NoError(c, cluster.Restart(ctx, 0))
		require.NoError(c, cluster.WaitReady(ctx))
		status, err := command(t, cluster, "status", "--json").Output()
		require.NoError(c, err)
		require.Contains(c, string(status), `"last"`)
		require.NotContains(c, string(status), "median_ms")
	}, maxWait, time.Millisecond)
	p.do(chromedp.Navigate("http://" + cluster.Addrs()[0]))
}

func TestFailedJobsAreShownAfterARestart(t *testing.T) {
	p, client, cluster := startWithShortLog(t)
	for _, name := range []string{"job", "lost", "untried"} {
		writeJobs(t, client, name, 40)
	}
	failJob(t, client, 100, "the licence has expired")
	_, err := client.Claim(t.Context(), pattern{"lost", shardline.Int}, shardline.Detached(), shardline.WithLease(time.Second))
	require.NoError(t, err)
	p.shows(".campaign .counts", "^(Done 0 Parked 0 Claimed 0 Waiting 40 ?){2}$")

	p.restartAndReload(client, cluster)
	p.showsText(".campaign", `("job", ?int) default jobs have failed, and nothing is claimed`)
	p.showsText(".campaign", `("lost", ?int) default jobs have failed, and nothing is claimed`)
	p.showsText("#bags", `("untried", ?int) default 40 – –`)
	finishJobs(t, client, 40)
	p.showsText(".campaign", `("job", ?int) default finished`)
}

func TestHungJobsAreShownAfterARestart(t *testing.T) {
	p, client, cluster := startWithShortLog(t)
	writeJobs(t, client, "job", 40)
	holdJob(t, client)
	row := fmt.Sprintf(`The oldest claims .* \("job", 0\) default \S+ %d [\d.]+ (s|min)`, os.Getpid())
	p.shows(".overdue", row)
	finishJobs(t, client, 10)
	p.showsText(".overdue", "1 job claimed for far longer")

	p.restartAndReload(client, cluster)
	p.shows(".overdue", row)
	p.shows(".campaign .warn", "every claim is over .* old")
	finishJobs(t, client, 1)
	p.showsText(".campaign .good", "running")
}

func TestJobsOfOtherTypesAreShownWithoutAWaitingWorker(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	require.NoError(t, client.OutMany(t.Context(), []tuple{{"job", 1}, {"job", 2}, {"job", 2.5}, {"job", 3.5}}))
	finishJobs(t, client, 2)
	p.shows(".campaign", "jobs of other types are waiting.* Done 2")
}
