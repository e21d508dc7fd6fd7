package folder

import "github.com/cockroachdb/pebble/v2/vfs"

// expectingName is an empty file that is there while the node expects announced results.
// It is not synced, since announcements run out sooner than a machine starts.
const expectingName = ".expecting-results"

// IsExpecting reports whether the folder has that mark.
func (f *Folder) IsExpecting() bool { return f.Has(expectingName) }

// MarkExpecting sets or removes it.
func (f *Folder) MarkExpecting(isExpecting bool) error {
	if !isExpecting {
		return f.FS.Remove(f.Path(expectingName))
	}
	file, err := f.FS.Create(f.Path(expectingName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}
