package loader

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http/httputil"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/storage"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// source is a file or pipe that can be read twice. A pipe is copied to a nameless
// temporary file as it is read. A file is open only during a pass, since a load may have thousands.
type source struct {
	// name is the file's absolute path or URL, or pipeName for any pipe with no name of its own.
	name, path  string
	info        os.FileInfo // as the load found it
	start, size int64
	fingerprint uint64 // of a file's size and head
	folder      uint64 // the hash of a file's, by whichever links it is reached
	copy        *os.File
	pipe        io.Reader     // nil once it has been read
	repeats     *bufio.Reader // a pipe that gives its content again for each pass
	// failure is the first error of a read whose caller hides it, or takes it for damage.
	failure atomic.Pointer[error]
	// wasTouched is what isTouched last reported.
	wasTouched bool
}

// pipeName is the name that all pipes share.
const pipeName = "stdin"

// descriptorPath is how Linux names an open file beside /dev/fd.
var descriptorPath = regexp.MustCompile(`^/proc/[^/]+/fd/\d+$`)

// isPipe also holds for a file that is known only by its descriptor, as redirected input is.
func (s *source) isPipe() bool {
	return s.copy != nil || s.name == pipeName || descriptorPath.MatchString(s.name)
}

// fingerprintBytes is how much of a file's head goes into its fingerprint. That of a pipe covers up to pipeFingerprintBytes.
const fingerprintBytes, pipeFingerprintBytes = 64 << 10, 4 << 10

// fullPath returns an absolute path, a URL, or pipeName.
func fullPath(path string) string {
	if storage.InBucket(path) {
		return path
	}
	if dir := filepath.Dir(path); path == "-" || dir == "/dev" || dir == "/dev/fd" {
		return pipeName
	}
	whole, _ := filepath.Abs(path) // Without a working folder, no such file can be opened either.
	return cmp.Or(whole, path)
}

// newSource takes "-" for standard input.
func newSource(ctx context.Context, path string) (s *source, err error) {
	s, input := &source{name: strings.ToValidUTF8(fullPath(path), "?"), path: path}, os.Stdin
	info, err := input.Stat()
	if path != "-" {
		input = nil
		info, err = storage.Stat(ctx, path)
	}
	switch {
	case err != nil:
		return nil, err
	case !info.Mode().IsRegular():
		if s.copy, err = os.CreateTemp("", "shardline-load-"); err != nil {
			return nil, err
		}
		if s.pipe = (&pipe{path, input}); path == "-" && os.Getenv(repeatedInputVariable) != "" {
			s.repeats = bufio.NewReader(s.pipe)
		}
		return s, os.Remove(s.copy.Name())
	case path == "-":
		if s.start, err = input.Seek(0, io.SeekCurrent); err != nil {
			return nil, err
		}
	}
	folder := filepath.Dir(s.name)
	if !storage.InBucket(path) {
		resolved, _ := filepath.EvalSymlinks(folder) // A name that is not UTF-8 is spelled otherwise here.
		folder = cmp.Or(resolved, folder)
	}
	s.info, s.size, s.folder = info, info.Size()-s.start, xxhash.Sum64String(folder)
	file, err := s.openFile(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	if s.fingerprint, err = s.hashHead(file); errors.Is(err, storage.ErrChanged) {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return s, err
}

func (s *source) hashHead(file storage.File) (uint64, error) {
	hash := xxhash.NewWithSeed(uint64(s.size))
	_, err := io.Copy(hash, file.Stream(s.start, min(s.size, fingerprintBytes)))
	return hash.Sum64(), err
}

// measureAgain takes the size that a file has before its first pass, since it may have been rewritten in place
// after it was listed. What is appended from then on belongs to a later load.
func (s *source) measureAgain(ctx context.Context) error {
	if s.copy != nil {
		return nil
	}
	file, err := s.openFile(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil || info.Size() == s.info.Size() && info.ModTime().Equal(s.info.ModTime()) {
		return err
	}
	if head, err := s.hashHead(file); err != nil || head != s.fingerprint || info.Size() < s.info.Size() {
		return cmp.Or(err, tabular.ErrChanged)
	}
	s.size = info.Size() - s.start
	return nil
}

// openFile fails if another file has the name, since the size that was listed says nothing of that.
func (s *source) openFile(ctx context.Context) (storage.File, error) {
	switch {
	case s.copy != nil:
		return storage.Borrow(s.copy), nil
	case s.path == "-":
		return storage.Borrow(os.Stdin), nil
	}
	return storage.For(s.path).Open(ctx, s.path, s.info)
}

// outcome returns the source's failure, if it has had one, in place of what came of that.
func (s *source) outcome(err error) error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return err
}

// head returns the start of what a pipe has given so far. Any goroutine may call it.
func (s *source) head() []byte {
	head := make([]byte, fingerprintBytes)
	n, _ := s.copy.ReadAt(head, 0) // less is fine
	return head[:n]
}

// content is the head without gzip's packing, whose time stamp differs from run to run.
func (s *source) content() []byte {
	head := s.head()
	if len(head) == 0 || head[0] != gzipFirstByte {
		return head
	}
	unpacked, err := gzip.NewReader(bytes.NewReader(head))
	if errors.Is(err, gzip.ErrHeader) {
		return head
	} else if err != nil {
		return nil
	}
	content, _ := io.ReadAll(io.LimitReader(unpacked, pipeFingerprintBytes)) // less is fine
	return content
}

const gzipFirstByte = 0x1f

// givenBy returns how much of its fingerprint's bytes each pipe among the sources has given.
func givenBy(sources []*source) int {
	given := pipeFingerprintBytes
	for _, s := range sources {
		if s.copy != nil {
			given = min(given, len(s.content()))
		}
	}
	return given
}

// fingerprintOf recognises sources under other paths. It covers the first bytes of pipes, which
// must have given that many, and ends in their number if that is less than the most.
func fingerprintOf(sources []*source, given int, startOf func(*source) []byte) string {
	var sum uint64
	for _, s := range sources {
		if sum += s.fingerprint; s.copy != nil {
			head := startOf(s)
			sum += xxhash.Sum64(head[:min(given, len(head))])
		}
	}
	if given < pipeFingerprintBytes {
		return fmt.Sprintf("%x/%d", sum, given)
	}
	return fmt.Sprintf("%x", sum)
}

// close frees the copy of a pipe.
func (s *source) close() {
	if s.copy != nil {
		_ = s.copy.Close()
	}
}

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

// pass is one reading of a source. Its reads fail once its context ends, even if a pipe is silent.
type pass struct {
	source   *source
	ctx      context.Context
	stream   io.Reader
	isPipe   bool
	whole    io.ReaderAt
	progress io.Writer
	close    func()
}

func (p pass) Read(b []byte) (int, error) {
	if err := p.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := p.stream.Read(b)
	_, _ = p.progress.Write(b[:n]) // only a display
	return n, err
}

func (p pass) ReadAt(b []byte, offset int64) (int, error) {
	p.stream = io.NewSectionReader(p.whole, offset, int64(len(b)))
	n, err := p.Read(b)
	if err != nil && !errors.Is(err, io.EOF) && p.ctx.Err() == nil {
		p.source.failure.CompareAndSwap(nil, &err)
	}
	return n, err
}

// Seek goes only to the end, which a pipe must be read for.
func (p pass) Seek(int64, int) (int64, error) {
	if p.isPipe {
		if _, err := io.Copy(io.Discard, p); err != nil {
			return 0, err
		}
	}
	return p.source.size, nil
}

// headBytes are read before a stream reads ahead, which would be wasted on a file that turns out to be Parquet.
const headBytes = 256 << 10

func (s *source) open(ctx context.Context, progress io.Writer) (pass, error) {
	file, err := s.openFile(ctx)
	if err != nil {
		return pass{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	head := min(s.size, headBytes)
	p := pass{
		source: s, ctx: ctx, stream: io.MultiReader(file.Stream(s.start, head), file.Stream(s.start+head, s.size-head)),
		whole:    io.NewSectionReader(file, s.start, math.MaxInt64),
		progress: progress, close: func() { cancel(); _ = file.Close() },
	}
	switch {
	case s.repeats != nil:
		p.stream = bulk.Interruptible(ctx, s.nextRepeat())
	case s.pipe != nil:
		s.pipe, p.isPipe, p.stream = nil, true, bulk.Interruptible(ctx, io.TeeReader(s.pipe, spool{s}))
	}
	return p, nil
}

// repeatedInputVariable says that standard input has its content over and over, each time in the chunks
// of HTTP, so that it needs no copy. Python's load sets it for a data frame.
const repeatedInputVariable = "SHARDLINE_REPEATED_INPUT"

// nextRepeat copies only the head, by which markers know a pipe.
func (s *source) nextRepeat() io.Reader {
	content := httputil.NewChunkedReader(s.repeats)
	if s.size > 0 {
		return content
	}
	return io.MultiReader(io.TeeReader(io.LimitReader(content, fingerprintBytes), spool{s}), content)
}

type spool struct{ *source }

func (s spool) Write(b []byte) (int, error) {
	n, err := s.copy.Write(b)
	s.size += int64(n)
	if err != nil {
		return n, fmt.Errorf("cannot keep a copy of the pipe; set TMPDIR to a larger disk: %w", err)
	}
	return n, nil
}
