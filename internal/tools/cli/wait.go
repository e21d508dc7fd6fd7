package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/campaign"
	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func newWaitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "wait PATTERN",
		Short: "Wait until no match is waiting, claimed, delayed or being loaded",
		Long: `Wait until the campaign is over: every match is finished or parked, and no load of them is unfinished.

The exit code is 5 if any job is parked, unless you pass --allow-parked. It is 1 if the pattern has never
had a job and none comes in 30 seconds, as when its name is misspelt. It is 6 if no job is left, and the
cluster cannot tell whether there was one.`,
	}
	after := addAfterFlag(cmd)
	allowParked := addAllowParkedFlag(cmd)
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		awaited := &loop.Campaign{Pattern: valuesOf(pattern.Encoded)}
		for _, stage := range append(*after, awaited.Pattern) {
			encoded, _ := tuple.Append(nil, stage...) // it has been parsed
			awaited.Stages = append(awaited.Stages, tuple.MustParsePattern(encoded))
		}
		return flags.withClient(cmd, flags.waiting, func(ctx context.Context, client *shardline.Client) error {
			stopExplaining := flags.explainLater(cmd, pattern)
			err := loop.NewSpace(session.Of(client)).AwaitCampaign(ctx, awaited)
			stopExplaining()
			report := func(parked uint64) error { return flags.report(cmd, map[string]uint64{"parked": parked}, "") }
			switch parked, isParked := errors.AsType[*campaign.Parked](err); {
			case err == nil:
				return report(0)
			case isParked && *allowParked:
				cmd.PrintErrf("shardline: %s. 'shardline parked list' shows why\n", parked.Summary())
				return report(parked.Jobs)
			case isParked:
				return errors.Join(withParkedExit(err), report(parked.Jobs))
			case errors.Is(err, shardline.ErrJobsLeft):
				return exitError{exitFailed, err}
			case errors.Is(err, shardline.ErrNoJobs):
				flags.explain(cmd, pattern, true)
				return withNoJobsExit(err)
			default:
				return err
			}
		})
	})
}

func addAllowParkedFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("allow-parked", false, "exit with 0, not 5, if the campaign ends with parked jobs")
}

func withNoJobsExit(err error) error {
	if errors.Is(err, shardline.ErrPastUnknown) {
		return exitError{exitUnsure, err}
	}
	return exitError{exitNoMatch, err}
}

// withParkedExit gives the error of parked jobs its exit code and the command line's remedies. It leaves any other as it is.
func withParkedExit(err error) error {
	if parked, ok := errors.AsType[*campaign.Parked](err); ok {
		return exitError{exitParked, fmt.Errorf("%s. 'shardline parked list' shows why, and --allow-parked accepts them", parked.Summary())}
	}
	return err
}
