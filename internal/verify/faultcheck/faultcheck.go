// Package faultcheck runs load against a cluster, injects faults, and checks every
// answer against the promises. docs/internals/fault-check.md is its manual.
package faultcheck

import (
	"bufio"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/shardline/shardline/internal/verify/faultcheck/load"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// Options describe one run. If Load has addresses, the cluster and its faults are
// somebody else's, and Rig and Faults are not used.
type Options struct {
	// Dir is absolute. It gets the story, the record of requests and the nodes' folders.
	Dir    string
	Load   load.Config
	Rig    rig.Config
	Faults []string
	// The load lasts for Duration, or if that is 0, until each fault has happened once.
	Duration time.Duration
	// MaxStall is the longest that an answer may be owed; see verdict.Stalls.
	MaxStall time.Duration
}

// afterFailure is how long a run goes on after its first violation, to gather more.
const afterFailure = 15 * time.Second

// Run carries out a check, and tells its story to log. An error means that it could not.
func Run(ctx context.Context, o Options, log io.Writer) (_ *verdict.Verdict, err error) {
	story, err := os.Create(filepath.Join(o.Dir, "story.log"))
	if err != nil {
		return nil, err
	}
	record, closeRecord, err := createRecord(filepath.Join(o.Dir, "requests.tsv.gz"))
	if err != nil {
		return nil, errors.Join(err, story.Close())
	}
	defer func() { err = errors.Join(err, closeRecord(), story.Close()) }()
	o.Load.Record = record

	v := verdict.New(io.MultiWriter(log, story))
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	go func() {
		select {
		case <-v.Failed():
			time.AfterFunc(afterFailure, abandon)
		case <-ctx.Done():
		}
	}()
	stalls := verdict.NewStalls(v, o.MaxStall)
	go stalls.Watch(ctx)
	go reportProgress(ctx, v)
	if err = run(ctx, o, v, stalls); err == nil && len(v.Broken()) == 0 {
		err = ctx.Err()
	}
	if err != nil {
		v.Violate(verdict.Checked, "%v", err)
	}
	v.Add("longest stall in milliseconds", int(stalls.Longest().Milliseconds()))
	v.Logf("done\n%s", v.Summary())
	return v, nil
}

func run(ctx context.Context, o Options, v *verdict.Verdict, stalls *verdict.Stalls) error {
	var cluster *rig.Rig
	if len(o.Load.Addrs) == 0 {
		var err error
		o.Rig.Dir, o.Rig.RestlessSpans = o.Dir, o.Load.Wide
		v.Logf("seed %d, files in %s", o.Rig.Seed, o.Dir)
		cluster, err = rig.Start(ctx, o.Rig, v, stalls)
		if err != nil {
			return err
		}
		defer cluster.Close()
		o.Load.Addrs, o.Load.Dial = cluster.Addrs(), cluster.Dial
	}
	running, err := load.Start(ctx, o.Load, v, stalls)
	if err != nil {
		return err
	}
	defer running.Finish()
	end := v.Now() + o.Duration
	if cluster != nil {
		err = cluster.Inject(o.Faults, func(rounds int) bool { return v.Now() > end && (o.Duration > 0 || rounds > 0) })
		if err != nil {
			return err
		}
	}
	select {
	case <-time.After(end - v.Now()):
	case <-v.Failed():
	case <-ctx.Done():
	}
	v.Logf("winding down for the final audit")
	return nil
}

func reportProgress(ctx context.Context, v *verdict.Verdict) {
	const period = 10
	var jobs, requests int64
	for tick := time.Tick(period * time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		jobsBefore, requestsBefore := jobs, requests
		jobs, requests = v.Count("jobs done"), v.Count("requests")
		v.Logf("%d jobs/s, %d requests/s", (jobs-jobsBefore)/period, (requests-requestsBefore)/period)
	}
}

func createRecord(path string) (record io.Writer, closeRecord func() error, err error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, nil, err
	}
	compressed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is valid
	buffered := bufio.NewWriterSize(compressed, 64<<10)
	return buffered, func() error { return errors.Join(buffered.Flush(), compressed.Close(), file.Close()) }, nil
}

// Build compiles a program of this module into dir. It runs inside the checkout.
func Build(ctx context.Context, dir, program string, flags ...string) (binary string, err error) {
	binary = filepath.Join(dir, filepath.Base(program))
	args := append(append([]string{"build", "-buildvcs=false", "-o", binary}, flags...), "github.com/shardline/shardline/"+program)
	if output, err := exec.CommandContext(ctx, "go", args...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s: %w\n%s", program, err, output)
	}
	return binary, nil
}

// OverlayVariable names a planted bug's overlay in the environment of a test that builds its own nodes.
const OverlayVariable = "SHARDLINE_TEST_OVERLAY"

// NodeProgram is the server with a disk and a clock that the rig controls.
const NodeProgram = "internal/verify/faultcheck/faultnode"

// SmallNode are flags that make tuples go to disk, logs be trimmed and dead nodes be
// given up within a short run.
var SmallNode = []string{"--memory=128MiB", "--log-size=1MiB", "--rebuild-after=8s"}
