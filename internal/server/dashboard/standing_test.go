package dashboard_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// These tests check that what the page says of a campaign or a score holds now.

func TestThePageAndTheStatusHaveATimeLeftUntilTheLastWorkerDies(t *testing.T) {
	p, client, cluster := start(t, 3, 4)
	writeJobs(t, client, "job", 5000)
	doomed := command(t, cluster, "work", `("job", ?int)`, "-j", "2", "--lease", "10m")
	doomed.Args = append(doomed.Args, "--", "sh", "-c", "sleep 3")
	require.NoError(t, doomed.Start())
	statusHas := func(isAsExpected func(admin.Work) bool) {
		require.EventuallyWithT(t, func(c *assert.CollectT) {
			var status struct{ Bags []admin.Work }
			output, _ := command(t, cluster, "status", "--json").Output()
			require.NoError(c, json.Unmarshal(output, &status))
			require.True(c, len(status.Bags) == 1 && isAsExpected(status.Bags[0]), "%s", output)
		}, maxWait, 100*time.Millisecond)
	}
	p.shows(".campaign", `running .* Time left [12] h`)
	statusHas(func(w admin.Work) bool { return w.Workers == 1 && w.LeftMillis > 3600_000 })
	require.NoError(t, doomed.Process.Kill())
	_ = doomed.Wait() // it was killed
	p.shows(".campaign", `no worker is left .* Time left – .* Claimed [1-9].* Workers with jobs 0`)
	statusHas(func(w admin.Work) bool { return w.Workers == 0 && w.LeftMillis == 0 })
	require.NoError(t, command(t, cluster, "held", `("job", ?int)`, "--take-back").Run())
	p.shows(".campaign", `no worker is left .* Claimed 0`)
}

func TestASlowBatchAfterAQuickOneHasItsOwnLengths(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	writeJobs(t, client, "job", 200)
	finishJobs(t, client, 200)
	p.showsText(".campaign .good", "finished")
	writeJobs(t, client, "job", 8)
	claims, err := client.ClaimMany(t.Context(), anyJob, 4)
	require.NoError(t, err)
	time.Sleep(5 * time.Second) // which is overdue for the first batch
	p.skip(client, 0)
	p.shows(".campaign", `default running.* Time left – .* Median job –`)
	for _, claim := range claims {
		require.NoError(t, claim.Finish(t.Context(), shardline.Effects{}))
	}
	p.shows(".campaign", `Done 204 .* Median job ([4-9]\.\d|\d\d) s`)
}

func TestAScoreOutlastsFailedReadsAndAVisitToAnotherSpace(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	require.NoError(t, client.Out(t.Context(), tuple{"best", -7.5}))
	require.NoError(t, createKeyedSpace(t, client, "screen").Out(t.Context(), tuple{"total", 12, 13}))
	choose := func(space string) {
		evaluate[bool](p, `(() => { const s = document.querySelector("#space"); s.value = "`+space+`"; return s.dispatchEvent(new Event("change")); })()`)
	}
	p.showsText("#scores", `("total", ?int, ?int) screen`)
	choose("default")
	p.shows("#scores", `default -7.5 .* ago`)
	p.skip(client, 600)
	choose("screen")
	require.NoError(t, client.Space("screen").Out(t.Context(), tuple{"later", 41, 42}))
	p.showsText("#scores", "Field 2 42")
	choose("default")
	p.shows("#scores", `default -7.5 .* 1\d min[^a]* ago`)

	evaluate[bool](p, `(() => {
		const real = fetch;
		window.fetch = (path, options) => (path.endsWith("/rdp") ? Promise.reject(new Error()) : real(path, options));
		return true;
	})()`)
	p.showsText("#scores", "not up to date -7.5")
}

func TestOnlyJobsThatCanBeClaimedAskForAWorker(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 5)
	p.showsText("#bags", "Start a worker")
	require.NoError(t, command(t, cluster, "pause", `("job", ?int)`).Run())
	p.shows("#bags", `paused 5 [^A-Z]*$`)
	require.NoError(t, command(t, cluster, "cancel", `("job", ?int)`).Run())
	require.NoError(t, command(t, cluster, "unpause", `("job", ?int)`).Run())
	p.shows("#bags", `default 0 5 taken or cancelled [^A-Z]*$`)
}

func TestALongSpaceNameFitsAPhone(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	name := strings.Repeat("w", 60)
	require.NoError(t, createKeyedSpace(t, client, name).Out(t.Context(), tuple{"best", 1, 2}))
	p.do(chromedp.EmulateViewport(360, 800))
	p.showsText("#space-choice", name)
	p.showsText("#scores", "Field 2")
	require.LessOrEqual(t, evaluate[int](p, "document.documentElement.scrollWidth"), 360)
}
