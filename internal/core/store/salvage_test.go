package store

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// countingDisk adds up the bytes that are written to it.
type countingDisk struct {
	vfs.FS
	written *atomic.Int64
}

func (d countingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return countingFile{file, d.written}, err
}

type countingFile struct {
	vfs.File
	written *atomic.Int64
}

func (f countingFile) Write(data []byte) (int, error) {
	f.written.Add(int64(len(data)))
	return f.File.Write(data)
}

func snapshots(t *testing.T, e *Engine) map[uint32]string {
	groups, err := e.Groups()
	require.NoError(t, err)
	all := map[uint32]string{}
	for _, group := range groups {
		s, err := e.Shard(group)
		require.NoError(t, err)
		x, err := s.Export()
		require.NoError(t, err)
		for last := false; !last; {
			var chunk []byte
			chunk, last, err = x.Next(1 << 20)
			require.NoError(t, err)
			all[group] += string(chunk)
		}
		x.Close()
	}
	return all
}

// churn has eight groups share tables, of which the later ones overwrite and delete what the earlier ones hold.
func (r *rig) churn() {
	d := r.engine.disk
	require.NoError(r.tb, d.close())
	d.options.DisableAutomaticCompactions = true
	require.NoError(r.tb, d.openForWriting())
	r.engine.view = d.newView()

	random := rand.NewChaCha8([32]byte{})
	change := func(groups []uint32, records int) {
		var shards []*Shard
		for _, group := range groups {
			s, err := r.engine.Shard(group)
			require.NoError(r.tb, err)
			for range records {
				value := make([]byte, 4096)
				_, _ = random.Read(value)
				s.Put(1+random.Uint64()%2, fmt.Sprint("name", random.Uint64()%100), value)
				s.Delete(1, fmt.Sprint("name", random.Uint64()%200))
			}
			if len(groups) > 1 && random.Uint64()%8 == 0 {
				s.DropSpace(2)
			}
			shards = append(shards, s)
		}
		r.engine.Checkpoint(shards, make([][]byte, len(shards)), func(err error) { require.NoError(r.tb, err) })
		r.settle()
	}
	all := []uint32{1, 2, 3, 4, 5, 6, 7, 8}
	for i := range all {
		change(all[i:i+1], 150)
	}
	for range 3 {
		change(all, 6)
	}
}

func TestASalvageKeepsEverySoundGroupAndWritesOnlyWhatTheBadTableHeld(t *testing.T) {
	tuning := newTuning(64 << 20)
	tuning.tableBytes = 256 << 10
	mem := vfs.NewMem()
	r := newRig(t, mem, "damaged", tuning)
	r.churn()
	want := snapshots(t, r.engine)
	require.NoError(t, r.engine.Close())
	names, err := mem.List("damaged")
	require.NoError(t, err)
	large := 0
	for _, name := range names {
		var number int
		if _, err := fmt.Sscanf(name, "%d.sst", &number); err != nil {
			continue
		}
		fs := countingDisk{smallDisk{vfs.NewMem(), 1 << 20}, new(atomic.Int64)}
		_, err := vfs.Clone(mem, fs.FS, "damaged", "damaged")
		require.NoError(t, err)
		file, err := fs.OpenReadWrite("damaged/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), info.Size()/2)
		require.NoError(t, err)
		require.NoError(t, file.Close())

		saved, err := Salvage(&testEnv{fs: fs}, "damaged", Options{Dir: "store", MemoryBytes: 64 << 20})
		require.NoError(t, err)
		require.Less(t, fs.written.Load(), info.Size()+64<<10)
		e, err := Open(&testEnv{fs: fs}, Options{Dir: "store", MemoryBytes: 64 << 20})
		require.NoError(t, err)
		got := snapshots(t, e)
		require.Len(t, got, len(saved))
		for _, group := range saved {
			require.True(t, want[group] == got[group], "group %d differs after damage to %s", group, name)
		}
		if info.Size() > 64<<10 { // The middle of a small table is its index, which all of its groups need.
			require.GreaterOrEqual(t, len(saved), len(want)-1)
			large++
		}
		require.NoError(t, e.Close())
		_, err = fs.Stat("store/" + name)
		require.Error(t, err, "the bad table is still there")
	}
	require.Greater(t, large, 8)
}
