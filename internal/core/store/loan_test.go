package store

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// lend returns a loan of the rig's shard, whose recall only ends it.
func (r *rig) lend() (loan *Loan) {
	loan = Lend([]*Shard{r.shard}, func() { loan.End() })
	return loan
}

func TestALoanLeavesTheAccountsAsTheLoopWould(t *testing.T) {
	const count = 20_000
	job, result := encode("job", 1), encode("result", 1)
	accounts := func(isLent bool) []int64 {
		r := memoryRig(t, 64<<20)
		first := r.shard.Append(keyOf(1, job), count, bytes.Repeat(job, count))
		r.shard.Put(1, "record", []byte("saved"))
		r.checkpoint()
		r.reopen()
		if isLent {
			r.lend()
		}
		_, removed := r.shard.Remove(keyOf(1, job), first, first+count/2, nil)
		require.Equal(t, count/2, removed)
		value, _ := r.shard.Get(1, "record")
		require.Equal(t, "saved", string(value))
		r.shard.Append(keyOf(1, result), count, bytes.Repeat(result, count))
		r.shard.Append(keyOf(2, result), 1, result)
		r.shard.DropSpace(2)
		require.Equal(t, isLent, len(r.pending) == 0, "only the loop starts to read ahead")
		r.engine.recall()
		require.NotEmpty(t, r.pending)
		e := r.engine
		return []int64{e.cachedBytes, e.unsavedBytes, e.drainedBytes, e.dirtyBags, int64(e.admitted), int64(e.coldReads), int64(e.residents.Len())}
	}
	require.Equal(t, accounts(false), accounts(true))
}

func TestALentShardLeavesItsIndexesToTheLoop(t *testing.T) {
	r := memoryRig(t, 64<<20)
	k := keyOf(1, encode("row", 0))
	for i := range 1000 {
		r.shard.Append(k, 1, encode("row", i))
	}
	loan := r.lend()
	found, _ := r.find(k, pattern("row", 999))
	require.Len(t, found, 1)
	require.True(t, loan.NeedsLoop())
	loan.End()
	require.Len(t, r.engine.indexes, 1)
	require.False(t, r.shard.MayBeLent())
	r.shard.DropSpace(1)
	require.True(t, r.shard.MayBeLent())
}

func TestWhatMayReachALentShardRecallsIt(t *testing.T) {
	row := encode("row", 0)
	for name, reach := range map[string]func(r *rig){
		"a tick":          func(r *rig) { r.engine.Tick() },
		"the end of work": func(r *rig) { r.engine.readOffLoop(func(*view) error { return nil }, func() {}); r.settle() },
		"a destruction":   func(r *rig) { r.engine.Destroy(1, func(error) {}) },
		"a measure":       func(r *rig) { r.engine.MeasureSpaces(func(map[uint64]uint64) {}) },
		"a base":          func(r *rig) { r.shard.NewBase(nil) },
		"an heir":         func(r *rig) { r.engine.PrepareIndexes(1, nil) },
		"a glance": func(r *rig) {
			other, _ := r.engine.Shard(2)
			other.MayMatch(1, keyOf(1, row), pattern("row", 0), new(100))
		},
	} {
		r := memoryRig(t, 64<<20)
		r.lend()
		reach(r)
		require.Same(t, r.engine, r.shard.engine, name)
		r.settle()
	}
}
