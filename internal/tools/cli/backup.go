package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/tools/backup"
	"github.com/shardline/shardline/internal/tools/bulk"
)

type backupFlags struct {
	*clientFlags
	every, keep        time.Duration
	verify, list, stop bool
	at                 *time.Time
}

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Copy the running cluster, as it is at one instant, into a folder",
		Long: `Add an instant of the running cluster, with every space, to the history in a folder, which may be
s3://BUCKET/NAME. Only what has changed since the last instant is sent. It needs an admin token.
Clients pause for a moment at the start. See also "shardline restore".

With --every, the command keeps running, and drains give out only rows that a backup has covered.
They go on waiting for backups after the command has ended, until you run "shardline backup --stop".`,
		Example: "  shardline backup backups/screen\n  shardline backup s3://lab/backups/screen --every 1m --keep 24h\n  shardline backup --verify backups/screen",
	}
	f := &backupFlags{clientFlags: addClientFlags(cmd), at: addAtFlag(cmd)}
	_ = cmd.PersistentFlags().MarkHidden("space") // a backup holds them all
	cmd.Flags().DurationVar(&f.every, "every", 0, "keep running, and add an instant this often")
	cmd.Flags().DurationVar(&f.keep, "keep", 0, "remove the instants that are not needed to go this far back (default: keep all)")
	cmd.Flags().BoolVar(&f.verify, "verify", false, "check an instant in DIR, and use no cluster")
	cmd.Flags().BoolVar(&f.list, "list", false, "list the instants in DIR, and use no cluster")
	cmd.Flags().BoolVar(&f.stop, "stop", false, "tell the cluster that its continuous backups have ended; takes no DIR")
	for _, adds := range []string{"every", "keep"} {
		cmd.MarkFlagsMutuallyExclusive(adds, "verify", "list", "stop")
	}
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if f.stop {
			return exactArgs(0)(cmd, args)
		}
		return exactArgs(1)(cmd, args)
	}
	cmd.RunE = f.run
	return cmd
}

func addAtFlag(cmd *cobra.Command) *time.Time {
	return cmd.Flags().Time("at", time.Time{}, []string{time.RFC3339}, "use the last instant that is not after this `time`, such as 2027-01-10T06:30:00Z")
}

func (f *backupFlags) run(cmd *cobra.Command, args []string) error {
	switch changed := cmd.Flags().Changed; {
	case changed("space"):
		return fmt.Errorf("a backup holds every space; to copy %q alone, use `shardline export`", f.space)
	case changed("every") && f.every < time.Second:
		return errors.New("--every must be at least 1s")
	case changed("keep") && f.keep <= 0:
		return errors.New("--keep must be above 0; leave it out to keep every instant")
	case changed("at") && !f.verify:
		return errors.New("--at goes with --verify or `shardline restore`")
	case f.verify:
		return f.verifyInstant(cmd, args[0])
	case f.list:
		return f.listInstants(cmd, args[0])
	}
	return f.withSession(cmd, func(ctx context.Context, space bulk.Space) error {
		taker := backup.Taker{
			Cluster: space.Session, MaxWait: cmp.Or(f.timeout, defaultTimeout), Keep: f.keep, Progress: func(int) {},
			StartingOver: func(cause error) { cmd.PrintErrln("starting over:", cause) },
			Warn:         func(err error) { cmd.PrintErrln("warning:", err) },
		}
		switch {
		case f.stop:
			return taker.Stop(ctx)
		case f.every > 0:
			outliveClosedPipes()
			err := taker.Repeat(ctx, args[0], f.every, func(m *backup.Manifest) { _ = f.print(cmd, args[0], m) }) // Backups matter more than their log.
			if _, is := errors.AsType[backup.Abandoned](err); is {
				return stoppedPartway(err, "drains wait until you start the backups again, or run `shardline backup --stop`")
			}
			return err
		}
		var finish func()
		taker.Progress, finish = byteProgress(cmd, "backing up", -1)
		m, err := taker.Take(ctx, args[0])
		if finish(); err != nil {
			return fmt.Errorf("no backup was made: %w", err)
		}
		return unprinted(f.print(cmd, args[0], m))
	})
}

func (f *backupFlags) print(cmd *cobra.Command, dir string, m *backup.Manifest) error {
	if f.json {
		return printJSON(cmd, map[string]any{
			"dir": dir, "cluster": m.Catalog.Cluster, "taken": m.Taken,
			"spaces": len(m.Catalog.Spaces), "shards": len(m.Shards), "bytes": m.Bytes(), "new_bytes": m.Sent(),
		})
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), "%s is a whole backup of %s, %s of it new\n", dir, describeBackup(m), humanize.IBytes(uint64(m.Sent())))
	return err
}

func (f *backupFlags) verifyInstant(cmd *cobra.Command, dir string) error {
	b, err := backup.OpenAt(cmd.Context(), dir, *f.at)
	if err != nil {
		return err
	}
	progress, finish := byteProgress(cmd, "checking", b.Bytes())
	err = b.Verify(cmd.Context(), progress)
	if finish(); err != nil {
		return err
	}
	return f.print(cmd, dir, &b.Manifest)
}

func (f *backupFlags) listInstants(cmd *cobra.Command, dir string) error {
	instants, err := backup.List(cmd.Context(), dir)
	for i := 0; i < len(instants) && err == nil; i++ {
		if taken := instants[i].Taken; f.json {
			err = printJSON(cmd, map[string]any{"taken": taken})
		} else {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), taken.Format(backup.TimeLayout))
		}
	}
	return err
}

func byteProgress(cmd *cobra.Command, label string, total int64) (add func(bytes int), finish func()) {
	bar := newProgressBar(cmd, label, total, progressbar.OptionShowBytes(true))
	return func(bytes int) { _ = bar.Add(bytes) }, func() { _ = bar.Finish() } // a bar that cannot be drawn stops nothing
}

func describeBackup(m *backup.Manifest) string {
	return fmt.Sprintf("cluster %s at %s: %s, %s, %s", m.Catalog.Cluster, m.Taken.Format(backup.TimeLayout),
		plural(len(m.Catalog.Spaces), "space"), plural(len(m.Shards), "shard"), humanize.IBytes(uint64(m.Bytes())))
}
