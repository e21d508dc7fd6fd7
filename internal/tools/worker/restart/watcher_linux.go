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
	id, err := unix.InotifyAddWatch(w.inotify, filepath.Dir(path), unix.IN_CLOSE_WRITE|unix.IN_MOVED_TO)
	if err != nil {
		return nil, fmt.Errorf("watching the restart file: %w", err)
	}
	added := &watch{watcher: w, id: int32(id), name: filepath.Base(path)}
	w.watches[added.id] = added
	return added, nil
}

func (w *watch) remove() {
	w.watcher.mu.Lock()
	defer w.watcher.mu.Unlock()
	delete(w.watcher.watches, w.id)
	_, _ = unix.InotifyRmWatch(w.watcher.inotify, uint32(w.id)) // The folder may be gone.
}

// history includes every close and rename that has ended by now.
func (w *watch) history() history {
	all := w.watcher
	all.mu.Lock()
	defer all.mu.Unlock()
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
	case event.Mask&unix.IN_Q_OVERFLOW != 0: // Events are lost, so any file may have been written in place.
		for _, each := range w.watches {
			each.past.writes, each.past.wasRenamed = each.past.writes+1, false
		}
	case one == nil || one.name != string(name):
	case event.Mask&unix.IN_MOVED_TO != 0:
		one.past.renames, one.past.wasRenamed = one.past.renames+1, true
	default:
		one.past.writes, one.past.wasRenamed = one.past.writes+1, false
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
