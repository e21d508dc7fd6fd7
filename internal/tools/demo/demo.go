// Package demo runs a small campaign on a real cluster, crashes a node and some
// workers in the middle of it, and checks that every job counted once.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/bench/screen"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

const (
	jobs            = 20_000
	workerProcesses = 8
	killedProcesses = 2
	// maxWait is far more than the demo needs.
	maxWait         = 2 * time.Minute
	refreshInterval = 50 * time.Millisecond
)

type demo struct {
	out     io.Writer
	start   time.Time
	bar     *progressbar.ProgressBar
	cluster *localcluster.Cluster
	client  *shardline.Client
	workers []*workerProcess
	audit   screen.Audit
	// victim is the node that was killed.
	victim int
}

// Run runs the demo with nodes and workers that are processes of binary. It tells the
// story on out, with a progress bar if out is a terminal.
func Run(ctx context.Context, binary string, out io.Writer, terminal bool) (err error) {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	d := &demo{out: out, start: time.Now()}
	d.bar = progressbar.NewOptions(jobs, progressbar.OptionSetWriter(out), progressbar.OptionSetVisibility(terminal),
		progressbar.OptionSetDescription("jobs checked"), progressbar.OptionShowCount(), progressbar.OptionSetPredictTime(false),
		progressbar.OptionClearOnFinish())
	dir, err := os.MkdirTemp("", "shardline-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	if d.cluster, err = localcluster.Start(ctx, localcluster.Options{Binary: binary, Dir: dir}); err != nil {
		return err
	}
	defer d.cluster.Stop()
	d.say("Started 3 nodes at %s.", strings.Join(d.cluster.Addrs(), ", "))
	if d.client, err = connect(ctx, d.cluster.ConnectionFile(), d.cluster.Addrs()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.client.Close()) }()

	d.audit.Seed = rand.Uint32()
	_, err = d.audit.Load(ctx, d.client, 0, jobs)
	if err := errors.Join(err, screen.LoadParams(ctx, d.client)); err != nil {
		return err
	}
	d.say("Loaded %d jobs. Each reads a parameter, writes %d results and may raise the best score.", jobs, screen.Poses)
	for range workerProcesses {
		worker, err := startWorkerProcess(binary, d.cluster.ConnectionFile(), d.cluster.Addrs())
		if err != nil {
			return err
		}
		defer worker.kill()
		d.workers = append(d.workers, worker)
	}
	d.say("Started %d workers in %d processes.", workerProcesses*workersPerProcess, workerProcesses)
	if err := d.runCampaign(ctx); err != nil {
		return err
	}
	return d.verify(ctx)
}

func (d *demo) say(format string, args ...any) {
	_ = d.bar.Clear()
	_, _ = fmt.Fprintf(d.out, "%5.1f s  %s\n", time.Since(d.start).Seconds(), fmt.Sprintf(format, args...))
}

// runCampaign collects results until every job is done, with trouble along the way.
func (d *demo) runCampaign(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	workDone := make(chan struct{})
	group.Go(func() error { return d.audit.Collect(ctx, d.client, workDone) })
	group.Go(func() error {
		defer close(workDone)
		return d.client.Wait(ctx, screen.JobPattern)
	})
	group.Go(func() error {
		for _, event := range []struct {
			percent int64
			happen  func(context.Context) error
		}{{25, d.killLeader}, {45, d.killWorkers}, {65, d.restartNode}} {
			d.showProgress(jobs*event.percent/100, workDone)
			if err := event.happen(ctx); err != nil {
				return err
			}
		}
		d.showProgress(jobs, workDone)
		return nil
	})
	return group.Wait()
}

func (d *demo) checked() int64 { return d.audit.Results.Load() / screen.Poses }

func (d *demo) showProgress(until int64, workDone <-chan struct{}) {
	for d.checked() < until {
		_ = d.bar.Set64(d.checked())
		select {
		case <-workDone:
			return
		case <-time.After(refreshInterval):
		}
	}
}

func (d *demo) killLeader(ctx context.Context) (err error) {
	if d.victim, err = bench.BusiestLeader(ctx, d.client, d.cluster.Addrs()); err != nil {
		return err
	}
	d.cluster.Kill(d.victim)
	d.say("%d jobs done. Killed the node at %s, which led the busiest shard.", d.checked(), d.cluster.Addrs()[d.victim])
	return nil
}

func (d *demo) killWorkers(context.Context) error {
	for _, worker := range d.workers[:killedProcesses] {
		worker.kill()
	}
	d.say("%d jobs done. Killed %d workers in the middle of their jobs.", d.checked(), killedProcesses*workersPerProcess)
	return nil
}

func (d *demo) restartNode(ctx context.Context) error {
	if err := d.cluster.Restart(ctx, d.victim); err != nil {
		return err
	}
	d.say("%d jobs done. The node is back, from its own disk.", d.checked())
	return nil
}

func (d *demo) verify(ctx context.Context) error {
	if _, err := d.audit.Verify(ctx, d.client, jobs); err != nil {
		return err
	}
	rerun, err := d.client.Count(ctx, rerunPattern)
	if err == nil {
		err = d.cluster.WaitReady(ctx)
	}
	if err != nil {
		return err
	}
	d.say("%d jobs lost their worker, went back in the bag, and were done by another.", rerun.Waiting)
	d.say("Verified: each of the %d jobs counted exactly once, and all %d results and the best score are right.", jobs, d.audit.Results.Load())
	return nil
}
