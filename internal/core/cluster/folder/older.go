package folder

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/wal"
	"github.com/shardline/shardline/internal/sys/durable"
)

// An older copy is a whole data folder, with what this one held before it caught up. It
// is begun by the process that finds the need, and filled by the next, while no file is in use.

const (
	olderPrefix = "older-disk-"
	// mostOlderCopies leaves the first one there if an operator tries the same disks twice more.
	mostOlderCopies = 3
)

var olderName = regexp.MustCompile("^" + olderPrefix + `([0-9a-f]{16})(\` + newSuffix + ")?$")

// OlderCopies returns their paths, oldest first, whether or not they are whole.
func (f *Folder) OlderCopies() (paths []string, err error) {
	for _, parent := range []string{f.Dir, f.Path(DataName)} {
		names, listErr := f.contentsAt(parent)
		err = errors.Join(err, listErr)
		for _, name := range names {
			if olderName.MatchString(name) {
				paths = append(paths, f.FS.PathJoin(parent, name))
			}
		}
	}
	slices.SortFunc(paths, func(a, b string) int { return strings.Compare(f.FS.PathBase(a), f.FS.PathBase(b)) })
	return paths, err
}

// BeginOlderCopy starts one with this catalog.
func (f *Folder) BeginOlderCopy(catalog []byte) error {
	paths, err := f.OlderCopies()
	if err != nil {
		return err
	}
	var last uint64
	for _, path := range paths {
		last, _ = strconv.ParseUint(olderName.FindStringSubmatch(f.FS.PathBase(path))[1], 16, 64) // The pattern allows only numbers.
	}
	draft := &Folder{FS: f.FS, Dir: f.besideData(fmt.Sprintf("%s%016x%s", olderPrefix, last+1, newSuffix))}
	if err = errors.Join(durable.MakeDir(f.FS, draft.Dir), draft.MakeData()); err == nil {
		err = draft.WriteCatalog(catalog)
	}
	if err != nil {
		return errors.Join(err, f.FS.RemoveAll(draft.Dir))
	}
	return nil
}

// FinishOlderCopy fills one that was begun, and returns its path. That is empty if there was none. A failure deletes it.
func (f *Folder) FinishOlderCopy(me Identity) (path string, err error) {
	paths, err := f.OlderCopies()
	if len(paths) == 0 || !strings.HasSuffix(paths[len(paths)-1], newSuffix) {
		return "", err
	}
	draft := &Folder{FS: f.FS, Dir: paths[len(paths)-1]}
	path = strings.TrimSuffix(draft.Dir, newSuffix)
	if err = f.copyTo(draft, me); err == nil {
		err = f.FS.Rename(draft.Dir, path)
	}
	spare := paths[:max(len(paths)-mostOlderCopies, 0)]
	if err != nil {
		spare = []string{draft.Dir}
	}
	return path, errors.Join(err, f.RemoveOlderCopies(spare), durable.SyncDir(f.FS, f.FS.PathDir(path)))
}

// RemoveOlderCopies deletes some of OlderCopies.
func (f *Folder) RemoveOlderCopies(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, f.FS.RemoveAll(path))
	}
	return err
}

// copyTo links the tables, which never change. It copies the log, whose files are used again.
func (f *Folder) copyTo(draft *Folder, me Identity) error {
	for _, sub := range []string{StoreName, LogName} {
		dir := draft.Path(DataName, sub)
		names, err := f.contents(DataName, sub)
		if err = errors.Join(err, f.FS.RemoveAll(dir), durable.MakeDir(f.FS, dir)); err != nil {
			return err
		}
		for _, name := range names {
			switch from, to := f.Path(DataName, sub, name), f.FS.PathJoin(dir, name); {
			case strings.HasSuffix(name, ".sst"):
				err = durable.LinkOrCopy(f.FS, from, to)
			case wal.IsSegment(name), strings.HasPrefix(name, "MANIFEST-"), strings.HasPrefix(name, "marker."), name == DamageName:
				err = vfs.Copy(f.FS, from, to)
			}
			if err != nil {
				return err
			}
		}
		if err := durable.SyncDir(f.FS, dir); err != nil {
			return err
		}
	}
	return draft.WriteIdentity(me)
}
