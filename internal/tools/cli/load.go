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
		Short: "Write each row of a CSV, TSV, JSON Lines or SMILES file as a tuple",
		Long: `Write each row of a file as a tuple, and print the pattern that matches them. A file may be gzipped.
With no file, or "-", read standard input.

The whole file is checked before any row is written. Running a load again adds no duplicate: it
completes an interrupted load, and adds only the new rows of a file that has grown.`,
		Example: `  shardline load jobs.csv --as job
  shardline load library.smi.gz --as job --number
  ./make-jobs | shardline load --as job --types string,float`,
	}
	flags, set := addClientFlags(cmd), cmd.Flags()
	var o loader.Options
	set.StringVar(&o.As, "as", "", "the `name` that becomes each tuple's first field (default: the file's first column)")
	set.BoolVar(&o.Number, "number", false, "put each row's number, from 0, after the name")
	set.BoolVar(&o.Again, "again", false, "load the file anew, even if it was loaded before")
	set.StringSliceVar(&o.Columns, "columns", nil, "keep these columns, by name or by number from 1")
	set.StringSlice("types", nil, "the type of each column: int, float, string, bytes, bool or any (inferred)")
	set.StringVar((*string)(&o.Format), "format", "", "csv, tsv, jsonl or smi (default: by the file's name and content)")
	set.StringVar(&o.Encoding, "encoding", "", "the text's encoding, such as windows-1252 (default UTF-8)")
	set.String("delimiter", "", `the character between cells, or "tab" (default: comma, semicolon or tab)`)
	set.String("decimal", "", "the decimal mark, . or ,")
	set.Bool("header", false, "the first row names the columns")
	set.Bool("no-header", false, "the first row is data")
	set.IntVar(&o.Skip, "skip", 0, "ignore this many lines at the top")
	abandon := set.Bool("abandon", false, "load nothing, and stop wait from waiting for interrupted loads of the name in --as")
	dryRun := set.Bool("dry-run", false, "check the file and print its tuples, without a cluster")
	cmd.MarkFlagsMutuallyExclusive("header", "no-header")
	cmd.MarkFlagsMutuallyExclusive("abandon", "dry-run")
	cmd.RunE = func(_ *cobra.Command, paths []string) error {
		if *abandon {
			return abandonLoads(cmd, flags, o.As, paths)
		}
		if err := readLayoutFlags(cmd, &o.Options); err != nil {
			return err
		}
		if len(paths) == 0 && isTerminal(os.Stdin) {
			return errors.New("name a file to load, or pipe one in")
		} else if len(paths) == 0 {
			paths = []string{"-"}
		}
		if len(paths) > 1 && (o.As == "" || o.Number) {
			return errors.New("several files need --as, and cannot have --number")
		}
		for _, path := range paths {
			if _, err := os.Stat(path); err != nil && path != "-" {
				return err
			}
		}
		if *dryRun {
			return previewFiles(cmd, flags, paths, o)
		}
		o.Progress = func(stage string, bytes int64) io.WriteCloser {
			return newProgressBar(cmd, stage, bytes, progressbar.OptionShowBytes(true))
		}
		return flags.withSpace(cmd, func(ctx context.Context, space bulk.Space) error {
			if len(paths) == 1 {
				return loadFiles(ctx, cmd, flags, space, paths, o)
			}
			return loader.Together(ctx, space, o.As, paths, func() error { return loadFiles(ctx, cmd, flags, space, paths, o) })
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
	err := eachSource(paths, func(path string, source *loader.Source) error {
		result, err := loader.Load(ctx, space, source, o)
		if err != nil {
			return err
		}
		return reportLoad(cmd, flags, path, result)
	})
	if _, unfinished := errors.AsType[loader.Unfinished](err); unfinished || err != nil && len(paths) > 1 {
		return stoppedPartway(err, "the load is unfinished; running it again completes it and adds no duplicate")
	}
	return err
}

func previewFiles(cmd *cobra.Command, flags *clientFlags, paths []string, o loader.Options) error {
	out := bufio.NewWriter(cmd.OutOrStdout())
	return eachSource(paths, func(path string, source *loader.Source) error {
		result, err := loader.Preview(cmd.Context(), source, o, func(encoded []byte) error {
			_, err := out.Write(append(flags.appendTuple(out.AvailableBuffer(), encoded), '\n'))
			return err
		})
		printNotes(cmd, path, result)
		return cmp.Or(err, out.Flush())
	})
}

// eachSource opens each file in turn, and names it in any error.
func eachSource(paths []string, visit func(path string, source *loader.Source) error) error {
	for _, path := range paths {
		source, err := loader.OpenSource(path)
		if err != nil {
			return err
		}
		if path == "-" {
			path = "stdin"
		}
		err = visit(path, source)
		if source.Close(); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func printNotes(cmd *cobra.Command, path string, r loader.Result) {
	for _, note := range r.Notes {
		cmd.PrintErrf("%s: %s\n", path, note)
	}
}

func reportLoad(cmd *cobra.Command, flags *clientFlags, path string, r loader.Result) error {
	var names []string
	for _, column := range r.Columns {
		names = append(names, column.Name)
	}
	if flags.json {
		return printJSON(cmd, map[string]any{
			"file": path, "pattern": jsonTuple(r.Pattern), "columns": names, "rows": r.Rows,
			"already_loaded": r.Earlier, "resumed": r.Resumed, "notes": append([]string{}, r.Notes...),
		})
	}
	printNotes(cmd, path, r)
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
	return flags.report(cmd, nil, "%s", notation.Text(r.Pattern))
}

func abandonLoads(cmd *cobra.Command, flags *clientFlags, name string, paths []string) error {
	if name == "" || len(paths) > 0 {
		return errors.New("--abandon takes --as, and no file")
	}
	return flags.withSpace(cmd, func(ctx context.Context, space bulk.Space) error {
		found, err := loader.Abandon(ctx, space, name)
		if err == nil && !found {
			cmd.PrintErrf("no load of %q tuples is unfinished\n", name)
		}
		return err
	})
}
