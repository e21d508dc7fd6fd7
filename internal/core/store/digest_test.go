package store

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// searchAsALeader finds all matches in slices, and waits for the disk and for indexes.
func (r *rig) searchAsALeader(s *Shard, k BagKey, p *tuple.Pattern) (seqs []uint64) {
	var reader Reader
	for from, done := uint64(0), false; !done; r.tick() {
		budget := 8192
		from, done = reader.Find(s, k, p, from, &budget, func(seq uint64, _ []byte) bool {
			seqs = append(seqs, seq)
			return true
		})
	}
	return seqs
}

func TestNewFieldsDoNotReadLargeTuples(t *testing.T) {
	const tuples, payloadBytes = 30_000, 1024
	var reads atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		reads.Add(int64(flagNumber(op.Kind == errorfs.OpFileReadAt)))
		return nil
	}))
	r := newRig(t, fs, "store", newTuning(16<<20))
	values := func(id int) []any {
		payload := make([]byte, payloadBytes)
		if id%5000 < 2000 && id%5000 >= 1000 {
			payload = payload[:8] // these stretches get no digests
		}
		_, _ = rand.NewChaCha8([32]byte{byte(id), byte(id >> 8)}).Read(payload) // never fails
		return []any{"deep", id, id * 7919, float64(id) / 4, payload}
	}
	k := keyOf(1, encode(values(0)...))
	for id := range tuples {
		r.shard.Append(k, 1, encode(values(id)...))
		r.saveIfDue()
	}
	r.checkpoint()
	r.reopen()
	blocks := r.storedKeys(kindBlock)
	require.Less(t, r.storedKeys(kindDigest), blocks)

	for _, s := range []*Shard{r.shard, r.copyTo(2)} {
		for _, fields := range []int{0b1, 0b10, 0b100, 0b1000, 0b11, 0b101, 0b1111} {
			before := reads.Load()
			for _, id := range []int{tuples, 0, 999, 1000, 21_500, 22_000, tuples - 1} {
				p := values(id)
				for field := range 4 {
					if fields&(1<<field) == 0 {
						p[1+field] = tuple.Any
					}
				}
				var want []uint64
				if id < tuples {
					want = []uint64{uint64(id) + 1}
				}
				require.Equal(t, want, r.searchAsALeader(s, k, pattern(p...)), "fields %b of tuple %d", fields, id)
			}
			require.Less(t, int(reads.Load()-before), blocks/4, "fields %b", fields)
		}
	}
}

// A new leader has only the blocks that it changed as a follower, so each gap costs it a wait.
func TestAColdBagOfFewLargeTuplesIsIndexedInFewWaits(t *testing.T) {
	const tuples = 40_000
	r := newRig(t, vfs.NewMem(), "store", newTuning(2<<30))
	values := func(id int) []any { return []any{"deep", id, make([]byte, 1024)} }
	k := keyOf(1, encode(values(0)...))
	for id := range tuples {
		r.shard.Append(k, 1, encode(values(id)...))
	}
	r.checkpoint()
	r.reopen()
	for seq := uint64(1); seq < tuples; seq += 40 {
		r.shard.Span(k, seq, 1, 1)
	}

	var reader Reader
	absent, waits := pattern("deep", tuples, tuple.Bytes), 0
	for from, done := uint64(0), false; !done; {
		budget := 8192
		from, done = reader.Find(r.shard, k, absent, from, &budget, func(uint64, []byte) bool { return false })
		if reader.Waiting() {
			waits++
			r.settle()
		}
	}
	require.Less(t, waits, tuples/40/4, "of the gaps")
}
