package store

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// testLayer is a layer's chunks.
type testLayer [][]byte

func (l testLayer) size() int { return len(bytes.Join(l, nil)) }

// layerUpon checkpoints the shard, and returns the layer that follows a chain.
func (r *rig) layerUpon(chain []testLayer, descends bool) (layer testLayer, follows bool) {
	r.checkpoint()
	x, err := r.shard.Export()
	require.NoError(r.tb, err)
	defer x.Close()
	var packer Packer
	if len(chain) > 0 {
		packer.Parent = &Parent{}
		for number, enough := 0, false; !enough; number++ {
			enough, err = packer.Parent.Read(chain[len(chain)-1][number], uint64(number))
			require.NoError(r.tb, err)
		}
		if descends {
			x.FollowParent(packer.Parent.Encode())
		}
	}
	for last := false; !last; {
		chunk, _, err := x.Next(2000)
		require.NoError(r.tb, err)
		chunk, last, err = packer.Pack(chunk, uint64(len(layer)))
		require.NoError(r.tb, err)
		layer = append(layer, chunk)
	}
	return layer, packer.Parent != nil
}

type memoryScratch struct{ bytes.Buffer }

func (m *memoryScratch) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(m.Bytes()).ReadAt(p, offset)
}

func restoreChain(t *testing.T, chain []testLayer) (*rig, error) {
	r, earlier := memoryRig(t, 1<<20), NewLayers(&memoryScratch{})
	for _, layer := range chain[:len(chain)-1] {
		for number, chunk := range layer {
			require.NoError(t, earlier.Add(chunk, uint64(number)))
		}
	}
	im, err := r.engine.Import(r.shard.home.group)
	require.NoError(t, err)
	im.Upon(earlier)
	for _, chunk := range chain[len(chain)-1] {
		if err := im.Write(chunk); err != nil {
			im.Abort()
			return nil, err
		}
	}
	r.engine.Install(im, func(s *Shard, e error) { r.shard, err = s, e })
	r.settle()
	return r, err
}

func TestEachLayerOfAChainGivesTheWholeState(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		// The replicas cut their blocks differently, and take turns.
		replicas := make([]*rig, 3)
		for i := range replicas {
			tuning := newTuning(1 << 20)
			tuning.blockTuples, tuning.inlineBytes, tuning.digestRatio = 2+random.IntN(20), random.IntN(200), 1
			replicas[i] = newRig(t, vfs.NewMem(), "store", tuning)
		}
		job := func(bag, n int) []byte { return encode(fmt.Sprint("bag", bag), n) }
		var keys []string
		var bulk []uint64
		step := func() {
			bag, n, action := random.IntN(4), random.IntN(1000), random.IntN(200)
			k, key := keyOf(1, job(bag, 0)), fmt.Sprint("record ", n)
			from := replicas[0].shard.Bag(k).Tail - min(replicas[0].shard.Bag(k).Tail, random.Uint64N(200))
			var number uint64
			for _, r := range replicas {
				switch {
				case action == 0:
					r.shard.Remove(k, 0, math.MaxUint64, nil)
				case action < 20 && bag < 2:
					r.shard.Remove(k, from, from+uint64(n%8), nil)
				case action < 10: // The other bags stay dense.
					r.shard.Remove(k, 0, from, nil)
				case action < 30:
					r.shard.Put(1, key, job(action, n))
				case action < 33:
					number = r.shard.AppendBulk(1, job(action, n))
				case action == 33 && len(bulk) > 0:
					r.shard.FreeBulk(1, bulk[0])
				case action < 36:
					r.shard.Delete(1, fmt.Sprint("record ", n))
				default:
					r.shard.Append(k, 1, job(bag, n))
				}
				if random.IntN(100) == 0 {
					r.checkpoint()
				}
			}
			if action == 33 && len(bulk) > 0 {
				bulk = bulk[1:]
			} else if number != 0 {
				bulk, key = append(bulk, number), BulkKey(number)
			}
			keys = append(keys, key)
		}
		var chain []testLayer
		for range 12 {
			for range random.IntN(300) + 1 {
				step()
			}
			if random.IntN(4) == 0 {
				chain = chain[:random.IntN(len(chain)+1)]
			}
			from := replicas[random.IntN(len(replicas))]
			layer, follows := from.layerUpon(chain, true)
			require.Equal(t, len(chain) > 0, follows)
			chain = append(chain, layer)
			restored, err := restoreChain(t, chain)
			require.NoError(t, err, "seed %d", seed)
			for bag := range 4 {
				k := keyOf(1, job(bag, 0))
				require.Equal(t, from.shard.Bag(k), restored.shard.Bag(k))
				want, _ := from.shard.Read(k, 0, math.MaxUint64, nil)
				got, _ := restored.shard.Read(k, 0, math.MaxUint64, nil)
				require.Equal(t, want, got, "seed %d", seed)
			}
			for _, key := range keys {
				want, _ := from.shard.Get(1, key)
				got, _ := restored.shard.Get(1, key)
				require.Equal(t, string(want), string(got), "seed %d", seed)
			}
		}
	}
}

func TestALayerHasLittleButTheChanges(t *testing.T) {
	r, random := memoryRig(t, 1<<20), rand.New(rand.NewPCG(1, 1))
	k, huge := keyOf(1, encode("result", 0.0)), bytes.Repeat([]byte("x"), MostChunkBytes+1)
	grow := func(from, end int) {
		for i := from; i < end; i++ {
			for range 10 {
				r.shard.Append(k, 1, encode("result", random.Float64()))
			}
			own := encode(fmt.Sprintf("molecule %06d", i), i)
			r.shard.Append(keyOf(1, own), 1, own)
			r.shard.Put(1, fmt.Sprintf("request %06d", i), own)
			r.shard.AppendBulk(1, bytes.Repeat(own, 100))
		}
	}
	grow(0, 5000)
	first, _ := r.layerUpon(nil, true)
	grow(5000, 5050)
	second, _ := r.layerUpon([]testLayer{first}, true)
	require.Less(t, second.size(), first.size()/30)
	_, err := restoreChain(t, []testLayer{second})
	require.ErrorIs(t, err, errLacksTuples)

	stranger, follows := r.layerUpon([]testLayer{first}, false)
	require.False(t, follows)
	_, err = restoreChain(t, []testLayer{stranger})
	require.NoError(t, err)

	r.shard.Put(1, "huge", huge)
	bulk := r.shard.AppendBulk(1, huge)
	chain := []testLayer{first, second}
	for range 2 {
		layer, _ := r.layerUpon(chain, true)
		chain = append(chain, layer)
	}
	restored, err := restoreChain(t, chain)
	require.NoError(t, err)
	for _, key := range []string{"huge", BulkKey(bulk)} {
		got, _ := restored.shard.Get(1, key)
		require.True(t, bytes.Equal(huge, got))
	}
}

// A backup begins a chain anew once that is twice the size which its last layer gives.
func TestALayerKnowsHowMuchItLeavesOutOfUnevenTuples(t *testing.T) {
	const count, large = 300, 10 << 10
	for _, sizes := range [][2]int{{10, large}, {large, 10}} {
		r, random := memoryRig(t, 256<<20), rand.NewChaCha8([32]byte{})
		for _, size := range sizes {
			for range count {
				content := make([]byte, size)
				_, _ = random.Read(content)
				tuple := encode("uneven", content)
				r.shard.Append(keyOf(1, tuple), 1, tuple)
			}
		}
		first, _ := r.layerUpon(nil, true)
		packer := Packer{Parent: &Parent{}}
		_, err := packer.Parent.Read(first[0], 0)
		require.NoError(t, err)
		x, err := r.shard.Export()
		require.NoError(t, err)
		x.FollowParent(packer.Parent.Encode())
		for number, last := uint64(0), false; !last; number++ {
			chunk, _, err := x.Next(1 << 20)
			require.NoError(t, err)
			_, last, err = packer.Pack(chunk, number)
			require.NoError(t, err)
		}
		x.Close()
		require.InEpsilon(t, count*large, packer.LeftOut, 0.2)
	}
}
