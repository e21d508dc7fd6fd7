package dashboard_test

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestWorkersAtEveryNodeAreCountedUntilTheyEndOrDie(t *testing.T) {
	p, client, cluster := start(t, 3, 4)
	p.showsText("#bags", "There are no tuples")
	writeJobs(t, client, "job", 3)
	p.showsText("#bags", "shardline work PATTERN")
	doomed := command(t, cluster, "work", `("job", ?int)`, "-j", "4")
	doomed.Args = append(doomed.Args, "--", "sh", "-c", "sleep 600")
	require.NoError(t, doomed.Start())
	p.showsText(".campaign .counts", "Claimed 3")
	working, stop := context.WithCancel(t.Context())
	defer stop()
	for _, addr := range cluster.Addrs() {
		worker, err := shardline.Connect(working, []string{addr})
		require.NoError(t, err)
		defer worker.Close()
		go func() { _ = worker.Work(working, anyJob, nil, shardline.WithSlots(10)) }() // it gets no job
	}
	p.showsText(".fleet dl", "Workers 4 Busy slots 3 Idle slots 31")
	p.shows(".fleet .plots", "Slots ?busy ?idle .* Lost time.* Workers ?present")
	stop()
	p.showsText(".fleet dl", "Workers 1 Busy slots 3 Idle slots 1")
	require.NoError(t, doomed.Process.Kill())
	_ = doomed.Wait() // it was killed
	p.shows(".fleet dl", `Workers 0 Busy slots 0 Idle slots 0 Lost time \d+% Came 4 Went 4`)
}

func TestBestScoresArePlotted(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	require.NoError(t, command(t, cluster, "bag", "set", `("hit", ?float, ?int)`, "--keep", "10", "--field", "2", "--lowest").Run())
	for _, score := range []float64{-7.5, -8, -9.25} {
		best := tuple{"best", 17, score}
		_, _, err := client.Update(t.Context(), shardline.KeepMin(pattern{"best", shardline.Int, shardline.Float}, 2, best).OrCreate(best))
		require.NoError(t, err)
		require.NoError(t, client.Out(t.Context(), tuple{"hit", 0.5, int(4 * score)}))
		p.showsText("#scores", fmt.Sprintf(`("hit", ?float, ?int) default %d`, int(4*score)))
	}
	p.showsText("#scores", `("best", ?int, ?float) default Field 2 -9.25`)
	require.Positive(t, p.count("#scores polyline"))
}

func TestOneWorkersOverdueJobsDoNotHideAnothers(t *testing.T) {
	p, client, cluster := start(t, 1, 4)
	writeJobs(t, client, "job", 9)
	_, err := client.ClaimMany(t.Context(), anyJob, 8)
	require.NoError(t, err)
	p.showsText(".campaign .counts", "Claimed 8")
	holdJob(t, connect(t, cluster))
	p.shows(".overdue", `\("job", 0\) .* \("job", 8\)`)
}

func TestErrorsThatDifferByNumbersAreOneGroupAndPythonsCauseComesFirst(t *testing.T) {
	p, client, _ := start(t, 1, 4)
	writeJobs(t, client, "job", 14)
	for id := range 12 {
		failJob(t, client, 1, fmt.Sprintf("KeyError: ligand %d\non host w1\nTraceback (most recent call last):", id)+strings.Repeat("\n  File \"dock.py\"\n    ^^^", 20))
	}
	failJob(t, client, 1, "exit status 1")
	failJob(t, client, 1, "exit status 12")
	p.submit("#pattern", `("job", ?int)`)
	p.shows("#matches h4", "^12 jobs: KeyError: ligand # 1 job: exit status 1 1 job: exit status 12$")
	require.Equal(t, 1, p.count("#matches .error.from-start"))
	p.submit("#pattern", `("job", int)`)
	p.showsText("#matches", "?int")
}

func TestAClusterThatIsSlowToAnswerDoesNotLookHealthy(t *testing.T) {
	p, _, cluster := start(t, 1, 4)
	p.showsText("#bags", "There are no tuples")
	require.NoError(t, cluster.Signal(0, syscall.SIGSTOP))
	p.showsText("#notices", "slow to answer")
	require.NoError(t, cluster.Signal(0, syscall.SIGCONT))
	p.shows("#notices", "^$")
}

func TestTheTimeLeftOfUnevenCampaigns(t *testing.T) {
	p := withoutCluster(t)
	// A campaign is its counts at each time. The page refreshes every 2 s, and is read at each of the times.
	for name, c := range map[string]struct{ counts, times, want string }{
		"the only worker stops": {`t < 10 ? {waiting: 900 - t, claimed: 1, done: t} : {waiting: 891, done: 10}`, "8, 12", "14 min 53 s, –"},
		"long jobs in waves": {
			`({waiting: 64 - 16 * Math.floor(t / 25), claimed: 16, done: 16 + 16 * Math.floor(t / 25), median_ms: 25000, mean_ms: 25000})`, "0, 24, 26, 52", "1 min 53 s, 1 min 53 s, 1 min 28 s, 1 min 3 s",
		},
		"no long job has ended yet": {`({waiting: 32, claimed: 4, done: 4, median_ms: 180000, mean_ms: 180000, p95_ms: 180000})`, "0, 100", "25 min 30 s, 25 min 30 s"},
		"every fifth job is long":   {`({waiting: 44, claimed: 8, done: 80, median_ms: 10000, mean_ms: 16000})`, "10", "1 min 36 s"},
		"results are kept back":     {`({waiting: 256, claimed: t % 3 ? 4 : 8, done: 40, median_ms: 4000, mean_ms: 4000})`, "0, 12", "–, 3 min 14 s"},
		"every fifth job is parked": {`({waiting: 399 - 5 * t, claimed: 1, done: 4 * t, parked: t, failed: 5 * t, error: "bad"})`, "20", "1 min"},
	} {
		require.Equal(t, c.want, evaluate[string](p, `(async () => {
			const { History, secondsLeft } = await import("/dashboard/history.js");
			const { duration } = await import("/dashboard/format.js");
			const [history, times, read] = [new History(), [`+c.times+`], []];
			for (let t = 0; t <= times.at(-1); t += 2) {
				const [bag] = history.record([{ waiting: 0, claimed: 0, delayed: 0, parked: 0, dropped: 0, ...(`+c.counts+`) }], undefined, t);
				if (times.includes(t)) read.push(duration(secondsLeft(bag)));
			}
			return read.join(", ");
		})()`), name)
	}
}
