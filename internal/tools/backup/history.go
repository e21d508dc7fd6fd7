package backup

// A history is a folder with an index, and a folder for each instant. An instant is added in four steps:
//
//  1. The instants that are too old leave the index, and the files that only they needed are removed (prune.go).
//  2. Its layers and its manifest are written into a folder whose name no other run uses. They may build on the layers of the index's last instant.
//  3. One write replaces the index, on condition that its last instant is still the one that was read before step 1. This commits the instant.
//  4. The files that no instant of that index needs are removed, but only from folders that were listed before step 3.
//
// So a kill at any point leaves a whole index. Of two runs that overlap, one fails. Step 4 is safe however late it
// comes: whoever made a folder before this commit can no longer commit, and later instants need no old file that this one does not.
// Step 1 keeps the last instant, and so all that another run may build on. models/backup_history.pml checks this.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/storage"
)

// parallelRequests are the reads, listings or removals that run at once.
const parallelRequests = 16

// history is a folder that is open for one more instant.
type history struct {
	index
	dir     string
	record  *storage.Record
	release func()
	// isRebuilt is set if the index was missing or damaged.
	isRebuilt bool
	// folders are those of instants, committed or not, when it was opened.
	folders []string
	// last is the manifest of the last instant, or nil if there is none that can be read.
	last *Manifest
	// sizes are those of the files that it needs, by path.
	sizes sync.Map
}

// refusal is an error that no later try would mend.
type refusal struct{ error }

func errTaken(dir, cause string) error {
	return refusal{fmt.Errorf("%s %s; a cluster's backups need a folder of their own", dir, cause)}
}

func openHistory(ctx context.Context, dir string) (h *history, err error) {
	h = &history{dir: dir}
	if err := storage.For(dir).MakeDir(dir); err != nil {
		return nil, err
	}
	if h.release, err = storage.For(dir).Lock(dir); errors.Is(err, storage.ErrInUse) {
		return nil, fmt.Errorf("%s is %w by another backup", dir, err)
	} else if err != nil {
		return nil, err
	}
	if err := h.read(ctx); err != nil {
		h.release()
		return nil, err
	}
	return h, nil
}

func (h *history) read(ctx context.Context) error {
	path := storage.Join(h.dir, indexName)
	record, content, err := storage.OpenRecord(ctx, path)
	if err == nil && content != nil {
		h.index, err = parseIndex(path, content)
	}
	isDamaged := errors.Is(err, storage.ErrNoRecord) || errors.Is(err, ErrDamaged)
	if err != nil && !isDamaged {
		return err
	}
	h.record, h.isRebuilt = record, isDamaged || content == nil
	entries, err := storage.ReadDir(ctx, h.dir)
	if h.folders = instantFolders(entries); err == nil && h.isRebuilt {
		h.index, err = rebuildIndex(ctx, h.dir, h.folders)
	}
	isForeign := func(entry fs.DirEntry) bool {
		return !slices.Contains(h.folders, entry.Name()) && !strings.HasPrefix(strings.TrimPrefix(entry.Name(), "."), indexName)
	}
	switch {
	case err != nil:
		return err
	case len(h.Instants) > 0:
	case isDamaged:
		return errTaken(h.dir, "has a backup from before 0.6, or a damaged one")
	case slices.ContainsFunc(entries, isForeign):
		return errTaken(h.dir, "is not empty")
	}
	// Without an index or a lock, the last instant may be that of a first backup which is about to give up.
	if err := record.Check(ctx); err != nil || len(h.Instants) == 0 || h.isRebuilt && storage.InBucket(h.dir) {
		return err
	}
	return h.readLast(ctx)
}

// readLast leaves out what is missing or damaged, so that the next instant does not build on it.
func (h *history) readLast(ctx context.Context) error {
	last, err := h.Instants[len(h.Instants)-1].manifest(ctx, h.dir)
	if errors.Is(err, ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	h.last = last
	var listings errgroup.Group
	listings.SetLimit(parallelRequests)
	for folder := range (files{}).add(last) {
		listings.Go(func() error {
			entries, err := storage.ReadDir(ctx, storage.Join(h.dir, folder))
			for _, entry := range entries {
				if info, err := entry.Info(); err == nil {
					h.sizes.Store(storage.Join(h.dir, folder, entry.Name()), info.Size())
				}
			}
			return unlessAbsent(err)
		})
	}
	return listings.Wait()
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// checkCluster keeps an empty or a restored cluster from pushing out the instants of another.
func (h *history) checkCluster(cluster string) error {
	if h.Cluster != "" && h.Cluster != cluster {
		return errTaken(h.dir, fmt.Sprintf("has the backups of cluster %s, and this is %s", h.Cluster, cluster))
	}
	return nil
}

// checkBranch keeps a cluster that runs on copies of another's folders from doing the same. A command that has seen
// its own cluster before and after a recovery follows it into the new branch.
func (h *history) checkBranch(now, before admin.Lineage) error {
	wasRecovered := before.Branch == h.Branch && slices.Contains(now.Ancestors, h.Branch) && now.Recovery > before.Recovery
	// A node of release 0.6 names no branch, and cannot belong to one that has reached version 7.
	isOlder := now.Branch == "" && h.Branch != "" && (h.last == nil || h.last.Catalog.ClusterVersion >= wire.Version7)
	switch {
	case len(h.Instants) == 0, wasRecovered, !isOlder && !now.MayDifferFrom(h.Branch):
		return nil
	case h.Branch == "":
		return errTaken(h.dir, "has backups by release 0.6, which may be those of another branch of this cluster, since that has been copied, moved or recovered")
	default:
		return errTaken(h.dir, "has the backups of another branch of this cluster, which has been copied, moved or recovered")
	}
}

// writeIndex may have taken effect after an error too.
func (h *history) writeIndex(ctx context.Context) error {
	h.record.Format = h.format()
	err := h.record.Write(ctx, seal(h.record.Format, h.index))
	if errors.Is(err, storage.ErrOvertaken) {
		return overtaken{fmt.Errorf("another backup has added an instant to %s meanwhile, or is about to", h.dir)}
	}
	return err
}

type overtaken struct{ error }

// commit keeps the last instant that is keep or more before the new one, and all after it.
func (h *history) commit(ctx context.Context, instant Instant, m *Manifest, keep time.Duration) error {
	for parent := h.Instants[max(len(h.Instants)-1, 0):]; ; {
		h.Cluster, h.Branch, h.Instants = m.Catalog.Cluster, m.Branch, append(h.Instants, instant)
		h.Instants = h.Instants[h.firstNeeded(instant.Taken, keep):]
		err := h.writeIndex(ctx)
		// Another run that has only made room does not stop this one, or two could stop each other for ever.
		// On a disk that fails to lock, that run has also removed this one's files.
		if _, is := errors.AsType[overtaken](err); !is || len(parent) == 0 || !storage.InBucket(h.dir) {
			return err
		}
		content, unread := h.record.Read(ctx)
		found, damaged := parseIndex(indexName, content)
		if unread != nil || damaged != nil || found.Instants[len(found.Instants)-1].Name != parent[0].Name {
			return err
		}
		h.index = found
	}
}
