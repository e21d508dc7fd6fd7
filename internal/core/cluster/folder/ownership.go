package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/wal"
)

// A data folder may also hold its user's files, and a name does not show who made a file. So a
// node replaces, moves or deletes what has one of its names only in a folder where a checksum
// proves that a node has been. In any other folder, such a name makes it refuse to start.

const lostAndFound = "lost+found"

var (
	asideName = regexp.MustCompile("^" + asidePrefix + "[0-9a-f]{16}$")
	// dataNames are all that a node puts in DataName. Each may also have CopySuffix and newSuffix.
	dataNames = []string{LogName, StoreName, catalogName, headersName, SalvageName}
)

// OwnsName reports whether a node uses this name in its data folder.
func OwnsName(name string) bool {
	return asideName.MatchString(name) || slices.Contains([]string{lockName, IdentityName, DataName, RestoringName}, baseName(name))
}

func baseName(name string) string {
	return strings.TrimSuffix(strings.TrimSuffix(name, newSuffix), CopySuffix)
}

// HoldsNode reports whether a node or a restore has written to dir. It changes nothing.
func HoldsNode(disk vfs.FS, dir string) (bool, error) {
	f := &Folder{FS: disk, Dir: dir}
	var failure error
	for _, path := range []string{f.Path(IdentityName), f.Path(DataName, catalogName), f.Path(DataName, headersName), f.Path(RestoringName)} {
		_, err := f.readEither(path)
		if err == nil {
			return true, nil
		} else if !Lost(err) && failure == nil {
			failure = err
		}
	}
	return failure == nil && wal.Owner(disk, f.Path(DataName, LogName)) != 0, failure
}

// refuseForeignFiles fails if the folder holds no node, and a new one would overwrite something.
func (f *Folder) refuseForeignFiles() error {
	if held, err := HoldsNode(f.FS, f.Dir); held || err != nil {
		return err
	}
	names, err := f.contents()
	if err != nil {
		return err
	}
	for _, name := range names {
		if !OwnsName(name) {
			continue
		}
		if spare, err := f.isSpare(name); err != nil {
			return err
		} else if !spare {
			return ForeignFile(f.Path(name))
		}
	}
	return nil
}

// ForeignFile is the refusal of a folder in which a new node would need path for itself.
func ForeignFile(path string) error {
	return fmt.Errorf("%s is in the way of a new node, and nothing shows that a node made it, so it was left as it is; give --data an empty folder", path)
}

// isSpare reports whether a new node can use a name without harm: it holds nothing, or is
// what an interrupted first write leaves.
func (f *Folder) isSpare(name string) (bool, error) {
	switch name {
	case IdentityName + CopySuffix + newSuffix, RestoringName + newSuffix:
		return true, nil
	case lockName:
		info, err := f.FS.Stat(f.Path(name))
		return err == nil && info.Size() == 0, err
	case DataName:
		if _, err := f.FS.Stat(f.Path(name)); err != nil {
			return false, err
		}
		names, err := f.contents(name)
		return len(names) == 0, err
	}
	return false, nil
}

// contents lists a subfolder in order, without what file systems put there by themselves.
func (f *Folder) contents(names ...string) ([]string, error) { return f.contentsAt(f.Path(names...)) }

func (f *Folder) contentsAt(path string) ([]string, error) {
	found, err := f.FS.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(found)
	return slices.DeleteFunc(found, func(name string) bool {
		return name == lostAndFound || name == ".DS_Store" || strings.HasPrefix(name, ".nfs")
	}), err
}

// RequireOnlyOwnData keeps a user's files from being deleted with the node's. need says why those must go.
func (f *Folder) RequireOnlyOwnData(need string) error {
	names, err := f.contents(DataName)
	for _, name := range names {
		if !slices.Contains(dataNames, baseName(name)) {
			return fmt.Errorf("%s, but did not make %s; move that elsewhere, and try again", need, f.Path(DataName, name))
		}
	}
	return err
}

// RefuseMissingDisk fails if a member's subfolder looks like a disk that is not mounted: a link
// that leads nowhere, or an empty folder. Damage looks different, and the node may not repair this.
// same names the subfolders that are the very ones that were in use, so that their files are lost and not out of sight.
func (f *Folder) RefuseMissingDisk(same map[string]bool) error {
	for _, path := range [][]string{{DataName}, {DataName, LogName}, {DataName, StoreName}} {
		parent, name := path[:len(path)-1], path[len(path)-1]
		listed, err := f.contents(parent...)
		if err != nil {
			return err
		} else if !slices.Contains(listed, name) {
			continue
		}
		found, err := f.Exists(path...)
		if found && name != StoreName && !same[name] { // An empty store costs no identity, and a crash can leave one.
			listed, err = f.contents(path...)
			found = len(listed) > 0
		}
		if err != nil {
			return err
		} else if !found {
			return fmt.Errorf("%s is empty or leads nowhere, so nothing was changed; mount its disk, or remove it if its data is lost for good", f.Path(path...))
		}
	}
	return nil
}

// HasJoined reports whether dir may hold a node that is or was in a cluster.
func HasJoined(disk vfs.FS, dir string) bool {
	f := &Folder{FS: disk, Dir: dir}
	me, err := f.ReadIdentity()
	return me.Cluster != 0 || err != nil && f.HasData()
}
