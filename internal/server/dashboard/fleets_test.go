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
	p.shows(".fleet .plots", "Slots ?busy ?idle .* Workers ?present")
	stop()
	p.showsText(".fleet dl", "Workers 1 Busy slots 3 Idle slots 1")
	require.NoError(t, doomed.Process.Kill())
	_ = doomed.Wait() // it was killed
	p.shows(".fleet dl", `Workers 0 Busy slots 0 Idle slots 0 Came 4 Went 4`)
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
