// Command peers starts a three-replica cluster of an existing server on
// loopback, runs one tuple-space-like workload against it, checks the outcome
// and prints one JSON line. See ../README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"
)

var (
	peerName = flag.String("peer", "", "valkey or postgres")
	workload = flag.String("workload", "campaign", "campaign, single, hot-take or hot-incr")
	workers  = flag.Int("w", 64, "workers")
	duration = flag.Duration("d", 8*time.Second, "time for which workers start new operations")
	preload  = flag.Int("jobs", 500_000, "campaign: jobs preloaded into each group's bag")
	batch    = flag.Int("batch", 0, "campaign: one commit finishes this many jobs and takes as many, with their parameters")
	think    = flag.Duration("think", 0, "campaign: mean length of a job, log-normal with sigma 0.6")
	groups   = flag.Int("groups", 1, "campaign, single: independent clusters; worker i uses cluster i mod groups")
	// This shows what syncing costs Valkey; no figure is recorded. It is off because Shardline confirms only
	// synced writes. Turn it on to see Valkey's ceiling. No journal entry covers it.
	unsafeSync = flag.Bool("unsafe", false, "valkey: acknowledge writes before they are fsynced")
	serverCPUs = flag.String("server-cpus", "", "CPU range for all servers, such as 0-11")
	clientCPUs = flag.String("client-cpus", "", "CPU range for the load generator, such as 12-23")
	dataDir    = flag.String("dir", os.TempDir(), "parent of the data directory; must be on a real disk")
)

// maxBatch keeps a take within what Valkey's Lua can unpack.
const maxBatch = 4096

// ctx ends on an interrupt, or when a run takes far longer than it should.
var ctx context.Context

// A peer is one three-replica cluster.
type peer interface {
	// start launches the servers and creates the empty structures.
	start(*host) error
	// load stores jobs 0 to n-1 and the parameter records.
	load(n int) error
	// connect returns worker i of n.
	connect(i, n int) (worker, error)
	// state reads back what the servers hold.
	state() (state, error)
}

// A worker is one client. Each method returns once its writes are durable.
type worker interface {
	takeJob() (job, error)
	readParam(key int) (string, error)
	finish(j job, scores []float64, best float64) error
	put(id int64) error
	take() (id int64, err error)
	cycle() error // take the counter (blocking), add 1, put it back
	incr() error
}

// A batcher is a worker that can run with -batch.
type batcher interface {
	// exchange finishes done, which is all that the worker holds, and takes up
	// to n more jobs with their parameters, in one durable transaction.
	exchange(done []outcome, n int) ([]task, error)
}

type state struct {
	Jobs, Results, Items, Counter int64
	Best                          float64
}

var peers = map[string]func() peer{
	"valkey":   func() peer { return new(valkeyPeer) },
	"postgres": func() peer { return new(pgPeer) },
}

func main() {
	flag.Parse()
	if peers[*peerName] == nil || workloads[*workload] == nil || *groups < 1 || *workers < *groups ||
		*batch < 0 || *batch > maxBatch || *think < 0 {
		flag.Usage()
		os.Exit(2)
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func run() (err error) {
	if *groups > 1 && *workload != "campaign" && *workload != "single" {
		return errors.New("-groups applies to campaign and single only")
	}
	if (*batch > 0 || *think > 0) && *workload != "campaign" {
		return errors.New("-batch and -think apply to campaign only")
	}
	if *batch > 0 && (*holdTxn || *prefetch) {
		return errors.New("-batch cannot go with -hold or -prefetch")
	}
	if *useCopy && *batch == 0 {
		return errors.New("-copy needs -batch")
	}
	if err := pinSelf(); err != nil {
		return err
	}
	runtime.LockOSThread() // the servers' parent-death signal follows this thread
	debug.SetGCPercent(400)

	interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var cancel context.CancelFunc
	ctx, cancel = context.WithTimeout(interrupted, *duration+50*time.Second+time.Duration(2**batch+10)**think)
	defer cancel()

	h, err := newHost()
	if err != nil {
		return err
	}
	defer func() { h.close(err != nil) }()

	b := &bench{out: map[string]any{"peer": *peerName, "workload": *workload, "w": *workers}}
	flag.Visit(func(f *flag.Flag) {
		if _, ok := b.out[f.Name]; !ok && f.Name != "dir" {
			b.out[f.Name] = f.Value.String()
		}
	})
	for range *groups {
		p := peers[*peerName]()
		if err := p.start(h); err != nil {
			return fmt.Errorf("start: %w", err)
		}
		b.peers = append(b.peers, p)
	}
	done := make(chan error, 1)
	go func() { done <- b.run() }()
	select {
	case err = <-done:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return err
	}
	b.out["verified"] = true
	return json.NewEncoder(os.Stdout).Encode(b.out)
}

// pinSelf re-executes the program under taskset, so that the Go runtime sizes
// itself for the CPUs it is given.
func pinSelf() error {
	const pinned = "PEERBENCH_PINNED"
	if *clientCPUs == "" || os.Getenv(pinned) != "" {
		return nil
	}
	taskset, err := exec.LookPath("taskset")
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	args := append([]string{"taskset", "-c", *clientCPUs, self}, os.Args[1:]...)
	return syscall.Exec(taskset, args, append(os.Environ(), pinned+"=1"))
}
