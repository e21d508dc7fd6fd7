package dashboard_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// These tests break a campaign, and check that the page does not call it healthy.

func command(t *testing.T, cluster *localcluster.Cluster, args ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), clustertest.Binary(t), append(args, "--addr", cluster.Addrs()[0])...)
}

func writeJobs(t *testing.T, client *shardline.Client, name string, count int) {
	jobs := make([]tuple, count)
	for i := range jobs {
		jobs[i] = tuple{name, i}
	}
	require.NoError(t, client.OutMany(t.Context(), jobs))
}

func finishJobs(t *testing.T, client *shardline.Client, count int) {
	for range count {
		claim, err := client.Claim(t.Context(), anyJob)
		require.NoError(t, err)
		require.NoError(t, claim.Finish(t.Context(), shardline.Effects{}))
	}
}

func createKeyedSpace(t *testing.T, client *shardline.Client, name string) *shardline.Client {
	_, err := client.CreateSpace(t.Context(), name, map[string]int{"job": 1, "result": 1})
	require.NoError(t, err)
	return client.Space(name)
}

func TestACampaignWhoseLoadWasKilledIsNotFinished(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	file := filepath.Join(t.TempDir(), "library.csv")
	require.NoError(t, os.WriteFile(file, []byte("id\n"+strings.Repeat("1\n", 3_000_000)), 0o600))
	load := command(t, cluster, "load", file, "--as", "job")
	require.NoError(t, load.Start())
	finishJobs(t, client, 1)
	require.NoError(t, load.Process.Kill())
	require.Error(t, load.Wait())
	require.NoError(t, command(t, cluster, "cancel", `("job", ?int)`).Run())

	p.shows("#notices", `The load of ".*library.csv" as "job" is unfinished`)
	p.showsText(".campaign", "load is unfinished Complete –")
	require.NoError(t, command(t, cluster, "load", "--abandon", "--as", "job").Run())
	p.shows("#notices", "^$")
}

func TestALoadWithoutANameHoldsBackEveryCampaignOfItsSpace(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 2)
	finishJobs(t, client, 2)
	p.showsText(".campaign", "finished Complete 100%")

	load := command(t, cluster, "load", "-")
	pipe, err := load.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, load.Start())
	p.showsText(".campaign", "load is unfinished Complete –")

	_, err = pipe.Write([]byte(`("other", 1)` + "\n"))
	require.NoError(t, err)
	require.NoError(t, pipe.Close())
	require.NoError(t, load.Wait())
	p.showsText(".campaign", "finished Complete 100%")
}

func TestAFinishedPilotDoesNotHideJobsOfOtherTypes(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	writeJobs(t, client, "job", 2)
	finishJobs(t, client, 2)
	go func() { _, _ = client.Claim(t.Context(), anyJob) }()
	p.showsText(".campaign", "finished Complete 100%")

	require.NoError(t, client.Out(t.Context(), tuple{"job", "CHEMBL25"}))
	p.showsText("#notices", `Nothing matches ("job", ?int) in default, because the tuples there are ("job", ?string).`)
	p.showsText(".campaign", "jobs of other types are waiting")
}

func TestCancelledAndDroppedJobsAreShownAsSuch(t *testing.T) {
	p, client, cluster := start(t, 1, 16)
	screen := createKeyedSpace(t, client, "screen")
	writeJobs(t, screen, "job", 20)
	finishJobs(t, screen, 3)
	claim, err := screen.Claim(t.Context(), anyJob, shardline.WithTries(1))
	require.NoError(t, err)
	_, err = claim.Fail(t.Context(), "no such molecule")
	require.NoError(t, err)
	require.NoError(t, command(t, cluster, "cancel", `("job", ?int)`, "--space", "screen").Run())
	require.NoError(t, command(t, cluster, "parked", "drop", `("job", ?int)`, "--space", "screen").Run())
	p.showsText(".campaign", "ended with cancelled and dropped jobs Complete 15%")

	writeJobs(t, screen, "job", 10)
	p.showsText(".campaign", "This batch 0%")
	finishJobs(t, screen, 3)
	p.showsText(".campaign", "This batch 30%")

	cluster.Kill(0)
	require.NoError(t, cluster.Restart(t.Context(), 0))
	p.do(chromedp.Navigate("http://" + cluster.Addrs()[0]))
	p.showsText(".campaign .counts", "Done 6 Cancelled 16 Dropped 1 Parked 0 Claimed 0 Waiting 7")
	p.showsText(".campaign", "Complete 20%")
}

func TestManyBagsKeepTheirCountsOrSaySo(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	for i := range 20 {
		space := createKeyedSpace(t, client, fmt.Sprint("old", i))
		writeJobs(t, space, "job", 3000)
		writeJobs(t, space, "result", 3000)
	}
	writeJobs(t, createKeyedSpace(t, client, "new"), "job", 2900)
	p.showsText("#bags", `("job", ?int) new 2,900`)
	p.shows("#notices", "^$")

	for i := range 200 {
		require.NoError(t, client.Out(t.Context(), tuple{i}))
	}
	p.showsText("#notices", "too many bags to list")
	p.showsText("#bags", `("job", ?int) new 2,900`)
}

func TestALostMajorityIsNamed(t *testing.T) {
	p, client, cluster := start(t, 3, 4)
	writeJobs(t, client, "job", 2)
	finishJobs(t, client, 2)
	p.showsText(".campaign", "finished")
	cluster.Kill(1)
	cluster.Kill(2)
	const lost = "No majority for 4 of 4 shards: this node reaches 1 of 3 nodes."
	p.showsText("#notices", lost)
	require.Zero(t, p.count(".campaign .good"))
	p.showsText(".campaign", "Done per second – Time left –")
	require.NotContains(t, evaluate[string](p, "document.body.innerText"), "this node does not answer")

	p.do(chromedp.Navigate("http://" + cluster.Addrs()[0]))
	p.showsText("#notices", lost)
	p.showsText("#bags", "Not known")
}

func TestMatchesGoWhenTheirSpaceIsNoLongerChosen(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	writeJobs(t, client, "job", 2)
	writeJobs(t, createKeyedSpace(t, client, "screen"), "job", 3)
	p.showsText("#bags", "screen")
	p.submit("#pattern", `("job", ?int)`)
	p.showsText("#matches", "2 waiting")
	p.do(chromedp.SendKeys(chromedp.CSS("#space"), "screen"))
	require.Zero(t, p.count("#matches *"))

	p.submit("#pattern", `("job", ?int)`)
	p.showsText("#matches", "3 waiting")
	p.do(chromedp.SendKeys(chromedp.CSS("#try-space"), "default"))
	require.Zero(t, p.count("#matches *"))
}
