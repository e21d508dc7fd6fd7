package loader

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/tools/storage"
)

// finishedWriterVariable names a process that has written all its rows, though it has the file open. Python's load sets it.
const finishedWriterVariable = "SHARDLINE_FINISHED_WRITER"

// hasGrown reports whether a file is longer than when the load began.
func (s *source) hasGrown(ctx context.Context) bool {
	if s.copy != nil {
		return false
	}
	info, err := s.stat(ctx)
	return err == nil && info.Size() > s.info.Size()
}

// isTouched reports whether a file has been changed or replaced since the load began.
func (s *source) isTouched(ctx context.Context) bool {
	if s.copy != nil {
		return false
	}
	info, err := s.stat(ctx)
	return err != nil || info.Size() != s.info.Size() || !info.ModTime().Equal(s.info.ModTime())
}

func (s *source) stat(ctx context.Context) (os.FileInfo, error) {
	file, err := s.openFile(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return file.Stat()
}

// isBeingWritten reports whether a file has grown, or is open for writing. It sees the open files of
// those processes on a Linux machine that the user may inspect.
func (s *source) isBeingWritten(ctx context.Context) bool {
	if storage.InBucket(s.path) { // An object appears whole.
		return false
	}
	name := s.name
	if s.path == "-" {
		name = "/dev/stdin"
	} else if name == pipeName {
		name = s.path
	}
	if path, err := filepath.EvalSymlinks(name); err == nil && s.copy == nil {
		descriptors, _ := filepath.Glob("/proc/[0-9]*/fd/*") // the pattern is valid
		finished := "/proc/" + os.Getenv(finishedWriterVariable) + "/"
		for _, descriptor := range descriptors {
			if target, _ := os.Readlink(descriptor); target != path || strings.HasPrefix(descriptor, finished) {
				continue
			}
			if link, err := os.Lstat(descriptor); err == nil && link.Mode()&0o200 != 0 {
				return true
			}
		}
	}
	return s.hasGrown(ctx) // after the search, since a writer may have ended meanwhile
}

// tail hashes the bytes that precede an offset. It is 0 if they cannot be read.
func (s *source) tail(ctx context.Context, end int64) uint64 {
	file, err := s.openFile(ctx)
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }()
	hash, length := xxhash.New(), min(end, fingerprintBytes)
	if _, err := io.CopyN(hash, file.Stream(s.start+end-length, length), length); err != nil {
		if !errors.Is(err, io.EOF) { // A shorter file is an answer.
			s.failure.CompareAndSwap(nil, &err)
		}
		return 0
	}
	return hash.Sum64()
}
