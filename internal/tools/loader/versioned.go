package loader

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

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

func (v versionedTables) check(files []string) error {
	for _, path := range files {
		if named, _ := tabular.FormatOf(path); cmp.Or(v.format, named) != tabular.Parquet {
			continue
		}
		// An error comes up again when the file is opened.
		if !filepath.IsAbs(path) {
			working, _ := os.Getwd()
			path = within(working, path)
		}
		if target, err := filepath.EvalSymlinks(path); err == nil {
			if err := v.checkFolder(filepath.Dir(target)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v versionedTables) checkFolder(folder string) error {
	if v.checked[folder] {
		return nil
	}
	for _, name := range logFolders {
		if _, err := os.Stat(filepath.Join(folder, name)); err == nil {
			return errVersioned(folder, deltaOrHudi)
		}
	}
	entries, _ := os.ReadDir(filepath.Join(folder, "metadata")) // most folders have none
	if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return icebergMetadata.MatchString(entry.Name()) }) {
		return errVersioned(folder, "an Iceberg")
	}
	if parent := filepath.Dir(folder); parent != folder {
		if err := v.checkFolder(parent); err != nil {
			return err
		}
	}
	v.checked[folder] = true
	return nil
}
