package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/tools/worker"
	"github.com/shardline/shardline/internal/tools/worker/process"
)

const guardCommandName = "work-guard"

func newGuardCommand() *cobra.Command {
	return &cobra.Command{
		Use: guardCommandName, Short: "Stop what a worker's programs leave behind", Hidden: true,
		Run: func(cmd *cobra.Command, _ []string) { process.RunGuard(cmd.InOrStdin()) },
	}
}

// untilHangUp covers a closed terminal, whose signal would not reach the programs' process groups.
func untilHangUp(ctx context.Context) (context.Context, context.CancelFunc) {
	if signal.Ignored(syscall.SIGHUP) { // under nohup
		return context.WithCancel(ctx)
	}
	return context.WithCancel(cancelOnSignal(ctx, syscall.SIGHUP))
}

func runWorker(cmd *cobra.Command, flags *clientFlags, c worker.Config, notice *noticeFlags) error {
	draining, drain := notice.follow(&c)
	defer drain()
	pattern := c.Loop.Stages[len(c.Loop.Stages)-1]
	stopExplaining := flags.explainLater(cmd, pattern)
	ctx, cancel := untilHangUp(cmd.Context())
	defer cancel()
	var totals worker.Totals
	client, err := flags.connectUnlessDrained(ctx, draining, c.Loop.UnreachableLimit)
	if err == nil {
		defer func() { _ = client.Close() }() // each call has reported its own outcome
		totals, err = worker.Run(ctx, client, c)
	}
	stopExplaining()
	switch _, isIdle := errors.AsType[loop.IdleError](err); {
	case errors.Is(err, loop.ErrUnreachable):
		err = exitError{exitNoAnswer, err}
	case c.Loop.UntilDone && (isIdle || errors.Is(err, loop.ErrDrained) || errors.Is(err, loop.ErrLimit)):
		err = exitError{exitNoAnswer, fmt.Errorf("stopped before the campaign was done: %w", err)}
	case isIdle && cmd.Flags().Changed("exit-when-idle"):
		err = nil
	case errors.Is(err, shardline.ErrNoJobs):
		flags.explain(cmd, pattern, true)
		return withVerdictExit(err)
	case errors.Is(err, shardline.ErrWorkerBroken) || errors.Is(err, worker.ErrBackground):
		err = exitError{exitFailed, err}
	case errors.Is(err, loop.ErrDrained) || errors.Is(err, loop.ErrLimit):
		err = nil
	case err == nil && ctx.Err() == nil:
		_, _ = countParked(ctx, cmd, client, pattern) // the totals below have this worker's share
	}
	return reportWork(cmd, flags, totals, withVerdictExit(err))
}

func reportWork(cmd *cobra.Command, flags *clientFlags, totals worker.Totals, err error) error {
	if err != nil && totals == (worker.Totals{}) {
		return err
	}
	printErr := flags.report(cmd, totals, "%s finished, %d failed (%d parked), %d handed back, %d lost to other workers",
		plural(totals.Finished, "job"), totals.Failed, totals.Parked, totals.Released, totals.Lost)
	_, hasCode := errors.AsType[exitError](err)
	if err = errors.Join(err, printErr); !hasCode && totals.Finished+totals.Failed+totals.Lost > 0 {
		return afterChange(err)
	}
	return err
}

// runLaunchedWorker tells a launcher how the worker has ended, and so returns an error only if it cannot.
func runLaunchedWorker(cmd *cobra.Command, flags *clientFlags, c worker.Config, notice *noticeFlags, descriptor int) (err error) {
	if c.Launcher, err = worker.NewLauncher(descriptor); err != nil {
		return err
	}
	draining, drain := notice.follow(&c)
	defer drain()
	ctx, cancel := untilHangUp(cmd.Context())
	defer cancel()
	var totals worker.Totals
	var client *shardline.Client
	if ctx, err = c.Launcher.Start(ctx, drain); err == nil {
		patient := *flags
		patient.timeout = 0 // The addresses are right, since the launcher has used them.
		client, err = patient.connectUnlessDrained(ctx, draining, c.Loop.UnreachableLimit)
	}
	if err == nil {
		totals, err = worker.Run(ctx, client, c)
		_ = client.Close() // each call has reported its own outcome
	}
	c.Launcher.End(ctx, totals, err)
	return nil
}

// connectUnlessDrained is connect for a worker, which may be told to stop while it waits out an outage.
func (f *clientFlags) connectUnlessDrained(ctx, draining context.Context, unreachableLimit time.Duration) (*shardline.Client, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(draining, cancel)()
	trying, stopTrying := context.WithTimeout(ctx, cmp.Or(unreachableLimit, century))
	defer stopTrying()
	client, err := f.connect(trying)
	if err != nil && ctx.Err() != nil {
		return nil, loop.ErrDrained
	}
	if err != nil && trying.Err() != nil {
		return nil, fmt.Errorf("%w: %w", loop.ErrUnreachable, err)
	}
	return client, err
}
