package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/server/auth"
)

// mostOrigins bounds how many restores a cluster remembers.
const mostOrigins = 16

// Restore makes dataDir the data folder of a new cluster's first node. With zero replicas,
// each shard has as many as it had. progress is told of each piece's size, perhaps from several goroutines.
func (b *Backup) Restore(ctx context.Context, dataDir string, replicas int, progress func(bytes int)) error {
	seed := cluster.Seed{Catalog: b.Catalog, Taken: b.Taken}
	seed.Catalog.Replicas, seed.Catalog.Settings = cmp.Or(replicas, b.Catalog.Replicas), b.restoredSettings()
	fetching, cancel := context.WithCancel(ctx)
	sources := make([]*shardSource, len(b.Shards))
	for shard := range sources {
		s := &shardSource{last: b.Shards[shard].reader(b.dir, shard), scratchDir: dataDir, progress: progress}
		for _, layer := range b.Shards[shard].Earlier {
			s.earlier = append(s.earlier, layer.reader(b.dir, shard))
		}
		sources[shard] = s
		defer s.close()
		seed.Shards = append(seed.Shards, func(yield func([]byte, error) bool) {
			defer s.close()
			s.last.chunks(ctx, progress)(yield)
		})
	}
	defer cancel()
	seed.Earlier = func(shard int) (*store.Layers, error) {
		for _, next := range sources[shard+1 : min(shard+parallelShards, len(sources))] {
			go next.fetch(fetching)
		}
		s := sources[shard]
		s.fetch(fetching)
		return s.layers, s.err
	}
	return cluster.Restore(vfs.Default, dataDir, seed, rand.Uint64)
}

func (b *Backup) restoredSettings() (settings []admin.Setting) {
	origins, lastSpaces := []string{b.Catalog.Cluster}, map[string]uint64{}
	for _, setting := range b.Catalog.Settings {
		switch setting.Key {
		case admin.OriginsKey:
			origins = append(origins, strings.Fields(setting.Value)...)
		case admin.LastSpacesKey:
			_ = json.Unmarshal([]byte(setting.Value), &lastSpaces) // A drain refuses what it cannot tell without them.
		default:
			settings = append(settings, auth.DateRecord(setting, b.Taken))
		}
	}
	origins, lastSpaces[b.Catalog.Cluster] = origins[:min(len(origins), mostOrigins)], b.Catalog.LastSpace
	maps.DeleteFunc(lastSpaces, func(origin string, _ uint64) bool { return !slices.Contains(origins, origin) })
	value, _ := json.Marshal(lastSpaces) // It is plain data.
	settings = append(settings, admin.Setting{Key: admin.OriginsKey, Value: strings.Join(origins, " ")}, admin.Setting{Key: admin.LastSpacesKey, Value: string(value)})
	slices.SortFunc(settings, func(a, b admin.Setting) int { return cmp.Compare(a.Key, b.Key) })
	return settings
}

// shardSource is one shard on its way into a restore.
type shardSource struct {
	earlier    []*layerReader
	last       *layerReader
	scratchDir string
	progress   func(bytes int)

	fetching sync.Once
	scratch  *os.File
	layers   *store.Layers
	err      error
}

// fetch reads the earlier layers, and starts on the last. Another goroutine may call it ahead of time.
func (s *shardSource) fetch(ctx context.Context) {
	s.fetching.Do(func() {
		s.err = s.readEarlier(ctx)
		s.last.open(ctx)
	})
}

func (s *shardSource) readEarlier(ctx context.Context) (err error) {
	if len(s.earlier) == 0 {
		s.layers = store.NewLayers(nil)
		return nil
	}
	if s.scratch, err = os.CreateTemp(s.scratchDir, ".layers-"); err != nil {
		return err
	}
	if err := os.Remove(s.scratch.Name()); err != nil { // So a kill leaves nothing.
		return err
	}
	s.layers = store.NewLayers(s.scratch)
	for i, layer := range s.earlier {
		for _, next := range s.earlier[i+1 : min(i+parallelShards, len(s.earlier))] {
			go next.open(ctx)
		}
		number := uint64(0)
		for chunk, err := range layer.chunks(ctx, s.progress) {
			if err == nil {
				err = s.layers.Add(chunk, number)
			}
			if number++; err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *shardSource) close() {
	s.fetching.Do(func() {})
	for _, layer := range append(s.earlier, s.last) {
		layer.close()
	}
	if s.scratch != nil {
		_ = s.scratch.Close() // It has no name.
	}
	s.scratch, s.layers = nil, nil
}
