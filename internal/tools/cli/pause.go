package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func newPauseCommand() *cobra.Command {
	var cmd *cobra.Command
	var length time.Duration
	cmd = pauseCommand("pause", "Stop new claims of a bag, and let its running jobs finish", func(c *shardline.Client, ctx context.Context, p shardline.Pattern) ([]string, error) {
		if cmd.Flags().Changed("for") {
			return c.PauseFor(ctx, p, length)
		}
		return c.Pause(ctx, p)
	})
	cmd.Flags().DurationVar(&length, "for", 0, "end the pause after this `time`, unless it lasts longer already")
	return cmd
}

func newUnpauseCommand() *cobra.Command {
	return pauseCommand("unpause", "Let claims of a paused bag go on", (*shardline.Client).Unpause)
}

func pauseCommand(name, short string, change func(*shardline.Client, context.Context, shardline.Pattern) ([]string, error)) *cobra.Command {
	cmd := &cobra.Command{Use: name + " PATTERN", Short: short, Example: "  shardline " + name + ` '("job", ?int, ?string)'`}
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		return flags.withClient(cmd, flags.bounded, func(ctx context.Context, client *shardline.Client) error {
			paused, err := change(client, ctx, valuesOf(pattern.Encoded))
			if err != nil {
				return err
			}
			text := "paused: " + strings.Join(paused, ", ")
			if name == "unpause" {
				text = unpauseText(pattern, paused)
			}
			return flags.reportChange(cmd, map[string][]string{"paused": append([]string{}, paused...)}, "%s", text)
		})
	})
}

func unpauseText(pattern *tuple.Pattern, stillPaused []string) string {
	text := "unpaused: " + notation.Text(pattern.Encoded)
	if len(stillPaused) > 0 {
		text += "\nstill paused: " + strings.Join(stillPaused, ", ")
	}
	return text
}
