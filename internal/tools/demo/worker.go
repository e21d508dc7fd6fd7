package demo

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

// WorkerCommand is the command that must call Work with its arguments.
const WorkerCommand = "demo-worker"

const (
	workersPerProcess = 16
	jobTime           = 35 * time.Millisecond
	// lease is the shortest allowed, so that nobody waits long for a dead worker's job.
	lease = time.Second
)

// rerunPattern matches a note of each job that was done after an earlier try.
var rerunPattern = shardline.Pattern{"rerun", shardline.Int}

// connect keeps the environment's credentials, which are another cluster's, out of the demo.
func connect(ctx context.Context, connectionFile string, addrs []string) (*shardline.Client, error) {
	return shardline.Connect(ctx, addrs, shardline.WithoutEnvironment(), shardline.WithCredentials(connectionFile))
}

type workerProcess struct{ kill func() }

func startWorkerProcess(binary, connectionFile string, addrs []string) (*workerProcess, error) {
	command := exec.Command(binary, append([]string{WorkerCommand, connectionFile}, addrs...)...)
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is the demo's to handle
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	return &workerProcess{kill: sync.OnceFunc(func() {
		_ = command.Process.Kill() // it may have ended already
		_ = command.Wait()
	})}, nil
}

// Work is a worker process. It ends when parent, its standard input, closes.
func Work(ctx context.Context, connectionFile string, addrs []string, parent io.Reader) error {
	alive, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, parent)
		cancel()
	}()
	group, ctx := errgroup.WithContext(alive)
	for range workersPerProcess {
		group.Go(func() error { return work(ctx, connectionFile, addrs) })
	}
	if err := group.Wait(); alive.Err() == nil {
		return err
	}
	return nil
}

func work(ctx context.Context, connectionFile string, addrs []string) error {
	client, err := connect(ctx, connectionFile, addrs)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	var docker screen.Worker
	for {
		claim, err := client.Claim(ctx, screen.JobPattern, shardline.WithLease(lease))
		if err != nil {
			return err
		}
		effects, err := docker.Do(ctx, client, claim.Tuple)
		if err != nil {
			return err
		}
		if claim.Failures > 0 {
			effects.Outs = []shardline.Tuple{{rerunPattern[0], claim.Tuple[1]}}
		}
		time.Sleep(jobTime)
		if err := claim.Finish(ctx, effects); err != nil && !errors.Is(err, shardline.ErrClaimLost) {
			return err
		}
	}
}
