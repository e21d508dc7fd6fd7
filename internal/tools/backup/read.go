package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/storage"
)

// Backup is one instant, whose files are all there at their full lengths.
type Backup struct {
	Manifest
	dir string
}

// Open is OpenAt for the latest instant.
func Open(ctx context.Context, dir string) (*Backup, error) { return OpenAt(ctx, dir, time.Time{}) }

// OpenAt reads the manifest of a folder's last instant that is not after a time. Damage inside a layer is found when that is read.
func OpenAt(ctx context.Context, dir string, at time.Time) (*Backup, error) {
	instants, err := List(ctx, dir)
	if err != nil {
		return nil, err
	}
	last := len(instants) - 1
	for ; !at.IsZero() && instants[last].Taken.After(at); last-- {
		if last == 0 {
			return nil, fmt.Errorf("the first instant in %s is %s, which is after %s", dir, instants[0].Taken.Format(TimeLayout), at.UTC().Format(TimeLayout))
		}
	}
	b, err := open(ctx, dir, instants[last])
	if errors.Is(err, ErrDamaged) && last > 0 {
		err = fmt.Errorf("%w; the instant before, --at %s, may be whole", err, instants[last-1].Taken.Format(TimeLayout))
	}
	return b, err
}

func open(ctx context.Context, dir string, instant Instant) (*Backup, error) {
	m, err := instant.manifest(ctx, dir)
	if err != nil {
		return nil, err
	}
	b := &Backup{*m, dir}
	err = b.eachLayer(ctx, func(shard int, layer Layer) error {
		switch info, err := storage.Stat(ctx, layer.path(dir, shard)); {
		case errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		case err != nil:
			return err
		case info.Size() != layer.Bytes:
			return fmt.Errorf("%w: %s has %d bytes, not %d", ErrDamaged, layer.path(dir, shard), info.Size(), layer.Bytes)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return b, nil
}

// eachLayer checks several layers at once, until one fails.
func (b *Backup) eachLayer(ctx context.Context, check func(shard int, layer Layer) error) error {
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(2 * parallelShards)
	for shard := 0; shard < len(b.Shards) && checking.Err() == nil; shard++ {
		for _, layer := range b.Shards[shard].chain() {
			checks.Go(func() error { return check(shard, layer) })
		}
	}
	return cmp.Or(checks.Wait(), ctx.Err())
}

// Verify reads all that the instant needs. progress is told of each piece's size, from several goroutines.
func (b *Backup) Verify(ctx context.Context, progress func(bytes int)) error {
	return b.eachLayer(ctx, func(shard int, layer Layer) error {
		for _, err := range layer.reader(b.dir, shard).chunks(ctx, progress) {
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// layerReader reads one layer's file once.
type layerReader struct {
	path    string
	want    Layer
	opening sync.Once
	file    storage.File
	err     error
	frames  *bufio.Reader
	sum     hash.Hash
}

func (l Layer) reader(dir string, shard int) *layerReader {
	return &layerReader{path: l.path(dir, shard), want: l, sum: sha256.New()}
}

// open also starts to read. Another goroutine may call it ahead of time, so that the file is on its way from a bucket.
func (r *layerReader) open(ctx context.Context) {
	r.opening.Do(func() {
		var size int64
		if r.file, size, r.err = storage.Open(ctx, r.path); r.err == nil {
			r.frames = bufio.NewReader(io.TeeReader(r.file.Stream(0, size), r.sum))
			_, _ = r.frames.Peek(1) // An error comes up again.
		}
	})
}

func (r *layerReader) close() {
	if r.opening.Do(func() {}); r.file != nil {
		_ = r.file.Close() // It was only read.
	}
	r.file, r.frames, r.err = nil, nil, fs.ErrClosed
}

// chunks yields the layer's snapshot. An error is the last item, and may follow every chunk.
func (r *layerReader) chunks(ctx context.Context, progress func(bytes int)) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		defer r.close()
		if r.open(ctx); r.err != nil {
			yield(nil, r.err)
			return
		}
		var err error
		for number, last := uint64(0), false; !last && err == nil; number++ {
			var chunk []byte
			if chunk, err = wire.ReadFrame(r.frames, maxChunkBytes); err == nil {
				last, err = store.CheckChunk(chunk, number)
			}
			progress(len(chunk))
			if stopped := ctx.Err(); err == nil && (!yield(chunk, stopped) || stopped != nil) {
				return
			}
		}
		if _, unreadable := errors.AsType[*fs.PathError](err); unreadable || errors.Is(err, storage.ErrChanged) || err != nil && ctx.Err() != nil {
			yield(nil, err)
		} else if err != nil || hex.EncodeToString(r.sum.Sum(nil)) != r.want.SHA256 {
			yield(nil, errChecksum(r.path))
		}
	}
}
