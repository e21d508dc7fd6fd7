package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// catchUp installs a partial snapshot of from, and returns its size.
func (r *rig) catchUp(from *rig, since *Base) (bytes int, err error) {
	return r.installPartial(from, func(x *Exporter) { x.LeaveOut(since.Encode()) })
}

func (r *rig) installPartial(from *rig, leaveOut func(*Exporter)) (bytes int, err error) {
	x, err := from.shard.Export()
	require.NoError(r.tb, err)
	defer x.Close()
	leaveOut(x)
	im, err := r.shard.ImportPartial()
	require.NoError(r.tb, err)
	for last := false; !last; {
		var chunk []byte
		chunk, last, err = x.Next(500)
		require.NoError(r.tb, err)
		if bytes += len(chunk); im.Write(chunk) != nil {
			defer im.Abort()
			return bytes, im.Write(chunk)
		}
	}
	r.engine.Install(im, func(s *Shard, e error) { r.shard, err = s, e })
	r.settle()
	return bytes, err
}

func TestAPartialSnapshotGivesTheWholeState(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		// The replicas cut their blocks differently.
		replicas := make([]*rig, 2)
		for i := range replicas {
			tuning := newTuning(1 << 20)
			tuning.blockTuples, tuning.inlineBytes, tuning.digestRatio = 2+random.IntN(20), random.IntN(100), 1
			replicas[i] = newRig(t, vfs.NewMem(), "store", tuning)
		}
		ahead, lagging := replicas[0], replicas[1]
		job := func(bag, n int) []byte { return encode(fmt.Sprint("bag", bag), n) }
		change := func(steps int, replicas ...*rig) {
			for range steps {
				bag, n, action := random.IntN(4), random.IntN(1000), random.IntN(200)
				k := keyOf(1, job(bag, 0))
				from := ahead.shard.Bag(k).Tail - min(ahead.shard.Bag(k).Tail, random.Uint64N(200))
				for _, r := range replicas {
					switch {
					case action == 0:
						r.shard.Remove(k, 0, math.MaxUint64, nil)
					case action < 40:
						r.shard.Remove(k, from, from+uint64(n%8), nil)
					default:
						r.shard.Append(k, 1, job(bag, n))
					}
					if random.IntN(150) == 0 {
						r.checkpoint()
					}
				}
			}
		}
		change(1000, replicas...)
		base := ahead.shard.NewBase(nil)
		change(random.IntN(100), replicas...)
		ahead.shard.NewBase(base)
		change(300, ahead)
		ahead.checkpoint()
		lagging.checkpoint()

		_, err := lagging.catchUp(ahead, base)
		require.NoError(t, err, "seed %d", seed)
		change(100, replicas...)
		for bag := range 4 {
			k := keyOf(1, job(bag, 0))
			require.Equal(t, ahead.shard.Bag(k), lagging.shard.Bag(k))
			wantSeqs, _ := ahead.find(k, pattern(fmt.Sprint("bag", bag), tuple.Int))
			seqs, _ := lagging.find(k, pattern(fmt.Sprint("bag", bag), tuple.Int))
			require.Equal(t, wantSeqs, seqs, "seed %d", seed)
			want, _ := ahead.shard.Read(k, 0, math.MaxUint64, nil)
			got, _ := lagging.shard.Read(k, 0, math.MaxUint64, nil)
			require.Equal(t, want, got, "seed %d", seed)
		}
	}
}

func TestAPartialSnapshotIsSmallAndNeedsItsBase(t *testing.T) {
	ahead, lagging := memoryRig(t, 1<<20), memoryRig(t, 1<<20)
	random := rand.New(rand.NewPCG(1, 1))
	k := keyOf(1, encode("result", 0.0, ""))
	for i := range 10_000 {
		result := encode("result", random.Float64(), strings.Repeat("x", 10))
		ahead.shard.Append(k, 1, result)
		if i < 9_000 {
			lagging.shard.Append(k, 1, result)
		}
	}
	base := ahead.shard.NewBase(nil)
	ahead.checkpoint()
	lagging.checkpoint()
	_, err := lagging.catchUp(ahead, base)
	require.ErrorIs(t, err, errLacksTuples)
	require.EqualValues(t, 9_000, lagging.shard.Bag(k).Live)

	rest, count := ahead.shard.Read(k, 9_001, math.MaxUint64, nil)
	lagging.shard.Append(k, count, rest)
	lagging.checkpoint()
	bytes, err := lagging.catchUp(ahead, base)
	require.NoError(t, err)
	require.Less(t, bytes, 10_000, "that is a byte for each tuple")
}

func TestASnapshotFollowsAnotherWithoutReadingItsDenseBlocks(t *testing.T) {
	ahead, lagging := memoryRig(t, 1<<20), memoryRig(t, 1<<20)
	k := keyOf(1, encode("result", 0))
	for i := range 100_000 {
		ahead.shard.Append(k, 1, encode("result", i))
		lagging.shard.Append(k, 1, encode("result", i))
	}
	ahead.checkpoint()
	lagging.checkpoint()
	earlier, err := ahead.shard.Export()
	require.NoError(t, err)
	defer earlier.Close()
	ahead.shard.Remove(k, 0, 1500, nil)
	ahead.shard.Append(k, 1, encode("result", -1))
	ahead.checkpoint()

	bytes, err := lagging.installPartial(ahead, func(x *Exporter) { require.NoError(t, x.Follow(earlier.Next)) })
	require.NoError(t, err)
	require.Less(t, bytes, 100_000/8, "a block that is read takes a bit for each tuple")
	want, _ := ahead.shard.Read(k, 0, math.MaxUint64, nil)
	got, _ := lagging.shard.Read(k, 0, math.MaxUint64, nil)
	require.Equal(t, want, got)
}
