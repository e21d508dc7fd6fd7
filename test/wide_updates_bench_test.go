package test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// BenchmarkUpdatesOfATable adds to the rows of a table on three nodes, which is narrow or on all 64 shards.
func BenchmarkUpdatesOfATable(b *testing.B) {
	const rows, batch = 200_000, 1000
	cluster := clustertest.Start(b, localcluster.Options{Shards: 64})
	keys := []struct {
		name string
		next func(count int64) int
	}{
		{"hot", func(int64) int { return rows / 2 }},
		{"any", func(int64) int { return rand.IntN(rows) }},
		{"new", func(count int64) int { return rows + int(count) }},
	}
	for _, width := range []sl.Width{sl.Ordered, sl.Wide} {
		s := newSpaceAt(b, cluster.Addrs(), nil)
		s.ctx = b.Context()
		_, err := s.SetBag(s.ctx, anyRow, sl.BagSettings{Width: width})
		require.NoError(b, err)
		for first := 0; first < rows; first += batch {
			var tuples []sl.Tuple
			for key := range batch {
				tuples = append(tuples, sl.Tuple{"row", first + key, 0, "some text"})
			}
			require.NoError(b, s.OutMany(s.ctx, tuples, sl.WithID(fmt.Sprint(first))))
		}
		var added atomic.Int64
		for _, key := range keys {
			for _, callers := range []int{1, 256} {
				b.Run(fmt.Sprintf("%s/%s/%d", width, key.name, callers), func(b *testing.B) {
					var group sync.WaitGroup
					var begun atomic.Int64
					for range callers {
						group.Go(func() {
							for begun.Add(1) <= int64(b.N) {
								k := key.next(added.Add(1))
								_, _, err := s.Update(s.ctx, sl.Add(row(k), 2, 1).OrCreate(sl.Tuple{"row", k, 0, ""}))
								assert.NoError(b, err)
							}
						})
					}
					group.Wait()
					b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "updates/s")
				})
			}
		}
		var sum int64
		for _, t := range s.scan(anyRow) {
			sum += t.Int(2)
		}
		require.Equal(b, added.Load(), sum)
	}
}
