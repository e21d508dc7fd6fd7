package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/shardline/shardline/internal/tools/storage"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// listing finds the files that folders and patterns stand for.
type listing struct {
	// anyName is set if the user has given the format, so that a file's name need not show it.
	anyName bool
	files   []string
	// leftOut are the other files of the folders, apart from hidden ones.
	leftOut []string
}

var errNoFile = errors.New("no file")

// list replaces each folder or pattern among paths with its files, in the order of their names.
func (l *load) list(ctx context.Context, paths []string) (files []string, err error) {
	tables := versionedTables{format: l.Format, checked: map[string]bool{}}
	for _, path := range paths {
		found := listing{anyName: l.Format != ""}
		switch info, statErr := storage.Stat(ctx, path); {
		case path != "-" && statErr == nil && info.IsDir():
			if err = found.addFolder(ctx, path); err == nil {
				err = cmp.Or(tables.check(ctx, found.files), found.checkOneFormat(path))
			}
		case errors.Is(statErr, fs.ErrNotExist) && strings.ContainsAny(path, "*?[{"):
			err = found.addMatches(ctx, path)
		case storage.InBucket(path) && statErr != nil && !errors.Is(statErr, fs.ErrNotExist):
			err = statErr
		default:
			found.files = []string{path}
		}
		if err != nil {
			return nil, err
		}
		if len(found.leftOut) > 0 && l.Warn != nil {
			l.Warn(fmt.Sprintf("left out %s, going by the name; a pattern such as '%s' takes any file", andMore(found.leftOut), within(path, "*")))
		}
		files = append(files, found.files...)
	}
	return files, tables.check(ctx, files)
}

func andMore(names []string) string {
	if len(names) == 1 {
		return names[0]
	}
	return fmt.Sprintf("%s and %d more", names[0], len(names)-1)
}

// within is filepath.Join, but keeps a "..", which leads elsewhere after a link.
func within(folder, name string) string { return strings.TrimSuffix(folder, "/") + "/" + name }

// attemptsFolder is where Spark keeps the files of tasks that have not succeeded.
const attemptsFolder = "_temporary"

// kindOf returns the type of a folder's entry, or of what it is a link to.
func kindOf(ctx context.Context, path string, entry fs.DirEntry) (fs.FileMode, error) {
	if entry.Type()&fs.ModeSymlink == 0 {
		return entry.Type(), nil
	}
	info, err := storage.Stat(ctx, path)
	if err != nil {
		return 0, err
	}
	return info.Mode(), nil
}

func (l *listing) addMatches(ctx context.Context, pattern string) error {
	base, rest := doublestar.SplitPattern(storage.Join(pattern))
	matches := map[string]fs.DirEntry{}
	err := doublestar.GlobWalk(linkCheckingFS{storage.FS(ctx, base), base}, rest, func(match string, entry fs.DirEntry) error {
		matches[storage.Join(base, match)] = entry
		return nil
	}, doublestar.WithFailOnIOErrors(), doublestar.WithNoHidden())
	if err != nil {
		return fmt.Errorf("%s: %w", pattern, err)
	}
	for _, match := range slices.Sorted(maps.Keys(matches)) {
		if strings.Contains("/"+match+"/", "/"+attemptsFolder+"/") && !strings.Contains(pattern, attemptsFolder) {
			continue
		}
		if kind, err := kindOf(ctx, match, matches[match]); err != nil || !kind.IsDir() { // an error comes up again when the file is opened
			l.files = append(l.files, match)
		} else if err := l.addFolder(ctx, match); err != nil {
			return err
		}
	}
	slices.Sort(l.files)
	if l.files = slices.Compact(l.files); len(l.files) == 0 {
		return fmt.Errorf("%w matches %s", errNoFile, pattern)
	}
	l.leftOut = slices.DeleteFunc(l.leftOut, func(path string) bool {
		_, matched := slices.BinarySearch(l.files, path)
		return matched
	})
	return nil
}

var logEndings = []string{".log", ".out", ".err", ".txt"}

// linkCheckingFS fails a search at a broken link, which may be a folder that is not mounted, unless it is named like a log.
type linkCheckingFS struct {
	fs.ReadDirFS
	base string
}

func (f linkCheckingFS) Stat(name string) (fs.FileInfo, error) {
	info, err := fs.Stat(f.ReadDirFS, name)
	if !errors.Is(err, fs.ErrNotExist) || name == "." || storage.InBucket(f.base) {
		return info, err
	}
	if _, linkErr := os.Lstat(filepath.Join(f.base, name)); linkErr == nil && !slices.Contains(logEndings, filepath.Ext(name)) {
		return nil, fmt.Errorf("%s is a link to nothing; mount its target, or remove it", filepath.Join(f.base, name))
	}
	_, above := f.Stat(filepath.Dir(name))
	return nil, cmp.Or(above, err)
}

// addFolder passes over what Spark and others keep beside a table, such as _SUCCESS and _temporary.
func (l *listing) addFolder(ctx context.Context, folder string) error {
	entries, err := storage.ReadDir(ctx, folder)
	for _, entry := range entries {
		name, path := entry.Name(), within(folder, entry.Name())
		format, _ := tabular.FormatOf(name)
		isAside := name[0] == '_' && !isPartition(name)
		if slices.Contains(logFolders, name) {
			return errVersioned(folder, deltaOrHudi)
		}
		if name[0] == '.' || isAside && format == "" {
			continue
		}
		kind, err := kindOf(ctx, path, entry)
		switch {
		case err != nil:
		case kind.IsDir():
			err = l.addFolder(ctx, path)
		case !isAside && kind.IsRegular() && (format != "" || l.anyName):
			l.files = append(l.files, path)
		default:
			l.leftOut = append(l.leftOut, path)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// checkOneFormat refuses a folder with several, since that is mostly a table beside its copy or its description.
func (l *listing) checkOneFormat(folder string) error {
	if len(l.files) == 0 {
		return fmt.Errorf("%s is a folder with %w whose name shows a table's format; give --format, or name the files", folder, errNoFile)
	}
	first, _ := tabular.FormatOf(l.files[0])
	for _, path := range l.files {
		if format, _ := tabular.FormatOf(path); format != first {
			return fmt.Errorf("%s is a folder with files of several formats, such as %s and %s; pick some, as in '%s'",
				folder, l.files[0], path, within(folder, "**/*"+filepath.Ext(path)))
		}
	}
	return nil
}
