package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/exporter"
	"github.com/shardline/shardline/internal/tools/storage"
	"github.com/shardline/shardline/internal/tools/tabular"
)

type exportFlags struct {
	tabular.Layout
	output           string
	top, by          int
	priority         int
	lowest, drain    bool
	strictTypes      bool
	salvage          bool
	forgetPriorities bool
	// folder has a path if the output is one.
	folder exporter.Folder
	values exporter.ValueFolder
}

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export PATTERN",
		Short: "Write the matches as CSV, TSV, JSON Lines, Parquet or SDF",
		Long: `Write every waiting match as a row, with all its fields. ?int and ?float each stand for both kinds of
number here, so that a score of -11 is not left out beside one of -7.5.

With --drain the tuples are removed from the space and added to the file. If a drain is killed, running
it again completes the file, with each tuple exactly once. A drain to a folder writes whole Parquet
files, and with --follow it goes on doing so as results arrive.`,
		Example: `  shardline export '("result", ?int, ?float)' > results.csv
  shardline export '("result", ?int, ?float)' --top 100 --by 2 --lowest --names kind,molecule,score
  shardline export '("pose", ?string, ?string, ?float)' --top 1000 --lowest --names kind,id,pose,score -o hits.sdf
  shardline export '("result", ?int, ?float)' --drain -o results.parquet
  shardline export '("result", ?int, ?float)' --drain --follow -o results/
  shardline export '("result", ?int, ?float)' --drain --follow -o s3://lab/results/`,
	}
	var f exportFlags
	set := cmd.Flags()
	set.StringVarP(&f.output, "output", "o", "", "write to this `file` or s3:// URL; a name that ends in .gz is gzipped, and one that ends in / is a folder")
	set.StringVar((*string)(&f.Format), "format", "", "csv, tsv, jsonl, parquet, arrow, feather or sdf (default: by the file's name, else csv)")
	set.StringSliceVar(&f.Names, "names", nil, "a name for each field, for a header, JSON keys or Parquet columns")
	// Verbatim text reaches other programs unchanged. It is off because a
	// spreadsheet would run a cell such as =1+1. Turn it on for files that only programs read. See
	// journal/files/reading-files.md.
	set.BoolVar(&f.Verbatim, "verbatim", false, "in CSV and TSV, neither guard nor refuse text that a spreadsheet could run")
	set.IntVar(&f.top, "top", 0, "keep only the best `N`, best first")
	set.IntVar(&f.by, "by", 0, "the `field` that --top ranks by, counted from 0 (default: the last)")
	set.BoolVar(&f.lowest, "lowest", false, "for --top, lower is better")
	set.BoolVar(&f.drain, "drain", false, "remove the tuples that are written; needs --output")
	set.BoolVar(&f.folder.Follow, "follow", false, "go on draining to a folder until stopped")
	set.DurationVar(&f.folder.Every, "every", 10*time.Second, "with --follow, how long a match may wait for its file")
	set.StringVar(&f.values.Path, "values", "", "with --drain, move the large values that the rows refer to into this `folder`")
	set.IntSliceVar(&f.values.Fields, "value-fields", nil, "the `fields` whose values --values moves, counted from 0 (default: all)")
	// This lets a drain empty a bag that has priorities. It is off because the rows
	// would load back without them. Turn it on if the order no longer matters. See
	// journal/bugs/50-export-loads-back.md.
	set.BoolVar(&f.forgetPriorities, "forget-priorities", false, "let --drain remove tuples that have a priority, which rows do not hold")
	// Salvaging frees the rows of a drain that cannot be resumed. It is off because
	// a mistyped name or address would look the same, and end a drain that could go on. Turn it on once the space
	// is gone for good. See journal/bugs/101-parquet-drain-strands-spool.md.
	set.BoolVar(&f.salvage, "salvage", false, "with --drain, end an unfinished drain whose space or cluster is gone, and keep what it had received")
	// Strict types export exactly what the pattern matches. They are off because a
	// score printed as -11 would be left out beside -11.5. Turn them on if ints and floats mean different things.
	// See journal/bugs/189-drain-misses-later-bag.md.
	set.BoolVar(&f.strictTypes, "strict-types", false, "leave out tuples that have an int for a ?float, or a float for an ?int")
	set.IntVar(&f.priority, "priority", 0, "write only the tuples of this priority (default: all)")
	cmd.MarkFlagsMutuallyExclusive("top", "drain")
	cmd.MarkFlagsMutuallyExclusive("priority", "drain")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		export, err := f.prepare(cmd, flags, pattern)
		if err != nil {
			return err
		}
		if f.salvage {
			count, err := f.salvageDrain(cmd.Context(), export)
			return f.report(cmd, flags, count, err)
		}
		if f.folder.IsPatient = f.folder.Follow && !cmd.Flags().Changed("timeout"); f.folder.IsPatient {
			flags.timeout = century // A follower outlasts any outage, from its first connection on.
		}
		connected := false
		err = flags.withSpace(cmd, func(ctx context.Context, space bulk.Space) (err error) {
			export.Space, connected = space, true
			if err := f.findBags(ctx, cmd, &export); err != nil {
				return err
			}
			var seen priorityTally
			if export.Priority == nil && export.Ranking == nil {
				defer seen.note(cmd, f.drain)
			}
			export.Progress = seen.add
			if f.output == "" && isTerminal(cmd.OutOrStdout()) {
				_, err = export.Write(ctx, tabular.Screen{Writer: cmd.OutOrStdout()})
				return err
			}
			bar := newProgressBar(cmd, "exporting", -1, progressbar.OptionShowIts(), progressbar.OptionSetItsString("tuples"))
			export.Progress = func(tuples uint64, priority uint8) {
				seen.add(tuples, priority)
				_ = bar.Add64(int64(tuples))
			}
			count, err := f.run(ctx, cmd, export)
			_ = bar.Close()
			return f.report(cmd, flags, count, err)
		})
		if !connected && f.drain && (exporter.HasUnfinishedDrain(f.output) || f.folder.HasUnfinishedDrain(cmd.Context())) {
			return fmt.Errorf("%w\n%s has an unfinished drain; if its space or cluster is gone for good, add --salvage", err, f.output)
		}
		return err
	})
}

func (f *exportFlags) salvageDrain(ctx context.Context, export exporter.Export) (uint64, error) {
	if f.folder.Path != "" {
		return export.SalvageFolder(ctx, f.folder)
	}
	return export.Salvage(f.output)
}

// report says how an export ended.
func (f *exportFlags) report(cmd *cobra.Command, flags *clientFlags, count uint64, err error) error {
	_, flawed := errors.AsType[exporter.Flawed](err)
	switch _, unfinished := errors.AsType[exporter.Unfinished](err); {
	case unfinished:
		return stoppedPartway(err, "the drain is unfinished and has lost nothing; run it again to complete "+f.output)
	case flawed:
		return exitError{exitFailed, err}
	case err != nil || f.output == "":
		return err
	}
	if f.Format == tabular.JSONLines && f.Names == nil && !flags.json {
		cmd.PrintErrln("shardline: the rows are arrays; --names makes them objects, which pyarrow and Polars need")
	}
	return flags.reportChange(cmd, map[string]uint64{"tuples": count}, "wrote %s to %s", plural(count, "tuple"), f.output)
}

// isStandardOutput reports whether path is the file that the command prints to, as /dev/stdout is.
func isStandardOutput(cmd *cobra.Command, path string) bool {
	stream, isFile := cmd.OutOrStdout().(*os.File)
	named, err := os.Stat(path)
	if !isFile || err != nil || storage.InBucket(path) {
		return false
	}
	open, err := stream.Stat()
	return err == nil && os.SameFile(open, named)
}

// priorityTally counts the exported tuples of each priority.
type priorityTally [limits.Priority + 1]uint64

func (t *priorityTally) add(tuples uint64, priority uint8) { t[priority] += tuples }

// note names the priorities that loading the file would not bring back.
func (t *priorityTally) note(cmd *cobra.Command, drained bool) {
	var lost []string
	for priority := limits.Priority; priority > 0; priority-- {
		if t[priority] > 0 {
			lost = append(lost, fmt.Sprintf("%s had priority %d", plural(t[priority], "tuple"), priority))
		}
	}
	advice := "; export and load each with --priority to keep them"
	if drained {
		advice = ""
	}
	if lost != nil {
		cmd.PrintErrf("shardline: rows have no priority, and %s%s\n", strings.Join(lost, ", "), advice)
	}
}

// prepare refuses flags that do not fit together or do not fit the pattern.
func (f *exportFlags) prepare(cmd *cobra.Command, flags *clientFlags, pattern *tuple.Pattern) (e exporter.Export, err error) {
	if f.output == "-" {
		f.output = ""
	}
	if err := f.findFolder(cmd); err != nil {
		return e, err
	}
	named, compression := tabular.FormatToWrite(f.output)
	f.Gzip = compression == ".gz"
	if named == "" && flags.json {
		named = tabular.JSONLines
	}
	f.Format = cmp.Or(f.Format, named, tabular.CSV)
	if slices.Contains([]tabular.Format{"json", "ndjson"}, f.Format) {
		f.Format = tabular.JSONLines
	}
	e = exporter.Export{Pattern: pattern, Layout: f.Layout, ForgetPriorities: f.forgetPriorities, KeepsInts: f.folder.Path != "", Values: f.values}
	e.Note = func(message string) { cmd.PrintErrln("shardline:", message) }
	if isStandardOutput(cmd, f.output) {
		f.output = ""
	}
	if cmd.Flags().Changed("priority") {
		schedule, err := wire.NewSchedule(f.priority, 0)
		if err != nil {
			return e, err
		}
		e.Priority = &schedule.Priority
	}
	switch set := cmd.Flags(); {
	case compression != "" && !f.Gzip:
		return e, errors.New("export compresses only with gzip; end the name in .gz")
	case (f.salvage || f.forgetPriorities) && !f.drain:
		return e, errors.New("--salvage and --forget-priorities need --drain")
	case f.values.Path != "" && !f.drain, f.values.Fields != nil && f.values.Path == "":
		return e, errors.New("--values needs --drain, and --value-fields needs --values")
	case slices.ContainsFunc(f.values.Fields, func(field int) bool { return field < 0 || field >= len(pattern.Fields) }):
		return e, fmt.Errorf("--value-fields are from 0 to %d", len(pattern.Fields)-1)
	case f.drain && f.output == "":
		return e, errors.New("--drain needs --output FILE, because tuples in a pipe are lost if its reader dies")
	case f.drain && (f.Format == tabular.Arrow || f.Format == tabular.Feather):
		return e, errors.New("an Arrow file cannot be continued after a kill; drain to Parquet")
	case f.drain && f.Format == tabular.SD:
		return e, errors.New("an SD file does not hold its tuples exactly, so it cannot take their place; export without --drain")
	case f.Format.IsTyped() && f.output == "" && isTerminal(cmd.OutOrStdout()):
		return e, errors.New("this format is not text; give --output FILE")
	case set.Changed("top"):
		if !set.Changed("by") {
			f.by = len(pattern.Fields) - 1
		}
		if e.Ranking, err = exporter.NewRanking(pattern, f.top, f.by, f.lowest); err != nil {
			return e, err
		}
	case set.Changed("by") || f.lowest:
		return e, errors.New("--by and --lowest need --top")
	}
	return e, f.Check(pattern)
}

// findFolder notes whether the output is a folder, and refuses the flags that do not fit that.
func (f *exportFlags) findFolder(cmd *cobra.Command) error {
	info, err := storage.Stat(cmd.Context(), f.output)
	inBucket := storage.InBucket(f.output)
	if inBucket && err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) { // The keys may be only for writing.
		return err
	}
	isFolder := strings.HasSuffix(f.output, "/") || err == nil && info.IsDir() && !exporter.HasUnfinishedDrain(f.output)
	switch {
	case f.folder.Follow && (!f.drain || !isFolder):
		return errors.New("--follow needs --drain and a folder, as in --drain -o results/")
	case cmd.Flags().Changed("every") && (!f.folder.Follow || f.folder.Every <= 0):
		return errors.New("--every needs --follow, and a time above 0")
	case isFolder && (!f.drain || f.Format != "" && f.Format != tabular.Parquet):
		return fmt.Errorf("%s is a folder, which only a drain to Parquet files can fill; name a file", f.output)
	case inBucket && f.drain && !isFolder:
		return errors.New("an object cannot be added to, so a drain needs a folder of the bucket, as in -o s3://BUCKET/results/")
	case isFolder:
		f.output = strings.TrimSuffix(f.output, "/") + "/"
		f.folder.Path, f.Format = f.output, tabular.Parquet
	}
	return nil
}

// findBags widens the export to both kinds of number, and says what it adds and what it leaves out.
func (f *exportFlags) findBags(ctx context.Context, cmd *cobra.Command, export *exporter.Export) error {
	// The list of bags is cheap but may be incomplete, so it serves only for remarks.
	var all admin.Bags
	listing, cancel := context.WithTimeout(ctx, bagsWait)
	defer cancel()
	_ = callAdmin(listing, export.Space, admin.ListBags, &all)
	if noteDiscarded(cmd, export, all, f.strictTypes); f.strictTypes {
		return nil
	}
	strays, err := export.FindBags(ctx)
	for _, bag := range export.Bags {
		if !slices.Equal(bag, export.Pattern.Encoded) {
			cmd.PrintErrf("shardline: the matches of %s are included\n", notation.Text(bag))
		}
	}
	for _, bag := range all.Bags {
		fields, wanted := tuple.Fields(bag.Pattern, nil), export.Pattern.Fields
		if bag.Space == export.Space.ID && bag.Waiting > 0 && len(fields) != len(wanted) && !wanted[0].Wild && wanted[0].Accepts(&fields[0]) {
			cmd.PrintErrf("shardline: left out %s of the form %s\n", plural(bag.Waiting, "tuple"), notation.Text(bag.Pattern))
		}
	}
	for _, stray := range strays {
		export.NoteStray(stray)
	}
	return err
}

func (f *exportFlags) run(ctx context.Context, cmd *cobra.Command, export exporter.Export) (uint64, error) {
	switch {
	case f.output == "":
		return export.Write(ctx, cmd.OutOrStdout())
	case !f.drain:
		return export.WriteFile(ctx, f.output)
	}
	release, err := f.values.Open()
	if err != nil {
		return 0, err
	}
	defer release()
	cluster, err := export.Cluster(ctx)
	if err != nil {
		return 0, err
	}
	if f.folder.IsPatient {
		ctx = storage.WithPatience(ctx, century)
	}
	if f.folder.Path != "" {
		return export.DrainToFolder(ctx, f.folder, cluster)
	}
	return export.Drain(ctx, f.output, cluster)
}
