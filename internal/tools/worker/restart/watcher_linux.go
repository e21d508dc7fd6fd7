package restart

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// Watcher hears how the restart files of all a worker's slots are written. They share it, since a user may have only 128 instances of inotify.
type Watcher struct {
	inotify int
	// mu guards the rest, and the watches' histories.
	mu      sync.Mutex
	watches map[int32]*watch
	buffer  [16 << 10]byte
}

// watch follows one name in one folder.
type watch struct {
	watcher *Watcher
	id      int32
	folder  string
	name    string
	past    history
}

// NewWatcher returns a watcher, which the caller must close.
func NewWatcher() (*Watcher, error) {
	inotify, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("watching restart files: %w; raise fs.inotify.max_user_instances", err)
	}
	return &Watcher{inotify: inotify, watches: map[int32]*watch{}}, nil
}

// Close follows that of all files.
func (w *Watcher) Close() { _ = unix.Close(w.inotify) }

func (w *Watcher) add(path string) (*watch, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	added := &watch{watcher: w, folder: filepath.Dir(path), name: filepath.Base(path)}
	if _, err := added.bind(); err != nil {
		return nil, fmt.Errorf("watching the restart file: %w", err)
	}
	return added, nil
}

// bind watches the folder that has the path now, and reports whether that is a new one.
func (w *watch) bind() (isNew bool, err error) {
	id, err := unix.InotifyAddWatch(w.watcher.inotify, w.folder, unix.IN_CLOSE_WRITE|unix.IN_MOVED_TO)
	if err != nil || int32(id) == w.id {
		return false, err
	}
	w.unbind()
	w.id = int32(id)
	w.watcher.watches[w.id] = w
	return true, nil
}

func (w *watch) unbind() {
	delete(w.watcher.watches, w.id)
	_, _ = unix.InotifyRmWatch(w.watcher.inotify, uint32(w.id)) // The folder may be gone.
}

// noteWrite is also for events that were missed, since the file may have been written in place then.
func (w *watch) noteWrite() { w.past.writes, w.past.wasRenamed = w.past.writes+1, false }

func (w *watch) remove() {
	w.watcher.mu.Lock()
	defer w.watcher.mu.Unlock()
	w.unbind()
}

// history includes every close and rename that has ended by now.
func (w *watch) history() history {
	all := w.watcher
	all.mu.Lock()
	defer all.mu.Unlock()
	if isNew, _ := w.bind(); isNew { // The program may remove the folder, and make it again.
		w.noteWrite()
	}
	for {
		n, _ := unix.Read(all.inotify, all.buffer[:]) // It fails only when there is nothing to read.
		if n <= 0 {
			return w.past
		}
		for events := all.buffer[:n]; len(events) > 0; {
			var event unix.InotifyEvent
			size, _ := binary.Decode(events, binary.NativeEndian, &event) // A read returns only whole events.
			end := size + int(event.Len)
			all.note(event, bytes.TrimRight(events[size:end], "\x00"))
			events = events[end:]
		}
	}
}

func (w *Watcher) note(event unix.InotifyEvent, name []byte) {
	switch one := w.watches[event.Wd]; {
	case event.Mask&unix.IN_Q_OVERFLOW != 0:
		for _, each := range w.watches {
			each.noteWrite()
		}
	case one == nil || one.name != string(name):
	case event.Mask&unix.IN_MOVED_TO != 0:
		one.past.renames, one.past.wasRenamed = one.past.renames+1, true
	default:
		one.noteWrite()
	}
}

// holdOffWriters takes a lease, which Linux grants only while no process has the file open for writing. Any that
// wants to then waits until the release, which may be called after an error too.
func holdOffWriters(file *os.File) (release func(), err error) {
	release = func() { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) } // There may be none.
	switch _, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); {
	case errors.Is(err, unix.EAGAIN):
		return release, errUnsettled
	case err != nil:
		return release, fmt.Errorf("the worker cannot tell whether it is being written (%w); it must belong to the worker's user, and TMPDIR must be on a local disk", err)
	}
	return release, nil
}
