package store

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var mendedBags = []BagKey{NewBagKey(2, wire.Waiting, []byte("b")), NewBagKey(1, wire.Waiting, []byte("b")), NewBagKey(1, wire.Waiting, []byte("a"))}

// playHistory gives a shard the first steps of the history that a seed names. Each replica cuts its blocks in its own way.
func (r *rig) playHistory(seed uint64, steps, stepsPerCheckpoint int, removes bool) *Shard {
	s, err := r.engine.Shard(1)
	require.NoError(r.tb, err)
	random := rand.New(rand.NewPCG(seed, 0))
	for step := range steps {
		k := mendedBags[random.IntN(len(mendedBags))]
		for range 100 {
			encoded, err := tuple.Append(nil, "job", random.Int64(), random.Int64(), random.Int64(), random.Int64())
			require.NoError(r.tb, err)
			s.Append(k, 1, encoded)
		}
		if from := random.Uint64N(s.Horizon()/3 + 1); removes {
			s.Remove(k, from, from+random.Uint64N(60), nil)
		}
		s.Put(1, "step", []byte{byte(step)})
		if step == steps-1 || step%stepsPerCheckpoint == 0 {
			r.engine.Checkpoint([]*Shard{s}, [][]byte{nil}, func(err error) { require.NoError(r.tb, err) })
			r.settle()
		}
	}
	return s
}

func numberedTuples(s *Shard) (all []byte) {
	for _, k := range mendedBags {
		all = appendVarints(all, s.Bag(k).Live)
		s.Visit(k, 0, math.MaxUint64, func(seq uint64, t []byte) { all = append(appendVarints(all, seq), t...) })
	}
	step, _ := s.Get(1, "step")
	return append(all, step...)
}

// spoil closes a store, and flips a bit somewhere in the middle of each large table.
func (r *rig) spoil(fs vfs.FS, dir string, random *rand.Rand) {
	require.NoError(r.tb, r.engine.Close())
	names, err := fs.List(dir)
	require.NoError(r.tb, err)
	for _, name := range names {
		if info, _ := fs.Stat(dir + "/" + name); strings.HasSuffix(name, ".sst") && info.Size() > 100<<10 {
			file, err := fs.OpenReadWrite(dir+"/"+name, vfs.WriteCategoryUnspecified)
			require.NoError(r.tb, err)
			_, err = file.WriteAt([]byte("spoiled"), info.Size()/10+random.Int64N(info.Size()*8/10))
			require.NoError(r.tb, err)
			require.NoError(r.tb, file.Close())
		}
	}
}

// mend installs the shard that a damaged store has, with what another supplies, or returns why that was refused.
func (r *rig) mend(dir string, other *Shard, stepBytes func() int) (mended *Shard, hadHoles bool, err error) {
	source, err := other.Export()
	require.NoError(r.tb, err)
	remnant, err := r.engine.OpenRemnant(dir)
	require.NoError(r.tb, err)
	own, err := remnant.Export(1)
	require.NoError(r.tb, err)
	im, err := r.engine.Import(1)
	require.NoError(r.tb, err)
	for m := NewMender(own, im); err == nil && !m.Done(); {
		var supply []byte
		if m.Want() != nil {
			hadHoles = true
			supply, err = source.Supply(m.Want(), 5000)
		}
		if err == nil {
			err = m.Step(supply, stepBytes())
		}
	}
	if remnant.Close(); err != nil {
		im.Abort()
		return nil, hadHoles, err
	}
	r.engine.Install(im, func(s *Shard, failure error) { mended, err = s, failure })
	r.settle()
	require.NoError(r.tb, err)
	return mended, hadHoles, nil
}

func TestAMendedCheckpointIsExactOrRefused(t *testing.T) {
	filled := 0
	for seed := range uint64(15) {
		random, fs, sizes := rand.New(rand.NewPCG(seed, 1)), vfs.NewMem(), newTuning(64<<20)
		sizes.blockBytes = 2000
		damaged, removes := newRig(t, fs, "damaged", sizes), seed%3 != 0
		want := numberedTuples(damaged.playHistory(seed, 150, 70, removes))
		damaged.spoil(fs, "damaged", random)
		sizes.blockBytes = 3000
		other := newRig(t, fs, "other", sizes)
		source := other.playHistory(seed, []int{150, 149, 152, 60, 250}[seed%5], 40, removes)
		mended, hadHoles, err := newRig(t, fs, "new", sizes).mend("damaged", source, func() int { return 1 + random.IntN(50_000) })
		if err != nil {
			require.NotZero(t, seed%5, "a checkpoint of the same moment is refused: %v", err)
			continue
		}
		filled += int(flagNumber(hadHoles))
		require.True(t, string(want) == string(numberedTuples(mended)), "seed %d", seed)
	}
	require.Greater(t, filled, 3)
}
