package dashboard_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

// These tests check that the page calls no broken campaign healthy, and shows no wrong figure.

func TestTriesThatCostNothingCountAsFailing(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 5000)
	finishJobs(t, client, 3)
	p.showsText(".campaign .counts", "Done 3")
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	started := 0
	err := connect(t, cluster).Work(ctx, anyJob, func(ctx context.Context, _ tuple) (shardline.Effects, error) {
		if started++; started > 8 {
			stop()
			<-ctx.Done()
			return shardline.Effects{}, ctx.Err()
		}
		return shardline.Effects{}, errors.New("the licence has expired")
	})
	require.NoError(t, err)
	p.shows(".campaign", "tries are failing.* Time left –.* Tries have failed 8 times.* the licence has expired")
}

func TestAFreshPageWarnsOfHungWorkers(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 200)
	claims, err := client.ClaimMany(t.Context(), anyJob, 100)
	require.NoError(t, err)
	for _, claim := range claims {
		require.NoError(t, claim.Finish(t.Context(), shardline.Effects{}))
	}
	holdJob(t, client)
	p.showsText(".overdue", "1 job claimed for far longer")
	p.do(chromedp.Navigate("http://" + cluster.Addrs()[0] + "/?space=gone"))
	p.showsText(".campaign .counts", "Claimed 1")
	require.Zero(t, p.count(".campaign .good"))
	p.shows(".campaign .warn", "every claimed job is overdue|nothing has finished")

	p.showsText("#notices", `There is no space "gone"`)
	p.submit("#pattern", `("job", ?float)`)
	p.shows("#matches", `^0 waiting.* the tuples there are \("job", \?int\)`)
}

func TestOneFailureDoesNotHideJobsThatHangFromTheStart(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	writeJobs(t, client, "job", 20)
	holdJob(t, client)
	p.showsText(".campaign", "running, with no finish seen yet")
	failJob(t, client, 1, "bad valence")
	p.showsText(".campaign", "tries are failing")
	p.skip(client, 600)
	p.shows(".campaign", "nothing has finished for 10 min.* shardline held shows who holds")
}

func TestACampaignWithoutACardShowsItsStateAndError(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	for _, name := range []string{"first", "second", "third"} {
		writeJobs(t, client, name, 100)
		_, err := client.Claim(t.Context(), pattern{name, shardline.Int})
		require.NoError(t, err)
	}
	writeJobs(t, client, "job", 5)
	failJob(t, client, 5, "the licence has expired")
	p.showsText("#bags", `("job", ?int) default tries are failing the licence has expired`)
}

func TestAStageThatIsStillFedIsNotFinished(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	writeJobs(t, client, "prepare", 1)
	earlier, err := client.Claim(t.Context(), pattern{"prepare", shardline.Int})
	require.NoError(t, err)
	writeJobs(t, client, "job", 2)
	finishJobs(t, client, 2)
	p.showsText(".campaign", `("job", ?int) default empty while other jobs run Complete –`)
	require.NoError(t, earlier.Finish(t.Context(), shardline.Effects{}))
	p.showsText(".campaign", `("job", ?int) default finished Complete 100%`)
}

func TestParkedJobsAreListedUnderTheirOwnErrors(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	writeJobs(t, client, "job", 3)
	for i, cause := range []string{"no charges", "bad valence", "bad valence"} {
		failJob(t, client, 1, fmt.Sprintf("exit status 1\non host w%d\n%s\nDocking failed.", i, cause))
	}
	p.submit("#pattern", `("job", ?int)`)
	p.shows("#matches .group", `2 jobs: [^(]* bad valence [^(]* \("job", 1\) [^(]* \("job", 2\) [^(]* 1 job: [^(]* no charges [^(]* \("job", 0\)`)
}

func TestCancelledMovedAndDelayedJobsAreToldApart(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 5)
	require.NoError(t, command(t, cluster, "cancel", `("job", ?int)`).Run())
	p.shows("#bags", `\("job", \?int\) default 0 5 taken or cancelled`)

	writeJobs(t, client, "job", 10)
	require.NoError(t, command(t, cluster, "space", "create", "other").Run())
	require.NoError(t, command(t, cluster, "move", `("job", ?int>=7)`, "--to-space", "other").Run())
	require.NoError(t, client.Out(t.Context(), tuple{"job", -1}, shardline.WithDelay(time.Hour)))
	finishJobs(t, client, 1)
	p.showsText(".campaign .counts", "Done 1 Cancelled 5 Parked 0 Claimed 0 Waiting 6 Delayed 1")
	finishJobs(t, client, 6)
	p.shows(".campaign", "the rest is delayed.* Time left – .*Done 7")
	p.submit("#pattern", `("job", ?int)`)
	p.showsText("#matches", "0 waiting, 0 claimed, 0 parked, 1 delayed")
}
