package disk

import (
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Calls names every kind of disk call that can be made to fail.
var Calls = map[string][]errorfs.OpKind{
	"open":   {errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpLock},
	"create": {errorfs.OpCreate, errorfs.OpMkdirAll, errorfs.OpLink},
	"read":   {errorfs.OpFileRead, errorfs.OpFileReadAt},
	"write":  {errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate},
	"sync":   {errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo},
	"rename": {errorfs.OpRename, errorfs.OpReuseForWrite},
	"remove": {errorfs.OpRemove, errorfs.OpRemoveAll},
	"stat":   {errorfs.OpStat, errorfs.OpFileStat, errorfs.OpList, errorfs.OpGetDiskUsage},
}

// Failures picks the calls that end with EIO and have no effect.
type Failures struct {
	// Call is a key of Calls. Folders are synced like files.
	Call string
	// Path is a part of the file's path, or empty for any file.
	Path   string
	Chance float64
}

// WithFailures returns f with the Failures of its Condition.
func (f *FS) WithFailures() vfs.FS {
	return errorfs.Wrap(f, errorfs.InjectorFunc(func(op errorfs.Op) error {
		failing := f.condition.Load().Failures
		if slices.Contains(Calls[failing.Call], op.Kind) && strings.Contains(op.Path, failing.Path) && rand.Float64() < failing.Chance {
			return &fs.PathError{Op: failing.Call, Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
}
