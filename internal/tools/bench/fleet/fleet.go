// Package fleet measures how much of a fleet's paid time a campaign loses, and checks every job.
//
// One process owns the cluster, the campaign and the account. Others simulate the machines, each with a worker
// on the public library, and report every run of a job. bench/build-fleet.sh builds this package into
// release 0.5, so it may use only what that release has, or what the script copies.
package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

const (
	// Processes get leadTime to start, and leadPerProcess more for each.
	leadTime, leadPerProcess = 500 * time.Millisecond, 30 * time.Millisecond
	leaderWait               = 3 * time.Second
	loggedErrors             = 5
)

// trial is one run of the benchmark.
type trial struct {
	campaign
	// servers is nil for a running cluster, and listener unless the sites run apart.
	servers        *servers
	listener       *net.TCPListener
	owner, workers Access
	machines       int
	processes      []*process
	start          time.Time
	// These are the nodes' metrics at the start, after the warm-up and at the end. The last two are nil if the nodes did not say.
	atStart, whenWarm, atEnd map[string]float64

	// ends has the end of each step of a whole campaign.
	ends []ending
	// reported is the cluster's own bill for it.
	reported bench.Report
	// leftStates counts the unfinished jobs that had a state at the end.
	leftStates atomic.Int64

	mu      sync.Mutex
	account *account
	// longestWaits has the longest wait that was reported in each interval, and lastly after them.
	longestWaits                 []time.Duration
	workerErrors, failedRestores int
}

// Run runs the benchmark. The report is nil if it could not start. Otherwise its
// "verified" says whether every check passed, and the error says which did not, or that a whole campaign did not end.
func Run(ctx context.Context, c Config) (report bench.Report, err error) {
	if c.Cluster.Dir, err = os.MkdirTemp(c.Cluster.Dir, "shardline-bench-"); err != nil {
		return nil, err
	}
	t := &trial{campaign: campaign{Config: &c, audit: screen.Audit{Campaign: c.Campaign, IsPatient: true}}, owner: c.Outside, workers: c.Outside}
	defer func() {
		if report["verified"] == false && ctx.Err() == nil && !c.isOutside() {
			t.logf("the nodes' data and logs are kept in %s", c.Cluster.Dir)
		} else {
			err = cmp.Or(err, os.RemoveAll(c.Cluster.Dir))
		}
	}()
	if err := c.complete(); err != nil {
		return nil, err
	}
	if c.Meet != "" {
		listener, err := net.Listen("tcp", c.Meet)
		if err != nil {
			return nil, err
		}
		defer func() { _ = listener.Close() }() // the run is over
		t.listener = listener.(*net.TCPListener)
	}
	if !c.isOutside() {
		if t.servers, err = startServers(ctx, c.Cluster, c.TLS); err != nil {
			return nil, err
		}
		defer t.servers.stop()
		t.owner = Access{Addrs: t.servers.first.Addrs(), Credentials: t.servers.adminFile}
		if c.Keyed {
			t.owner.Space = "bench-keyed"
		}
		t.workers = Access{t.owner.Addrs, t.servers.workerFile, t.owner.Space}
	}
	return t.runInSpace(ctx)
}

// runInSpace leaves a running cluster as it was, unless the run fails.
func (t *trial) runInSpace(ctx context.Context) (report bench.Report, err error) {
	if t.client, err = t.owner.connect(ctx); err != nil {
		return nil, err
	}
	defer func() { _ = t.client.Close() }() // all its requests have been answered
	if err = t.makeSpace(ctx); err == nil {
		err = t.prepare(ctx)
	}
	if err != nil {
		return nil, err
	}
	report, err = t.run(ctx)
	if report["verified"] = err == nil; err != nil {
		report["error"] = err.Error()
	} else if t.isOutside() {
		err = t.client.DropSpace(ctx, t.owner.Space)
	}
	if err == nil && report["complete"] == false {
		err = fmt.Errorf("the campaign was not over after the --duration of %v", t.Duration)
		report["error"] = err.Error()
	}
	return report, err
}

func (t *trial) makeSpace(ctx context.Context) error {
	if t.owner.Space == "" {
		return nil
	}
	if _, err := t.client.Count(ctx, screen.JobPattern); !errors.Is(err, shardline.ErrNoSpace) {
		return cmp.Or(err, invalid("the space %s exists, so drop it or give another --space", t.owner.Space))
	}
	var keys map[string]int
	if t.Keyed {
		keys = map[string]int{"job": 1, "result": 1}
	}
	_, err := t.client.CreateSpace(ctx, t.owner.Space, keys)
	return err
}

// run returns the figures even if it is stopped or the audit fails, provided that every process has reported all its machines.
func (t *trial) run(ctx context.Context) (bench.Report, error) {
	ctx, fail := context.WithCancelCause(ctx)
	var collectors sync.WaitGroup
	defer collectors.Wait()
	defer fail(nil)
	workDone := make(chan struct{})
	for range t.Collectors {
		collectors.Go(func() {
			if err := t.collect(ctx, workDone); err != nil {
				fail(err)
			}
		})
	}
	if err := t.work(ctx); err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		if t.account.lastOff == 0 || slices.ContainsFunc(t.processes, func(p *process) bool { return !p.hasEnded }) {
			return bench.Report{"slots": t.Slots}, err
		}
		_ = t.account.settle(t.audit.HasUnconfirmedResults) // The run has failed already.
		return t.report(), fmt.Errorf("the run was stopped before its audit: %w", err)
	}
	t.logf("%.0f s: every machine is off; checking the jobs", t.now().Seconds())
	defer time.AfterFunc(t.MaxWait, func() { fail(fmt.Errorf("the check took longer than the --timeout of %v", t.MaxWait)) }).Stop()
	var done int64
	err := t.readLeftovers(ctx)
	if err == nil {
		err = t.takeUnfinished(ctx)
	}
	if err == nil {
		close(workDone)
		collectors.Wait()
		done, err = t.audit.Verify(ctx, t.client, t.loaded)
	}
	if t.isWhole() && err == nil {
		var unknown error
		if t.reported, unknown = reportedBill(ctx, t.client, t.owner.Space); unknown != nil {
			t.logf("the cluster's own bill is unknown: %v", unknown)
		}
	}
	err = cmp.Or(err, t.account.settle(t.audit.HasUnconfirmedResults))
	if counted := t.account.runs[stored]; err == nil && counted != done {
		err = fmt.Errorf("%d jobs have results, but %d runs were stored", done, counted)
	}
	if err == nil && t.parked > 0 {
		err = fmt.Errorf("%d healthy jobs were parked; each of the others counted once or was left", t.parked)
	}
	if cause := context.Cause(ctx); !errors.Is(err, cause) {
		err = cmp.Or(cause, err)
	}
	return t.report(), err
}

func (t *trial) collect(ctx context.Context, workDone <-chan struct{}) error {
	client, err := t.owner.connect(ctx)
	if err != nil {
		return err
	}
	return cmp.Or(t.audit.Collect(ctx, client, workDone), client.Close())
}

// work runs the machines, and all that happens beside them.
func (t *trial) work(ctx context.Context) error {
	lives, machines := t.plan()
	t.machines, t.processes, t.account = machines, t.divide(lives, t.workers), newAccount(t.Config)
	t.longestWaits = make([]time.Duration, t.Duration/t.Interval+2)
	t.logf("loaded %d jobs; starting %d machines in %d processes", t.loaded, machines, len(t.processes))
	var err error
	switch {
	case t.listener != nil:
		err = t.meet(ctx)
	case t.servers != nil:
		t.atStart, err = t.servers.metrics()
	}
	if err != nil {
		return err
	}
	t.start = time.Now().Add(leadTime + time.Duration(len(t.processes))*leadPerProcess)
	t.logf("second 0 is at %s", t.start.UTC().Format(time.RFC3339Nano))
	// The machines get MaxWait to settle their last runs, and as long again to stop.
	ctx, cancel := context.WithDeadline(ctx, t.start.Add(t.Duration+tail+2*t.MaxWait+2*stopWait))
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	over, end := context.WithDeadline(ctx, t.start.Add(t.Duration+tail+t.MaxWait))
	defer end()
	for _, p := range t.processes {
		p.Start = t.start
		group.Go(func() error {
			if p.conn != nil {
				return t.attend(ctx, over, p)
			}
			return t.launch(ctx, over, p, func(news io.Reader) error { return t.follow(p, news) })
		})
	}
	// measuring ends at Duration, or as soon as a whole campaign's machines are off.
	measuring, stopMeasuring := context.WithDeadline(ctx, t.start.Add(t.Duration+step/2))
	defer stopMeasuring()
	// every calls do at each multiple of period within the measurement, from the given one on.
	every := func(first int, period time.Duration, do func(round int) error) {
		group.Go(func() (err error) {
			for round := first; err == nil && period > 0 && t.sleepUntil(measuring, time.Duration(round)*period); round++ {
				err = do(round)
			}
			return cmp.Or(err, ctx.Err())
		})
	}
	every(1, t.Interval, func(int) error { t.logProgress(); return nil })
	every(1, t.ParamChange, func(round int) error { return t.setParam(ctx, (round-1)%t.Keys) })
	if t.isWhole() {
		group.Go(func() error {
			err := t.steer(ctx, measuring)
			if err == nil && t.awaitProcesses(measuring, func(p *process) bool { return p.on.Load() == 0 }) {
				stopMeasuring()
				end()
			}
			return err
		})
	} else {
		every(1, time.Second, func(int) error { return t.restock(ctx) })
	}
	if t.servers != nil {
		every(0, step, func(int) error { t.servers.sample(); return nil })
		group.Go(func() error { return t.strike(ctx, measuring) })
		group.Go(func() error { return t.grow(measuring) })
		t.sleepUntil(ctx, t.WarmUp)
		t.whenWarm, _ = t.servers.metrics()
		<-measuring.Done()
		t.atEnd, _ = t.servers.metrics()
	}
	t.awaitProcesses(over, func(p *process) bool { return p.isSettled.Load() })
	end()
	return group.Wait()
}

// awaitProcesses waits until all are ready, and reports false if ctx ends first.
func (t *trial) awaitProcesses(ctx context.Context, isReady func(*process) bool) bool {
	for slices.ContainsFunc(t.processes, func(p *process) bool { return !isReady(p) }) {
		if !pace.Sleep(ctx, pollEvery) {
			return false
		}
	}
	return true
}

func (t *trial) strike(ctx, measuring context.Context) error {
	f := t.Fault
	if f.Kind == "" || !t.sleepUntil(measuring, f.At) {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	node, err := bench.BusiestLeader(asking, t.client, t.owner.Addrs)
	why := "the busiest leader"
	if err != nil { // an overloaded cluster must not escape its fault
		node, why = 0, fmt.Sprint("since the busiest leader is unknown: ", err)
	}
	t.logf("%.1f s: %s %s, %s", t.now().Seconds(), f.Kind, t.owner.Addrs[node], why)
	mend, err := t.servers.strike(ctx, f.Kind, node)
	if err != nil || f.For == 0 || !pace.Sleep(ctx, f.For) {
		return err
	}
	t.logf("%.1f s: %s returns", t.now().Seconds(), t.owner.Addrs[node])
	return mend()
}

func (t *trial) grow(ctx context.Context) error {
	if t.Join == 0 || !t.sleepUntil(ctx, t.JoinAt) {
		return nil
	}
	t.logf("%.1f s: %d more nodes start", t.now().Seconds(), t.Join)
	return t.servers.join(filepath.Join(t.Cluster.Dir, "joined"), t.Join)
}

func (t *trial) hear(n *news) error {
	if n.Failure != "" {
		return errors.New(n.Failure)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	longest := &t.longestWaits[min(int(max(t.now(), 0)/t.Interval), len(t.longestWaits)-1)]
	*longest = max(*longest, n.LongestWait)
	for _, text := range n.FailedRestores {
		if t.failedRestores++; t.failedRestores <= loggedErrors {
			t.logf("%.1f s: a job could not fetch its state: %s", t.now().Seconds(), text)
		}
	}
	for _, text := range n.WorkerErrors {
		if t.workerErrors++; t.workerErrors <= loggedErrors {
			t.logf("%.1f s: a worker ended: %s", t.now().Seconds(), text)
		}
	}
	for _, l := range n.Lives {
		t.account.addLife(l)
	}
	for _, r := range n.Runs {
		t.account.addRun(r)
		if r.Fate == stored {
			if err := t.audit.Finished(shardline.Tuple{"job", r.Job}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (t *trial) now() time.Duration { return time.Since(t.start) }

func (t *trial) sleepUntil(ctx context.Context, at time.Duration) bool {
	return pace.Sleep(ctx, at-t.now())
}

func (t *trial) logProgress() {
	var busy int64
	for _, p := range t.processes {
		busy += p.busy.Load()
	}
	t.logf("%.0f s: %d slots are busy, and %d jobs collected", t.now().Seconds(), busy, t.audit.Results.Load()/screen.Poses)
}

func (t *trial) logf(format string, args ...any) { _, _ = fmt.Fprintf(t.Log, format+"\n", args...) }
