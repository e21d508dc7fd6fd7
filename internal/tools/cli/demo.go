package cli

import (
	"cmp"
	"context"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/shardline/shardline/internal/tools/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Run a campaign on three nodes, crash one and some workers, and check every job",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			binary, err := os.Executable()
			if err != nil {
				return err
			}
			if err := demo.Run(cmd.Context(), binary, cmd.OutOrStdout(), term.IsTerminal(int(os.Stdout.Fd()))); err != nil {
				return exitError{exitFailed, cmp.Or(context.Cause(cmd.Context()), err)}
			}
			return nil
		},
	}
}

func newDemoWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    demo.WorkerCommand + " CONNECTION_FILE ADDR...",
		Hidden: true,
		Args:   cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return demo.Work(cmd.Context(), args[0], args[1:], cmd.InOrStdin())
		},
	}
}
