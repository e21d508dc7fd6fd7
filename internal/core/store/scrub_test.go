package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDamageThatNobodyReadsIsFound(t *testing.T) {
	r := memoryRig(t, 64<<20)
	r.fillResults(20_000, resultsPerJob)
	pass := func() {
		r.now += scrubPassGap
		for range scrubTicks {
			r.tick()
		}
	}
	pass()
	require.NoError(t, r.engine.Err())
	require.Empty(t, r.engine.scrubber.tables)

	largest := scrubbedTable{}
	for _, table := range r.engine.disk.listTables() {
		if table.size > largest.size {
			largest = table
		}
	}
	file, err := r.fs.OpenReadWrite(largest.path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), largest.size/2)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	pass()
	require.ErrorIs(t, r.engine.Err(), ErrDamaged)
}

func TestATableThatHasGoneMeanwhileIsNotDamage(t *testing.T) {
	r := memoryRig(t, 1<<20)
	r.engine.scrubber.tables = []scrubbedTable{{path: "store/000099.sst"}}
	r.engine.scrub()
	r.settle()
	require.Empty(t, r.engine.scrubber.tables)
	require.NoError(t, r.engine.Err())
}

func TestATableThatHasGoneWhileInUseIsDamage(t *testing.T) {
	r := memoryRig(t, 64<<20)
	r.fillResults(20_000, resultsPerJob)
	require.NoError(t, r.fs.Remove(r.engine.disk.listTables()[0].path))
	new(scrubber).step(r.engine.disk, 0)
	require.ErrorIs(t, r.engine.disk.err(), ErrDamaged)
}

// Pebble takes seconds to search a damaged block for its bad bit, at every read.
func TestADamagedStoreReadsNoMoreRecords(t *testing.T) {
	r := memoryRig(t, 1<<20)
	r.shard.Put(1, "a", []byte("b"))
	r.checkpoint()
	visits := 0
	for range 2 {
		r.shard.Records(1, "a", func(string, []byte) { visits++ })
		r.engine.fail(damaged("a block"))
	}
	require.Equal(t, 1, visits)
}
