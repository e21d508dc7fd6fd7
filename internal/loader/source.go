package loader

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
)

// Source is a file or pipe that can be read twice. A pipe is copied to a nameless
// temporary file as it is read.
type Source struct {
	// Name is the file's absolute path, or "stdin" for any pipe with no name of its own.
	Name        string
	file        *os.File
	start, size int64
	copied      bool
	pipe        io.Reader // nil once it has been read
}

// NewSource prepares to read file, which was opened from path, or is standard input if path is "-".
func NewSource(file *os.File, path string) (*Source, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	s := &Source{Name: "stdin"}
	if dir := filepath.Dir(path); path != "-" && dir != "/dev" && dir != "/dev/fd" {
		if s.Name, err = filepath.Abs(path); err != nil {
			return nil, err
		}
		s.Name = strings.ToValidUTF8(s.Name, "?")
	}
	switch {
	case info.IsDir():
		return nil, fmt.Errorf("%s is a folder", path)
	case info.Mode().IsRegular():
		// What is appended from now on belongs to a later load.
		s.start, err = file.Seek(0, io.SeekCurrent)
		s.file, s.size = file, info.Size()-s.start
		return s, err
	}
	if s.file, err = os.CreateTemp("", "shardline-load-"); err != nil {
		return nil, err
	}
	s.pipe, s.copied = file, true
	return s, os.Remove(s.file.Name())
}

// Close frees the copy of a pipe.
func (s *Source) Close() {
	if s.copied {
		_ = s.file.Close()
	}
}

// pass is one reading of a source.
type pass struct {
	io.Reader
	close func()
}

// open starts a pass, whose reads fail once ctx ends, even if a pipe is silent.
func (s *Source) open(ctx context.Context, stage string, progress func(string, int64) io.WriteCloser) pass {
	pipe, size := s.pipe, s.size
	var input io.Reader = io.NewSectionReader(s.file, s.start, size)
	if pipe != nil {
		s.pipe, size, input = nil, -1, io.TeeReader(pipe, spool{s})
	}
	reader, writer := io.Pipe()
	go func() {
		_, err := io.CopyBuffer(writer, struct{ io.Reader }{input}, make([]byte, 256<<10))
		writer.CloseWithError(err)
	}()
	stop := context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	p := pass{reader, func() { stop(); _ = reader.Close() }}
	if progress == nil {
		return p
	}
	bar := progress(stage, size)
	return pass{io.TeeReader(reader, bar), func() { p.close(); _ = bar.Close() }}
}

type spool struct{ *Source }

func (s spool) Write(b []byte) (int, error) {
	n, err := s.file.Write(b)
	if s.size += int64(n); err != nil {
		return n, fmt.Errorf("cannot keep a copy of the pipe; set TMPDIR to a larger disk: %w", err)
	}
	return n, nil
}
