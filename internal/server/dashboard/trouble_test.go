package dashboard_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/server/auth"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// These tests check that the page says what is wrong with jobs, workers and nodes.

func failJob(t *testing.T, client *shardline.Client, tries int, reason string) {
	claim, err := client.Claim(t.Context(), anyJob, shardline.WithTries(tries))
	require.NoError(t, err)
	_, err = claim.Fail(t.Context(), reason)
	require.NoError(t, err)
}

func holdJob(t *testing.T, client *shardline.Client) *shardline.Claim {
	claim, err := client.Claim(t.Context(), anyJob)
	require.NoError(t, err)
	t.Cleanup(func() { _ = claim.Release(t.Context()) }) // it may have been finished
	return claim
}

// skip moves the page's clock on, and returns once a refresh has seen that. The tuple that shows it is written to client.
func (p *page) skip(client *shardline.Client, seconds int) {
	evaluate[int](p, fmt.Sprintf(`((now) => { performance.now = () => now() + %d; return 0; })(performance.now.bind(performance))`, 1000*seconds))
	for range 2 { // a refresh that began earlier may show the first
		p.marks++
		mark := fmt.Sprint("mark ", p.marks)
		require.NoError(p.t, client.Out(p.t.Context(), tuple{mark}))
		p.showsText("#bags", mark)
	}
}

func TestFailingTriesAreShownWithTheirError(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	writeJobs(t, client, "job", 50)
	for range 12 {
		failJob(t, client, 100, "exit status 127\n\x1b[31mdock: not found\x1b[0m")
	}
	p.showsText(".campaign", "Tries have failed 12 times. A recent error: exit status 127 dock: not found")
	p.showsText(".campaign .bad", "tries are failing")
	finishJobs(t, client, 40)
	p.showsText(".campaign .good", "running")
}

func TestAllParkedJobsAreOneClickAwayAndGroupedByError(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	writeJobs(t, client, "job", 25)
	for i := range 25 {
		failJob(t, client, 1, fmt.Sprintf("%s\non host w%d", []string{"no charges", "bad valence", "bad valence"}[i%3], i))
	}
	p.showsText(".campaign .counts", "Parked 25")
	p.do(chromedp.Click(chromedp.CSS(".counts .parked button")))
	p.shows("#matches h4", "^16 jobs: bad valence 9 jobs: no charges$")
	require.Equal(t, 25, p.count("#matches li"))
}

func TestATracebackShowsItsLastLinesWithoutColourCodes(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	writeJobs(t, client, "job", 1)
	failJob(t, client, 1, "exit status 1\n"+strings.Repeat("  File \x1b[35m\"dock.py\"\x1b[0m\n", 40)+"\x1b[1;31mValueError\x1b[0m: bad valence\n")
	p.showsText(".campaign .counts", "Parked 1")
	p.submit("#pattern", `("job", ?int)`)
	p.showsText("#matches h4", "1 job: exit status 1 … ValueError: bad valence")
	require.NotContains(t, evaluate[string](p, "document.body.innerText"), "[0m")
	require.True(t, evaluate[bool](p, `(() => {
		const [box, text] = ["#matches .error", "#matches pre"].map((selector) => document.querySelector(selector).getBoundingClientRect());
		return text.top < box.top && Math.abs(text.bottom - box.bottom) < 1;
	})()`), "the box is scrolled to its end")
}

func TestHungWorkersAreNotCalledRunning(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	writeJobs(t, client, "job", 25)
	claim := holdJob(t, client)
	holdJob(t, client)
	p.showsText(".campaign", "running")
	finishJobs(t, client, 5)
	p.showsText(".campaign .counts", "Done 5")
	p.skip(client, 600)
	p.shows(".campaign", "nothing has finished for 10 min.* Time left –")
	require.NoError(t, claim.Finish(t.Context(), shardline.Effects{}))
	p.showsText(".campaign .good", "running")
}

func TestALimitedTokenHearsOfLostNodesAndIsGivenOthers(t *testing.T) {
	t.Parallel()
	chromium, folder := needChromium(t), auth.Folder(t.TempDir())
	require.NoError(t, exec.Command(clustertest.Binary(t), "credentials", "create", string(folder)).Run())
	admin, err := connfile.Read(folder.Path(auth.AdminFile))
	require.NoError(t, err)
	trust, err := admin.TLS()
	require.NoError(t, err)
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 3, Shards: 4, TLS: trust, Args: []string{"--credentials", folder.Path(auth.NodeFile)}})
	addrs, adaFile := cluster.Addrs(), filepath.Join(t.TempDir(), "ada.json")
	require.NoError(t, command(t, cluster, "token", "create", "ada", "--role", "read-only", "--space", "default", "--out", adaFile,
		"--credentials", folder.Path(auth.AdminFile)).Run())
	ada, err := connfile.Read(adaFile)
	require.NoError(t, err)

	p := openPage(t, chromium, "http://"+addrs[0], chromedp.IgnoreCertErrors)
	p.shows("body", `^This node needs TLS. Open https://`+addrs[0]+`/ instead.`)
	p.do(chromedp.Navigate("https://" + addrs[0]))
	p.submit("#token", ada.Token)
	p.showsText("#health", "3 of 3 nodes up")
	cluster.Kill(2)
	p.showsText("#notices", "Not answering: "+addrs[2])
	cluster.Kill(0)
	p.shows("#notices", "Other nodes serve it too: "+addrs[1]+"$")
	require.Equal(t, "https://"+addrs[1]+"/", evaluate[string](p, `document.querySelector("#notices a").href`))
}

func TestWaitersOnAKeyedBagAreCountedAtEveryNode(t *testing.T) {
	p, client, cluster := start(t, 3, 8)
	createKeyedSpace(t, client, "screen")
	block := func(node, workers int) {
		for range workers {
			worker, err := shardline.Connect(t.Context(), cluster.Addrs()[node:node+1], shardline.WithoutEnvironment())
			require.NoError(t, err)
			t.Cleanup(func() { _ = worker.Close() })
			go func() { _, _ = worker.Space("screen").Claim(t.Context(), anyJob) }()
		}
	}
	block(0, 12)
	p.shows("#blocked tbody", `screen 12$`)
	block(1, 3)
	p.shows("#blocked tbody", `screen 15$`)
	cluster.Kill(2)
	p.shows("#blocked tbody", `screen 15 or more$`)
}

func TestReadsBesideOtherTypesAreCountedAndRaiseNoNotice(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	require.NoError(t, client.Out(t.Context(), tuple{"param", "receptor", "5HT2A"}))
	for range 4 {
		go func() { _, _ = client.Rd(t.Context(), pattern{"param", "cutoff", shardline.Float}) }()
	}
	p.shows("#blocked", "types differ 4$")
	require.Zero(t, p.count(".notice"))
}

func TestTheChosenSpaceIsInTheAddress(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 2)
	writeJobs(t, createKeyedSpace(t, client, "screen"), "job", 3)
	p.showsText("#bags", "screen")
	p.showsText("#space", "screen") // the list of spaces is fetched apart from the bags, and may be one poll behind
	p.do(chromedp.SendKeys(chromedp.CSS("#space"), "screen"))
	address := evaluate[string](p, "location.href")
	require.Equal(t, "http://"+cluster.Addrs()[0]+"/?space=screen", address)
	p.do(chromedp.Navigate(address))
	p.shows("#bags tbody", `^\("job", \?int\) screen 3 [^(]*$`)
	require.Equal(t, "screen", evaluate[string](p, `document.querySelector("#try-space").value`))
}

func TestAPhoneShowsCommandsAndWholePatternsAndKeepsTheFocusInView(t *testing.T) {
	t.Parallel()
	chromium := needChromium(t)
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4})
	p := openPage(t, chromium, "http://"+cluster.Addrs()[0], chromedp.WindowSize(390, 600))
	p.showsText("#bags code", `shardline out '("job", 1)'`)
	require.NoError(t, connect(t, cluster).Out(t.Context(), tuple{"result of `docking` against the receptor", 1, "a", 1.5}))
	p.showsText("#bags", "?float)")
	require.True(t, evaluate[bool](p, `(({scrollWidth, clientWidth}) => scrollWidth <= clientWidth)(document.querySelector(".pattern"))`))

	p.do(chromedp.SendKeys(chromedp.CSS("#bags .pattern"), "\r"))
	p.showsText("#matches", "1 waiting")
	require.True(t, evaluate[bool](p, `(({top, bottom}) => top >= 0 && bottom <= innerHeight + 1)(document.activeElement.getBoundingClientRect())`))

	p.submit("#pattern", "(\"result of `docking` against the receptor\", ?int)")
	p.showsText("#matches .notice", "of `docking` against")
}
