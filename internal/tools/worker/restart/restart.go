// Package restart follows the restart file of a program, and captures each version that is completely written.
//
// A torn file looks like any other, and a writer's death closes it as a finished write does. So a version counts
// only when no process has it open for writing, and one of these holds:
//
//   - It was renamed into place, and has not changed since.
//   - It has stayed unchanged for a second, through which its program has run undisturbed.
//   - Its program has ended in good order.
//
// The last two never hold for a write that had begun when the program was signalled, or that may have met a full
// disk. However a version was made, it is not empty, and has each name that the last one had. See journal/workers/restart-files.md.
package restart

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/tools/worker/savefile"
)

const (
	// A file is looked at every lookEvery, and one that was written in place must look the same restLooks more times.
	// Counting looks leaves out any time in which the worker was suspended.
	lookEvery, restLooks = 100 * time.Millisecond, 10
	// restlessLooks is how long a file may keep changing without a capture before the user is told.
	restlessLooks = 10 * restLooks
	// pausesForEachCapture bounds the share of time that is spent on copying.
	pausesForEachCapture = 4
)

// errRestless says that a file is never still for long enough.
var errRestless = errors.New("it is kept open, or rewritten more than once a second; have the program write it under another name and then rename it")

// NotNow is how take refuses a version that is to be offered again. The user hears of its reason only if that lasts.
type NotNow struct{ Reason error }

func (n NotNow) Error() string { return n.Reason.Error() }

// errDiskFull says why a write in place is doubted.
var errDiskFull = errors.New("its disk is full, so it may be incomplete; set TMPDIR to a folder with room")

// File is the restart file of one run.
type File struct {
	watch  *watch
	folder string
	// names has the restart file's, and then those of the outputs that are saved with it.
	names []string
	// saved are those that the last version had.
	saved []string
	// take must copy a version, which is whole only if it ends with io.EOF. Refused hears why a version was not taken.
	take    func(version io.Reader, wasRenamed bool) error
	refused func(error)
	// isDiskFull is replaced by tests.
	isDiskFull func(folder string) bool

	mu sync.Mutex
	// doubted is the count of writes up to which a signal may have cut one short.
	doubted uint64
	looks   looks

	// The rest belongs to whoever looks. handled is the last version that was captured or put back, and seen the last that was looked at.
	handled, seen version
	// renamed is what the last rename has brought. No event tells of a later write through a link.
	renamed          version
	rested, restless int
	// putOff is the reason of the last capture's NotNow, or nil.
	putOff error
}

// version is one content of the file.
type version struct {
	info fs.FileInfo
	history
}

// history is what has happened to the file's name.
type history struct {
	// writes counts the writers that have closed it, and renames the files that were renamed to it. Either may miss some of a quick series.
	writes, renames uint64
	// wasRenamed says that a rename came last.
	wasRenamed bool
}

func (v version) is(other version) bool {
	return savefile.IsSame(v.info, other.info) && v.history == other.history
}

// Follow begins to watch a file in a folder, before its program starts. What is there by now is not captured. The caller must call Close.
func (w *Watcher) Follow(folder string, names []string, take func(io.Reader, bool) error, refused func(error)) (*File, error) {
	f := &File{folder: folder, names: names, take: take, refused: refused, isDiskFull: isDiskFull}
	for _, name := range names {
		if _, err := os.Stat(filepath.Join(folder, name)); err == nil {
			f.saved = append(f.saved, name)
		}
	}
	for _, name := range names {
		if err := os.MkdirAll(filepath.Dir(filepath.Join(folder, name)), 0o700); err != nil {
			return nil, err
		}
	}
	f.handled.info, _ = os.Stat(f.path()) // A first run has none.
	var err error
	f.watch, err = w.add(f.path())
	return f, err
}

// Close stops watching.
func (f *File) Close() { f.watch.remove() }

func (f *File) path() string { return filepath.Join(f.folder, f.names[0]) }

// Exists reports whether the program has written the file, or has been given one.
func (f *File) Exists() bool {
	_, err := os.Stat(f.path())
	return err == nil || f.handled.info != nil
}

// HasChanged reports whether the file differs from the last version that was captured or refused. It must not overlap Poll.
func (f *File) HasChanged() bool {
	info, _ := os.Stat(f.path()) // It may be gone.
	return !f.handled.is(version{info, f.watch.history()})
}

// Poll captures versions in the background, until stop has returned. IsUndisturbed reports whether the program still runs, and no stranger has signalled it.
func (f *File) Poll(isUndisturbed func() bool) (stop func()) {
	stopped := make(chan struct{})
	var polling sync.WaitGroup
	polling.Go(func() {
		for pause := lookEvery; ; {
			select {
			case <-stopped:
				return
			case <-time.After(pause):
			}
			began := time.Now()
			f.lookWhileRunning(isUndisturbed)
			pause = max(lookEvery, pausesForEachCapture*time.Since(began))
		}
	})
	return func() { f.looks.areOver.Store(true); close(stopped); polling.Wait() }
}

func (f *File) lookWhileRunning(isUndisturbed func() bool) {
	number := f.looks.begun.Add(1)
	if f.look(func() bool { return f.rested >= restLooks && isUndisturbed() }); !f.mayYetCapture() {
		f.looks.settled.Store(number)
	}
}

// LookLast captures the version that a program has left. It must not overlap Poll.
// What has kept the last capture back can no longer be seen, so it stands.
func (f *File) LookLast(endedInOrder bool) {
	if f.putOff != nil {
		f.refused(f.putOff)
		return
	}
	f.look(func() bool { return endedInOrder })
}

// AroundSignal calls send, which signals the program, and notes which write that may cut short. No write begins meanwhile.
func (f *File) AroundSignal(send func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	isOpen := false
	if file, err := f.open(); err == nil {
		defer file.Close()
		release, err := holdOffWriters(file)
		isOpen = err != nil
		defer release()
	}
	if f.doubted = f.watch.history().writes; isOpen {
		f.doubted++
	}
	send()
}

// open does not wait if the name is that of a pipe.
func (f *File) open() (*os.File, error) {
	return os.OpenFile(f.path(), os.O_RDONLY|syscall.O_NONBLOCK, 0)
}

// look captures a version that is new and whole. IsVouchedFor decides that for one which was written in place.
func (f *File) look(isVouchedFor func() bool) {
	now := version{history: f.watch.history()}
	if now.info, _ = os.Stat(f.path()); now.info == nil || now.is(f.handled) {
		return
	}
	if f.rested++; !now.is(f.seen) {
		f.seen, f.rested = now, 0
	}
	if f.restless++; f.restless == restlessLooks {
		f.refused(cmp.Or(f.putOff, errRestless))
	}
	f.mu.Lock()
	isDoubted := now.writes <= f.doubted
	f.mu.Unlock()
	wasRenamed := f.cameByRename(now)
	switch {
	case wasRenamed:
	case f.isDiskFull(f.folder): // Many programs go on after a write has failed.
		f.AroundSignal(func() {})
		f.refused(errDiskFull)
		return
	case isDoubted || !isVouchedFor():
		return
	}
	err := f.capture(now, wasRenamed)
	notNow, isPutOff := errors.AsType[NotNow](err)
	if f.putOff = notNow.Reason; isPutOff {
		return
	}
	if errors.Is(err, errUnsettled) {
		f.rested = 0
		return
	}
	if f.handled, f.restless = now, 0; err != nil {
		f.refused(err)
	}
}

// cameByRename reports whether a version is still as a rename has brought it.
func (f *File) cameByRename(v version) bool {
	if v.renames != f.renamed.renames {
		f.renamed = v
	}
	if !v.wasRenamed || !v.is(f.renamed) {
		return false
	}
	name, err := os.Lstat(f.path())
	return err == nil && (name.Mode()&fs.ModeSymlink == 0 || !v.info.ModTime().After(name.ModTime()))
}

// errUnsettled says that a writer has the file open, or has had it open since it was looked at.
var errUnsettled = errors.New("the file is being written")

// capture copies the file if it is still this version. A rename meanwhile does not disturb the copy.
func (f *File) capture(v version, wasRenamed bool) error {
	switch err := savefile.CheckWithin(f.folder, f.names[0]); {
	case err != nil:
		return err
	case !v.info.Mode().IsRegular():
		return errors.New("it is not a file")
	case v.info.Size() == 0:
		return errors.New("it is empty")
	}
	file, err := f.open()
	if errors.Is(err, fs.ErrNotExist) {
		return errUnsettled
	} else if err != nil {
		return err
	}
	defer file.Close()
	// A writer that had the file open at any time since the look either has it open still, or has been counted.
	check := func() error {
		release, err := holdOffWriters(file)
		release()
		if info, _ := file.Stat(); err == nil && (!savefile.IsSame(info, v.info) || f.watch.history().writes != v.writes) {
			return errUnsettled
		}
		return err
	}
	if err := check(); err != nil {
		return err
	}
	reader, writer := io.Pipe()
	var packing sync.WaitGroup
	var packed []string
	packing.Go(func() {
		var err error
		packed, err = f.pack(writer, file, v.info)
		writer.CloseWithError(errors.Join(check(), err))
	})
	err = f.take(reader, wasRenamed)
	_ = reader.Close() // This only ends the packing.
	if packing.Wait(); err == nil {
		f.saved = packed
	}
	return err
}

// pack takes the outputs after the restart file, so that they are at least as long as it says. It returns the names that it has found.
func (f *File) pack(to io.Writer, file *os.File, info fs.FileInfo) (found []string, err error) {
	if len(f.names) == 1 {
		_, err := io.Copy(to, file)
		return f.names, err
	}
	folder := savefile.NewFolder(to)
	folder.MayGrow = true
	if err := folder.AddFile(f.names[0], file, info); err != nil {
		return nil, err
	}
	for _, name := range f.names {
		if err := folder.Add(f.folder, name); err != nil {
			return nil, err
		}
		if folder.Has(name) {
			found = append(found, name)
		} else if slices.Contains(f.saved, name) {
			return nil, fmt.Errorf("%s is gone, and the last save has it; a program must keep its named outputs for as long as it is to be resumed", name)
		}
	}
	return found, folder.Close()
}

// isDiskFull reports whether writes may be failing. A file system may refuse them while it still has a few blocks.
func isDiskFull(folder string) bool {
	const fewBytes = 1 << 20
	var disk syscall.Statfs_t
	return syscall.Statfs(folder, &disk) == nil && disk.Blocks > 0 && disk.Bavail*uint64(disk.Bsize) < fewBytes
}
