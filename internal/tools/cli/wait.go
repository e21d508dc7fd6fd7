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
	"github.com/shardline/shardline/internal/protocol/wire"
)

func newWaitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "wait PATTERN",
		Short: "Wait until no match is waiting, claimed, delayed or being loaded",
		Long: `Wait until the campaign is over: every match is finished or parked, and no load of them is unfinished.

The exit code is 5 if any job is parked, unless you pass --allow-parked. It is 1 if the pattern has never had a
job and none comes in 30 seconds, as when its name is misspelt. It is 6 if no job comes in that time, and the
cluster cannot tell whether there was one. With --allow-empty, neither is an error, and nothing waits for a first job.`,
	}
	ending := addWaitFlags(cmd)
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		return flags.withClient(cmd, flags.waiting, func(ctx context.Context, client *shardline.Client) error {
			return ending.await(ctx, cmd, flags, client, pattern)
		})
	})
}

// waitFlags say when a campaign is over.
type waitFlags struct {
	after   *[]shardline.Pattern
	awaited loop.Campaign
}

func addWaitFlags(cmd *cobra.Command) *waitFlags {
	w := &waitFlags{after: addAfterFlag(cmd)}
	addEndingFlags(cmd, &w.awaited)
	return w
}

// await reports the campaign's end, and returns an error with its exit code.
func (w *waitFlags) await(ctx context.Context, cmd *cobra.Command, flags *clientFlags, client *shardline.Client, pattern *tuple.Pattern) error {
	awaited := &w.awaited
	awaited.Pattern = valuesOf(pattern.Encoded)
	for _, stage := range append(*w.after, awaited.Pattern) {
		encoded, _ := tuple.Append(nil, stage...) // it has been parsed
		awaited.Stages = append(awaited.Stages, tuple.MustParsePattern(encoded))
	}
	stopExplaining := flags.explainLater(cmd, pattern)
	verdict, err := loop.NewSpace(session.Of(client)).AwaitCampaign(ctx, awaited)
	stopExplaining()
	report := func() error { return flags.report(cmd, map[string]uint64{"parked": verdict.Parked}, "") }
	switch {
	case err == nil:
		if verdict.Parked > 0 {
			cmd.PrintErrf("shardline: %v: %s. 'shardline parked list' shows why\n", campaign.ErrParked, verdict.ParkedStages)
		}
		return report()
	case errors.Is(err, shardline.ErrParked):
		return errors.Join(withVerdictExit(err), report())
	case errors.Is(err, shardline.ErrNoJobs):
		flags.explain(cmd, pattern, true)
	}
	return withVerdictExit(err)
}

// addEndingFlags adds those that accept more ends of a campaign.
func addEndingFlags(cmd *cobra.Command, c *loop.Campaign) {
	cmd.Flags().BoolVar(&c.AllowParked, "allow-parked", false, "exit with 0, not 5, if the campaign ends with parked jobs")
	cmd.Flags().BoolVar(&c.AllowEmpty, "allow-empty", false, "exit with 0, not 1 or 6, if a stage is not known to have had a job, and wait for no first job")
}

var verdictExits = map[string]struct {
	code   int
	remedy string
}{
	wire.CampaignParked:      {exitParked, "'shardline parked list' shows why, and --allow-parked accepts them"},
	wire.CampaignJobsLeft:    {exitFailed, "A ? in that field matches both"},
	wire.CampaignNoJobs:      {exitNoMatch, "If that stage may be empty, pass --allow-empty"},
	wire.CampaignPastUnknown: {exitUnsure, "If that stage has ended or may be empty, pass --allow-empty"},
}

// withVerdictExit gives a campaign's failure its exit code and the command line's remedy. It leaves any other error as it is.
func withVerdictExit(err error) error {
	failure, ok := errors.AsType[*campaign.Failure](err)
	if !ok {
		return err
	}
	exit := verdictExits[failure.Ending]
	return exitError{exit.code, fmt.Errorf("%s. %s", campaign.Describe(err), exit.remedy)}
}
