package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/sys/durable"
)

// ErrDamaged is wrapped by errors that mean the stored data cannot be trusted.
var ErrDamaged = errors.New("the store is damaged")

// ErrMalformed is damage behind a sound checksum. Salvage cannot tell it from sound data.
var ErrMalformed = fmt.Errorf("%w: a value is malformed", ErrDamaged)

// ErrStopped is wrapped by a failure to write after which the store must be opened again.
// It has lost nothing.
var ErrStopped = errors.New("the store cannot go on")

func damaged(what string) error { return fmt.Errorf("%w: %s", ErrMalformed, what) }

// classify marks an error from reading as damage, unless the operating system
// reported it about a file that exists.
func classify(err error) error {
	var errno syscall.Errno
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrStopped) || errors.As(err, &errno) && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// disk is the Pebble database. It is safe for use on and off the loop. All
// writes are ingested tables, so Pebble's log and memtables are never used.
type disk struct {
	fs      vfs.FS
	dir     string
	staging string // holds tables until they are ingested
	log     *slog.Logger
	options *pebble.Options
	db      *pebble.DB

	failure atomic.Pointer[error]
	tables  atomic.Uint64 // numbers staged tables
	// keptFromCompactions is free space that they leave alone; see dips.go.
	keptFromCompactions atomic.Uint64
	strips              atomic.Pointer[strips]

	mu   sync.Mutex
	open map[io.Closer]struct{} // what close must close first
}

// backgroundPause keeps Pebble from retrying a failed compaction in a busy loop.
const backgroundPause = 100 * time.Millisecond

// deletionRate, in bytes a second, spaces out the removal of old tables. A disk that is told to discard many at
// once holds up the Raft log's syncs meanwhile. Pebble goes faster if it falls behind or space is short.
const deletionRate = 64 << 20

func newDisk(fs vfs.FS, dir string, t tuning, log *slog.Logger) *disk {
	d := &disk{fs: fs, dir: dir, staging: fs.PathJoin(dir, "staging"), log: log, open: map[io.Closer]struct{}{}}
	d.strips.Store(new(strips))
	d.options = d.pebbleOptions(t)
	return d
}

func openDisk(fs vfs.FS, dir string, t tuning, log *slog.Logger) (*disk, error) {
	d := newDisk(fs, dir, t, log)
	return d, d.openForWriting()
}

func (d *disk) openForWriting() error {
	if err := d.openPebble(d.dir); err != nil {
		return fmt.Errorf("open the store in %s: %w", d.dir, err)
	}
	if err := errors.Join(d.err(), d.fs.RemoveAll(d.staging), d.fs.MkdirAll(d.staging, 0o755)); err != nil {
		return errors.Join(err, d.close())
	}
	return nil
}

func (d *disk) openPebble(dir string) (err error) {
	if err := durable.MakeDir(d.fs, dir); err != nil {
		return err
	}
	// Pebble's threshold is twice the depth at which it compacts. It stops no write that the store makes.
	d.options.L0CompactionThreshold = 2 * topLevelDepth(d.fs, dir)
	d.options.L0StopWritesThreshold = math.MaxInt32
	// Locking first tells a folder that is in use from a damaged one.
	if d.options.Lock, err = pebble.LockDirectory(dir, d.fs); err != nil {
		return err
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = errorOf("%v", cause)
		}
		if err != nil {
			err = errors.Join(classify(cmp.Or(d.err(), err)), d.options.Lock.Close())
		}
	}()
	if !d.options.ReadOnly {
		d.removeBallast()
	}
	d.options.Cache = pebble.NewCache(d.options.CacheSize)
	defer d.options.Cache.Unref() // Pebble keeps a reference of its own.
	d.db, err = pebble.Open(dir, d.options)
	return err
}

func (d *disk) pebbleOptions(t tuning) *pebble.Options {
	o := &pebble.Options{
		FS:                         guardedFS{d.fs, d},
		Logger:                     d,
		FormatMajorVersion:         pebble.FormatTableFormatV6,
		DisableWAL:                 true,
		CacheSize:                  t.pebbleCacheBytes,
		MemTableSize:               64 << 10,
		MaxManifestFileSize:        8 << 20,
		MaxOpenFiles:               t.openTables,
		TargetByteDeletionRate:     deletionRate,
		LBaseMaxBytes:              32 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, d.strips.Load().compactions(t.compactions) },
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { d.fail(info.Details) },
			BackgroundError: func(err error) {
				switch {
				case d.err() != nil:
					time.Sleep(time.Millisecond) // The store is about to be closed, and that waits for this.
				case !errors.Is(err, pebble.ErrCancelledCompaction):
					d.log.Warn("the store's background work failed and will be retried", "error", err.Error())
					time.Sleep(backgroundPause)
				}
			},
		},
	}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level] = min(int64(4<<20)<<level, 16<<20)
	}
	o.Experimental.FileCacheShards = 2
	o.Experimental.ReadSamplingMultiplier = -1
	o.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// An excised table keeps its whole file for as long as any key of it lives.
	o.Experimental.EnableDeleteOnlyCompactionExcises = func() bool { return false }
	compressAllButBlocks(o)
	d.endTablesWithStrips(o)
	o.EnsureDefaults()
	return o
}

// compressAllButBlocks spares compactions the attempt to compress blocks a second time. Pebble lets a
// range of keys ask for its fastest codec, unless the default is the very profile NoCompression.
func compressAllButBlocks(o *pebble.Options) {
	uncompressed := *sstable.NoCompression
	for level := range o.Levels {
		o.Levels[level].Compression = func() *sstable.CompressionProfile { return &uncompressed }
	}
	o.Experimental.SpanPolicyFunc = func(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
		if firstBlock := []byte{byte(kindBlock)}; bytes.Compare(start, firstBlock) < 0 {
			return pebble.SpanPolicy{PreferFastCompression: true}, firstBlock, nil
		}
		return pebble.SpanPolicy{}, nil, nil
	}
}

// Infof is part of pebble.Logger.
func (d *disk) Infof(format string, args ...any) { d.log.Debug(fmt.Sprintf(format, args...)) }

// Errorf is part of pebble.Logger.
func (d *disk) Errorf(format string, args ...any) { d.log.Warn(fmt.Sprintf(format, args...)) }

// Fatalf is part of pebble.Logger. Pebble calls it when a table is missing or an invariant
// is broken. It stops the engine and not the process; see guardedFS.
func (d *disk) Fatalf(format string, args ...any) {
	if err := errorOf(format, args...); errors.Is(err, os.ErrNotExist) || pebble.IsCorruptionError(err) {
		d.fail(err)
	} else {
		d.stop(err)
	}
}

// errorOf is fmt.Errorf, but wraps every error among args.
func errorOf(format string, args ...any) error {
	causes := wrapped{text: fmt.Sprintf(format, args...)}
	for _, arg := range args {
		if err, ok := arg.(error); ok {
			causes.errs = append(causes.errs, err)
		}
	}
	return &causes
}

type wrapped struct {
	text string
	errs []error
}

func (w *wrapped) Error() string   { return w.text }
func (w *wrapped) Unwrap() []error { return w.errs }

// stop records a failure to write that cannot be tried again.
func (d *disk) stop(cause error) {
	err := fmt.Errorf("%w: %w", ErrStopped, cause)
	d.failure.CompareAndSwap(nil, &err)
}

// fail records the first failed read. It ignores nil.
func (d *disk) fail(err error) {
	if err != nil {
		failure := classify(err)
		d.failure.CompareAndSwap(nil, &failure)
	}
}

func (d *disk) err() error {
	if err := d.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// hold has c closed with the disk, unless letGo comes first.
func (d *disk) hold(c io.Closer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open[c] = struct{}{}
}

// letGo closes c if it is still held.
func (d *disk) letGo(c io.Closer) {
	d.mu.Lock()
	_, held := d.open[c]
	delete(d.open, c)
	d.mu.Unlock()
	if held {
		_ = c.Close() // an iterator repeats here an error that it has already given
	}
}

func (d *disk) close() error {
	d.mu.Lock()
	for c := range d.open {
		_ = c.Close()
	}
	clear(d.open)
	d.mu.Unlock()
	err := d.db.Close()
	if d.err() != nil {
		err = nil // Pebble only repeats the failure.
	}
	return errors.Join(err, d.options.Lock.Close())
}

// view is the disk at one moment. One goroutine at a time may use it.
type view struct {
	disk           *disk
	points, ranges *pebble.Iterator
}

func (d *disk) newView() *view {
	// Making or cloning an iterator fails only on a closed one, or for bad options.
	points, err := d.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	mustSucceed(err)
	return d.viewOf(points)
}

func (d *disk) viewOf(points *pebble.Iterator) *view {
	v := &view{disk: d, points: points, ranges: cloneIterator(points)}
	d.hold(v.points)
	d.hold(v.ranges)
	return v
}

func cloneIterator(it *pebble.Iterator) *pebble.Iterator {
	clone, err := it.Clone(pebble.CloneOptions{})
	mustSucceed(err)
	return clone
}

func mustSucceed(err error) {
	if err != nil {
		panic("store: " + err.Error())
	}
}

func (v *view) clone() *view { return v.disk.viewOf(cloneIterator(v.points)) }

func (v *view) close() {
	v.disk.letGo(v.points)
	v.disk.letGo(v.ranges)
}

// get returns a value that is valid until the next get.
func (v *view) get(key []byte) (value []byte, found bool, err error) {
	key, isAbsent, err := v.storedKey(key)
	if isAbsent || err != nil {
		return nil, false, err
	}
	if !v.points.SeekPrefixGE(key) {
		return nil, false, v.points.Error()
	}
	if value, err = v.points.ValueAndErr(); err == nil {
		_, value, err = wholePair(key, value)
	}
	return value, err == nil, err
}

// groups returns, in order, the groups that have saved state.
func (v *view) groups() (groups []uint32, err error) {
	err = v.scan([]byte{byte(kindShard)}, []byte{byte(kindShard + 1)}, func(key, _ []byte) bool {
		groups = append(groups, binary.BigEndian.Uint32(key[1:]))
		return true
	})
	return groups, err
}

// scan visits the keys of [lower, upper) until visit returns false. visit may
// call get, but not scan.
func (v *view) scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	lower, _, lowerErr := v.storedKey(lower)
	upper, _, err := v.storedKey(upper)
	if err = cmp.Or(lowerErr, err); err != nil || bytes.Compare(lower, upper) >= 0 {
		return err
	}
	scanErr := v.scanStored(lower, upper, func(key, value []byte) bool {
		key, value, err = wholePair(key, value)
		return err == nil && visit(key, value)
	})
	return cmp.Or(err, scanErr)
}

// scanStored is scan for the keys and values as Pebble has them.
func (v *view) scanStored(lower, upper []byte, visit func(key, value []byte) bool) error {
	v.ranges.SetBounds(lower, upper)
	for valid := v.ranges.SeekGE(lower); valid; valid = v.ranges.Next() {
		value, err := v.ranges.ValueAndErr()
		if err != nil || !visit(v.ranges.Key(), value) {
			return err
		}
	}
	return v.ranges.Error()
}
