package folder

import (
	"errors"
	"slices"
	"syscall"

	"github.com/shardline/shardline/internal/core/consensus"
)

// IsOnOwnDisk reports whether a subfolder is a mount point or a link to another file system, so that nothing can be renamed out of it.
func (f *Folder) IsOnOwnDisk(names ...string) bool {
	inner, outer := f.Path(names...), f.Path(names[:len(names)-1]...)
	innerInfo, innerErr := f.FS.Stat(inner)
	outerInfo, outerErr := f.FS.Stat(outer)
	if innerErr != nil || outerErr != nil {
		return false
	}
	// Two mounts of one device differ only in this. Linux refuses before it looks for the file.
	const absent = "no-such-file" + newSuffix + newSuffix
	return innerInfo.DeviceID() != outerInfo.DeviceID() || errors.Is(f.FS.Rename(f.FS.PathJoin(inner, absent), f.FS.PathJoin(outer, absent)), syscall.EXDEV)
}

// besideData names a place to which data can be renamed.
func (f *Folder) besideData(name string) string {
	if f.IsOnOwnDisk(DataName) {
		return f.Path(DataName, name)
	}
	return f.Path(name)
}

// setLogAside moves the log's files to a subfolder of the log's, so that they stay on its disk.
func (f *Folder) setLogAside(subfolder string) error {
	names, err := f.contents(DataName, LogName)
	own := slices.DeleteFunc(names, func(name string) bool { return !consensus.OwnsName(name) })
	if err != nil || len(own) == 0 {
		return err
	}
	return f.moveAll(own, f.Path(DataName, LogName), f.Path(DataName, LogName, subfolder))
}

// eachSetAside visits every AsidePath that exists.
func (f *Folder) eachSetAside(visit func(dir, name string) error) (err error) {
	for _, parent := range [][]string{nil, {DataName}, {DataName, LogName}} {
		names, listErr := f.contents(parent...)
		err = errors.Join(err, listErr)
		for _, name := range names {
			if asideName.MatchString(name) {
				err = errors.Join(err, visit(f.Path(parent...), name))
			}
		}
	}
	return err
}
