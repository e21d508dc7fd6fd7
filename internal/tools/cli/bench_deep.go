package cli

import (
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/tools/bench"
)

func addDeepCommand(parent *cobra.Command, f *benchFlags) {
	var deep bench.Deep
	cmd := f.add(parent, "deep", "Fill a cluster beyond its memory; time look-ups, export, restart, rebuild and drain", 512, &deep)
	cmd.Long = `Fill a cluster beyond its memory, and time the campaign, look-ups, an export, a restart,
the rebuilding of a lost node and a drain, which checks every result.

It starts its own cluster. Each replica needs about 14 bytes of disk for each result and 30
for each job, and the campaign adds results of its own unless --rate holds it back. --timeout
bounds each wait, such as that for the lost node.`
	set := cmd.Flags()
	set.Int64Var(&deep.Results, "results", 20_000_000, "results to store")
	set.Int64Var(&deep.Jobs, "jobs", 2_000_000, "jobs to load")
	set.Int64Var(&deep.Names, "names", 200_000, "named requests to make")
	set.Int64Var(&deep.Signatures, "signatures", 100_000, "tuples to write that each have their own signature")
	cmd.Flags().BoolVar(&deep.Cold, "cold", false, "keep the nodes' tables out of the page cache")
}
