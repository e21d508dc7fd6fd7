package loader

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
)

// However loads of a growing file are interrupted, and in whatever order its versions
// come, each row belongs to one plan, and so is always sent under one request ID.
func TestEachRowOfAGrowingFileHasOnePlan(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		stored, owners := map[string]*plan{}, map[uint64]string{}
		for range 12 {
			rows := 1 + random.Uint64N(40)
			h := newLedger("job", slices.Collect(maps.Values(stored))).history("jobs.csv", []byte("pattern"), false)
			for place := range rows {
				h.see(row{values: xxhash.Sum64(binary.BigEndian.AppendUint64(nil, place))})
			}
			parts, err := h.decide(Options{}, "run", 0)
			if err != nil {
				require.Less(t, rows, uint64(len(owners)), "seed %d: only a file that shrank may be refused", seed)
				continue
			}
			for _, p := range parts {
				stored[p.ID] = p
				for row := p.From; row < p.Rows; row++ {
					require.Contains(t, []string{"", p.ID}, owners[row], "seed %d, row %d", seed, row)
					owners[row] = p.ID
				}
			}
			for row := range rows {
				owner := stored[owners[row]]
				require.True(t, owner.Done || slices.Contains(parts, owner), "seed %d: row %d is left out", seed, row)
			}
			for _, p := range parts[:random.IntN(len(parts)+1)] {
				p.Done = true
			}
		}
	}
}
