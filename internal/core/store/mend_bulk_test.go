package store

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// playSaves gives a shard the first steps of a history of bulk records, all of one size, in two spaces. It returns those that are left.
func (r *rig) playSaves(seed uint64, steps int, frees bool) (*Shard, map[uint64][]byte) {
	s, err := r.engine.Shard(1)
	require.NoError(r.tb, err)
	const size = 6000
	checkpoint := func() {
		r.engine.Checkpoint([]*Shard{s}, [][]byte{nil}, func(err error) { require.NoError(r.tb, err) })
		r.settle()
	}
	random, live, spaces, bytes := rand.New(rand.NewPCG(seed, 0)), map[uint64][]byte{}, map[uint64]uint64{}, map[uint64]uint64{}
	for step := range steps {
		space, value := 1+random.Uint64N(2), wire.PieceTuple(noise(step, size))
		s.Append(blobKey, 1, encode("blob", []byte{}))
		number := s.AppendBulk(space, value)
		live[number], spaces[number], bytes[space] = value, space, bytes[space]+size
		if freed := slices.Sorted(maps.Keys(live))[random.IntN(len(live))]; frees && step%2 == 0 {
			s.FreeBulk(spaces[freed], freed)
			bytes[spaces[freed]] -= size
			delete(live, freed)
		}
		if s.listsFreed && step%250 == 0 {
			checkpoint()
		}
	}
	for space, size := range bytes {
		s.Put(0, string(appendNumbers([]byte(BulkBytesPrefix), space)), binary.AppendUvarint(nil, size))
	}
	checkpoint()
	return s, live
}

func TestMendedBulkRecordsAreExactOrRefused(t *testing.T) {
	t.Run("deleted", func(t *testing.T) { mendBulkRecords(t, func(*Shard) {}) })
	t.Run("listed", func(t *testing.T) { mendBulkRecords(t, (*Shard).LetFreedRecordsStay) })
}

func mendBulkRecords(t *testing.T, prepare func(*Shard)) {
	filled, refused := 0, 0
	for seed := range uint64(10) {
		fs, sizes, frees := vfs.NewMem(), newTuning(64<<20), seed >= 5
		damaged, supplier := newRig(t, fs, "damaged", sizes), newRig(t, fs, "other", sizes)
		prepare(damaged.shard)
		prepare(supplier.shard)
		_, want := damaged.playSaves(seed, 1000, frees)
		damaged.spoil(fs, "damaged", rand.New(rand.NewPCG(seed, 1)))
		other, _ := supplier.playSaves(seed, []int{1000, 999, 1003, 300, 3000}[seed%5], frees)
		mended, hadHoles, err := newRig(t, fs, "new", sizes).mend("damaged", other, func() int { return 50_000 })
		if err != nil {
			require.NotZero(t, seed%5, "a checkpoint of the same moment is refused: %v", err)
			refused++
			continue
		}
		filled += int(flagNumber(hadHoles))
		got := map[uint64][]byte{}
		for number := range mended.Horizon() + 1 {
			for _, space := range []uint64{1, 2} {
				if value, ok := mended.Get(space, BulkKey(number)); ok {
					got[number] = slices.Clone(value)
				}
			}
		}
		require.True(t, maps.EqualFunc(want, got, slices.Equal), "seed %d", seed)
	}
	require.Greater(t, filled, 4)
	require.Positive(t, refused)
}
