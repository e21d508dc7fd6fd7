package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/shardline/shardline/internal/tools/storage"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// versionedTables finds the Parquet files that lie in a table whose log says which of their rows count.
type versionedTables struct {
	format tabular.Format // the user's
	// checked holds the folders that are in no such table.
	checked map[string]bool
}

const deltaOrHudi = "a Delta or Hudi"

var (
	logFolders      = []string{"_delta_log", ".hoodie"}
	icebergMetadata = regexp.MustCompile(`^(v\d+|\d+-[0-9a-f-]{36})(\.gz)?\.metadata\.json(\.gz)?$`)
)

func errVersioned(folder, kind string) error {
	return fmt.Errorf("%s is %s table, whose files also hold its deleted rows; save its present rows as plain Parquet", folder, kind)
}

func (v versionedTables) check(ctx context.Context, files []string) error {
	for _, path := range files {
		if named, _ := tabular.FormatOf(path); cmp.Or(v.format, named) != tabular.Parquet {
			continue
		}
		if target, err := resolve(path); err == nil { // An error comes up again when the file is opened.
			if err := v.checkFolder(ctx, storage.Dir(target)); err != nil {
				return err
			}
		}
	}
	return nil
}

// resolve returns a file's whole path, with no link in it.
func resolve(path string) (string, error) {
	if storage.InBucket(path) {
		return path, nil
	}
	if !filepath.IsAbs(path) {
		working, _ := os.Getwd()
		path = within(working, path)
	}
	return filepath.EvalSymlinks(path)
}

// checkFolder passes over what the user may not look at, which the folders above a table often are.
func (v versionedTables) checkFolder(ctx context.Context, folder string) error {
	if v.checked[folder] {
		return nil
	}
	for _, name := range logFolders {
		if _, err := storage.Stat(ctx, storage.Join(folder, name)); err == nil {
			return errVersioned(folder, deltaOrHudi)
		} else if errors.Is(err, storage.ErrUnavailable) {
			return err
		}
	}
	entries, err := storage.ReadDir(ctx, storage.Join(folder, "metadata")) // most folders have none
	if errors.Is(err, storage.ErrUnavailable) {
		return err
	}
	if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return icebergMetadata.MatchString(entry.Name()) }) {
		return errVersioned(folder, "an Iceberg")
	}
	if parent := storage.Dir(folder); parent != folder {
		if err := v.checkFolder(ctx, parent); err != nil {
			return err
		}
	}
	v.checked[folder] = true
	return nil
}
