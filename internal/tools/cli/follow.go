package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/follow"
)

// idleVariable tells deploy/slurm/workers.sbatch how long a worker may be idle.
const idleVariable, defaultIdle = "SHARDLINE_IDLE", "2m"

func newFollowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "follow PATTERN --max N --submit COMMAND",
		Short: "Submit workers to Slurm as the jobs need them",
		Long: `Keep as many workers in Slurm as the jobs can use, until the campaign is over.

The shell runs --submit once for each worker. It must call sbatch, for a job that runs a worker which exits when it is idle.
Once three workers have failed and no job has finished between them, no more are submitted. If none is running either,
the command shows the last one's log and exits with 4. Otherwise it exits as 'shardline wait' does.

Pending workers are withdrawn at the end, and running ones go on. The same command in the same folder takes them over.`,
		Example: `  export JOBS='("job", ?int, ?string)'
  shardline follow "$JOBS" --max 200 --submit 'sbatch workers.sbatch DIR "$JOBS" ./dock.sh'`,
	}
	follower, slurm, set := &follow.Follower{Log: logToStderr}, &follow.Slurm{}, cmd.Flags()
	set.StringVar(&slurm.Command, "submit", "", "the shell's `command` that submits one worker (required)")
	set.IntVar(&follower.Max, "max", 0, "have at most this many workers, pending or running (required)")
	set.IntVar(&follower.Backlog, "backlog", 50, "have at most this many pending workers")
	set.IntVar(&follower.Slots, "slots", 8, "how many jobs a worker runs at once")
	interval := set.Duration("interval", 30*time.Second, "the time between looks at the jobs and the queue")
	ending := addWaitFlags(cmd)
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		switch _, err := exec.LookPath("squeue"); {
		case slurm.Command == "" || !set.Changed("max"):
			return fmt.Errorf("the usage is: %s", cmd.UseLine())
		case min(follower.Max, follower.Backlog, follower.Slots) < 1 || *interval <= 0:
			return errors.New("--max, --backlog, --slots and --interval must be above 0")
		case err != nil:
			return fmt.Errorf("follow needs Slurm's commands: %w", err)
		}
		folder, _ := os.Getwd() // It only tells campaigns apart.
		slurm.Name = fmt.Sprintf("shardline-%08x", uint32(xxhash.Sum64(fmt.Appendf(nil, "%q %q %q %q", folder, flags.space, pattern.Encoded, slurm.Command))))
		slurm.Env = append(flags.environment(), idleVariable+"="+cmp.Or(os.Getenv(idleVariable), defaultIdle))
		follower.Scheduler = slurm
		return flags.withClient(cmd, flags.waiting, func(ctx context.Context, client *shardline.Client) error {
			ctx, stop := context.WithCancelCause(ctx)
			defer stop(nil)
			stopped := make(chan struct{})
			go func() {
				defer close(stopped)
				stop(followJobs(ctx, follower, *interval, func() (follow.Demand, error) { return readDemand(ctx, client, pattern) }))
			}()
			err := ending.await(ctx, cmd, flags, client, pattern)
			stop(nil)
			<-stopped
			if err := follower.Stop(context.WithoutCancel(ctx)); err != nil {
				logToStderr(fmt.Sprintf("pending workers may be left, under the name %s: %v", slurm.Name, err))
			}
			if cause := context.Cause(ctx); err != nil && endsFollowing(cause) {
				return exitError{exitFailed, cause}
			}
			return err
		})
	})
}

func endsFollowing(err error) bool {
	return errors.Is(err, follow.ErrFailing) || errors.Is(err, follow.ErrUntracked)
}

// followJobs outlasts outages of the cluster and of the scheduler, during which it submits nothing.
func followJobs(ctx context.Context, follower *follow.Follower, interval time.Duration, look func() (follow.Demand, error)) error {
	for ctx.Err() == nil {
		demand, err := look()
		if err == nil {
			err = follower.Adjust(ctx, demand)
		}
		if endsFollowing(err) {
			return err
		} else if err != nil && ctx.Err() == nil {
			logToStderr(fmt.Sprintf("will try again in %v: %v", interval, err))
		}
		select {
		case <-ctx.Done():
		case <-time.After(interval):
		}
	}
	return nil
}

func readDemand(ctx context.Context, client *shardline.Client, pattern *tuple.Pattern) (follow.Demand, error) {
	ctx, cancel := context.WithTimeout(ctx, defaultMaxWait)
	defer cancel()
	counts, err := client.Count(ctx, valuesOf(pattern.Encoded))
	if err != nil {
		return follow.Demand{}, err
	}
	nodes, name := session.Of(client)
	space, err := nodes.SpaceID(ctx, name)
	if err != nil {
		return follow.Demand{}, err
	}
	var bags admin.Bags
	err = nodes.Admin(ctx, admin.ListBags, nil, &bags)
	demand := follow.Demand{Waiting: counts.Waiting, Claimed: counts.Claimed - counts.Delayed}
	for _, bag := range bags.Bags {
		if bag.Space == space && pattern.MayOverlap(tuple.MustParsePattern(bag.Pattern)) {
			demand.Done += bag.Done
			if bag.Paused || bag.OverQuota {
				demand.Waiting = max(demand.Waiting-int64(bag.Waiting), 0)
			}
		}
	}
	return demand, err
}
