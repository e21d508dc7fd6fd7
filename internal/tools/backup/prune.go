package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/tools/storage"
)

// firstNeeded returns the place in the index of the last instant that is keep or more before now, or else of the first.
func (h *history) firstNeeded(now time.Time, keep time.Duration) (first int) {
	for keep > 0 && first+1 < len(h.Instants) && now.Sub(h.Instants[first+1].Taken) >= keep {
		first++
	}
	return first
}

// makeRoom prunes before an instant is written, since that may not fit otherwise. It keeps the newest sound instant.
func (t *Taker) makeRoom(ctx context.Context, h *history, now time.Time) error {
	first := h.firstNeeded(now, t.Keep)
	if first > 0 {
		sound, err := t.newestSound(ctx, h)
		if err != nil {
			return err
		}
		first = min(first, sound)
	}
	// A bucket has no lock, so a folder that no instant has needed may be that of a running backup.
	folders := h.folders
	if storage.InBucket(h.dir) {
		if first == 0 {
			return nil
		}
		needed, err := h.neededFiles(ctx)
		if err != nil {
			return err
		}
		folders = slices.DeleteFunc(slices.Clone(folders), func(folder string) bool { return needed[folder] == nil && !h.lists(folder) })
	}
	// Where the lock fails, the write keeps a run whose files are removed from committing.
	hasStrays := len(h.Instants) > 0 && len(folders) > len(h.Instants)
	if h.Instants = h.Instants[first:]; first > 0 || hasStrays {
		// A full disk has no room even for an index. Until it has, the old one lists instants that are gone.
		if err := h.writeIndex(ctx); isFull(err) {
			return errors.Join(h.prune(ctx, folders), h.writeIndex(ctx))
		} else if err != nil {
			return err
		}
	}
	if err := h.prune(ctx, folders); err != nil {
		t.warn(fmt.Errorf("some old files could not be removed: %w", err))
	}
	return nil
}

func isFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

func (h *history) lists(folder string) bool {
	return slices.ContainsFunc(h.Instants, func(i Instant) bool { return i.Name == folder })
}

// neededFiles returns at least the files that the listed instants need outside their folders. Each needs only its own and some
// that the one before it needs, so the oldest speaks for all. If its manifest is damaged, the next does.
func (h *history) neededFiles(ctx context.Context) (files, error) {
	needed, isSpokenFor := files{}, false
	for _, instant := range h.Instants {
		if isSpokenFor && !instant.Apart {
			continue
		}
		m, err := instant.manifest(ctx, h.dir)
		if isSpokenFor = err == nil; isSpokenFor {
			needed.add(m)
		} else if !errors.Is(err, ErrDamaged) {
			return nil, err
		}
	}
	return needed, nil
}

// prune removes from some folders the files that no listed instant needs.
func (h *history) prune(ctx context.Context, folders []string) error {
	kept := map[string]bool{}
	for _, instant := range h.Instants {
		kept[instant.Name] = true
	}
	others := slices.DeleteFunc(slices.Clone(folders), func(folder string) bool { return kept[folder] })
	if len(others) == 0 {
		return nil
	}
	needed, err := h.neededFiles(ctx)
	if err != nil {
		return err
	}
	var clearing errgroup.Group
	clearing.SetLimit(parallelShards)
	for _, folder := range others {
		clearing.Go(func() error { return h.clear(ctx, folder, needed[folder]) })
	}
	return clearing.Wait()
}

// clear removes all but the needed files from the folder of an instant that is not in the index.
// Its manifest goes first, so that a rebuilt index finds no instant that lacks files.
func (h *history) clear(ctx context.Context, folder string, needed map[string]bool) error {
	entries, err := storage.ReadDir(ctx, storage.Join(h.dir, folder))
	if err != nil {
		return unlessAbsent(err)
	}
	remove := func(name string) error { return unlessAbsent(storage.Remove(ctx, storage.Join(h.dir, folder, name))) }
	if i := slices.IndexFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == manifestName }); i >= 0 {
		if err := remove(manifestName); err != nil {
			return err
		}
		entries = slices.Delete(entries, i, i+1)
	}
	var removals errgroup.Group
	removals.SetLimit(parallelRequests)
	for _, entry := range entries {
		if !needed[entry.Name()] {
			removals.Go(func() error { return remove(entry.Name()) })
		}
	}
	if err := removals.Wait(); err != nil || len(needed) > 0 {
		return err
	}
	return remove("")
}
