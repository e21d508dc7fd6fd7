package exporter

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/sys/durable"
	"github.com/shardline/shardline/internal/tools/storage"
)

const filePermissions = 0o666

// replaceFile durably gives path the content that write produces, or leaves it as it
// was. A device, a named pipe or one of the program's own streams is simply written to.
func replaceFile(ctx context.Context, path string, write func(io.Writer) error) error {
	if storage.InBucket(path) {
		return storage.Replace(ctx, path, filePermissions, write)
	}
	if stream := openedAs(path); stream != nil {
		return write(stream)
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(file), file.Close())
	}
	return storage.Replace(ctx, path, filePermissions, write)
}

// descriptor writes to a stream that the program was started with.
type descriptor int

func (d descriptor) Write(p []byte) (written int, err error) {
	for written < len(p) {
		n, err := unix.Write(int(d), p[written:])
		if err != nil {
			return written, err
		}
		written += n
	}
	return written, nil
}

// openedAs returns the program's own stream if path is a name for one, as /dev/stderr and /dev/fd/3 are,
// and that stream goes to a plain file. Replacing the file would lose all else that is written to it.
func openedAs(path string) io.Writer {
	var named, open unix.Stat_t
	if !namesDescriptor(path) || unix.Stat(path, &named) != nil || named.Mode&unix.S_IFMT != unix.S_IFREG {
		return nil
	}
	streams, _ := os.ReadDir("/dev/fd") // without that folder, no path names a stream
	for _, stream := range streams {
		fd, _ := strconv.Atoi(stream.Name())
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
		if err == nil && flags&unix.O_ACCMODE != unix.O_RDONLY && unix.Fstat(fd, &open) == nil && open.Dev == named.Dev && open.Ino == named.Ino {
			return descriptor(fd)
		}
	}
	return nil
}

// mostLinks is how many links in a row the kernel follows.
const mostLinks = 40

// namesDescriptor reports whether path is in a folder of descriptors, or is a link that leads through one.
func namesDescriptor(path string) bool {
	for range mostLinks {
		folder, _ := filepath.EvalSymlinks(filepath.Dir(path)) // a missing one holds no descriptor
		if folder == "/dev" || folder == "/dev/fd" || strings.HasPrefix(folder, "/proc/") {
			return true
		}
		target, err := os.Readlink(path)
		if err != nil {
			return false
		}
		if path = target; !filepath.IsAbs(target) {
			path = filepath.Join(folder, target)
		}
	}
	return false
}

// syncFolder makes the presence or absence of path durable.
func syncFolder(path string) error { return durable.SyncDir(vfs.Default, filepath.Dir(path)) }
