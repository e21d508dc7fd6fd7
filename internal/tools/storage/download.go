package storage

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
)

const (
	// A stream's ranges end where the parts of most uploads do, since a store may have to unpack all of a part that one touches.
	pieceBytes, piecesAhead = firstPartBytes, 4
	// ReadAt fetches whole blocks, and the process keeps the last few. Parquet is read at many places at once, in small steps.
	blockBytes, blocksAhead, keptBlocks = 1 << 20, 2, 256
)

// download is a File that reads one version of an object by ranges.
type download struct {
	object
	info objectInfo
	ctx  context.Context
	stop context.CancelFunc
	// blocks are its elements of recent, and share that lock.
	blocks map[int64]*list.Element
}

func (buckets) Open(ctx context.Context, path string, found fs.FileInfo) (File, error) {
	o, err := locate(path)
	if err != nil {
		return nil, err
	}
	d := &download{object: o, info: found.(objectInfo), blocks: map[int64]*list.Element{}}
	if d.info.isDir {
		return nil, fmt.Errorf("%s is a folder", path)
	}
	d.ctx, d.stop = context.WithCancel(ctx)
	return d, nil
}

func (d *download) Stat() (fs.FileInfo, error) {
	found, err := d.head(d.ctx)
	if err == nil && !d.isVersion(found) || errors.Is(err, fs.ErrNotExist) {
		err = ErrChanged
	}
	return d.info, err
}

func (d *download) isVersion(found minio.ObjectInfo) bool { return found.ETag == d.info.etag }

// piece is a range on its way. Its content and error may be read once done is closed.
type piece struct {
	content []byte
	err     error
	done    chan struct{}
}

func (d *download) fetch(content []byte, offset int64) *piece {
	p := &piece{content: content, done: make(chan struct{})}
	go func() {
		defer close(p.done)
		if p.err = d.fill(content, offset); errors.Is(p.err, fs.ErrNotExist) {
			p.err = ErrChanged
		}
	}()
	return p
}

// fill goes on from where an answer was cut off.
func (d *download) fill(rest []byte, offset int64) error {
	return d.try(d.ctx, "read", func() error {
		var options minio.GetObjectOptions
		last := offset + int64(len(rest)) - 1
		if err := errors.Join(options.SetRange(offset, last), options.SetMatchETag(d.info.etag)); err != nil {
			return fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
		}
		body, found, header, err := d.GetObject(d.ctx, d.bucket, d.key, options)
		if err != nil {
			return err
		}
		defer func() { _ = body.Close() }() // It was only read.
		switch given := header.Get("Content-Range"); {
		case !d.isVersion(found):
			return ErrChanged
		case !strings.HasPrefix(given, fmt.Sprintf("bytes %d-", offset)) && (given != "" || offset > 0):
			return fmt.Errorf("%w: the store ignores ranges", errors.ErrUnsupported)
		case given == "" && found.Size != d.info.size, given != "" && !strings.HasSuffix(given, fmt.Sprint("/", d.info.size)):
			return errUnsized
		}
		n, err := io.ReadFull(body, rest)
		rest, offset = rest[n:], offset+int64(n)
		return err
	})
}

func (d *download) Stream(offset, length int64) io.Reader {
	return &stream{download: d, next: offset, end: min(offset+length, d.info.size)}
}

// stream has several pieces on their way from its first read on.
type stream struct {
	*download
	// next is the first byte that has not been asked for.
	next, end int64
	ahead     []*piece
	// unread is the end of current.
	current, unread []byte
}

func (s *stream) Read(b []byte) (int, error) {
	if len(s.unread) == 0 {
		s.askAhead()
		if len(s.ahead) == 0 {
			return 0, io.EOF
		}
		first := s.ahead[0]
		if <-first.done; first.err != nil { // It stays first, so every later read fails too.
			return 0, first.err
		}
		s.current, s.unread, s.ahead = first.content, first.content, s.ahead[1:]
	}
	n := copy(b, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

func (s *stream) askAhead() {
	for s.next < s.end && len(s.ahead) < piecesAhead {
		content, length := s.current, min(pieceBytes-s.next%pieceBytes, s.end-s.next)
		if s.current = nil; int64(cap(content)) < length {
			content = make([]byte, length)
		}
		s.ahead, s.next = append(s.ahead, s.fetch(content[:length], s.next)), s.next+length
	}
}

// recent has the blocks of all downloads, with the last one used in front.
var recent struct {
	sync.Mutex
	list.List
}

type block struct {
	*piece
	of    *download
	index int64
}

func (d *download) ReadAt(b []byte, offset int64) (n int, err error) {
	for n < len(b) {
		at := offset + int64(n)
		if at < 0 || at >= d.info.size {
			return n, io.EOF
		}
		p := d.block(at / blockBytes)
		if <-p.done; p.err != nil {
			return n, p.err
		}
		n += copy(b[n:], p.content[at%blockBytes:])
	}
	return n, nil
}

// block also asks for the next blocks if the one before has been wanted.
func (d *download) block(index int64) *piece {
	recent.Lock()
	defer recent.Unlock()
	if d.blocks[index-1] != nil {
		for next := index + 1; next <= index+blocksAhead && next*blockBytes < d.info.size; next++ {
			d.keep(next)
		}
	}
	return d.keep(index)
}

func (d *download) keep(index int64) *piece {
	if kept := d.blocks[index]; kept != nil {
		recent.MoveToFront(kept)
		return kept.Value.(block).piece
	}
	if recent.Len() == keptBlocks {
		oldest := recent.Remove(recent.Back()).(block)
		delete(oldest.of.blocks, oldest.index)
	}
	p := d.fetch(make([]byte, min(blockBytes, d.info.size-index*blockBytes)), index*blockBytes)
	d.blocks[index] = recent.PushFront(block{p, d, index})
	return p
}

func (d *download) Close() error {
	d.stop()
	recent.Lock()
	defer recent.Unlock()
	for _, kept := range d.blocks {
		recent.Remove(kept)
	}
	clear(d.blocks)
	return nil
}
