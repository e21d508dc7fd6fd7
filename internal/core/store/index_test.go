package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// wideRig has a bag of tuples ("r", n, n, ..., n, n%2), with ten fields that are n.
type wideRig struct {
	*rig
	key   BagKey
	count int
}

const wideFields, parityField = 10, 11

func wideTuple(n int) []any {
	values := []any{"r"}
	for range wideFields {
		values = append(values, n)
	}
	return append(values, n%2)
}

// eachWideRig runs a test on a bag that the loop may index, and on one that only other cores do.
func eachWideRig(t *testing.T, test func(*testing.T, *wideRig)) {
	for name, memory := range map[string]int64{"small": DefaultMemoryBytes, "large": 16 << 20} {
		t.Run(name, func(t *testing.T) {
			r := &wideRig{rig: memoryRig(t, memory), key: keyOf(1, encode(wideTuple(0)...)), count: 30_000}
			for n := range r.count {
				r.shard.Append(r.key, 1, encode(wideTuple(n)...))
			}
			r.checkpoint()
			test(t, r)
		})
	}
}

// lookUp searches for tuple n by these fields, lets indexes be built, and reports whether the search was quick.
func (r *wideRig) lookUp(n int, fields ...int) (quick bool) {
	values, given := wideTuple(n), map[int]bool{0: true}
	for _, field := range fields {
		given[field] = true
	}
	for i := range values {
		if !given[i] {
			values[i] = tuple.Int
		}
	}
	seqs, cost := r.find(r.key, pattern(values...))
	require.Contains(r.tb, seqs, uint64(n+1))
	r.now += time.Second
	r.tick()
	return cost < r.count/8
}

func (r *wideRig) settleOn(fields ...int) {
	for n := range 6 {
		r.lookUp(n, fields...)
	}
}

func TestAnIndexServesPatternsThatGiveMoreFields(t *testing.T) {
	eachWideRig(t, func(t *testing.T, r *wideRig) {
		r.settleOn(1)
		require.True(t, r.lookUp(20_000, 1, 2))
		require.True(t, r.lookUp(25_000, 1, 3, parityField))
	})
}

func TestAPoorIndexOnSomeFieldsDoesNotPreventAGoodOne(t *testing.T) {
	eachWideRig(t, func(t *testing.T, r *wideRig) {
		r.shard.bag(r.key).useIndex(1 << parityField).begin(0)
		for range 20 {
			r.tick()
		}
		require.False(t, r.lookUp(20_000, 1, parityField))
		r.settleOn(1, parityField)
		require.True(t, r.lookUp(20_000, 1, parityField))
	})
}

func TestANinthSetOfFieldsTakesThePlaceOfAnIdleOneOnly(t *testing.T) {
	eachWideRig(t, func(t *testing.T, r *wideRig) {
		for field := 1; field <= indexesPerBag; field++ {
			r.settleOn(field)
		}
		for range 5 {
			for field := 1; field <= indexesPerBag+1; field++ {
				require.Equal(t, field <= indexesPerBag, r.lookUp(100, field), "field %d", field)
			}
		}
		r.settleOn(indexesPerBag + 1)
		for field := indexesPerBag + 1; field >= 1; field-- {
			require.Equal(t, field > 1, r.lookUp(100, field), "field %d", field)
		}
	})
}

func TestASuccessorsIndexGetsReadyAlthoughTheNewestTuplesAreGone(t *testing.T) {
	r := memoryRig(t, 8<<20)
	var batch []byte
	for id := range 30_000 {
		batch = append(batch, encode("r", id)...)
	}
	k := keyOf(1, batch)
	r.shard.Append(k, 30_000, batch)
	r.shard.Remove(k, 10_000, 30_001, nil)
	wanted := []IndexName{{k, 2}}
	require.False(t, r.engine.PrepareIndexes(1, wanted))
	for range 20 {
		r.tick()
	}
	require.True(t, r.engine.PrepareIndexes(1, wanted))
}
