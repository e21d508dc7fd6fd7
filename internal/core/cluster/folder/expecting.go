package folder

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// expectingName is a file that says which announced results the node may be expecting.
// It is not synced, since announcements run out sooner than a machine starts.
const expectingName = ".expecting-results"

// Expecting returns as much of that mark as can be read. It is nil only if there is none.
func (f *Folder) Expecting() []byte {
	file, err := f.FS.Open(f.Path(expectingName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return []byte{}
	}
	content, _ := io.ReadAll(file)
	_ = file.Close()
	return content
}

// MarkExpecting replaces it atomically, or removes it if content is nil.
func (f *Folder) MarkExpecting(content []byte) error {
	path := f.Path(expectingName)
	if content == nil {
		return f.FS.Remove(path)
	}
	file, err := f.FS.Create(path+newSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return f.FS.Rename(path+newSuffix, path)
}
