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
	input, file *os.File // file is input, or the copy of it
	start, size int64
	pipe        io.Reader // nil once it has been read
}

// OpenSource opens a file, or standard input if path is "-".
func OpenSource(path string) (s *Source, err error) {
	s = &Source{Name: "stdin", input: os.Stdin}
	if dir := filepath.Dir(path); path != "-" && dir != "/dev" && dir != "/dev/fd" {
		if s.Name, err = filepath.Abs(path); err != nil {
			return nil, err
		}
		s.Name = strings.ToValidUTF8(s.Name, "?")
	}
	if path != "-" {
		if s.input, err = os.Open(path); err != nil {
			return nil, err
		}
	}
	if err := s.prepare(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Source) prepare() error {
	info, err := s.input.Stat()
	switch {
	case err != nil:
		return err
	case info.IsDir():
		return fmt.Errorf("%s is a folder", s.input.Name())
	case info.Mode().IsRegular():
		// What is appended from now on belongs to a later load.
		s.start, err = s.input.Seek(0, io.SeekCurrent)
		s.file, s.size = s.input, info.Size()-s.start
		return err
	}
	if s.file, err = os.CreateTemp("", "shardline-load-"); err != nil {
		return err
	}
	s.pipe = s.input
	return os.Remove(s.file.Name())
}

// Close closes the input and frees the copy of a pipe.
func (s *Source) Close() { _, _ = s.input.Close(), s.file.Close() } // both were only read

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
