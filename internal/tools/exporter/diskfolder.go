package exporter

// In a folder of this machine, each part is a drain to a file with a hidden name. Its last step is a rename that makes the part visible.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/tabular"
)

const (
	// hiddenPart does not end as a Parquet file does, since some readers' *.parquet matches hidden files.
	hiddenPart = ".next"
	// columnsFile is locked by the folder's drain, and has the names and types of its parts' columns.
	columnsFile = ".columns"
)

// diskFolder is a partFolder of this machine.
type diskFolder struct {
	Folder
	lock *drainFile
}

func (f *diskFolder) close() { _ = f.lock.file.Close() } // lockFolder has synced it.

func (f *diskFolder) isUnfinished() bool {
	return exists(f.Path+hiddenPart) || exists(f.Path+hiddenPart+stateSuffix) || exists(f.Path+hiddenPart+spoolSuffix)
}

func (f *diskFolder) writePart(_ context.Context, e Export, complete func(*drain) error) (rows uint64, err error) {
	if f.lock.isReplaced() || !exists(f.lock.file.Name()) {
		return 0, fmt.Errorf("%s was moved or deleted during the drain", f.lock.file.Name())
	}
	if !f.hasWholePart() {
		d, openErr := e.openDrain(f.Path + hiddenPart)
		if openErr != nil {
			return 0, openErr
		}
		err = complete(&d.drain)
		d.close()
	}
	return f.publish(err)
}

func (f *diskFolder) salvagePart(_ context.Context, e Export) (rows uint64, err error) {
	if !f.hasWholePart() {
		_, err = e.Salvage(f.Path + hiddenPart)
	}
	return f.publish(err)
}

// hasWholePart reports whether only the last step is left of the hidden part.
func (f *diskFolder) hasWholePart() bool {
	return exists(f.Path+hiddenPart) && !exists(f.Path+hiddenPart+stateSuffix)
}

// publish makes the hidden part visible if it is whole, or deletes it if it is empty. ending is the error of its drain.
func (f *diskFolder) publish(ending error) (uint64, error) {
	if !f.hasWholePart() {
		return 0, ending
	}
	hidden := f.Path + hiddenPart
	part, err := tabular.SummarizeParquet(context.Background(), hidden)
	if err == nil && part.Rows == 0 {
		err = os.Remove(hidden)
	} else if err == nil {
		err = os.Rename(hidden, f.Path+newPartName())
	}
	if err = errors.Join(err, syncFolder(hidden)); err != nil {
		return 0, errors.Join(ending, Unfinished{err})
	}
	return part.Rows, ending
}

// lockFolder makes the folder, and keeps other drains out of it. It refuses one whose parts have other columns,
// since a reader would take the types of the first for all.
func (e Export) lockFolder(f *diskFolder) (lock *drainFile, err error) {
	if err := errors.Join(os.MkdirAll(f.Path, 0o777), syncFolder(filepath.Clean(f.Path))); err != nil {
		return nil, err
	}
	if lock, err = openDrainFile(f.Path + columnsFile); err != nil {
		return nil, err
	}
	if err := e.adoptFolder(f, lock); err != nil {
		return nil, errors.Join(err, lock.file.Close())
	}
	return lock, nil
}

func (e Export) adoptFolder(f *diskFolder, lock *drainFile) error {
	entries, err := os.ReadDir(f.Path)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), "."+hiddenPart) || strings.HasPrefix(entry.Name(), "."+lastPartPrefix) { // what replaceFile leaves when it is killed
			err = errors.Join(err, os.Remove(f.Path+entry.Name()))
		}
	}
	wanted := e.Layout.Columns(e.Pattern)
	found, readErr := io.ReadAll(lock.confirmed())
	if err = errors.Join(err, readErr); err != nil || string(found) == wanted {
		return err
	}
	if len(found) > 0 && (f.isUnfinished() || slices.ContainsFunc(entries, isPart)) {
		return f.errOtherColumns(string(found), wanted)
	}
	if err := lock.file.Truncate(0); err != nil {
		return err
	}
	_, err = lock.file.WriteString(wanted)
	return errors.Join(err, lock.file.Sync())
}
