package dashboard_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

// These tests check that the page and the status name the true cause of a slow campaign.

// startWorker runs a loop until the test ends. Its jobs have no effects.
func startWorker(t *testing.T, cluster *localcluster.Cluster, handle func(context.Context, tuple) error, options ...shardline.Option) {
	client, ended := connect(t, cluster), make(chan struct{})
	go func() {
		defer close(ended)
		assert.NoError(t, client.Work(t.Context(), anyJob, func(ctx context.Context, job tuple) (shardline.Effects, error) {
			return shardline.Effects{}, handle(ctx, job)
		}, options...))
	}()
	t.Cleanup(func() { <-ended })
}

func hang(ctx context.Context, _ tuple) error {
	<-ctx.Done()
	return ctx.Err()
}

func statusText(t *testing.T, cluster *localcluster.Cluster, args ...string) string {
	text, err := command(t, cluster, append([]string{"status"}, args...)...).Output()
	require.NoError(t, err)
	return string(text)
}

// awaitLoss returns the seconds of each cause, once the space has lost this many.
func awaitLoss(t *testing.T, cluster *localcluster.Cluster, least float64) map[string]float64 {
	seconds := map[string]float64{}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		var status struct {
			Spaces []struct{ Bill bill.Statement }
		}
		require.NoError(c, json.Unmarshal([]byte(statusText(t, cluster, "--json")), &status))
		require.NotEmpty(c, status.Spaces)
		b := status.Spaces[0].Bill
		require.GreaterOrEqual(c, b.PaidSeconds*b.LostPercent/100, least)
		for cause, percent := range b.LostByCause {
			seconds[cause] = b.PaidSeconds * percent / 100
		}
	}, maxWait, 200*time.Millisecond)
	return seconds
}

func TestSlotsThatWaitForARateAreIdleUntilTheLastJobs(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 200)
	require.NoError(t, command(t, cluster, "bag", "set", `("job", ?int)`, "--rate", "2/h").Run())
	startWorker(t, cluster, hang, shardline.WithSlots(16))
	p.shows(".campaign", "Claimed 1 ")
	require.Zero(t, awaitLoss(t, cluster, 45)["end"])
	p.showsText(".campaign .work", "Starts at most 2/h")
	p.showsText(".bill", "Idle slots A rate of 2/h holds jobs back")
	require.Contains(t, statusText(t, cluster), "a rate of 2/h holds jobs back")

	require.NoError(t, command(t, cluster, "cancel", `("job", ?int)`).Run())
	p.showsText(".bill", "Waiting for the last jobs")
}

func TestARateThatNoSlotWaitsForIsNotBlamed(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	require.NoError(t, command(t, cluster, "bag", "set", `("job", ?int)`, "--rate", "1000/s").Run())
	startWorker(t, cluster, hang)
	p.showsText(".bill", "Idle slots")
	writeJobs(t, client, "job", 5)
	p.showsText(".campaign .counts", "Claimed 1 Waiting 4")
	p.showsText(".bill", "Idle slots Keep the bag filled")
	require.NotContains(t, statusText(t, cluster), "holds jobs back")
}

func TestSlotsThatWaitForAPauseAreIdle(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 200)
	require.NoError(t, client.Out(t.Context(), tuple{"job", -1}, shardline.WithPriority(9)))
	paused := make(chan struct{})
	startWorker(t, cluster, func(ctx context.Context, job tuple) error {
		if job[1] == int64(-1) {
			return hang(ctx, job)
		}
		select {
		case <-paused:
		case <-ctx.Done():
		}
		return nil
	}, shardline.WithSlots(16))
	p.shows(".campaign", "Claimed 16 ")
	require.NoError(t, command(t, cluster, "pause", `("job", ?int)`).Run())
	close(paused)
	lost := awaitLoss(t, cluster, 60)
	require.Greater(t, lost["idle"], lost["end"])
	p.showsText(".bill", "Idle slots A pause holds jobs back")
}

func TestJobsThatKeepSayingLaterDoNotLookHealthy(t *testing.T) {
	for _, finished := range []int{0, 4} {
		t.Run(fmt.Sprint(finished, " have finished"), func(t *testing.T) {
			p, client, cluster := start(t, 1, 4)
			writeJobs(t, client, "job", 40)
			finishJobs(t, client, finished)
			startWorker(t, cluster, func(context.Context, tuple) error {
				time.Sleep(20 * time.Millisecond)
				return shardline.Later(100 * time.Millisecond)
			}, shardline.WithSlots(2))
			p.shows(".campaign", `jobs keep saying "later".* Time left – .* \("job", \d+\) default \d+ .* never parked`)
		})
	}
}

func TestARestartOfAllNodesIsNoJobsLengthAndNoIdleTime(t *testing.T) {
	p, client, cluster := start(t, 1, 1)
	writeJobs(t, client, "job", 40)
	began, stopped := time.Now(), make(chan struct{})
	startWorker(t, cluster, func(ctx context.Context, job tuple) error {
		if job[1].(int64) >= 4 {
			return hang(ctx, job)
		}
		select {
		case <-stopped:
		case <-ctx.Done():
		}
		return nil
	}, shardline.WithSlots(4), shardline.WithLease(maxWait), shardline.WithAhead(0))
	p.shows(".campaign", "Claimed 4 ")
	p.shows(".fleet .plots", "ago")
	cluster.Kill(0)
	close(stopped)
	p.showsText("#notices", "Not up to date")
	time.Sleep(max(time.Since(began)/3, 4*time.Second)) // The outage is a good part of the jobs' claims.
	require.NoError(t, cluster.Restart(t.Context(), 0))
	p.shows(".campaign", "Done 4 ")
	p.shows(".campaign", "Time left – .* Median job –")
	require.Greater(t, p.count(".fleet .chart:first-child polyline.line0"), 1, "no line crosses the outage")
	lost := awaitLoss(t, cluster, 12)
	require.Greater(t, lost["outages"], 4*lost["idle"], lost)
}

func TestLongJobsThatSaveAreToldFromHungOnes(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 10)
	saving, stopSaving := context.WithCancel(t.Context())
	defer stopSaving()
	startWorker(t, cluster, func(ctx context.Context, job tuple) error {
		for step := 0; saving.Err() == nil; step++ {
			_ = shardline.ClaimOf(ctx).SaveAndWait(ctx, fmt.Append(nil, step)) // The page shows whether it was stored.
			time.Sleep(200 * time.Millisecond)
		}
		return hang(ctx, job)
	}, shardline.WithSlots(2))
	p.shows(".overdue", `Last save Second copy \("job", \d\) .* m?s ago –`)
	p.skip(client, 600)
	p.shows(".campaign", "running, and saving its progress.* Jobs that keep saving 2")
	require.Zero(t, p.count(".campaign .warn"))
	stopSaving()
	p.showsText(".campaign .warn", "nothing has finished for 10 min")
}

func TestJobsThatSaveTheSameBytesAgainLookHung(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 10)
	startWorker(t, cluster, func(ctx context.Context, _ tuple) error {
		for ctx.Err() == nil {
			_ = shardline.ClaimOf(ctx).SaveAndWait(ctx, []byte("step 1")) // The page shows whether it was stored.
			time.Sleep(200 * time.Millisecond)
		}
		return ctx.Err()
	}, shardline.WithSlots(2))
	p.shows(".overdue", `Last save Second copy \("job", \d\) .* m?s ago –`)
	p.skip(client, 600)
	p.showsText(".campaign .warn", "nothing has finished for 10 min")
}

func TestSlotsThatWaitForDelayedJobsAreToldSo(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 1)
	require.NoError(t, client.OutMany(t.Context(), []tuple{{"job", 1}, {"job", 2}}, shardline.WithDelay(time.Hour)))
	startWorker(t, cluster, hang, shardline.WithSlots(16))
	awaitLoss(t, cluster, 30)
	require.Contains(t, statusText(t, cluster), "most of the jobs that are left are delayed")
	p.showsText(".bill", "Waiting for the last jobs Most of the jobs that are left are delayed")
}

func TestContinuousBackupsThatHaveStoppedAreShown(t *testing.T) {
	p, _, cluster := start(t, 1, 4)
	backups := command(t, cluster, "backup", filepath.Join(t.TempDir(), "backups"), "--every", "1s")
	report, err := backups.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, backups.Start())
	_, err = bufio.NewReader(report).ReadString('\n')
	require.NoError(t, err)
	require.NoError(t, backups.Process.Kill())
	require.Error(t, backups.Wait())
	p.showsText("#notices", "drains wait for the next")
	require.Contains(t, statusText(t, cluster), "drains wait for the next")
}

func TestASecondCopyIsShownBesideItsJob(t *testing.T) {
	p := withoutCluster(t)
	job, err := json.Marshal(admin.OverdueJob{AgeMillis: 60_000, Tries: 1, HasCopy: true})
	require.NoError(t, err)
	require.Contains(t, evaluate[string](p, `import("/dashboard/work.js").then(({ overdueJobs }) =>
		overdueJobs({ overdue: 1, oldest: [`+string(job)+`] }).querySelector("tbody").textContent)`), "running")
}

func TestWorkersThatCannotStartAreAllShown(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	for _, name := range []string{"a", "b", "c", "d"} {
		writeJobs(t, client, name, 2)
		worker := command(t, cluster, "work", fmt.Sprintf("(%q, ?int)", name))
		worker.Args = append(worker.Args, "--", "./missing-"+name)
		require.ErrorAs(t, worker.Run(), new(*exec.ExitError))
	}
	require.Contains(t, statusText(t, cluster), "missing-a")
	p.shows("#notices", "missing-a.*missing-b.*missing-c.*missing-d")
}

func TestANewUserIsNotMisled(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 1)
	p.showsText("#bags", "Start a worker")
	require.Zero(t, p.count("#scores .chart"))
	require.NoError(t, command(t, cluster, "bag", "set", `("job", ?int)`, "--require-tag", "v2").Run())
	startWorker(t, cluster, hang)
	p.shows("#bags", "No job has been claimed yet. The workers that are connected may have another pattern or tag.$")
}
