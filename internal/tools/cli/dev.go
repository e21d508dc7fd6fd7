package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

func newDevCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "dev [flags] [-- flags for every node]",
		Short: "Run a cluster on this machine, one process per node",
		Long: `Run a cluster on loopback until SIGTERM or Ctrl-C. A line that starts with "ready" gives
its addresses once every shard has a leader.

Node i keeps its data in DIR/node<i> and its log in DIR/node<i>.log. A node that is killed
stays down until "shardline serve --data DIR/node<i>" starts it again.`,
		Example: "  shardline dev --nodes 3 --port 7400 --data data -- --memory 512MiB",
	}
	var options localcluster.Options
	var credentials string
	set := cmd.Flags()
	set.StringVar(&options.Dir, "data", "shardline-data", "the folder for the nodes' data, kept across restarts")
	set.IntVar(&options.Nodes, "nodes", 3, "the number of nodes")
	set.IntVar(&options.Port, "port", 7400, "node 0's port, and node i has port+i; 0 picks free ports")
	set.IntVar(&options.Shards, "shards", limits.DefaultShards, "the number of shards in a new cluster")
	set.IntVar(&options.Replicas, "replicas", 0, "the copies of each shard in a new cluster (default 3, or 1 with fewer than 3 nodes)")
	set.StringVar(&credentials, "credentials", "", "the node.json from 'shardline credentials create'; turns on TLS and tokens")
	restore := set.String("restore", "", "a backup to make the new cluster from")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		switch {
		case len(args) > 0 && cmd.ArgsLenAtDash() != 0:
			return fmt.Errorf("unexpected argument %q; flags for the nodes go after --", args[0])
		case options.Nodes < 1 || options.Shards < 1:
			return errors.New("--nodes and --shards must be at least 1")
		}
		outliveClosedPipes()
		options.Args = args
		if credentials = cmp.Or(credentials, options.Credentials()); credentials != "" {
			if err := options.UseCredentials(credentials); err != nil {
				return err
			}
		}
		if *restore != "" {
			if err := restoreDev(cmd, *restore, options); err != nil {
				return err
			}
			if err := runDev(cmd, options); err != nil {
				return stoppedPartway(err, "the backup is restored; leave out --restore to start the cluster")
			}
			return nil
		}
		return runDev(cmd, options)
	}
	return cmd
}

func runDev(cmd *cobra.Command, options localcluster.Options) error {
	ctx := cmd.Context()
	cluster, err := localcluster.Start(ctx, options)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	defer cluster.Stop()
	if file := cluster.ConnectionFile(); file != "" {
		cmd.PrintErrf("This system cannot tell its users apart, so the cluster has made credentials. For its clients:\n"+
			"  export SHARDLINE_CREDENTIALS='%s'\nIf the machine is yours alone, `dev -- --trust-local-users` does without.\n", strings.ReplaceAll(file, "'", `'\''`))
	}
	addrs := cluster.Addrs()
	if _, err := fmt.Fprintln(cmd.OutOrStdout(), "ready", strings.Join(addrs, ",")); err != nil {
		return afterChange(err)
	}
	for i, addr := range addrs {
		go func() {
			<-cluster.Exited(i)
			if ctx.Err() == nil {
				cmd.PrintErrf("node %d at %s has stopped (see %s); to start it again: %s serve --data %s\n", i, addr, cluster.LogPath(i), os.Args[0], cluster.DataDir(i))
			}
		}()
	}
	<-ctx.Done()
	return nil
}
