package cli

import (
	"cmp"
	"io"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/tools/bench"
)

// conclude prints the report of a run that got far enough to have one, even if it failed.
func (f *benchFlags) conclude(cmd *cobra.Command, report bench.Report, err error, printText func(io.Writer) error) error {
	if report == nil {
		return err
	}
	if err != nil {
		err = exitError{exitFailed, err}
	}
	report["workload"] = cmd.Name()
	if f.client.json {
		return afterChange(cmp.Or(printJSON(cmd, report), err))
	}
	return afterChange(cmp.Or(printText(cmd.OutOrStdout()), err))
}
