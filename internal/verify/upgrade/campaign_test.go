package upgrade

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
)

var anyJob = shardline.Pattern{"job", shardline.Int}

// campaign keeps workers of every library supplied with jobs.
type campaign struct {
	t      *testing.T
	client *shardline.Client
	addrs  []string
	// logs is the folder for the workers' output, which is kept with the nodes' if the test fails.
	logs    string
	workers []string
	// stopFeeding returns how many jobs were written.
	stopFeeding func() int
}

// startCampaign numbers its jobs from first. Those before have been written already.
func (f *fleet) startCampaign(addrs []string, first int, sources map[string]string) *campaign {
	t := f.t
	c := &campaign{t: t, client: connect(t, addrs), addrs: addrs, logs: f.logs()}
	python := os.Getenv("SHARDLINE_PYTHON")
	if python == "" {
		t.Log("SHARDLINE_PYTHON is not set, so there are no Python workers")
	}
	for age, source := range sources {
		c.startWorker(age+" Go", source, build(t, source, absolute(t, "testdata/worker.go")))
		if python != "" {
			c.startWorker(age+" Python", source, python, "testdata/worker.py")
		}
	}
	feeding, stop := context.WithCancel(t.Context())
	jobs := first
	fed := make(chan error, 1)
	go func() { fed <- c.feed(feeding, &jobs) }()
	c.stopFeeding = func() int {
		stop()
		require.NoError(t, <-fed)
		return jobs
	}
	return c
}

func (c *campaign) startWorker(name, source string, command ...string) *exec.Cmd {
	worker := exec.CommandContext(c.t.Context(), command[0], append(command[1:], name)...)
	worker.Env = append(os.Environ(), "SHARDLINE_ADDR="+strings.Join(c.addrs, ","), "PYTHONPATH="+filepath.Join(source, "clients/python/src"))
	log, err := os.Create(filepath.Join(c.logs, name+" worker.log"))
	require.NoError(c.t, err)
	worker.Stderr = io.MultiWriter(c.t.Output(), log)
	require.NoError(c.t, worker.Start())
	c.t.Cleanup(func() {
		_, _ = fmt.Fprintln(log, "The worker has ended:", worker.Wait()) // The test's end kills it.
		require.NoError(c.t, log.Close())
	})
	c.workers = append(c.workers, name)
	return worker
}

// feed tops the bag up until feeding ends. It never gives up a write, so jobs is exact.
func (c *campaign) feed(feeding context.Context, jobs *int) error {
	const batch = 100
	for ctx := c.t.Context(); pace.Sleep(feeding, 10*time.Millisecond); {
		counts, err := c.client.Count(ctx, anyJob)
		if err != nil {
			return err
		}
		var tuples []shardline.Tuple
		for ; counts.Waiting < batch && len(tuples) < batch; *jobs++ {
			tuples = append(tuples, shardline.Tuple{"job", *jobs})
		}
		if err := c.client.OutMany(ctx, tuples); err != nil {
			return err
		}
	}
	return nil
}

// awaitProgress waits until every worker has finished some more jobs.
func (c *campaign) awaitProgress(stage string) {
	const some = 20
	for _, worker := range c.workers {
		results := func() int64 {
			counts, _ := c.client.Count(c.t.Context(), shardline.Pattern{"result", shardline.Int, worker}) // a failure shows no progress
			return counts.Waiting
		}
		before := results()
		require.Eventually(c.t, func() bool { return results() >= before+some }, maxWait, poll, "the %s worker, %s", worker, stage)
	}
}

// finish lets the workers empty the bag, and checks that every job counted once.
func (c *campaign) finish() {
	t, jobs := c.t, c.stopFeeding()
	ctx, cancel := context.WithTimeout(t.Context(), maxWait)
	defer cancel()
	require.NoError(t, c.client.Wait(ctx, anyJob))
	times := make([]int, jobs)
	for result, err := range c.client.Scan(ctx, shardline.Pattern{"result", shardline.Int, shardline.String}) {
		require.NoError(t, err)
		times[result[1].(int64)]++
	}
	for job, count := range times {
		require.Equal(t, 1, count, "results of job %d", job)
	}
	done, err := c.client.Rd(ctx, shardline.Pattern{"done", shardline.Int})
	require.NoError(t, err)
	require.EqualValues(t, jobs, done[1])
	t.Logf("%d jobs were each done once by %q", jobs, c.workers)
}

func connect(t *testing.T, addrs []string) *shardline.Client {
	client, err := shardline.Connect(t.Context(), addrs, shardline.WithoutEnvironment())
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}
