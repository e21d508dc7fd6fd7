package folder

import (
	"errors"

	"github.com/shardline/shardline/internal/sys/durable"
)

// A log whose files were moved to a disk that is not mounted yet looks exactly like one that is lost. The node
// then sets the rest of its data aside, so that step can be undone for as long as it keeps that data.

// TakeBack returns all but the log from aside to the data folder, and moves what is in its way to spoiled.
func (f *Folder) TakeBack(aside, spoiled string) error {
	names, err := f.contentsAt(aside)
	if err = errors.Join(err, durable.MakeDir(f.FS, spoiled)); err != nil {
		return err
	}
	for _, name := range names {
		if name == LogName {
			continue
		}
		if err := f.FS.Rename(f.Path(DataName, name), f.FS.PathJoin(spoiled, name)); err != nil && !Lost(err) {
			return err
		}
		if err := f.FS.Rename(f.FS.PathJoin(aside, name), f.Path(DataName, name)); err != nil {
			return err
		}
	}
	return errors.Join(durable.SyncDir(f.FS, f.Path(DataName)), durable.SyncDir(f.FS, aside))
}
