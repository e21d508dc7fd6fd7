package dashboard_test

import (
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/connfile"
	"github.com/shardline/shardline/internal/server/auth"
	"github.com/shardline/shardline/internal/server/dashboard"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

type (
	tuple   = shardline.Tuple
	pattern = shardline.Pattern
)

var anyJob = pattern{"job", shardline.Int}

func connect(t *testing.T, cluster *localcluster.Cluster, options ...shardline.ConnectOption) *shardline.Client {
	client, err := shardline.Connect(t.Context(), cluster.Addrs(), append(options, shardline.WithoutEnvironment())...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func start(t *testing.T, nodes, shards int) (*page, *shardline.Client, *localcluster.Cluster) {
	return startWith(t, localcluster.Options{Nodes: nodes, Shards: shards})
}

func startWith(t *testing.T, options localcluster.Options) (*page, *shardline.Client, *localcluster.Cluster) {
	t.Parallel()
	chromium := needChromium(t)
	cluster := clustertest.Start(t, options)
	return openPage(t, chromium, "http://"+cluster.Addrs()[0]), connect(t, cluster), cluster
}

func TestACampaignShowsItsProgress(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	ctx := t.Context()
	p.showsText("#bags", "There are no tuples")
	for i := range 100 {
		require.NoError(t, client.Out(ctx, tuple{"job", i}))
	}
	claims, err := client.ClaimMany(ctx, anyJob, 45, shardline.WithTries(1), shardline.WithLease(maxWait))
	require.NoError(t, err)
	require.Len(t, claims, 45)
	tally := shardline.Add(pattern{"tally", shardline.Int}, 1, 1).OrCreate(tuple{"tally", 0})
	_, _, err = client.Update(ctx, tally)
	require.NoError(t, err)
	p.showsText(".campaign .counts", "Done 0 Parked 0 Claimed 45 Waiting 55")
	p.showsText("#bags", `("tally", ?int)`)

	for _, claim := range claims[:40] {
		require.NoError(t, claim.Finish(ctx, shardline.Effects{Updates: []shardline.Update{tally}}))
	}
	_, err = claims[40].Fail(ctx, "no such molecule")
	require.NoError(t, err)
	p.showsText(".campaign .counts", "Done 40 Parked 1 Claimed 4 Waiting 55")
	p.shows(".campaign .headline", `Complete 40% Done per second [\d.]+ Time left`)
	p.shows("#hot", `\("tally", \?int\) default 1 [1-9]`)
	p.showsText(".campaign .chart", "done per second")

	p.do(chromedp.Click(chromedp.CSS(".campaign .pattern")))
	p.showsText("#matches", `55 waiting, 4 claimed, 1 parked Waiting: 10 of 55 ("job", 45) ("job", 46)`)
	p.showsText("#matches", `Parked 1 job: no such molecule ("job", 40) Failed 1 time`)
	counts, err := client.Count(ctx, anyJob)
	require.NoError(t, err)
	require.Equal(t, shardline.Counts{Waiting: 55, Claimed: 4, Parked: 1}, counts)
}

func TestTextStaysTextAndIntsStayExact(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	const markup = `<u>a</u>&amp;`
	require.NoError(t, client.Out(t.Context(), tuple{markup, math.MaxInt64, 1.0, []byte{0, 255}, "\u202e"}))
	require.NoError(t, client.Out(t.Context(), tuple{"job", 1}))
	claim, err := client.Claim(t.Context(), anyJob, shardline.WithTries(1))
	require.NoError(t, err)
	_, err = claim.Fail(t.Context(), markup)
	require.NoError(t, err)

	p.showsText("#bags", `("`+markup+`", ?int, ?float, ?bytes, ?string)`)
	p.submit("#pattern", `(?, 9223372036854775807, ?, ?, ?)`)
	p.showsText("#matches", `("`+markup+`", 9223372036854775807, 1.0, 0x00ff, "\u202e")`)
	p.submit("#pattern", `(?, 9223372036854775806, ?, ?, ?)`)
	p.showsText("#matches", "0 waiting")
	p.submit("#pattern", `("job", ?int)`)
	p.showsText("#matches", "1 job: "+markup)
	p.submit("#pattern", `("job", ?molecule)`)
	p.showsText("#matches .bad", "molecule")
	require.Zero(t, p.count("u"))
}

func TestWaitingOnTheWrongTypeIsPointedOut(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	require.NoError(t, client.Out(t.Context(), tuple{"job", 1.5}))
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	go func() { _, _ = client.Claim(ctx, anyJob) }()
	go func() { _, _ = client.Rd(t.Context(), pattern{"stop"}) }()

	const advice = `Nothing matches ("job", ?int) in default, because the tuples there are ("job", ?float).`
	p.showsText("#notices", advice)
	p.showsText("#blocked", `("job", ?int) default types differ 1 ("stop") default 1`)
	p.do(chromedp.Click(chromedp.CSS("#blocked .pattern")))
	p.showsText("#matches", advice)
	giveUp()
	p.shows("#notices", "^$")
}

func TestATokenSeesOnlyItsSpaces(t *testing.T) {
	chromium, folder := needChromium(t), auth.Folder(t.TempDir())
	run := func(args ...string) {
		output, err := exec.Command(clustertest.Binary(t), args...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	read := func(path string) *connfile.File {
		file, err := connfile.Read(path)
		require.NoError(t, err)
		return file
	}
	run("credentials", "create", string(folder))
	adminFile, adaFile := folder.Path(auth.AdminFile), filepath.Join(t.TempDir(), "ada.json")
	trust, err := read(adminFile).TLS()
	require.NoError(t, err)
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4, TLS: trust, Args: []string{"--credentials", folder.Path(auth.NodeFile)}})
	addr, client := cluster.Addrs()[0], connect(t, cluster, shardline.WithCredentials(adminFile))
	for _, space := range []string{"ours", "theirs"} {
		_, err := client.CreateSpace(t.Context(), space, nil)
		require.NoError(t, err)
		require.NoError(t, client.Space(space).Out(t.Context(), tuple{"note of " + space}))
	}
	asAdmin := func(args ...string) { run(append(args, "--addr", addr, "--credentials", adminFile)...) }
	asAdmin("token", "create", "ada", "--role", "read-only", "--space", "ours", "--out", adaFile)

	p := openPage(t, chromium, "https://"+addr, chromedp.IgnoreCertErrors)
	wholePage := func() string { return evaluate[string](p, "document.documentElement.outerHTML") }
	p.showsText("#sign-in", "needs a token")
	p.submit("#token", "ada.WRONG")
	p.shows("#refusal", "^the token")

	p.submit("#token", read(adminFile).Token)
	p.showsText("#bags", "note of theirs")
	p.do(chromedp.SendKeys(chromedp.CSS("#space"), "ours"))
	p.shows("#bags tbody", `^\("note of ours"\) ours [^(]*$`)
	p.do(chromedp.Click(chromedp.CSS("#sign-out")))
	p.showsText("#sign-in", "needs a token")

	p.submit("#token", read(adaFile).Token)
	p.showsText("#bags", "note of ours")
	p.submit("#pattern", "(?)")
	p.showsText("#matches", `("note of ours")`)
	require.NotContains(t, wholePage(), "theirs")
	ask := `import("/dashboard/api.js").then((api) => api.get("dashboard/preview?space=theirs&pattern=(?)", 60)).then((reply) => reply.status)`
	require.Equal(t, http.StatusForbidden, evaluate[int](p, ask))

	asAdmin("token", "revoke", "ada")
	p.showsText("#sign-in", "needs a token")
	require.NotContains(t, wholePage(), "ours")
}

func TestLostNodesAreShownAndThePageRecovers(t *testing.T) {
	p, _, cluster := start(t, 3, 8)
	p.showsText("#health", "3 of 3 nodes up 8 of 8 shards led")
	cluster.Kill(2)
	p.showsText("#nodes", cluster.Addrs()[2]+" down")
	p.showsText("#notices", "Not answering: "+cluster.Addrs()[2])
	cluster.Kill(1)
	p.showsText("#shards", "no leader")
	cluster.Kill(0)
	p.showsText("#notices", "this node does not answer")
	for i := range 3 {
		require.NoError(t, cluster.Restart(t.Context(), i))
	}
	p.showsText("#health", "3 of 3 nodes up 8 of 8 shards led")
	p.shows("#notices", "^$")
}

func TestAThousandShardsFitTheMap(t *testing.T) {
	p, _, cluster := start(t, 1, 1024)
	p.showsText("#health", "1,024 of 1,024 shards led")
	require.Equal(t, 1024, p.count("[data-shard]"))
	require.True(t, evaluate[bool](p, `(({scrollHeight, clientHeight}) => scrollHeight === clientHeight)(document.querySelector(".map"))`))
	p.do(chromedp.Click(chromedp.CSS(`[data-shard="1000"]`)))
	p.shows("#shard-detail", "^Shard 1000, .* led by "+cluster.Addrs()[0])
}

func TestRatesAndTimeLeft(t *testing.T) {
	p := withoutCluster(t)
	// A refresh is [time, counts, missing shards].
	for name, c := range map[string]struct{ refreshes, want string }{
		"one refresh":    {`[0, {waiting: 9, done: 1}]`, "– –"},
		"steady":         {`[0, {waiting: 1000, done: 1}], [10, {waiting: 900, done: 101, left_ms: 90000}]`, "10 1 min 30 s"},
		"recent only":    {`[0, {done: 1}], [20, {done: 9000}], [40, {waiting: 36000, done: 9100}]`, "5 –"},
		"slow jobs":      {`[0, {claimed: 1}], [60, {claimed: 1, done: 1}], [100, {waiting: 9, claimed: 1, done: 1}]`, "0.01 –"},
		"workers gone":   {`[0, {done: 1}], [2, {done: 5}], [30, {waiting: 9, done: 5}]`, "0 –"},
		"missing shards": {`[0, {done: 100}], [2, {done: 120}], [4, {done: 7}, [3]], [6, {waiting: 50, done: 160}]`, "10 –"},
		"emptied":        {`[0, {done: 100}], [2, {done: 900}], [4, {done: 2}], [6, {waiting: 3, done: 4}]`, "1 –"},
		"new leader":     {`[0, {written: 100}], [2, {written: 140}], [4, {written: 5}]`, "20 –"},
		"plain takes":    {`[0, {waiting: 100}], [10, {waiting: 80}]`, "0 40 s"},
	} {
		require.Equal(t, c.want, evaluate[string](p, `(async () => {
			const { History, pace, secondsLeft } = await import("/dashboard/history.js");
			const { rate, duration } = await import("/dashboard/format.js");
			const history = new History();
			const [bag] = [`+c.refreshes+`].map(([time, counts, missing]) =>
				history.record([{ waiting: 0, claimed: 0, delayed: 0, done: 0, parked: 0, dropped: 0, written: 0, ...counts }], missing, time)).at(-1);
			return rate(pace(bag)) + " " + duration(secondsLeft(bag));
		})()`), name)
	}
}

func TestFilesCarryThePolicyAndOtherPathsReachTheAPI(t *testing.T) {
	handler := dashboard.New(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) }))
	for path, want := range map[string]int{"/": 200, "/dashboard/main.js": 200, "/dashboard/none.js": 404, "/v1/status": 418, "/other": 418} {
		reply := httptest.NewRecorder()
		handler.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil))
		require.Equal(t, want, reply.Code, path)
		if want == http.StatusOK {
			require.Contains(t, reply.Header().Get("Content-Security-Policy"), "default-src 'none'")
		}
	}
}
