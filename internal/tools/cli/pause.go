package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func newPauseCommand() *cobra.Command {
	return pauseCommand("pause", "Stop new claims of a bag, and let its running jobs finish", (*shardline.Client).Pause)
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
