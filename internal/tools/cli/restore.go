package cli

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/tools/backup"
	"github.com/shardline/shardline/internal/tools/localcluster"
)

func newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore BACKUP --data DIR",
		Short: "Make the first node of a new cluster from a backup",
		Long: `Fill an empty data folder from a backup, which may be s3://BUCKET/NAME. It becomes the first node
of a new cluster. It has the backup's latest instant, or the one that --at picks.

Start that node with "shardline serve", and the others, from empty folders, with --join. None
needs --found. Clients are let in once every shard has all its replicas.`,
		Example: `  shardline restore backups/monday --data data
  shardline serve --data data --listen a:7400 --credentials creds/node.json
  shardline serve --data data --listen b:7400 --credentials creds/node.json --join a:7400   # and on c`,
		Args: exactArgs(1),
	}
	dataDir := cmd.Flags().String("data", "", "the node's data folder (required)")
	replicas := cmd.Flags().Int("replicas", 0, "the copies of each shard (default: as many as it had)")
	at := addAtFlag(cmd)
	// This admits a folder that a group shares. It is off because other users could
	// swap the data. Turn it on where you trust all who can write there. See
	// journal/bugs/105-another-users-folder.md.
	trustsFolder := cmd.Flags().Bool("trust-local-users", false, "accept a data folder that other users may write to")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		switch {
		case *dataDir == "":
			return errors.New("restore needs --data DIR; for a trial cluster, use `shardline dev --restore`")
		case cmd.Flags().Changed("replicas") && *replicas < 1:
			return errors.New("--replicas must be at least 1")
		}
		if err := requirePrivateData(*dataDir); err != nil && !*trustsFolder {
			return err
		}
		b, err := restoreBackup(cmd, args[0], *at, *dataDir, *replicas)
		if err != nil {
			return err
		}
		next := "start it with `shardline serve`"
		if others := cmp.Or(*replicas, b.Catalog.Replicas) - 1; others > 0 {
			next += fmt.Sprintf(", and at least %s with --join", plural(others, "empty node"))
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "restored %s\n%s is a new cluster's first node; %s\n", describeBackup(&b.Manifest), *dataDir, next)
		return unprinted(err)
	}
	return cmd
}

func restoreBackup(cmd *cobra.Command, dir string, at time.Time, dataDir string, replicas int) (*backup.Backup, error) {
	b, err := backup.OpenAt(cmd.Context(), dir, at)
	if err != nil {
		return nil, err
	}
	if err := (savedFlags{dir: dataDir}).refuseForeign(); err != nil {
		return nil, err
	}
	progress, finish := byteProgress(cmd, "restoring", b.Bytes())
	defer finish()
	return b, b.Restore(cmd.Context(), dataDir, replicas, progress)
}

// restoreDev fills the first node of a local cluster that does not exist yet.
func restoreDev(cmd *cobra.Command, dir string, options localcluster.Options) error {
	if cmd.Flags().Changed("shards") {
		return errors.New("a restored cluster keeps the backup's number of shards; leave out --shards")
	}
	if err := options.Complete(); err != nil {
		return err
	}
	if err := options.PrepareDir(); err != nil {
		return err
	}
	for i := 1; i < options.Nodes; i++ {
		// A start after an interrupted restore leaves nodes that never joined, and those may stay.
		if folder.HasJoined(vfs.Default, options.DataDir(i)) {
			return fmt.Errorf("%s already holds a cluster; leave out --restore to start it, or give another --data", options.Dir)
		}
	}
	_, err := restoreBackup(cmd, dir, time.Time{}, options.DataDir(0), options.Replicas)
	return err
}
