package store

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Without the store's own check, each of these reads takes Pebble some ten seconds, and ends with another error.
func TestALargeDamagedBlockNeverReachesPebble(t *testing.T) {
	fs, tuning, value := vfs.NewMem(), newTuning(64<<20), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	r := newRig(t, fs, "damaged", tuning)
	var shards []*Shard
	for group, value := range [][]byte{value, []byte("sound")} {
		s, err := r.engine.Shard(uint32(group))
		require.NoError(t, err)
		s.Put(1, "filler", value[:min(len(value), 16<<10)]) // This ends the block that has the group's own record.
		s.Put(1, "name", value)
		shards = append(shards, s)
	}
	for _, s := range shards {
		r.engine.Checkpoint([]*Shard{s}, [][]byte{nil}, func(err error) { require.NoError(t, err) })
		r.settle()
	}
	key := shards[0].home.recordKey(1, "name")
	require.NoError(t, r.engine.Close())

	names, err := fs.List("damaged")
	require.NoError(t, err)
	var table string
	for _, name := range names {
		if info, _ := fs.Stat("damaged/" + name); strings.HasSuffix(name, ".sst") && info.Size() > 1<<20 {
			table = "damaged/" + name
		}
	}
	file, err := fs.OpenReadWrite(table, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(bytes.Repeat([]byte{1}, 8), 1<<19)
	require.NoError(t, err)
	require.NoError(t, file.Close())

	saved, err := Salvage(&testEnv{fs: fs}, "damaged", Options{Dir: "store", MemoryBytes: 64 << 20})
	require.NoError(t, err)
	require.Equal(t, []uint32{1}, saved)

	d, err := openDisk(fs, "damaged", tuning, r.engine.disk.log)
	require.NoError(t, err)
	require.ErrorIs(t, d.checkTable(table), errBadBlock)
	_, _, err = d.newView().get(key)
	require.ErrorIs(t, err, errBadBlock)
	require.ErrorIs(t, d.err(), ErrDamaged)
	require.NoError(t, d.close())
}
