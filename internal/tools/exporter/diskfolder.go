package exporter

// In a folder of this machine, each part is a drain to a file with a hidden name. Its last step is a rename that makes the part visible.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/tools/tabular"
)

const (
	// hiddenPart does not end as a Parquet file does, since some readers' *.parquet matches hidden files.
	hiddenPart = ".next"
	// columnsFile is locked by the folder's drain, and has the names and types of its parts' columns.
	columnsFile = ".columns"
	// guardFolder is there while hidden parts may have numbers. Release 0.6 would not see those, and call the folder complete.
	// It takes this for a leftover, cannot remove it since it is not empty, and stops.
	guardFolder = "..next parts need release 0.7"
)

// diskFolder is a partFolder of this machine.
type diskFolder struct {
	Folder
	lock *drainFile
	// unfinished has the numbers of the hidden parts that earlier runs have left, and that this one has yet to open.
	unfinished []int
	// open counts the open parts, and number is that of the last.
	open, number int
}

func (f *diskFolder) close() {
	if entries, err := os.ReadDir(f.Path); err == nil && len(hiddenParts(entries)) == 0 && !f.lock.isReplaced() {
		_ = os.RemoveAll(f.Path + guardFolder) // One that stays only keeps release 0.6 out.
	}
	_ = f.lock.file.Close() // lockFolder has synced it.
}

func (f *diskFolder) guard() error {
	filling := filepath.Join(f.Path+guardFolder, "guard")
	if f.number == 0 || exists(filling) {
		return nil
	}
	return cmp.Or(os.MkdirAll(filling, 0o777), syncFolder(filling), syncFolder(f.Path+guardFolder))
}

// hiddenPartName matches the hidden parts and their drains' files. One that is begun while another is open gets a number.
var hiddenPartName = regexp.MustCompile(`^\.next(?:-([1-9]\d{0,17}))?(?:\.drain|\.drain-tuples)?$`)

// hiddenParts returns their numbers in order. The plain name has 0.
func hiddenParts(entries []fs.DirEntry) (numbers []int) {
	for _, entry := range entries {
		if match := hiddenPartName.FindStringSubmatch(entry.Name()); match != nil {
			number, _ := strconv.Atoi(cmp.Or(match[1], "0")) // It has matched.
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

func (f *diskFolder) hasUnfinished() bool { return len(f.unfinished) > 0 }

// nextPart returns the path of the oldest unfinished part, or else of a new one.
func (f *diskFolder) nextPart() string {
	switch {
	case f.hasUnfinished():
		f.number, f.unfinished = f.unfinished[0], f.unfinished[1:]
	case f.open > 0:
		f.number++
	default:
		f.number = 0
	}
	return f.Path + strings.TrimSuffix(fmt.Sprint(hiddenPart, "-", f.number), "-0")
}

func (f *diskFolder) openPart(_ context.Context, e Export) (openPart, error) {
	if f.lock.isReplaced() || !exists(f.lock.file.Name()) {
		return openPart{}, fmt.Errorf("%s was moved or deleted during the drain", f.lock.file.Name())
	}
	hidden := f.nextPart()
	if err := f.guard(); err != nil {
		return openPart{}, err
	}
	if isWholePart(hidden) {
		return openPart{end: func(ending error) (uint64, error) { return f.publish(hidden, ending) }}, nil
	}
	d, err := e.openDrain(hidden)
	if err != nil {
		return openPart{}, err
	}
	f.open++
	return openPart{&d.drain, func(ending error) (uint64, error) {
		f.open--
		d.close()
		return f.publish(hidden, ending)
	}}, nil
}

func (f *diskFolder) salvagePart(_ context.Context, e Export) (rows uint64, err error) {
	hidden := f.nextPart()
	if !isWholePart(hidden) {
		_, err = e.Salvage(hidden)
	}
	return f.publish(hidden, err)
}

// isWholePart reports whether only the last step is left of a hidden part.
func isWholePart(hidden string) bool { return exists(hidden) && !exists(hidden+stateSuffix) }

// publish makes a hidden part visible if it is whole, or deletes it if it is empty. ending is the error of its drain.
func (f *diskFolder) publish(hidden string, ending error) (uint64, error) {
	if !isWholePart(hidden) {
		return 0, ending
	}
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
		if entry.Name() == guardFolder {
			continue
		}
		if strings.HasPrefix(entry.Name(), "."+hiddenPart) || strings.HasPrefix(entry.Name(), "."+lastPartPrefix) { // what replaceFile leaves when it is killed
			err = errors.Join(err, os.Remove(f.Path+entry.Name()))
		}
	}
	f.unfinished = hiddenParts(entries)
	wanted := e.Layout.Columns(e.Pattern)
	found, readErr := io.ReadAll(lock.confirmed())
	if err = errors.Join(err, readErr); err != nil || string(found) == wanted {
		return err
	}
	if len(found) > 0 && (f.hasUnfinished() || slices.ContainsFunc(entries, isPart)) {
		return f.errOtherColumns(string(found), wanted)
	}
	if err := lock.file.Truncate(0); err != nil {
		return err
	}
	_, err = lock.file.WriteString(wanted)
	return errors.Join(err, lock.file.Sync())
}
