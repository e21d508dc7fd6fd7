package wal

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
)

// rig is a Log on a disk in memory. Work runs when drain is called.
type rig struct {
	env.Env
	t            testing.TB
	disk, memory *vfs.MemFS
	random       *rand.Rand
	queue        []func()
	now          time.Duration
	// before sees each disk operation, and may fail it.
	before func(errorfs.Op) error

	salvage bool
	gaps    int
	drop    string

	log       *Log
	entries   []Entry
	positions []Position
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, disk: vfs.NewCrashableMem(), memory: vfs.NewMem(), random: rand.New(rand.NewPCG(1, 2))}
	require.NoError(t, r.open(1, true))
	return r
}

func (r *rig) Now() time.Duration   { return r.now }
func (r *rig) Random() uint64       { return r.random.Uint64() }
func (r *rig) Go(work, done func()) { r.queue = append(r.queue, work, done) }
func (r *rig) Memory() vfs.FS       { return r.memory }

func (r *rig) Disk() vfs.FS {
	return errorfs.Wrap(r.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if r.before == nil {
			return nil
		}
		return r.before(op)
	}))
}

func (r *rig) Entry(_ uint32, e Entry, at Position) {
	e.Data = slices.Clone(e.Data)
	r.entries, r.positions = append(r.entries, e), append(r.positions, at)
}

func (r *rig) Reset(uint32) { r.entries, r.positions = nil, nil }

func (r *rig) Gap() { r.gaps++ }

func (r *rig) open(owner uint64, create bool) (err error) {
	r.queue, r.entries, r.positions = nil, nil, nil
	r.log, err = Open(r, Options{
		Dir: "log", MirrorDir: "mirror", Owner: owner, Create: create, Salvage: r.salvage, SegmentBytes: 16 << 10,
		Log: slog.New(slog.DiscardHandler),
	}, r)
	if err != nil {
		return err
	}
	return r.log.Start()
}

// on returns a rig for a copy of the disk and of the machine's memory, not yet opened.
func (r *rig) on(disk *vfs.MemFS) *rig {
	memory := vfs.NewMem()
	_, err := vfs.Clone(r.memory, memory, "mirror", "mirror")
	require.NoError(r.t, err)
	return &rig{t: r.t, disk: disk, memory: memory, random: rand.New(rand.NewPCG(r.Random(), 2))}
}

func (r *rig) copy() *rig { return r.on(r.disk.CrashClone(vfs.CrashCloneCfg{})) }

func (r *rig) drain() {
	for r.log.Flush(); len(r.queue) > 0; r.log.Flush() {
		next := r.queue[0]
		r.queue = r.queue[1:]
		next()
	}
}

func entryAt(index uint64) Entry {
	return Entry{Index: index, Term: 3, Data: bytes.Repeat([]byte{byte(index)}, 1+int(index*997%3000))}
}

// add puts two more entries and a State in the pending batch.
func (r *rig) add() {
	state, _ := r.log.State(7)
	for range 2 {
		state.Last++
		e := entryAt(state.Last)
		r.Entry(7, e, r.log.Append(7, e))
	}
	r.log.SetState(7, State{Replica: 1, Last: state.Last})
}

func (r *rig) write(batches int) {
	for range batches {
		r.add()
		r.drain()
	}
}

// last checks that the entries found are whole batches with no gaps, and returns the last index.
func (r *rig) last() uint64 {
	state, _ := r.log.State(7)
	for i, e := range r.entries {
		require.Equal(r.t, entryAt(state.Last-uint64(len(r.entries)-1-i)), e)
	}
	return state.Last
}

func (r *rig) read(positions []Position) (data [][]byte, err error) {
	r.log.Read(positions, func(d [][]byte, e error) { data, err = d, e })
	r.drain()
	return data, err
}

func (r *rig) patch(segment uint32, offset int64, change func([]byte)) {
	path := "log/" + fmt.Sprintf(segmentPattern, segment)
	f, err := r.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(r.t, err)
	b := make([]byte, sectorBytes)
	n, _ := f.ReadAt(b, offset)
	change(b)
	_, err = f.WriteAt(b[:n], offset)
	require.NoError(r.t, err)
	require.NoError(r.t, f.Sync())
	require.NoError(r.t, f.Close())
}

func flip(b []byte) { b[0] ^= 0x10 }

func TestEntriesComeBackAndCanBeRead(t *testing.T) {
	r := newRig(t)
	r.write(40)
	reopened := r.copy()
	require.NoError(t, reopened.open(1, false))
	require.Equal(t, r.entries, reopened.entries)
	require.Equal(t, r.positions, reopened.positions)
	require.Equal(t, Current, reopened.log.Trust())
	data, err := reopened.read(r.positions)
	require.NoError(t, err)
	for i, e := range r.entries {
		require.Equal(t, e.Data, data[i])
	}
}

func TestRecordsThatGatherShareOneSync(t *testing.T) {
	r := newRig(t)
	before := r.log.Stats().Syncs
	for range 10 {
		r.add()
		r.log.Flush()
	}
	require.Less(t, r.log.Durable(), r.log.Sequence())
	r.drain()
	require.EqualValues(t, 2, r.log.Stats().Syncs-before)
}

func TestAPowerCutAtAnyStepKeepsWhatWasDurable(t *testing.T) {
	r := newRig(t)
	var durable uint64
	r.before = func(errorfs.Op) error {
		crashed := r.on(r.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: r.random.IntN(101), RNG: r.random}))
		require.NoError(t, crashed.open(1, false))
		require.Equal(t, Current, crashed.log.Trust())
		require.GreaterOrEqual(t, crashed.last(), durable)
		require.GreaterOrEqual(t, uint64(len(crashed.entries)), min(durable, 6), "released too much")
		return nil
	}
	for range 100 {
		r.write(1)
		durable = r.last()
		keep := r.positions[max(len(r.positions)-6, 0)].Segment
		r.log.Release(keep, keep)
	}
}

func TestReleasedSegmentsAreReused(t *testing.T) {
	r := newRig(t)
	created := 0
	r.before = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			created++
		}
		return nil
	}
	for range 300 {
		r.write(1)
		_, last := r.log.Segments()
		r.log.Release(last, last)
	}
	require.LessOrEqual(t, created, 2)
	require.Less(t, r.log.Bytes(), int64(80<<10))
	_, err := r.read(r.positions[:1])
	require.ErrorIs(t, err, ErrReleased)
}

func TestSegmentsAreReusedWhenManyAreReleasedAtOnce(t *testing.T) {
	const segments = 2 * leastSpares
	r := newRig(t)
	r.log.options.ReleaseBytes = segments * r.log.options.SegmentBytes
	cycle := func() {
		for first, last := r.log.Segments(); last-first < segments; first, last = r.log.Segments() {
			r.write(1)
		}
		_, last := r.log.Segments()
		r.log.Release(last, last)
	}
	cycle()
	cycle()
	r.before = func(op errorfs.Op) error {
		require.NotContains(t, []errorfs.OpKind{errorfs.OpCreate, errorfs.OpRemove}, op.Kind)
		return nil
	}
	cycle()
	r.drain()
}

func TestFilesAreFilledWithZerosOnlyForSmallBatches(t *testing.T) {
	r := newRig(t)
	for range 20 {
		r.log.Append(2, Entry{Index: 1, Term: 1, Data: make([]byte, 2*bulkBatchBytes)})
		r.write(1)
	}
	require.Empty(t, r.log.spares.ready)

	filled := 0
	r.before = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			filled++
		}
		return nil
	}
	r.write(100)
	require.NotZero(t, filled)
}

func TestAQuietLogKeepsOneSpare(t *testing.T) {
	r := newRig(t)
	r.write(100)
	_, last := r.log.Segments()
	r.log.Release(last, last)
	r.drain()
	r.now += 2 * quietAfter
	for range leastSpares {
		r.log.Tick()
	}
	r.drain()
	names, err := r.disk.List("log")
	require.NoError(t, err)
	require.Len(t, names, 2)
}

func TestFilesOfARunWithLargerSegmentsAreNotKeptAsSpares(t *testing.T) {
	r := newRig(t)
	r.write(3)
	_, first := r.log.Segments()
	for _, path := range []string{r.log.segmentPath(first), "log/900.spare"} {
		file, err := r.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{0}, 1<<20)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	require.NoError(t, r.open(1, false))
	r.write(10)
	_, last := r.log.Segments()
	r.log.Release(last, last)
	r.write(1)
	names, err := r.disk.List("log")
	require.NoError(t, err)
	for _, name := range names {
		info, err := r.disk.Stat("log/" + name)
		require.NoError(t, err)
		require.Less(t, info.Size(), int64(1<<20), name)
	}
}

func TestAnyFailedWriteIsRepeated(t *testing.T) {
	r := newRig(t)
	r.before = func(errorfs.Op) error {
		if r.random.IntN(3) == 0 {
			return syscall.ENOSPC
		}
		return nil
	}
	for range 100 {
		for r.add(); r.log.Durable() < r.log.Sequence(); r.log.Tick() {
			r.drain()
		}
	}
	reopened := r.copy()
	require.NoError(t, reopened.open(1, false))
	require.Equal(t, r.entries, reopened.entries)
}

func TestDamageIsNeverTakenForATornTail(t *testing.T) {
	r := newRig(t)
	r.write(12)
	for i, at := range r.positions {
		for _, offset := range []int64{0, 5, int64(at.Size) - 1} {
			spoiled := r.copy()
			spoiled.patch(at.Segment, int64(at.Offset)+offset, flip)
			require.ErrorIs(t, spoiled.open(1, false), ErrDamaged, "entry %d", i)
		}
	}
	r.patch(r.positions[3].Segment, int64(r.positions[3].Offset)+20, flip)
	_, err := r.read(r.positions[3:4])
	require.ErrorIs(t, err, ErrDamaged)
}

func TestTheMirrorNoticesAnOlderCopy(t *testing.T) {
	r := newRig(t)
	r.write(3)
	backup := r.copy().disk
	r.write(1)
	restored := r.on(backup)
	require.NoError(t, restored.open(1, false))
	require.Equal(t, Older, restored.log.Trust())

	// The two copies now have equally many batches, but different ones.
	swapped := restored.on(r.copy().disk)
	require.NoError(t, swapped.open(1, false))
	require.NotEqual(t, Current, swapped.log.Trust())

	r.memory = vfs.NewMem()
	require.NoError(t, r.open(1, false))
	require.Equal(t, Unknown, r.log.Trust())
}

func TestOpenChecksOwnerAndVersion(t *testing.T) {
	r := newRig(t)
	require.ErrorIs(t, r.copy().open(2, false), ErrDamaged)
	require.NoError(t, r.copy().open(2, true), "an unused log is replaced")
	r.write(1)
	require.ErrorIs(t, r.copy().open(2, true), ErrDamaged)
	require.ErrorIs(t, r.on(vfs.NewMem()).open(1, false), ErrDamaged)
	r.patch(1, 0, func(b []byte) {
		b[12]++
		seal(0, b)
	})
	require.ErrorIs(t, r.open(1, false), ErrVersion)
}

// FuzzOpen overwrites or cuts short any file of a log. Open must refuse it, or give
// an unchanged part of it, and must not call it Current if the end is missing.
func FuzzOpen(f *testing.F) {
	base := newRig(f)
	base.write(12)
	names, err := base.disk.List("log")
	require.NoError(f, err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	slices.Sort(names)
	for i := range uint16(40) {
		f.Add(uint8(i), i*509, []byte{byte(i), 0xff, 0xff, 0xff}, i%4 == 0)
	}
	f.Fuzz(func(t *testing.T, file uint8, offset uint16, junk []byte, cut bool) {
		base.t = t
		r := base.copy()
		path := "log/" + names[int(file)%len(names)]
		info, err := r.disk.Stat(path)
		require.NoError(t, err)
		content := make([]byte, info.Size())
		require.NoError(t, readAt(r.disk, path, content, 0))
		at := int(offset) % len(content)
		copy(content[at:], junk)
		if cut {
			content = content[:at]
		}
		out, err := r.disk.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = out.Write(content)
		require.NoError(t, err)

		if err := r.open(1, false); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			return
		}
		require.Equal(t, r.last() == base.last(), r.log.Trust() == Current)
		require.Len(t, r.entries, int(r.last()))
	})
}

// FuzzRecord reaches past the checksum, which FuzzOpen hardly can.
func FuzzRecord(f *testing.F) {
	for _, r := range []record{{kind: kindEntry, entry: entryAt(3)}, {kind: kindState}, {kind: kindReset}} {
		f.Add(r.append(nil, 0))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if len(b) >= recordHeaderBytes {
			b = slices.Clone(b)
			le.PutUint32(b[4:], uint32(len(b)))
			seal(0, b)
		}
		if r, ok := parseRecord(b, 0); ok {
			require.Equal(t, b, r.append(nil, 0))
		}
	})
}

func TestOpenIgnoresCopiesOfItsFiles(t *testing.T) {
	r := newRig(t)
	r.write(12)
	_, last := r.log.Segments()
	path := r.log.segmentPath(last)
	require.NoError(t, vfs.Copy(r.disk, path, path+".bak"))
	for range 2 {
		require.NoError(t, r.open(1, false))
		require.Len(t, r.entries, 24)
	}
}

// After a failed sync Linux keeps the pages readable, and no later sync writes them.
func TestOpenWritesAgainWhatAFailedSyncLeftReadable(t *testing.T) {
	r := newRig(t)
	r.write(1)
	r.before = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	}
	r.write(1)
	failed := r.log.writing
	path, rewritten := r.log.segmentPath(failed.segment.number), false
	r.before = func(op errorfs.Op) error {
		rewritten = rewritten || op.Kind == errorfs.OpFileWriteAt && op.Path == path && op.Offset == failed.offset
		return nil
	}
	require.NoError(t, r.open(1, false))
	require.EqualValues(t, 4, r.last())

	if !rewritten {
		r.patch(failed.segment.number, failed.offset, func(b []byte) { clear(b) })
	}
	rebooted := r.copy()
	require.NoError(t, rebooted.open(1, false))
	require.EqualValues(t, 4, rebooted.last())
}

func TestOpenDeletesNothingBeforeAGap(t *testing.T) {
	r := newRig(t)
	r.write(100)
	first, last := r.log.Segments()
	require.Greater(t, last, first+1)
	require.NoError(t, r.disk.Remove(r.log.segmentPath(last-1)))
	log, err := Open(r, r.log.options, r)
	require.NoError(t, err)
	_, err = r.disk.Stat(log.segmentPath(first))
	require.NoError(t, err)
	require.NoError(t, log.Close())
}
