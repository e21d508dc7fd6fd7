package backup

// Every instant needs the layers that it builds on, so damage to one would spoil all later instants. A single backup
// therefore reads them first. Continuous ones read them beside their work, at their start and then once a day.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/storage"
)

const searchEvery = 24 * time.Hour

// findDamage notes the damaged layers of an instant.
func (t *Taker) findDamage(ctx context.Context, b *Backup) error {
	return b.eachLayer(ctx, func(shard int, layer Layer) error {
		for _, err := range layer.reader(b.dir, shard).chunks(ctx, func(int) {}) {
			switch {
			case errors.Is(err, ErrDamaged), errors.Is(err, syscall.EIO):
				t.damaged.Store(layer.path(b.dir, shard), err)
			case errors.Is(err, fs.ErrNotExist), errors.Is(err, storage.ErrChanged): // It was pruned, or readLast will miss it.
			case err != nil:
				return err
			}
		}
		return nil
	})
}

// keepFindingDamage searches the latest instant of dir again and again, until ctx ends.
func (t *Taker) keepFindingDamage(ctx context.Context, dir string) {
	for pause := time.Duration(0); pace.Sleep(ctx, pause) && ctx.Err() == nil; {
		b, err := Open(ctx, dir)
		if err == nil {
			err = t.findDamage(ctx, b)
		}
		if pause = searchEvery; err != nil && ctx.Err() == nil {
			t.warn(fmt.Errorf("the stored files could not be checked, and that will be tried again in an hour: %w", err))
			pause = time.Hour
		}
	}
}

// avoidDamage has the next instant treat damaged layers as missing.
func (t *Taker) avoidDamage(ctx context.Context, h *history) error {
	if h.last == nil {
		return nil
	}
	if t.every == 0 {
		if err := t.findDamage(ctx, &Backup{*h.last, h.dir}); err != nil {
			return err
		}
	}
	for shard := range h.last.Shards {
		for _, layer := range h.last.Shards[shard].chain() {
			if cause, isDamaged := t.damaged.Load(layer.path(h.dir, shard)); isDamaged {
				h.sizes.Delete(layer.path(h.dir, shard))
				t.warn(fmt.Errorf("%w; the next instant will not need that file", cause.(error)))
			}
		}
	}
	return nil
}
