package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/storage"
)

// TimeLayout shows the time of an instant exactly.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

var instantName = regexp.MustCompile(`^\d{8}T\d{6}Z-[A-Z2-7]{12}$`)

// Instant is an entry of the index.
type Instant struct {
	// Name is that of its folder, and is empty before 0.6.
	Name  string    `json:"name"`
	Taken time.Time `json:"taken"`
	// Apart is set if it needs a file of another folder that the instant before it does not. Only a rebuilt index has such instants.
	Apart bool `json:"apart,omitempty"`
}

type index struct {
	Cluster string `json:"cluster"`
	// Branch is empty if release 0.6 has written the index, or only its nodes have begun backups.
	Branch string `json:"branch,omitempty"`
	// Instants has the oldest first.
	Instants []Instant `json:"instants"`
}

// format keeps release 0.6 from pruning the files of an instant that is apart.
func (x *index) format() int {
	if slices.ContainsFunc(x.Instants, func(i Instant) bool { return i.Apart }) {
		return wire.Version7
	}
	return historyFormat
}

// List returns a folder's instants, oldest first. There is at least one.
func List(ctx context.Context, dir string) ([]Instant, error) {
	if _, err := storage.Stat(ctx, dir); errors.Is(err, fs.ErrNotExist) && storage.InBucket(dir) { // Its folder comes with its first object.
		return nil, fmt.Errorf("%w, so it is not a backup, or one that never finished", err)
	} else if err != nil {
		return nil, err
	}
	instants, unusable := readIndex(ctx, dir)
	if errors.Is(unusable, fs.ErrNotExist) {
		unusable = fmt.Errorf("%s has no %s, so it is not a backup, or one that never finished", dir, indexName)
	} else if !errors.Is(unusable, ErrDamaged) && !errors.Is(unusable, syscall.EIO) {
		return instants, unusable
	}
	entries, err := storage.ReadDir(ctx, dir)
	if err != nil {
		return nil, err
	}
	found, err := rebuildIndex(ctx, dir, instantFolders(entries))
	if err == nil && len(found.Instants) == 0 {
		err = unusable
	}
	return found.Instants, err
}

func readIndex(ctx context.Context, dir string) ([]Instant, error) {
	path := storage.Join(dir, indexName)
	text, err := storage.ReadFile(ctx, path)
	for errors.Is(err, storage.ErrChanged) { // An instant was added just then.
		text, err = storage.ReadFile(ctx, path)
	}
	if err != nil {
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

func instantFolders(entries []fs.DirEntry) (folders []string) {
	for _, entry := range entries {
		if entry.IsDir() && instantName.MatchString(entry.Name()) {
			folders = append(folders, entry.Name())
		}
	}
	return folders
}

// rebuildIndex finds the instants by their manifests. A manifest is written after its layers,
// so one whose backup was killed before its commit is as good as any.
func rebuildIndex(ctx context.Context, dir string, folders []string) (found index, err error) {
	manifests := make([]*Manifest, len(folders))
	var reads errgroup.Group
	reads.SetLimit(parallelRequests)
	for i, folder := range folders {
		reads.Go(func() error {
			m, err := Instant{Name: folder}.manifest(ctx, dir)
			if err == nil {
				manifests[i] = m
			} else if errors.Is(err, ErrDamaged) {
				return nil
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return found, err
	}
	manifests = slices.DeleteFunc(manifests, func(m *Manifest) bool { return m == nil })
	// Release 0.6 may have dated an instant far ahead, but a cluster's version never falls.
	slices.SortStableFunc(manifests, func(a, b *Manifest) int {
		return cmp.Or(cmp.Compare(a.Catalog.ClusterVersion, b.Catalog.ClusterVersion), a.Taken.Compare(b.Taken))
	})
	var before files
	for _, m := range manifests {
		instant := Instant{Name: m.Shards[0].Instant, Taken: m.Taken}
		instant.Apart = slices.ContainsFunc(m.layers(dir), func(l storedLayer) bool { return l.Instant != instant.Name && !before[l.Instant][shardName(l.shard)] })
		found.Cluster, found.Branch, found.Instants = m.Catalog.Cluster, m.Branch, append(found.Instants, instant)
		before = files{}.add(m)
	}
	return found, nil
}

func (i Instant) manifest(ctx context.Context, dir string) (*Manifest, error) {
	path := storage.Join(dir, i.Name, manifestName)
	if i.Name == "" {
		path = storage.Join(dir, indexName)
	}
	text, err := storage.ReadFile(ctx, path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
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

// files has the names of layers, by their folders.
type files map[string]map[string]bool

// add adds those that an instant needs.
func (f files) add(m *Manifest) files {
	for shard := range m.Shards {
		for _, layer := range m.Shards[shard].chain() {
			if f[layer.Instant] == nil {
				f[layer.Instant] = map[string]bool{}
			}
			f[layer.Instant][shardName(shard)] = true
		}
	}
	return f
}
