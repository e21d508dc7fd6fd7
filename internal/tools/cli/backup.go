package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/tools/backup"
	"github.com/shardline/shardline/internal/tools/bulk"
)

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Copy the running cluster, as it is at one instant, into a folder",
		Long: `Copy every space of the running cluster, as it is at one instant, into a new or empty folder,
which may be s3://BUCKET/NAME. It needs an admin token. Clients pause for a moment at the start.
See also "shardline restore".`,
		Example: "  shardline backup backups/monday\n  shardline backup s3://lab/backups/monday\n  shardline backup --verify backups/monday",
		Args:    exactArgs(1),
	}
	flags := addClientFlags(cmd)
	_ = cmd.PersistentFlags().MarkHidden("space") // a backup holds them all
	verify := cmd.Flags().Bool("verify", false, "check the backup in DIR, and use no cluster")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		dir, run := args[0], flags.takeBackup
		if cmd.Flags().Changed("space") {
			return fmt.Errorf("a backup holds every space; to copy %q alone, use `shardline export`", flags.space)
		}
		if *verify {
			run = verifyBackup
		}
		manifest, err := run(cmd, dir)
		switch {
		case err != nil:
			return err
		case flags.json:
			err = printJSON(cmd, map[string]any{
				"dir": dir, "cluster": manifest.Catalog.Cluster, "taken": manifest.Taken,
				"spaces": len(manifest.Catalog.Spaces), "shards": len(manifest.Shards), "bytes": manifest.Bytes(),
			})
		default:
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is a whole backup of %s\n", dir, describeBackup(manifest))
		}
		if *verify {
			return err
		}
		return unprinted(err)
	}
	return cmd
}

func (f *clientFlags) takeBackup(cmd *cobra.Command, dir string) (manifest *backup.Manifest, err error) {
	err = f.withSession(cmd, func(ctx context.Context, space bulk.Space) error {
		progress, finish := byteProgress(cmd, "backing up", -1)
		defer finish()
		taker := backup.Taker{
			Cluster: space.Session, MaxWait: cmp.Or(f.timeout, defaultTimeout), Progress: progress,
			StartingOver: func(cause error) { cmd.PrintErrln("starting over:", cause) },
		}
		manifest, err = taker.Take(ctx, dir)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("no backup was made: %w", err)
	}
	return manifest, nil
}

func verifyBackup(cmd *cobra.Command, dir string) (*backup.Manifest, error) {
	b, err := backup.Open(cmd.Context(), dir)
	if err != nil {
		return nil, err
	}
	progress, finish := byteProgress(cmd, "checking", b.Bytes())
	defer finish()
	return &b.Manifest, b.Verify(cmd.Context(), progress)
}

func byteProgress(cmd *cobra.Command, label string, total int64) (add func(bytes int), finish func()) {
	bar := newProgressBar(cmd, label, total, progressbar.OptionShowBytes(true))
	return func(bytes int) { _ = bar.Add(bytes) }, func() { _ = bar.Finish() } // a bar that cannot be drawn stops nothing
}

func describeBackup(m *backup.Manifest) string {
	return fmt.Sprintf("cluster %s at %s: %s, %s, %s", m.Catalog.Cluster, m.Taken.Format(time.RFC3339),
		plural(len(m.Catalog.Spaces), "space"), plural(len(m.Shards), "shard"), humanize.IBytes(uint64(m.Bytes())))
}
