package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/sys/durable"
	"github.com/shardline/shardline/internal/sys/private"
)

// What Options.Dir holds besides the nodes' folders and logs.
const (
	addrsName = "addrs"
	placeName = "shardline-place.json"
)

var nodeFolderName, ownName = regexp.MustCompile(`^node\d+$`), regexp.MustCompile(`^(node\d+(\.log)?|` + addrsName + `|` + placeName + `|` + credentialsName + `)$`)

// PrepareDir makes o.Dir, and refuses one through which other users could steer the cluster.
func (o *Options) PrepareDir() error {
	if err := os.MkdirAll(o.Dir, 0o700); err != nil {
		return err
	}
	if slices.Contains(o.Args, "--trust-local-users") {
		return nil
	}
	return private.Require(o.Dir, ownName.MatchString)
}

// place is where a cluster's folder was when it last ran. A rename keeps the inode, and a copy does not.
type place struct {
	Path  string `json:"path"`
	Inode uint64 `json:"inode"`
}

func placeOf(dir string) (here place, err error) {
	if here.Path, err = filepath.Abs(dir); err != nil {
		return here, err
	}
	info, err := os.Stat(dir)
	if err != nil {
		return here, err
	}
	here.Inode = info.Sys().(*syscall.Stat_t).Ino
	return here, nil
}

// isCopyOf is also true for a copy that happens to have the same inode on another file system.
func (p place) isCopyOf(original place) bool {
	_, err := os.Stat(original.Path)
	return p.Inode != original.Inode || err == nil && !p.isAt(original.Path)
}

// separateCopy turns a copy of a cluster's folder into a cluster of its own. Its nodes know the
// original's addresses, and would otherwise mix their history into the original's.
func (o *Options) separateCopy(addrs []string) error {
	here, err := placeOf(o.Dir)
	if err != nil {
		return err
	}
	path, last := filepath.Join(o.Dir, placeName), here
	text, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist): // Releases before 0.3 left no sign by which to tell a copy.
		if err := o.suspectCopy(addrs); err != nil {
			return err
		}
	case err != nil:
		return err
	case json.Unmarshal(text, &last) != nil:
		return fmt.Errorf("%s is damaged; remove it, unless this folder is a copy of a cluster that is still in use", path)
	case last == here:
		return nil
	case here.isCopyOf(last):
		if err := o.separate(here, last); err != nil {
			return err
		}
	}
	text, _ = json.Marshal(here) // A string and a number always encode.
	if err := renameio.WriteFile(path, text, 0o600, renameio.WithTempDir(o.Dir)); err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, o.Dir)
}

// separate lets nodes that need others stay in their cluster only if their folder has moved.
func (o *Options) separate(here, original place) error {
	err := o.markNodes(folder.Separate)
	if !errors.Is(err, folder.ErrInseparable) {
		return err
	}
	if _, gone := os.Stat(filepath.Join(original.Path, placeName)); gone != nil || here.isAt(original.Path) {
		return nil //nolint:nilerr // There is no original to harm.
	}
	return fmt.Errorf("%s is a copy of %s, and would take its place, since %w. For a trial, use `shardline backup` "+
		"and `shardline restore`; for a move, remove or rename the original first", o.Dir, original.Path, err)
}

// suspectCopy deals with a folder that may be a copy or the original. addrs are where its nodes are to start.
func (o *Options) suspectCopy(addrs []string) error {
	err := o.markNodes(func(disk vfs.FS, dirs []string, nonce uint64) error {
		return folder.SuspectCopies(disk, dirs, nonce, o.changedAddrs(addrs))
	})
	if errors.Is(err, folder.ErrInseparable) {
		return fmt.Errorf("%s was last run by an earlier release, and if it is a copy it would take its original's place, since %w. "+
			"For a trial, use `shardline backup` and `shardline restore`; if this is the original, start it once with its former --port", o.Dir, err)
	}
	return err
}

func (p place) isAt(path string) bool {
	here, err := os.Stat(p.Path)
	there, thereErr := os.Stat(path)
	return err == nil && thereErr == nil && os.SameFile(here, there)
}

// markNodes calls mark with the nodes' folders and a random number other than zero.
func (o *Options) markNodes(mark func(disk vfs.FS, dirs []string, random uint64) error) error {
	entries, err := os.ReadDir(o.Dir)
	if err != nil {
		return err
	}
	var dirs []string
	for _, entry := range entries {
		if nodeFolderName.MatchString(entry.Name()) {
			dirs = append(dirs, filepath.Join(o.Dir, entry.Name()))
		}
	}
	return mark(vfs.Default, dirs, max(rand.Uint64(), 1))
}
