package loader

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/shardline/shardline/internal/tools/bulk"
)

// Source is a file or pipe that can be read twice. A pipe is copied to a nameless
// temporary file as it is read.
type Source struct {
	// Name is the file's absolute path, or "stdin" for any pipe with no name of its own.
	Name        string
	file        *os.File // the input, or the copy of a pipe
	start, size int64
	pipe        io.Reader // nil once it has been read
}

// OpenSource opens a file, or standard input if path is "-".
func OpenSource(path string) (s *Source, err error) {
	s, input := &Source{Name: "stdin"}, os.Stdin
	if dir := filepath.Dir(path); path != "-" && dir != "/dev" && dir != "/dev/fd" {
		if s.Name, err = filepath.Abs(path); err != nil {
			return nil, err
		}
		s.Name = strings.ToValidUTF8(s.Name, "?")
	}
	info, err := input.Stat()
	if path != "-" {
		input = nil
		info, err = os.Stat(path)
	}
	switch {
	case err != nil:
		return nil, err
	case info.IsDir():
		return nil, fmt.Errorf("%s is a folder", path)
	case !info.Mode().IsRegular():
		if s.file, err = os.CreateTemp("", "shardline-load-"); err != nil {
			return nil, err
		}
		s.pipe = &pipe{path, input}
		return s, os.Remove(s.file.Name())
	case path == "-":
		s.file = input
		s.start, err = s.file.Seek(0, io.SeekCurrent)
	default:
		s.file, err = os.Open(path)
	}
	s.size = info.Size() - s.start // what is appended from now on belongs to a later load
	return s, err
}

// Close closes the file, or frees the copy of the pipe.
func (s *Source) Close() { _ = s.file.Close() }

// pipe opens a named pipe when it is first read, because that waits for a writer.
type pipe struct {
	path string
	file *os.File
}

func (p *pipe) Read(b []byte) (n int, err error) {
	if p.file == nil {
		if p.file, err = os.Open(p.path); err != nil {
			return 0, err
		}
	}
	if n, err = p.file.Read(b); err != nil {
		_ = p.file.Close()
	}
	return n, err
}

// pass is one reading of a source.
type pass struct {
	io.Reader
	close func()
}

// open starts a pass, whose reads fail once ctx ends, even if a pipe is silent.
func (s *Source) open(ctx context.Context, stage string, progress func(string, int64) io.WriteCloser) pass {
	size := s.size
	var input io.Reader = io.NewSectionReader(s.file, s.start, size)
	if s.pipe != nil {
		s.pipe, size, input = nil, -1, io.TeeReader(s.pipe, spool{s})
	}
	ctx, cancel := context.WithCancel(ctx)
	p := pass{bulk.Interruptible(ctx, input), cancel}
	if progress == nil {
		return p
	}
	bar := progress(stage, size)
	return pass{io.TeeReader(p.Reader, bar), func() { p.close(); _ = bar.Close() }}
}

type spool struct{ *Source }

func (s spool) Write(b []byte) (int, error) {
	n, err := s.file.Write(b)
	if s.size += int64(n); err != nil {
		return n, fmt.Errorf("cannot keep a copy of the pipe; set TMPDIR to a larger disk: %w", err)
	}
	return n, nil
}
