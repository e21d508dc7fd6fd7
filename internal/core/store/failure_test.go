package store

import (
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func readAll(s *Shard, k BagKey) string {
	out, _ := s.Read(k, 0, math.MaxUint64, nil)
	return string(out)
}

// rewriteFile replaces a file's contents. If change returns nil, it deletes the file.
func rewriteFile(t *testing.T, fs vfs.FS, path string, change func([]byte) []byte) {
	f, err := fs.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(f)
	require.NoError(t, err)
	require.NoError(t, f.Close())
	require.NoError(t, fs.Remove(path))
	data = change(data)
	if data != nil {
		f, err = fs.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = f.Write(data)
		require.NoError(t, err)
		require.NoError(t, f.Close())
	}
}

// Whichever file is flipped, cut short or lost, the store gives ErrDamaged or
// the right answers for the header that it reports. The header may be an older
// one, since a damaged end of Pebble's manifest looks like a torn write.
func TestDamageNeverGivesAWrongAnswer(t *testing.T) {
	mem := vfs.NewCrashableMem()
	r := newRig(t, mem, "store", newTuning(1<<20))
	want := map[string]string{"": ""}
	for _, header := range []string{"a", "b", "c"} {
		r.shard.Append(resultKey, 1500, appendResults(nil, 1, 1500))
		r.shard.Remove(resultKey, 100*uint64(len(want)), 100*uint64(len(want))+5, nil)
		r.shard.Put(1, "name", []byte(header))
		want[header] = readAll(r.shard, resultKey)
		r.engine.Checkpoint([]*Shard{r.shard}, [][]byte{[]byte(header)}, func(err error) { require.NoError(t, err) })
		r.settle()
	}
	require.NoError(t, r.engine.Close())
	names, err := mem.List("store")
	require.NoError(t, err)

	random, noticed := rand.New(rand.NewPCG(1, 2)), 0
	for _, name := range names {
		for trial := 0; trial < 60 && name != "staging"; trial++ {
			fs := mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
			rewriteFile(t, fs, "store/"+name, func(data []byte) []byte {
				if trial == 0 || len(data) == 0 {
					return nil
				}
				at := random.IntN(len(data))
				if trial%3 == 0 {
					at = len(data) - 1 - random.IntN(min(len(data), 200))
				}
				if trial < 10 {
					return data[:at]
				}
				data[at] ^= 1 << random.IntN(8)
				return data
			})
			header, got, record, err := readBack(t, fs)
			if err != nil {
				require.ErrorIs(t, err, ErrDamaged, "%s, trial %d", name, trial)
				noticed++
				continue
			}
			require.True(t, want[header] == got && record == header, "%s, trial %d", name, trial)
		}
	}
	require.Greater(t, noticed, 50)
}

func readBack(t *testing.T, fs vfs.FS) (header, tuples, record string, err error) {
	e, err := Open(&testEnv{fs: fs}, Options{Dir: "store", MemoryBytes: 1 << 20})
	if err != nil {
		return "", "", "", err
	}
	defer func() { require.NoError(t, e.Close()) }()
	s, err := e.Shard(1)
	if err != nil {
		return "", "", "", err
	}
	value, _ := s.Get(1, "name")
	return string(s.Header()), readAll(s, resultKey), string(value), e.Err()
}

// The disk fills at each write of a checkpoint in turn, Pebble's manifest included.
func TestFullDiskLosesNothingThatWasSaved(t *testing.T) {
	stopped := 0
	for room := int64(0); ; room++ {
		var left atomic.Int64
		left.Store(math.MaxInt64)
		mem := vfs.NewCrashableMem()
		fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && left.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		}))
		around := &testEnv{fs: fs}
		e, err := Open(around, Options{Dir: "store", MemoryBytes: 1 << 20})
		require.NoError(t, err)
		r := &rig{tb: t, testEnv: around, engine: e}
		r.shard, err = e.Shard(1)
		require.NoError(t, err)
		r.fillResults(50, resultsPerJob)
		before := readAll(r.shard, resultKey)
		r.shard.Append(resultKey, 900, appendResults(nil, 1, 900))
		after := readAll(r.shard, resultKey)

		left.Store(room)
		failure := r.tryCheckpoint()
		left.Store(math.MaxInt64)
		if failure != nil {
			require.ErrorIs(t, failure, syscall.ENOSPC)
		}
		allowed := []string{after}
		if e.Err() == nil {
			r.checkpoint()
		} else {
			require.NotErrorIs(t, e.Err(), ErrDamaged)
			allowed = append(allowed, before)
			stopped++
		}
		image := mem.CrashClone(vfs.CrashCloneCfg{})
		_ = e.Close() // repeats a failure of the manifest
		_, got, _, err := readBack(t, image)
		require.NoError(t, err)
		require.Contains(t, allowed, got)
		if failure == nil {
			require.Greater(t, int(room), stopped)
			return
		}
	}
}

func TestFolderInUseIsNotDamage(t *testing.T) {
	r := newRig(t, vfs.Default, t.TempDir(), newTuning(1<<20))
	_, err := Open(r.testEnv, Options{Dir: r.dir})
	require.Error(t, err)
	require.NotErrorIs(t, err, ErrDamaged)
}

func TestNewerFormatIsRefusedAndIsNotDamage(t *testing.T) {
	r := memoryRig(t, 1<<20)
	record := edit{key: groupKey(kindShard, 2), value: appendVarints(nil, FormatVersion+1)}
	r.engine.enqueueEdits([]edit{record}, func(err error) { require.NoError(t, err) })
	r.settle()
	_, err := r.engine.Shard(2)
	require.ErrorContains(t, err, "format 2")
	require.NotErrorIs(t, err, ErrDamaged)
}

func TestBadSnapshotChangesNothing(t *testing.T) {
	r := memoryRig(t, 1<<20)
	_, err := r.shard.Export()
	require.ErrorContains(t, err, "no checkpoint")
	r.fillResults(200, resultsPerJob)
	want := readAll(r.shard, resultKey)
	x, err := r.shard.Export()
	require.NoError(t, err)
	var chunks [][]byte
	for last := false; !last; {
		var chunk []byte
		chunk, last, err = x.Next(1)
		require.NoError(t, err)
		chunks = append(chunks, chunk)
	}
	flipped := []byte(string(chunks[1]))
	flipped[len(flipped)/2]++
	for name, stream := range map[string][][]byte{
		"empty":     nil,
		"cut short": chunks[:len(chunks)-1],
		"lost":      append([][]byte{chunks[0]}, chunks[2:]...),
		"repeated":  append([][]byte{chunks[0]}, chunks...),
		"flipped":   append([][]byte{chunks[0], flipped}, chunks[2:]...),
		"junk":      {[]byte(strings.Repeat("?", 40))},
	} {
		im, err := r.engine.Import(1)
		require.NoError(t, err)
		for _, chunk := range stream {
			_ = im.Write(chunk) // Install must refuse even if this is ignored
		}
		r.engine.Install(im, func(_ *Shard, e error) { err = e })
		r.settle()
		require.Error(t, err, name)
		require.NotErrorIs(t, err, ErrDamaged, name)
		require.Equal(t, want, readAll(r.shard, resultKey), name)
		staged, err := r.fs.List(r.engine.disk.staging)
		require.NoError(t, err)
		require.Empty(t, staged, name)
	}
}

// smallDisk reports a fixed amount of free space.
type smallDisk struct {
	vfs.FS
	free uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free, TotalBytes: 1 << 30}, nil
}
