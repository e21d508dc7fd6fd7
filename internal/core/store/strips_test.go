package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// fillParts stores a bag of 72 MiB in 24 parts. The function that it returns takes a tenth of each.
func (r *rig) fillParts(t *testing.T) (takeSome func()) {
	var parts []*Shard
	for group := range uint32(24) {
		if group > 0 {
			r.shard, _ = r.engine.Shard(group + 1)
		}
		r.fillBlobs(3)
		parts = append(parts, r.shard)
	}
	return func() {
		for _, r.shard = range parts {
			r.takeHead(blobKey, 300, nil)
		}
		r.engine.Checkpoint(parts, make([][]byte, len(parts)), func(err error) { require.NoError(t, err) })
		for len(r.pending) > 0 {
			r.step(0)
		}
	}
}

func TestNoTableOfAFillingDiskLiesOverAllPartsOfAWideBag(t *testing.T) {
	r, fs := fillingRig(t)
	fs.freeMiB.Store(600)
	r.fillParts(t)()
	d := r.engine.disk
	for _, table := range d.liveTables() {
		under, err := d.db.EstimateDiskUsage(table.Smallest.UserKey, table.Largest.UserKey)
		require.NoError(t, err)
		require.Less(t, under, uint64(50<<20))
	}
}

func TestCompactionsOnAShortDiskRunAloneAndEndTablesWithTheirStrips(t *testing.T) {
	r, fs := fillingRig(t)
	r.fillParts(t)()
	d := r.engine.disk
	fs.freeMiB.Store(200)
	strips := d.layStrips(d.measureRoom())
	_, atOnce := d.options.CompactionConcurrencyRange()
	require.Equal(t, 1, atOnce)
	require.Greater(t, len(strips.starts), 2)
	for i, start := range strips.starts[1:] {
		_, end, err := d.options.Experimental.SpanPolicyFunc(strips.starts[i])
		require.NoError(t, err)
		require.Equal(t, start, end)
	}
}
