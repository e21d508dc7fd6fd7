package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func newWatchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch PATTERN",
		Short: "Print each match once, as it arrives, without removing it",
		Long:  "Print the waiting matches, and then each new one as it arrives, without removing any. It runs until it is stopped, or until --max or --timeout.",
		Example: `  shardline watch '("result", ?int, ?float<-11)'
  shardline watch '("result", ?int, ?float)' --json --cursor-file seen >> results.jsonl`,
	}
	set := cmd.Flags()
	most := set.Uint64P("max", "n", 0, "stop after this many")
	since := set.String("since", "", "go on after this `cursor`")
	file := set.String("cursor-file", "", "go on after the cursor in this `file`, if it exists, and keep it up to date")
	strictTypes := set.Bool("strict-types", false, "leave out tuples that differ from the pattern by int against float")
	cmd.MarkFlagsMutuallyExclusive("since", "cursor-file")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) (err error) {
		if *file != "" {
			if *since, err = openCursorFile(*file); err != nil {
				return err
			}
		}
		request := wire.Request{Op: wire.OpWatch, Pattern: pattern.Encoded}
		if !*strictTypes {
			request.Numbers = pattern.NumberWildcards()
		}
		if request.Cursor, err = wire.ParseWatchCursor(*since); err != nil {
			return err
		}
		stopExplaining := flags.explainLater(cmd, pattern)
		defer stopExplaining()
		return flags.withCaller(cmd, flags.waiting, func(ctx context.Context, call caller) error {
			for printed := uint64(0); *most == 0 || printed < *most; {
				if *most > 0 {
					request.Max = uint32(min(*most-printed, limits.BatchTuples))
				}
				page, err := call(ctx, request)
				switch {
				case err != nil && cmd.Context().Err() != nil: // A signal is how a watch ends.
					return nil
				case err != nil:
					return err
				case page.Count > 0:
					stopExplaining()
				}
				if err := flags.printTuples(cmd, page.Tuples); err != nil {
					return err
				}
				if err := saveCursor(*file, page.WatchCursor(0)); err != nil {
					return err
				}
				printed, request.Cursor = printed+page.Count, page.Cursor
			}
			return nil
		})
	})
}

// openCursorFile also writes the file, so that nothing is printed whose cursor could not be kept.
func openCursorFile(path string) (cursor string, err error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if cursor = strings.TrimSpace(string(text)); cursor != "" {
		return cursor, nil
	}
	return "", saveCursor(path, "")
}

func saveCursor(path, cursor string) error {
	if path == "" {
		return nil
	}
	return renameio.WriteFile(path, []byte(cursor), 0o644, renameio.WithTempDir(filepath.Dir(path)))
}
