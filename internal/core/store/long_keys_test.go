package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func (r *rig) longestStoredKey() (longest int) {
	require.NoError(r.tb, r.engine.view.scanStored(allKeys.Start, allKeys.End, func(key, _ []byte) bool {
		longest = max(longest, len(key))
		return true
	}))
	return longest
}

// Keys of a few symbols part at every offset, end within each other, and lose the keys that went straight on.
func TestLongKeysAreFoundAndKeepTheirOrder(t *testing.T) {
	for seed := range uint64(18) {
		r, random := memoryRig(t, 64<<20), rand.New(rand.NewPCG(seed, 0))
		d, model := r.engine.disk, map[string]string{}
		anyKey := func() string {
			key := append(bytes.Repeat([]byte{byte(kindBag)}, stemBytes-1), byte(random.IntN(2)))
			for range random.IntN(2 + int(seed%6)) {
				key = append(key, []byte{0, 1, 2, 0xff}[random.IntN(4)])
			}
			return string(key)
		}
		for round := range 40 {
			changes := map[string][]byte{}
			for range random.IntN(12) {
				changes[anyKey()] = fmt.Append(nil, round)
				changes[anyKey()] = nil
			}
			for _, key := range slices.Sorted(maps.Keys(model)) {
				if random.IntN(4) == 0 || round == 20 {
					changes[key] = nil
				}
			}
			var edits []edit
			for key, value := range changes {
				edits = append(edits, edit{key: []byte(key), value: value})
				if model[key] = string(value); value == nil {
					delete(model, key)
				}
			}
			edits, err := d.shortenKeys(edits, round >= int(seed%3))
			require.NoError(t, err)
			require.NoError(t, d.apply(edits, &r.tuning))

			r.engine.refreshView()
			for range 20 {
				lower, upper := anyKey(), anyKey()
				value, found := r.engine.get([]byte(lower))
				require.Equal(t, model[lower] != "", found)
				require.Equal(t, model[lower], string(value))
				var want, got []string
				for _, key := range slices.Sorted(maps.Keys(model)) {
					if lower <= key && key < upper {
						want = append(want, key[stemBytes-1:], model[key])
					}
				}
				r.engine.scan([]byte(lower), []byte(upper), func(key, value []byte) bool {
					got = append(got, string(key[stemBytes-1:]), string(value))
					return true
				})
				require.Equal(t, want, got, "seed %d, round %d", seed, round)
			}
			require.NoError(t, r.engine.Err())
		}
	}
}

func TestLongFirstFieldsStayOutOfPebblesKeys(t *testing.T) {
	const fieldBytes, count = 50_000, 60
	r := memoryRig(t, 64<<20)
	tuples := map[BagKey][]byte{}
	for _, n := range rand.New(rand.NewPCG(1, 1)).Perm(count) {
		parts := []string{fmt.Sprintf("%03d", n), strings.Repeat("x", fieldBytes)}
		stored := encode(parts[n%2]+parts[1-n%2], n)
		tuples[keyOf(1, stored)] = stored
		r.shard.Append(keyOf(1, stored), 1, stored)
		if n%7 == 0 {
			r.checkpoint()
		}
	}
	r.checkpoint()
	r.reopen()
	copied := r.copyTo(2)
	require.Less(t, r.longestStoredKey(), 2*stemBytes)

	for _, s := range []*Shard{r.shard, copied} {
		var after BagKey
		for _, want := range slices.Sorted(maps.Keys(tuples)) {
			after, _ = s.NextBag(1, wire.Waiting, nil, after)
			require.True(t, after == want)
			taken, _ := s.Remove(after, 0, s.Bag(after).Tail, nil)
			require.True(t, bytes.Equal(tuples[want], taken))
		}
	}
	r.engine.Checkpoint([]*Shard{r.shard, copied}, [][]byte{nil, nil}, func(err error) { require.NoError(t, err) })
	r.settle()
	require.Less(t, r.longestStoredKey(), stemBytes, "no bag is left")
}

func TestLongKeysAreStoredWholeWhileAnEarlierReleaseMayReturn(t *testing.T) {
	r := memoryRig(t, 64<<20)
	r.engine.keepsLongKeys = true
	stored := encode(strings.Repeat("x", 4*stemBytes), 1)
	r.shard.Append(keyOf(1, stored), 1, stored)
	r.checkpoint()
	require.Greater(t, r.longestStoredKey(), 4*stemBytes)
	r.reopen()
	require.EqualValues(t, 1, r.shard.Bag(keyOf(1, stored)).Live)
}

// Each mutant parts from the gene at another offset, and they close in on it from both sides.
func TestPointMutantsGetShortLabelsAndAreFoundInFewSeeks(t *testing.T) {
	const count = 1000
	random, gene := rand.New(rand.NewPCG(1, 1)), strings.Repeat("m", stemBytes+count)
	r := memoryRig(t, 64<<20)
	var keys []BagKey
	for n := range count {
		stored := encode(gene[:stemBytes+n]+string("az"[random.IntN(2)])+gene[stemBytes+n+1:], n)
		keys = append(keys, keyOf(1, stored))
		r.shard.Append(keys[n], 1, stored)
		if n%100 == 99 {
			r.checkpoint()
		}
	}
	r.reopen()
	copied := r.copyTo(2)
	require.Less(t, r.longestStoredKey(), stemBytes+50)

	var stored [][]byte
	r.engine.scan(allKeys.Start, allKeys.End, func(key, _ []byte) bool {
		if isLong(key) {
			stored = append(stored, slices.Clone(key))
		}
		return true
	})
	require.Len(t, stored, 2*count)
	it := cloneIterator(r.engine.view.points)
	defer func() { require.NoError(t, it.Close()) }()
	for _, key := range stored {
		it.ResetStats()
		s, err := locate(it, key)
		require.NoError(t, err)
		require.True(t, s.isFound)
		require.Less(t, it.Stats().ForwardSeekCount[pebble.InterfaceCall], count/5)
	}
	for _, key := range keys {
		require.EqualValues(t, 1, copied.Bag(key).Live)
	}
}

func TestLabelsKeepTheirOrderAndStayShort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, series := range map[string]struct {
		gap        func(first, added, all int) int
		mostLevels int
	}{
		"rising":     {func(first, added, _ int) int { return first + added }, 2},
		"falling":    {func(first, _, _ int) int { return first }, 2},
		"random":     {func(_, _, all int) int { return random.IntN(all + 1) }, 3},
		"closing in": {func(first, added, _ int) int { return first + random.IntN(added+1) }, 200},
	} {
		ends := labelsBetween(nil, nil, 2)
		labels := [][]byte{nil, ends.next(), ends.next(), nil}
		for first, added := 1, 0; len(labels) < 4000; {
			first, added = series.gap(first, added, len(labels)-2), 1+random.IntN(3)
			between := labelsBetween(labels[first], labels[first+1], added)
			for i := range added {
				label := between.next()
				require.True(t, isLabel(label) && len(label) <= series.mostLevels*levelBytes, "%s: %x", name, label)
				labels = slices.Insert(labels, first+1+i, label)
			}
		}
		for i := 2; i < len(labels)-1; i++ {
			require.Negative(t, bytes.Compare(labels[i-1], labels[i]), name)
		}
	}
}
