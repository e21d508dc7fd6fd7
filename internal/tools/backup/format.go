// Package backup keeps instants of a running cluster in a folder, which may be in a bucket, and checks and restores
// them. docs/internals/formats.md describes such folders.
package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/storage"
)

const (
	// FormatVersion is the latest format that this program reads.
	FormatVersion = wire.LatestVersion
	// historyFormat is the first with several instants. Each file gets the lowest format from there on that describes it,
	// so an earlier release can still restore the instants that it could have taken.
	historyFormat = wire.Version6
)

const (
	// indexName lists a folder's instants. Before 0.6, a folder had just one, and this was its manifest.
	indexName    = "backup.json"
	manifestName = "instant.json"
	// maxChunkBytes is far above any chunk, and bounds what a damaged length can allocate.
	maxChunkBytes = 64 << 20
	// permissions keep other users from the data and the tokens.
	permissions = 0o600
)

// ErrDamaged is wrapped by errors about a backup that is not as it was written.
var ErrDamaged = errors.New("the backup is damaged")

// Manifest describes one instant.
type Manifest struct {
	Taken   time.Time           `json:"taken"`
	Catalog admin.BackupCatalog `json:"catalog"`
	Shards  []Shard             `json:"shards"`
	// Cut is admin.Backup's.
	Cut uint64 `json:"cut,omitempty"`
	// Branch is admin.Lineage's.
	Branch string `json:"branch,omitempty"`
	// HasEarlier says that the folder had instants when this one was taken. Release 0.6 then leaves a folder without an index alone.
	HasEarlier bool `json:"has_earlier,omitempty"`
}

// Shard is a chain of layers, of which the instant itself has written the last.
type Shard struct {
	Layer
	// Earlier has the others, oldest first.
	Earlier []Layer `json:"earlier,omitempty"`
	// Whole is about the size that a chain of one layer would have.
	Whole int64 `json:"whole,omitempty"`
}

// Layer describes a file that has the chunks of a shard's snapshot, each behind its length.
type Layer struct {
	// Instant names the folder of the instant that wrote it. It is empty before 0.6.
	Instant string `json:"instant,omitempty"`
	Bytes   int64  `json:"bytes"`
	SHA256  string `json:"sha256"`
	// Level is one more than that of the layers that this one replaced.
	Level int `json:"level,omitempty"`
}

func (s *Shard) chain() []Layer { return append(slices.Clip(s.Earlier), s.Layer) }

func bytesOf(layers []Layer) (total int64) {
	for _, layer := range layers {
		total += layer.Bytes
	}
	return total
}

// Bytes is the size of all the files that the instant needs.
func (m *Manifest) Bytes() (total int64) {
	for _, shard := range m.Shards {
		total += bytesOf(shard.chain())
	}
	return total
}

// Sent is the size of those that it has written itself.
func (m *Manifest) Sent() (total int64) {
	for _, shard := range m.Shards {
		total += shard.Bytes
	}
	return total
}

// sealed is a manifest or an index. SHA256 covers Manifest with no spaces between its tokens.
type sealed struct {
	Format   int             `json:"format"`
	SHA256   string          `json:"sha256"`
	Manifest json.RawMessage `json:"manifest"`
}

func seal(format int, content any) *sealed {
	s := &sealed{Format: format}
	s.Manifest, _ = json.Marshal(content) // It is plain data.
	s.SHA256 = s.sum()
	return s
}

func (s *sealed) sum() string {
	var compact bytes.Buffer
	_ = json.Compact(&compact, s.Manifest) // if it is not JSON, the sum differs
	return fmt.Sprintf("%x", sha256.Sum256(compact.Bytes()))
}

func unseal(path string, text []byte, content any) error {
	var s sealed
	switch err := json.Unmarshal(text, &s); {
	case err == nil && s.Format > FormatVersion:
		return errFormat(s.Format)
	case err != nil || s.Format < wire.Version1 || s.SHA256 != s.sum() || json.Unmarshal(s.Manifest, content) != nil:
		return errChecksum(path)
	}
	return nil
}

func errFormat(format int) error {
	return fmt.Errorf("the backup has format %d, and this program reads formats up to %d; use a newer one", format, FormatVersion)
}

func errChecksum(path string) error { return fmt.Errorf("%w: %s fails its checksum", ErrDamaged, path) }

func writeManifest(ctx context.Context, dir, instant string, m *Manifest) error {
	return storage.Replace(ctx, storage.Join(dir, instant, manifestName), permissions, func(w io.Writer) error {
		return json.NewEncoder(w).Encode(seal(max(int(m.Catalog.ClusterVersion), historyFormat), m))
	})
}

func shardName(shard int) string { return fmt.Sprintf("shard-%04d", shard) }

func (l Layer) path(dir string, shard int) string {
	return storage.Join(dir, l.Instant, shardName(shard))
}

// layerWriter writes one layer's file.
type layerWriter struct {
	Layer
	file storage.Draft
	sum  hash.Hash
}

func createLayer(ctx context.Context, dir, instant string, shard int) (w *layerWriter, err error) {
	w = &layerWriter{Layer: Layer{Instant: instant}, sum: sha256.New()}
	w.file, err = storage.For(dir).Create(ctx, w.path(dir, shard), permissions)
	return w, err
}

func (w *layerWriter) write(chunk []byte) error {
	length := binary.BigEndian.AppendUint32(nil, uint32(len(chunk)))
	n, err := io.Copy(io.MultiWriter(w.file, w.sum), io.MultiReader(bytes.NewReader(length), bytes.NewReader(chunk)))
	w.Bytes += n
	return err
}

func (w *layerWriter) finish() (Layer, error) {
	w.SHA256 = hex.EncodeToString(w.sum.Sum(nil))
	return w.Layer, w.file.Commit()
}
