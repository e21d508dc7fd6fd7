// Package backup writes a running cluster to a folder, which may be in a bucket, and checks and restores such
// folders. docs/internals/formats.md describes them.
package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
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
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/storage"
)

// FormatVersion is the latest format of a backup. A backup's format is the version of
// the cluster that it was taken from.
const FormatVersion = wire.LatestVersion

const (
	manifestName = "backup.json"
	// maxChunkBytes is far above any chunk, and bounds what a damaged length can allocate.
	maxChunkBytes = 64 << 20
	// permissions keep other users from the data and the tokens.
	permissions = 0o600
)

// ErrDamaged is wrapped by errors about a backup that is not as it was written.
var ErrDamaged = errors.New("the backup is damaged")

// Manifest describes a finished backup.
type Manifest struct {
	Taken   time.Time           `json:"taken"`
	Catalog admin.BackupCatalog `json:"catalog"`
	Shards  []ShardFile         `json:"shards"`
}

// ShardFile describes the file of one shard: its snapshot's chunks, each behind its length.
type ShardFile struct {
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

// Bytes is the size of the shards' files together.
func (m *Manifest) Bytes() (total int64) {
	for _, file := range m.Shards {
		total += file.Bytes
	}
	return total
}

// sealedManifest is the manifest's file. SHA256 covers Manifest with no spaces between its tokens.
type sealedManifest struct {
	Format   int             `json:"format"`
	SHA256   string          `json:"sha256"`
	Manifest json.RawMessage `json:"manifest"`
}

func (s *sealedManifest) sum() string {
	var compact bytes.Buffer
	_ = json.Compact(&compact, s.Manifest) // if it is not JSON, the sum differs
	return fmt.Sprintf("%x", sha256.Sum256(compact.Bytes()))
}

// writeManifest is a backup's last step, and what makes it one.
func writeManifest(ctx context.Context, dir string, m *Manifest) (err error) {
	sealed := sealedManifest{Format: int(wire.OrVersion1(m.Catalog.ClusterVersion))}
	if sealed.Manifest, err = json.Marshal(m); err != nil {
		return err
	}
	sealed.SHA256 = sealed.sum()
	text, _ := json.MarshalIndent(sealed, "", " ") // it was just encoded
	return storage.Replace(ctx, storage.Join(dir, manifestName), permissions, func(w io.Writer) error {
		_, err := w.Write(append(text, '\n'))
		return err
	})
}

func shardPath(dir string, shard int) string {
	return storage.Join(dir, fmt.Sprintf("shard-%04d", shard))
}

// shardWriter writes one shard's file.
type shardWriter struct {
	file  storage.Draft
	sum   hash.Hash
	bytes int64
}

func createShard(ctx context.Context, dir string, shard int) (*shardWriter, error) {
	file, err := storage.For(dir).Create(ctx, shardPath(dir, shard), permissions)
	return &shardWriter{file: file, sum: sha256.New()}, err
}

func (w *shardWriter) write(chunk []byte) error {
	length := binary.BigEndian.AppendUint32(nil, uint32(len(chunk)))
	n, err := io.Copy(io.MultiWriter(w.file, w.sum), io.MultiReader(bytes.NewReader(length), bytes.NewReader(chunk)))
	w.bytes += n
	return err
}

func (w *shardWriter) finish() (ShardFile, error) {
	return ShardFile{w.bytes, hex.EncodeToString(w.sum.Sum(nil))}, w.file.Commit()
}

// Backup is a finished backup whose files are all there, at their full lengths.
type Backup struct {
	Manifest
	dir string
}

// Open reads a backup's manifest. Damage inside a shard's file is found when that is read.
func Open(ctx context.Context, dir string) (*Backup, error) {
	if _, err := storage.Stat(ctx, dir); err != nil {
		return nil, err
	}
	text, err := storage.ReadFile(ctx, storage.Join(dir, manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s, so it is not a backup, or one that never finished", dir, manifestName)
	} else if err != nil {
		return nil, err
	}
	b := &Backup{dir: dir}
	var sealed sealedManifest
	switch err := json.Unmarshal(text, &sealed); {
	case err == nil && sealed.Format > FormatVersion:
		return nil, fmt.Errorf("the backup has format %d, and this program reads formats up to %d; use a newer one", sealed.Format, FormatVersion)
	case err != nil || sealed.Format < wire.Version1 || sealed.SHA256 != sealed.sum() ||
		json.Unmarshal(sealed.Manifest, &b.Manifest) != nil || len(b.Shards) == 0:
		return nil, fmt.Errorf("%w: %s fails its checksum", ErrDamaged, storage.Join(dir, manifestName))
	}
	err = b.eachShard(ctx, func(shard int) error {
		switch info, err := storage.Stat(ctx, shardPath(dir, shard)); {
		case errors.Is(err, fs.ErrNotExist):
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		case err != nil:
			return err
		case info.Size() != b.Shards[shard].Bytes:
			return fmt.Errorf("%w: %s has %d bytes, not %d", ErrDamaged, shardPath(dir, shard), info.Size(), b.Shards[shard].Bytes)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return b, nil
}

// eachShard checks several shards at once, until one fails.
func (b *Backup) eachShard(ctx context.Context, check func(shard int) error) error {
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(parallelShards)
	for shard := 0; shard < len(b.Shards) && checking.Err() == nil; shard++ {
		checks.Go(func() error { return check(shard) })
	}
	return cmp.Or(checks.Wait(), ctx.Err())
}

// Verify reads the whole backup. progress is told of each piece's size, from several goroutines.
func (b *Backup) Verify(ctx context.Context, progress func(bytes int)) error {
	return b.eachShard(ctx, func(shard int) error {
		for _, err := range b.reader(shard).chunks(ctx, progress) {
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// shardReader reads one shard's file once.
type shardReader struct {
	path    string
	want    ShardFile
	opening sync.Once
	file    storage.File
	err     error
	frames  *bufio.Reader
	sum     hash.Hash
}

func (b *Backup) reader(shard int) *shardReader {
	return &shardReader{path: shardPath(b.dir, shard), want: b.Shards[shard], sum: sha256.New()}
}

// open also starts to read. Another goroutine may call it ahead of time, so that the file is on its way from a bucket.
func (r *shardReader) open(ctx context.Context) {
	r.opening.Do(func() {
		var size int64
		if r.file, size, r.err = storage.Open(ctx, r.path); r.err == nil {
			r.frames = bufio.NewReader(io.TeeReader(r.file.Stream(0, size), r.sum))
			_, _ = r.frames.Peek(1) // An error comes up again.
		}
	})
}

func (r *shardReader) close() {
	if r.opening.Do(func() {}); r.file != nil {
		_ = r.file.Close() // It was only read.
	}
	r.file, r.frames, r.err = nil, nil, fs.ErrClosed
}

// chunks yields the shard's snapshot. An error is the last item, and may follow every chunk.
func (r *shardReader) chunks(ctx context.Context, progress func(bytes int)) iter.Seq2[[]byte, error] {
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
			yield(nil, fmt.Errorf("%w: %s fails its checksum", ErrDamaged, r.path))
		}
	}
}
