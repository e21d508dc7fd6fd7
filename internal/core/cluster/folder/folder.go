// Package folder reads and writes what a data folder holds beside its log and its store, and keeps a user's files in it safe.
package folder

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/durable"
)

// What a data folder holds. All that belongs to one identity is under DataName.
const (
	lockName     = "LOCK"
	IdentityName = "identity"
	DataName     = "data"
	LogName      = "log"
	StoreName    = "store"
	catalogName  = "catalog"
	asidePrefix  = "set-aside-"
	// otherBranchPrefix names data that no other node may have, which is never deleted.
	otherBranchPrefix = "other-branch-"
	// RestoringName marks a folder whose restore has not ended.
	RestoringName = "restoring"
	// CopySuffix names the second copy of the identity and of the catalog.
	CopySuffix = ".copy"
	// newSuffix names a file until it is complete.
	newSuffix = ".new"
)

var errDamaged = errors.New("the file is damaged")

// Folder is a locked data folder. Its methods block.
type Folder struct {
	FS   vfs.FS
	Dir  string
	lock io.Closer
}

// Lock opens a data folder for this process alone, and makes it if there is none.
func Lock(disk vfs.FS, dir string) (*Folder, error) {
	f := &Folder{FS: disk, Dir: dir}
	if err := f.refuseForeignFiles(); err != nil {
		return nil, err
	}
	if err := durable.MakeDir(disk, dir); err != nil {
		return nil, err
	}
	var err error
	if f.lock, err = disk.Lock(f.Path(lockName)); err != nil {
		return nil, fmt.Errorf("cannot lock the data folder %s; is another process using it? %w", dir, err)
	}
	return f, nil
}

// Path names something in the folder.
func (f *Folder) Path(names ...string) string {
	return f.FS.PathJoin(append([]string{f.Dir}, names...)...)
}

// Write replaces a small file atomically and durably.
func (f *Folder) Write(path string, content []byte) error {
	return f.writeAs(wire.Version1, path, content)
}

// writeAs replaces a file atomically and durably. The first line is a checksum of
// the rest, and the second is the format.
func (f *Folder) writeAs(format uint32, path string, content []byte) error {
	body := append(fmt.Appendf(nil, "%d\n", format), content...)
	file, err := f.FS.Create(path+newSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(fmt.Appendf(nil, "%016x\n", xxhash.Sum64(body)), body...))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err = f.FS.Rename(path+newSuffix, path); err != nil {
		return err
	}
	return durable.SyncDir(f.FS, f.FS.PathDir(path))
}

// Read returns what Write was given. See Lost.
func (f *Folder) Read(path string) ([]byte, error) {
	file, err := f.FS.Open(path)
	if err != nil {
		return nil, err
	}
	all, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	sum, body, _ := bytes.Cut(all, []byte("\n"))
	if string(sum) != fmt.Sprintf("%016x", xxhash.Sum64(body)) {
		return nil, fmt.Errorf("%s: %w", path, errDamaged)
	}
	line, content, _ := bytes.Cut(body, []byte("\n"))
	if format, err := strconv.ParseUint(string(line), 10, 32); err != nil || format > wire.LatestVersion {
		return nil, UnknownFormat(path, uint32(format), wire.LatestVersion)
	}
	return content, nil
}

// writeTwice writes a file's copy first, so that the copy is never the older one.
func (f *Folder) writeTwice(format uint32, path string, content []byte) error {
	if err := f.writeAs(format, path+CopySuffix, content); err != nil {
		return err
	}
	return f.writeAs(format, path, content)
}

// readEither reads a file, or its copy if it is missing or damaged.
func (f *Folder) readEither(path string) ([]byte, error) {
	content, err := f.Read(path)
	if !Lost(err) {
		return content, err
	}
	content, copyErr := f.Read(path + CopySuffix)
	if Lost(copyErr) {
		return nil, err
	}
	return content, copyErr
}

// UnknownFormat is the refusal of a file that a later release wrote.
func UnknownFormat(path string, format, latest uint32) error {
	return fmt.Errorf("%s has format %d, and this build reads formats up to %d; use a newer one", path, format, latest)
}

// Lost reports whether err from read means that the file is missing or damaged.
func Lost(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) }

// ReadCatalog returns the node's copy of the catalog. See Lost.
func (f *Folder) ReadCatalog() (*catalog.State, error) {
	content, err := f.readEither(f.Path(DataName, catalogName))
	if err != nil {
		return nil, err
	}
	return catalog.Decode(content)
}

// WriteCatalog replaces that copy.
func (f *Folder) WriteCatalog(encoded []byte) error {
	return f.writeTwice(wire.Version1, f.Path(DataName, catalogName), encoded)
}

// HasData is true if in doubt.
func (f *Folder) HasData() bool {
	names, err := f.contents(DataName)
	return len(names) > 0 || err != nil
}

// MakeData makes the subfolder for the log, the store and the catalog.
func (f *Folder) MakeData() error { return durable.MakeDir(f.FS, f.Path(DataName)) }

// SetAside moves the data out of the way, and keeps it in case no other copy is left. A user's files stay where they are.
func (f *Folder) SetAside(to string) error {
	names, err := f.contents(DataName)
	if err != nil {
		return err
	}
	own := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(dataNames, baseName(name)) })
	if f.IsOnOwnDisk(DataName, LogName) {
		if err := f.setLogAside(f.FS.PathBase(to)); err != nil {
			return err
		}
		own = slices.DeleteFunc(own, func(name string) bool { return name == LogName })
	}
	switch {
	case len(own) == 0:
		return nil
	case len(own) == len(names) && !f.IsOnOwnDisk(DataName):
		return errors.Join(f.FS.Rename(f.Path(DataName), to), durable.SyncDir(f.FS, f.Dir))
	}
	return f.moveAll(own, f.Path(DataName), to)
}

// moveAll moves what has these names to another folder, which it makes.
func (f *Folder) moveAll(names []string, from, to string) error {
	if err := durable.MakeDir(f.FS, to); err != nil {
		return err
	}
	for _, name := range names {
		if err := f.FS.Rename(f.FS.PathJoin(from, name), f.FS.PathJoin(to, name)); err != nil {
			return err
		}
	}
	return errors.Join(durable.SyncDir(f.FS, to), durable.SyncDir(f.FS, from))
}

// AsidePath names a place for data that RemoveSetAside may delete.
func (f *Folder) AsidePath(tag uint64) string {
	return f.besideData(fmt.Sprintf("%s%016x", asidePrefix, tag))
}

// RemoveSetAside deletes all that is in an AsidePath.
func (f *Folder) RemoveSetAside() error {
	return f.eachSetAside(func(dir, name string) error { return f.FS.RemoveAll(f.FS.PathJoin(dir, name)) })
}

// Exists reports whether something is in the folder.
func (f *Folder) Exists(names ...string) (bool, error) {
	_, err := f.FS.Stat(f.Path(names...))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Has is like Exists, and false if in doubt.
func (f *Folder) Has(name string) bool {
	_, err := f.FS.Stat(f.Path(name))
	return err == nil
}

// RefuseUnfinishedRestore fails if a restore into the folder has not ended.
func (f *Folder) RefuseUnfinishedRestore() error {
	if f.Has(RestoringName) {
		return fmt.Errorf("the restore into %s was interrupted; run it again", f.Dir)
	}
	return nil
}

// RemoveNode deletes the identity and its data.
func (f *Folder) RemoveNode() error {
	return errors.Join(f.FS.RemoveAll(f.Path(IdentityName+CopySuffix)), f.FS.RemoveAll(f.Path(IdentityName)),
		f.FS.RemoveAll(f.Path(DataName)), durable.SyncDir(f.FS, f.Dir))
}

// Unlock releases the folder.
func (f *Folder) Unlock() error { return f.lock.Close() }

// OtherBranchPath names a place for data that no other node may have. Nothing there is ever deleted.
func (f *Folder) OtherBranchPath(tag uint64) string {
	return f.besideData(fmt.Sprintf("%s%016x", otherBranchPrefix, tag))
}

// KeepSetAside takes all that is in an AsidePath out of RemoveSetAside's reach.
func (f *Folder) KeepSetAside() error {
	return f.eachSetAside(func(dir, name string) error {
		kept := otherBranchPrefix + strings.TrimPrefix(name, asidePrefix)
		return errors.Join(f.FS.Rename(f.FS.PathJoin(dir, name), f.FS.PathJoin(dir, kept)), durable.SyncDir(f.FS, dir))
	})
}
