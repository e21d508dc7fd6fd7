package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/loader"
	"github.com/shardline/shardline/internal/tools/tabular"
)

func newLoadCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "load [FILE...]",
		Short: "Write each row of a CSV, TSV, JSON Lines, SMILES, SD or Parquet file as a tuple",
		Long: `Write each row of a file as a tuple, and print the pattern that matches them. A text file may be
compressed with gzip, bzip2, xz or zstd. With no file, or "-", read standard input. A folder
stands for the tables in it, and a pattern in quotes for the files that it matches. Any of them may
be in a bucket, as s3://BUCKET/NAME.

All files are checked before any row is written. Running a load again adds no duplicate: it
completes an interrupted load, and adds only the new rows of a file that has grown.`,
		Example: `  shardline load jobs.csv --as job
  shardline load library.smi.gz --as job --number
  shardline load 'library/**/*.parquet' --as job
  shardline load s3://lab/library/ --as job
  ./make-jobs | shardline load --as job --types string,float`,
	}
	flags, set := addClientFlags(cmd), cmd.Flags()
	var o loader.Options
	set.StringVar(&o.As, "as", "", "the `name` that becomes each tuple's first field (default: the file's first column)")
	set.BoolVar(&o.Number, "number", false, "put a number after the name, counting on from 0 or from earlier loads of that name")
	// Loading again repeats a campaign from the same file. It is off so that a
	// rerun of an interrupted load writes each row once. Turn it on to have every row run a second time. See
	// journal/files/load-exactly-once.md.
	set.BoolVar(&o.Again, "again", false, "load the file anew, even if it was loaded before")
	set.Uint64Var(&o.FromRow, "from-row", 0, "after a recovery, the first `row` of a grown file that was never loaded, counted from 1 below the header")
	// Loading file by file gives workers jobs as soon as the first file has been checked, and not the last. It is off so that a
	// refusal changes nothing. Turn it on for a large library while paid workers wait. See journal/files/many-files.md.
	set.BoolVar(&o.FileByFile, "file-by-file", false, "write each file as soon as it is checked, so that workers can start; needs --types")
	set.StringSliceVar(&o.Columns, "columns", nil, "keep these columns, by name or by number from 1")
	set.StringSlice("types", nil, "the type of each column: int, float, string, bytes, bool or any (inferred)")
	set.StringVar((*string)(&o.Format), "format", "", "csv, tsv, jsonl, smi, sdf or parquet (default: by the file's name and content)")
	set.StringVar(&o.Encoding, "encoding", "", "the text's encoding, such as windows-1252 (default UTF-8)")
	set.String("delimiter", "", `the character between cells, or "tab" (default: comma, semicolon or tab)`)
	set.String("decimal", "", "the decimal mark, . or ,")
	set.Bool("header", false, "the first row names the columns")
	set.Bool("no-header", false, "the first row is data")
	set.StringVar((*string)(&o.Notes), "notes", "", "skip or load the rows that look like notes, units or sums (default: refuse the file)")
	set.StringVar((*string)(&o.Partitions), "partitions", "", "load or skip the columns that folders named key=value hold (default: load them if they differ between the files)")
	set.IntVar(&o.Skip, "skip", 0, "ignore this many lines at the top")
	scheduled := addScheduleFlags(cmd, "rows")
	abandon := set.Bool("abandon", false, "load nothing, and stop wait from waiting for interrupted loads of the name in --as")
	dryRun := set.Bool("dry-run", false, "check the file and print its tuples, without a cluster")
	cmd.MarkFlagsMutuallyExclusive("header", "no-header")
	cmd.MarkFlagsMutuallyExclusive("abandon", "dry-run")
	cmd.RunE = func(_ *cobra.Command, paths []string) error {
		if *abandon {
			return abandonLoads(cmd, flags, o.As, paths)
		}
		schedule, err := scheduled.schedule()
		if err := cmp.Or(err, readLayoutFlags(cmd, &o.Options)); err != nil {
			return err
		}
		o.Schedule = schedule
		if o.Partitions != "" && o.Partitions != loader.LoadPartitions && o.Partitions != loader.SkipPartitions {
			return errors.New("--partitions takes load or skip")
		}
		if len(paths) == 0 && isTerminal(os.Stdin) {
			return errors.New("name a file to load, or pipe one in")
		} else if len(paths) == 0 {
			paths = []string{"-"}
		}
		if len(paths) > 1 && o.As == "" {
			return errors.New("several files need --as")
		}
		o.Warn = func(text string) { cmd.PrintErrln("shardline:", text) }
		if *dryRun {
			return previewFiles(cmd, flags, paths, o)
		}
		outliveClosedPipes()
		o.Progress = func(stage string, bytes int64) io.WriteCloser {
			return newProgressBar(cmd, stage, bytes, progressbar.OptionShowBytes(true))
		}
		return flags.withSpace(cmd, func(ctx context.Context, space bulk.Space) error {
			return loadFiles(ctx, cmd, flags, space, paths, o)
		})
	}
	return cmd
}

// readLayoutFlags fills in the options whose flags need parsing.
func readLayoutFlags(cmd *cobra.Command, o *tabular.Options) error {
	set := cmd.Flags()
	if header, _ := set.GetBool("header"); set.Changed("header") || set.Changed("no-header") {
		o.Header = &header
	}
	if o.Notes != "" && o.Notes != tabular.SkipNotes && o.Notes != tabular.LoadNotes {
		return errors.New("--notes takes skip or load")
	}
	types, _ := set.GetStringSlice("types")
	for _, name := range types {
		kind, err := notation.ParseKind(strings.Trim(name, " ?"))
		if err != nil {
			return fmt.Errorf("--types: %w", err)
		}
		o.Types = append(o.Types, kind)
	}
	switch delimiter, _ := set.GetString("delimiter"); {
	case delimiter == "tab" || delimiter == `\t`:
		o.Delimiter = '\t'
	case len(delimiter) == 1 && !strings.ContainsAny(delimiter, "\" \r\n"):
		o.Delimiter = delimiter[0]
	case delimiter != "":
		return errors.New(`--delimiter takes "tab", or one ASCII character other than a space or a quote`)
	}
	switch decimal, _ := set.GetString("decimal"); decimal {
	case ".", ",":
		o.Decimal = decimal[0]
	case "":
	default:
		return errors.New("--decimal takes . or ,")
	}
	return nil
}

func loadFiles(ctx context.Context, cmd *cobra.Command, flags *clientFlags, space bulk.Space, paths []string, o loader.Options) error {
	results, err := loader.Load(ctx, space, paths, o)
	if _, unfinished := errors.AsType[loader.Unfinished](err); unfinished && errors.Is(err, tabular.ErrChanged) {
		return stoppedPartway(err, "only rows of the version that was checked were written; put that back and run the load again, "+
			"or give it up with --abandon")
	} else if _, refused := errors.AsType[loader.Refused](err); refused {
		return stoppedPartway(err, "earlier files were loaded; mend this one and run the load again, or give the rest up with --abandon")
	} else if unfinished {
		return stoppedPartway(err, "the load is unfinished; running it again completes it and adds no duplicate")
	} else if err != nil {
		return err
	}
	var pattern []byte
	for _, result := range results {
		if result.Pattern != nil {
			pattern = result.Pattern
		}
		err = cmp.Or(err, reportLoad(cmd, flags, result))
	}
	if err == nil && pattern != nil && !flags.json {
		err = flags.report(cmd, nil, "%s", notation.Text(pattern))
	}
	return cmp.Or(unprinted(err), heldBack(results))
}

// heldBack fails a load that has left out a row which may be whole.
func heldBack(results []loader.Result) error {
	for _, r := range results {
		if r.HeldBack {
			return exitError{exitFailed, fmt.Errorf("%s: the last row has no line end, and was left out because a program has the file open "+
				"for writing; load it again once that has closed it", r.Path)}
		}
	}
	return nil
}

func previewFiles(cmd *cobra.Command, flags *clientFlags, paths []string, o loader.Options) error {
	out := bufio.NewWriter(cmd.OutOrStdout())
	results, err := loader.Preview(cmd.Context(), paths, o, func(encoded []byte) error {
		_, err := out.Write(append(flags.appendTuple(out.AvailableBuffer(), encoded), '\n'))
		return err
	})
	for _, result := range results {
		printNotes(cmd, result)
	}
	return cmp.Or(err, out.Flush(), heldBack(results))
}

func printNotes(cmd *cobra.Command, r loader.Result) {
	for _, note := range r.Notes {
		cmd.PrintErrf("%s: %s\n", r.Path, note)
	}
}

func reportLoad(cmd *cobra.Command, flags *clientFlags, r loader.Result) error {
	path, names := r.Path, r.Columns
	if flags.json {
		return printJSON(cmd, map[string]any{
			"file": path, "pattern": jsonTuple(r.Pattern), "columns": names, "rows": r.Rows,
			"already_loaded": r.Earlier, "resumed": r.Resumed, "notes": append([]string{}, r.Notes...),
		})
	}
	printNotes(cmd, r)
	summary := "loaded " + plural(r.Rows-r.Earlier, "row")
	switch {
	case r.Rows == 0:
		cmd.PrintErrf("%s: there are no rows to load\n", path)
		return nil
	case r.Earlier == r.Rows:
		summary = "was already loaded, with " + plural(r.Rows, "row") + "; --again loads it anew"
	case r.Resumed:
		summary = "completed the interrupted load of " + plural(r.Rows, "row")
	case r.Earlier > 0:
		summary += fmt.Sprintf(" after the %d that were already loaded", r.Earlier)
	}
	if strings.Join(names, "") != "" && r.Earlier < r.Rows {
		summary += "; the columns are " + indent(strings.Join(names, ", "))
	}
	cmd.PrintErrf("%s: %s\n", path, summary)
	return nil
}

func abandonLoads(cmd *cobra.Command, flags *clientFlags, name string, paths []string) error {
	if len(paths) > 0 {
		return errors.New("--abandon takes --as, and no file")
	}
	return flags.withSpace(cmd, func(ctx context.Context, space bulk.Space) error {
		found, err := loader.Abandon(ctx, space, name)
		if err != nil && found {
			return stoppedPartway(err, "some loads were given up; run it again for the rest")
		} else if err == nil && !found && name == "" {
			return errors.New("no load without a name was interrupted; --abandon takes --as for the others")
		} else if err == nil && !found {
			cmd.PrintErrf("no load of %q tuples was interrupted\n", name)
		}
		return err
	})
}
