package backup

import (
	"cmp"
	"context"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/server/auth"
)

// Restore makes dataDir the data folder of a new cluster's first node. With zero replicas,
// each shard has as many as it had. progress is told of each piece's size.
func (b *Backup) Restore(ctx context.Context, dataDir string, replicas int, progress func(bytes int)) error {
	seed := cluster.Seed{Catalog: b.Catalog, Taken: b.Taken}
	seed.Catalog.Replicas = cmp.Or(replicas, b.Catalog.Replicas)
	seed.Catalog.Settings = nil
	for _, setting := range b.Catalog.Settings {
		seed.Catalog.Settings = append(seed.Catalog.Settings, auth.DateRecord(setting, b.Taken))
	}
	readers := make([]*shardReader, len(b.Shards))
	for shard := range readers {
		readers[shard] = b.reader(shard)
		defer readers[shard].close()
		seed.Shards = append(seed.Shards, func(yield func([]byte, error) bool) {
			for _, next := range readers[shard+1 : min(shard+parallelShards, len(readers))] {
				go next.open(ctx)
			}
			readers[shard].chunks(ctx, progress)(yield)
		})
	}
	return cluster.Restore(vfs.Default, dataDir, seed, rand.Uint64)
}
