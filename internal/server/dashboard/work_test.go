package dashboard_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestWorkersLengthsAndOverdueJobsAreShown(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	ctx := t.Context()
	require.NoError(t, client.Out(ctx, tuple{"job", -1}, shardline.WithDelay(time.Hour)))
	p.showsText("#bags", "0 1 more delayed")
	require.Zero(t, p.count(".campaign"), "a delayed tuple is nobody's job")

	writeJobs(t, client, "job", 100)
	finishJobs(t, client, 40)
	_, err := connect(t, cluster).ClaimMany(ctx, anyJob, 30)
	require.NoError(t, err)
	require.NoError(t, client.Out(ctx, tuple{"job", 100}, shardline.WithPriority(7)))
	p.showsText(".campaign .counts", "Done 40 Parked 0 Claimed 30 Waiting 31 Delayed 1")
	p.shows(".campaign .work", `^Workers with jobs 1 Waiting at priority 7 1 Median job \d+ ms 95% within [\d.]+ m?s$`)
	p.shows(".overdue", fmt.Sprintf(`^30 jobs claimed for far longer than the rest .* \("job", 40\) default \S+ %d [\d.]+ s 1 `, os.Getpid()))

	status, err := command(t, cluster, "status").Output()
	require.NoError(t, err)
	require.Regexp(t, `PARKED +DELAYED\n.*\) +31 +30 +40 +0 +1\n`, string(status))
	require.Regexp(t, `OVERDUE +WAITING BY PRIORITY\n.*\) +1 +\S+s +\S+s +30 +1 at 7\n`, string(status))
	require.Regexp(t, fmt.Sprintf(`\("job", 40\) +\S+ +%d `, os.Getpid()), string(status))
}

func TestABagThatGivesNoJobsSaysWhy(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	run := func(args ...string) { require.NoError(t, command(t, cluster, args...).Run()) }
	const jobs = `("job", ?int)`
	writeJobs(t, client, "job", 100)
	run("pause", jobs)
	p.showsText("#bags .standing", "paused")

	run("unpause", jobs)
	finishJobs(t, client, 10)
	run("pause", jobs)
	p.showsText(".campaign h2", "paused")

	run("unpause", jobs)
	run("space", "set", "default", "--max-bytes", "100B")
	p.showsText(".campaign h2", "held back by its quota")
}
