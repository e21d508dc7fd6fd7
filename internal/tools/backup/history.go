package backup

// A history is a folder with an index, and a folder for each instant. An instant is added in three steps:
//
//  1. Its layers and its manifest are written into a folder whose name no other run uses. They may build on the layers of the index's last instant.
//  2. One write replaces the index, on condition that it is still the one that was read before step 1. This commits the instant, and drops old ones.
//  3. The files that no instant of that index needs are removed, but only from folders that were listed before step 2.
//
// So a kill at any point leaves a whole index. Of two runs that overlap, one fails at step 2. Step 3 is safe however late it
// comes: whoever made a folder before this commit can no longer commit, and later instants need no old file that this one does not.
// models/backup_history.pml checks this.

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/tools/storage"
)

// TimeLayout shows the time of an instant exactly.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// parallelRequests are the listings or removals that run at once.
const parallelRequests = 16

var instantName = regexp.MustCompile(`^\d{8}T\d{6}Z-[A-Z2-7]{12}$`)

// Instant is an entry of the index.
type Instant struct {
	// Name is that of its folder, and is empty before 0.6.
	Name  string    `json:"name"`
	Taken time.Time `json:"taken"`
}

type index struct {
	Cluster string `json:"cluster"`
	// Instants has the oldest first.
	Instants []Instant `json:"instants"`
}

// List returns a folder's instants, oldest first. There is at least one.
func List(ctx context.Context, dir string) ([]Instant, error) {
	if _, err := storage.Stat(ctx, dir); errors.Is(err, fs.ErrNotExist) && storage.InBucket(dir) { // Its folder comes with its first object.
		return nil, fmt.Errorf("%w, so it is not a backup, or one that never finished", err)
	} else if err != nil {
		return nil, err
	}
	path := storage.Join(dir, indexName)
	text, err := storage.ReadFile(ctx, path)
	for errors.Is(err, storage.ErrChanged) { // An instant was added just then.
		text, err = storage.ReadFile(ctx, path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s, so it is not a backup, or one that never finished", dir, indexName)
	} else if err != nil {
		return nil, err
	}
	var record struct {
		Format  int             `json:"format"`
		Content json.RawMessage `json:"content"`
	}
	switch _ = json.Unmarshal(text, &record); { // What is not JSON fails below.
	case record.Format > FormatVersion:
		return nil, errFormat(record.Format)
	case record.Content == nil:
		m, err := Instant{}.manifest(ctx, dir)
		if err != nil {
			return nil, err
		}
		return []Instant{{Taken: m.Taken}}, nil
	}
	found, err := parseIndex(path, record.Content)
	return found.Instants, err
}

func parseIndex(path string, content []byte) (found index, err error) {
	if err = unseal(path, content, &found); err == nil && len(found.Instants) == 0 {
		err = errChecksum(path)
	}
	return found, err
}

func (i Instant) manifest(ctx context.Context, dir string) (*Manifest, error) {
	path := storage.Join(dir, i.Name, manifestName)
	if i.Name == "" {
		path = storage.Join(dir, indexName)
	}
	text, err := storage.ReadFile(ctx, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	var m Manifest
	if err = unseal(path, text, &m); err == nil && (len(m.Shards) == 0 || m.Shards[0].Instant != i.Name) {
		err = errChecksum(path)
	}
	return &m, err
}

// history is a folder that is open for one more instant.
type history struct {
	index
	dir     string
	record  *storage.Record
	release func()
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
	if errors.Is(err, storage.ErrNoRecord) {
		return errTaken(h.dir, "has a backup from before 0.6, or a damaged one")
	}
	if err == nil && content != nil {
		h.index, err = parseIndex(path, content)
	}
	if err != nil {
		return err
	}
	h.record, record.Format = record, FormatVersion
	entries, err := storage.ReadDir(ctx, h.dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); entry.IsDir() && instantName.MatchString(name) {
			h.folders = append(h.folders, name)
		} else if content == nil && !strings.HasPrefix(strings.TrimPrefix(name, "."), indexName) {
			return errTaken(h.dir, "is not empty")
		}
	}
	if content == nil {
		if err := h.checkIndexNotLost(ctx); err != nil {
			return err
		}
	}
	if err := record.Check(ctx); err != nil || content == nil {
		return err
	}
	return h.readLast(ctx)
}

// checkIndexNotLost tells a history that has lost its index from what killed first backups have left, which a new history removes.
func (h *history) checkIndexNotLost(ctx context.Context) error {
	for _, folder := range slices.Backward(h.folders) {
		if m, err := (Instant{Name: folder}).manifest(ctx, h.dir); err == nil && m.HasEarlier {
			return errTaken(h.dir, "has instants but no "+indexName)
		} else if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return nil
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
	for folder := range last.files() {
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

// files returns the names of the instant's layers, by their folders.
func (m *Manifest) files() map[string]map[string]bool {
	files := map[string]map[string]bool{}
	for shard := range m.Shards {
		for _, layer := range m.Shards[shard].chain() {
			if files[layer.Instant] == nil {
				files[layer.Instant] = map[string]bool{}
			}
			files[layer.Instant][shardName(shard)] = true
		}
	}
	return files
}

// newInstant keeps the instants in order if the clock goes back.
func (h *history) newInstant(now time.Time) Instant {
	taken := now.UTC().Truncate(time.Millisecond)
	if n := len(h.Instants); n > 0 && !taken.After(h.Instants[n-1].Taken) {
		taken = h.Instants[n-1].Taken.Add(time.Millisecond)
	}
	return Instant{fmt.Sprintf("%s-%.12s", taken.Format("20060102T150405Z"), rand.Text()), taken}
}

// checkCluster keeps an empty or a restored cluster from pushing out the instants of another.
func (h *history) checkCluster(cluster string) error {
	if h.Cluster != "" && h.Cluster != cluster {
		return errTaken(h.dir, fmt.Sprintf("has the backups of cluster %s, and this is %s", h.Cluster, cluster))
	}
	return nil
}

func (h *history) begin(instant string, catalog admin.BackupCatalog) error {
	if err := h.checkCluster(catalog.Cluster); err != nil {
		return err
	}
	return storage.For(h.dir).MakeDir(storage.Join(h.dir, instant))
}

// commit keeps the last instant that is keep or more before the new one, and all after it. It may have taken effect after an error too.
func (h *history) commit(ctx context.Context, instant Instant, m *Manifest, keep time.Duration) error {
	h.Cluster, h.Instants = m.Catalog.Cluster, append(h.Instants, instant)
	for keep > 0 && instant.Taken.Sub(h.Instants[min(1, len(h.Instants)-1)].Taken) >= keep {
		h.Instants = h.Instants[1:]
	}
	err := h.record.Write(ctx, seal(h.index))
	if errors.Is(err, storage.ErrOvertaken) {
		return fmt.Errorf("another backup has added an instant to %s meanwhile", h.dir)
	}
	return err
}

// prune follows a commit. Each instant needs only its own files and some that the one before it needs, so the oldest speaks for all.
func (h *history) prune(ctx context.Context) error {
	kept := map[string]bool{}
	for _, instant := range h.Instants {
		kept[instant.Name] = true
	}
	others := slices.DeleteFunc(h.folders, func(folder string) bool { return kept[folder] })
	if len(others) == 0 {
		return nil
	}
	oldest, err := h.Instants[0].manifest(ctx, h.dir)
	if err != nil {
		return err
	}
	needed := oldest.files()
	var clearing errgroup.Group
	clearing.SetLimit(parallelShards)
	for _, folder := range others {
		clearing.Go(func() error { return h.clear(ctx, folder, needed[folder]) })
	}
	return clearing.Wait()
}

// clear removes all but the needed files from the folder of an instant that is not in the index.
func (h *history) clear(ctx context.Context, folder string, needed map[string]bool) error {
	entries, err := storage.ReadDir(ctx, storage.Join(h.dir, folder))
	if err != nil {
		return unlessAbsent(err)
	}
	var removals errgroup.Group
	removals.SetLimit(parallelRequests)
	for _, entry := range entries {
		if !needed[entry.Name()] {
			removals.Go(func() error { return unlessAbsent(storage.Remove(ctx, storage.Join(h.dir, folder, entry.Name()))) })
		}
	}
	if err := removals.Wait(); err != nil || len(needed) > 0 {
		return err
	}
	return unlessAbsent(storage.Remove(ctx, storage.Join(h.dir, folder)))
}
