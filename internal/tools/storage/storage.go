// Package storage reads and writes the files of this machine and the objects of S3 buckets through one interface.
//
// A path that starts with s3:// names an object, or a folder, which is all the objects whose names go on
// after a slash. Errors are those of package fs, as they are for files.
package storage

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"strings"
)

// Store holds files. Its methods take whole paths, and any goroutine may call them.
type Store interface {
	Stat(ctx context.Context, path string) (fs.FileInfo, error)
	// ReadDir lists a folder in the order of its names.
	ReadDir(ctx context.Context, path string) ([]fs.DirEntry, error)
	// Open opens the file that Stat has described. If another has its name, that or a later read fails with ErrChanged.
	Open(ctx context.Context, path string, found fs.FileInfo) (File, error)
	// Create begins a file that gets its name, in place of any other, only when it is whole.
	Create(ctx context.Context, path string, perm fs.FileMode) (Draft, error)
	Remove(ctx context.Context, path string) error
	// MakeDir durably makes a folder, unless it exists.
	MakeDir(path string) error
	// Lock fails with ErrInUse until another's lock of the folder is released. Buckets have no locks, and always grant it.
	Lock(folder string) (release func(), err error)
}

// File is open for reading. Any goroutine may call its methods.
type File interface {
	io.ReaderAt
	io.Closer
	// Stream reads a range from its start to its end. It may read ahead.
	Stream(offset, length int64) io.Reader
	// Stat describes the file as it is now.
	Stat() (fs.FileInfo, error)
}

// Draft is a file that is being written.
type Draft interface {
	io.Writer
	// Commit returns once the file is durable under its name.
	Commit() error
	// Discard frees the draft, and leaves a committed file alone.
	Discard()
}

var (
	// ErrChanged means that a file is no longer the one that was found under its name.
	ErrChanged = errors.New("the file changed while it was being read")
	// ErrInUse refuses a lock.
	ErrInUse = errors.New("in use")
)

const scheme = "s3://"

// InBucket reports whether path names an object or a folder of a bucket.
func InBucket(path string) bool { return strings.HasPrefix(path, scheme) }

// For returns the store that path lies in.
func For(path string) Store {
	if InBucket(path) {
		return buckets{}
	}
	return disk{}
}

// Stat follows links.
func Stat(ctx context.Context, path string) (fs.FileInfo, error) { return For(path).Stat(ctx, path) }

// ReadDir lists a folder in the order of its names.
func ReadDir(ctx context.Context, path string) ([]fs.DirEntry, error) {
	return For(path).ReadDir(ctx, path)
}

// Remove deletes a file.
func Remove(ctx context.Context, path string) error { return For(path).Remove(ctx, path) }

// Open opens the file that has a name now, and returns its size.
func Open(ctx context.Context, path string) (File, int64, error) {
	info, err := Stat(ctx, path)
	if err != nil {
		return nil, 0, err
	}
	file, err := For(path).Open(ctx, path, info)
	return file, info.Size(), err
}

// ReadFile returns a small file's content.
func ReadFile(ctx context.Context, path string) ([]byte, error) {
	file, size, err := Open(ctx, path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // It was only read.
	return io.ReadAll(file.Stream(0, size))
}

// Replace durably gives path the content that write produces, or leaves it as it was.
func Replace(ctx context.Context, path string, perm fs.FileMode, write func(io.Writer) error) error {
	draft, err := For(path).Create(ctx, path, perm)
	if err != nil {
		return err
	}
	defer draft.Discard()
	if err := write(draft); err != nil {
		return err
	}
	return draft.Commit()
}

// Join is filepath.Join, but keeps both slashes of s3://.
func Join(parts ...string) string {
	if rest, inBucket := strings.CutPrefix(parts[0], scheme); inBucket {
		return scheme + path.Join(rest, path.Join(parts[1:]...))
	}
	return filepath.Join(parts...)
}

// Dir is filepath.Dir. A bucket is its own folder, as the root is.
func Dir(name string) string {
	if !InBucket(name) {
		return filepath.Dir(name)
	}
	if last := strings.LastIndex(name, "/"); last >= len(scheme) {
		return name[:last]
	}
	return name
}

// FS shows the names in and below a folder, for a search. It opens no file.
func FS(ctx context.Context, folder string) fs.ReadDirFS { return names{ctx, folder} }

type names struct {
	ctx    context.Context
	folder string
}

func (n names) Open(name string) (fs.File, error) {
	return nil, &fs.PathError{Op: "open", Path: name, Err: errors.ErrUnsupported}
}
func (n names) Stat(name string) (fs.FileInfo, error) { return Stat(n.ctx, Join(n.folder, name)) }
func (n names) ReadDir(name string) ([]fs.DirEntry, error) {
	return ReadDir(n.ctx, Join(n.folder, name))
}
