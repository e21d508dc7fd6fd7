package backup

// Every instant needs the layers that it builds on, so damage to one would spoil all later instants. A single backup
// therefore reads them all first, and so does the first of continuous ones. Each later one reads those that were read
// longest ago: all of a small history, and enough of a large one that no layer goes unread for a day.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/tools/storage"
)

const (
	// No instant builds on a layer that was last read or written longer ago than checkLife.
	checkLife = 24 * time.Hour
	// Each instant may read at least checkBytes again, and a file counts as at least fileBytes.
	checkBytes, fileBytes = 8 << 20, 64 << 10
)

// checks is what a Taker knows of a history's layers.
type checks struct {
	// soundAt and damage go by the layers' paths.
	soundAt map[string]time.Time
	damage  map[string]error
	// credit is how many bytes may be read, as of earnedAt.
	credit   int64
	earnedAt time.Time
}

// storedLayer is a layer with its place.
type storedLayer struct {
	Layer
	shard int
	path  string
}

func (l storedLayer) cost() int64 { return max(l.Bytes, fileBytes) }

func (m *Manifest) layers(dir string) (all []storedLayer) {
	for shard := range m.Shards {
		for _, layer := range m.Shards[shard].chain() {
			all = append(all, storedLayer{layer, shard, layer.path(dir, shard)})
		}
	}
	return all
}

// noteStored forgets all but the layers of a new instant. Its own were checked on their way.
func (c *checks) noteStored(dir string, m *Manifest) {
	soundAt := map[string]time.Time{}
	for _, layer := range m.layers(dir) {
		if soundAt[layer.path] = c.soundAt[layer.path]; layer.Instant == m.Shards[0].Instant {
			soundAt[layer.path] = time.Now()
		}
	}
	c.soundAt, c.damage = soundAt, map[string]error{}
}

func (c *checks) isStale(layer storedLayer) bool {
	return time.Since(c.soundAt[layer.path]) > checkLife
}

// due returns the layers whose turn it is. The credit grows fast enough for two rounds in a checkLife.
func (c *checks) due(layers []storedLayer) []storedLayer {
	var total int64
	for _, layer := range layers {
		total += layer.cost()
	}
	earned := int64(2 * float64(total) * min(time.Since(c.earnedAt), checkLife).Seconds() / checkLife.Seconds())
	c.credit, c.earnedAt = min(c.credit+max(earned, checkBytes), total), time.Now()
	slices.SortStableFunc(layers, func(a, b storedLayer) int { return c.soundAt[a.path].Compare(c.soundAt[b.path]) })
	for i, layer := range layers {
		if layer.cost() > c.credit && !c.isStale(layer) {
			return layers[:i]
		}
		c.credit = max(c.credit-layer.cost(), 0)
	}
	return layers
}

// check reads the layers that are not known to be damaged, and reports each that is.
func (t *Taker) check(ctx context.Context, dir string, layers []storedLayer) error {
	var lock sync.Mutex
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(2 * parallelShards)
	for _, layer := range slices.DeleteFunc(layers, t.checks.isDamaged) {
		reads.Go(func() error {
			var err error
			for _, err = range layer.reader(dir, layer.shard).chunks(reading, func(int) {}) {
			}
			lock.Lock()
			defer lock.Unlock()
			switch {
			case err == nil:
				t.checks.soundAt[layer.path] = time.Now()
				return nil
			case errors.Is(err, fs.ErrNotExist), errors.Is(err, storage.ErrChanged), errors.Is(err, syscall.EIO):
				err = fmt.Errorf("%w: %w", ErrDamaged, err)
			case !errors.Is(err, ErrDamaged):
				return err
			}
			t.checks.damage[layer.path] = err
			t.warn(fmt.Errorf("%w; the instants that need that file are lost, and the next will not need it", err))
			return nil
		})
	}
	return reads.Wait()
}

func (c *checks) isDamaged(layer storedLayer) bool { return c.damage[layer.path] != nil }

// avoidDamage has the next instant treat damaged layers as missing.
func (t *Taker) avoidDamage(ctx context.Context, h *history) error {
	if t.every == 0 || t.checks.soundAt == nil {
		t.checks = checks{soundAt: map[string]time.Time{}, damage: map[string]error{}}
	}
	if h.last == nil {
		return nil
	}
	if err := t.check(ctx, h.dir, t.checks.due(h.last.layers(h.dir))); err != nil {
		return err
	}
	for path := range t.checks.damage {
		h.sizes.Delete(path)
	}
	return nil
}

// newestSound returns the place in the index of the last instant that can be restored, or else that of the last.
func (t *Taker) newestSound(ctx context.Context, h *history) (int, error) {
	if h.last != nil && !slices.ContainsFunc(h.last.layers(h.dir), h.lacks) {
		return len(h.Instants) - 1, nil
	}
	for i, instant := range slices.Backward(h.Instants) {
		m, err := instant.manifest(ctx, h.dir)
		if errors.Is(err, ErrDamaged) || err == nil && slices.ContainsFunc(m.layers(h.dir), t.checks.isDamaged) {
			continue
		}
		if err == nil {
			err = t.check(ctx, h.dir, m.layers(h.dir))
		}
		if err != nil || !slices.ContainsFunc(m.layers(h.dir), t.checks.isDamaged) {
			return i, err
		}
	}
	return len(h.Instants) - 1, nil
}

func (h *history) lacks(layer storedLayer) bool {
	size, _ := h.sizes.Load(layer.path)
	return size != layer.Bytes
}
