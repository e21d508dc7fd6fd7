package exporter

// A drain that has ended leaves its final state behind, for each space that it has had rows from. By that, a later
// one refuses a cluster that would give those rows again, and an export refuses to replace them.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/storage"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// lastPartPrefix and a space's ID name the file that has the final state of the last part from that space.
const lastPartPrefix = ".last-"

func lastPartPath(folder string, space uint64) string {
	return filepath.Join(folder, fmt.Sprint(lastPartPrefix, space))
}

// lastDrainsPath names the file that has a text file's final states, one for each space of each cluster.
func lastDrainsPath(path string) string {
	return filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".drained")
}

func (d *fileDrain) isPart() bool { return hiddenPartName.MatchString(filepath.Base(d.path)) }

// keepAsLast needs no file for a Parquet file, which cannot be added to, and has its drain's ID.
func (d *fileDrain) keepAsLast() error {
	switch {
	case d.state.Tuples == 0:
		return nil
	case d.isPart():
		folder := filepath.Dir(d.path)
		return changeShared(lastPartPath(folder, d.state.Space), func(path string) error {
			return writeShared(path, d.saved, filepath.Join(folder, columnsFile))
		})
	case d.isParquet():
		return nil
	}
	return changeShared(lastDrainsPath(d.path), func(path string) error {
		var last []drainState
		if err := readState(path, &last); err != nil {
			return err
		}
		last = slices.DeleteFunc(last, func(s drainState) bool { // This cluster has made the takes of its origins' states.
			return s.Space == d.state.Space && (s.Cluster == d.state.Cluster || slices.Contains(d.state.Origins, s.Cluster))
		})
		text, _ := json.Marshal(append(last, d.state)) // It is plain data.
		return writeShared(path, text, d.path)
	})
}

// readState leaves state as it is if there is no such file, or an emptied one.
func readState(path string, state any) error {
	saved, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(saved) == 0 {
		return nil
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(saved, state); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}

func (f *diskFolder) lastParts(space uint64) (map[string]*drainState, error) {
	parts := map[string]*drainState{}
	for _, path := range sharedFiles(lastPartPath(f.Path, space)) {
		parts[path] = new(drainState)
		if err := readState(path, parts[path]); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// checkLastParts refuses a cluster that has not made the takes of the folder's last part, and so may still have its tuples.
func (d *drain) checkLastParts(ctx context.Context, parts partFolder, cluster string) error {
	lasts, err := parts.lastParts(d.Space.ID)
	for path, last := range lasts {
		known, err := d.isWhereSaved(ctx, cluster, last)
		if !known && err == nil {
			known, err = (&drain{Export: d.Export, state: *last}).continuesIn(ctx, cluster)
		}
		if !known {
			return cmp.Or(err, fmt.Errorf("the rows in %s/ are from another cluster, or this one comes from an older backup, copy or recovery, "+
				"and would give some of them again; name another folder, or remove %s to mix the rows of both", storage.Dir(path), path))
		}
	}
	return err
}

// checkLastDrains does the same for a text file. That may also collect the rows of clusters which have no origin in common.
func (d *fileDrain) checkLastDrains(ctx context.Context, cluster string) error {
	if d.isParquet() {
		return nil
	}
	if d.file.length == 0 && !d.resumed { // The rows are no longer here.
		forgetShared(lastDrainsPath(d.path))
		return nil
	}
	for _, path := range sharedFiles(lastDrainsPath(d.path)) {
		var all []drainState
		err := readState(path, &all)
		for _, last := range all {
			if err == nil && last.Space == d.Space.ID {
				err = d.checkEarlierDrain(ctx, cluster, last, path)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *fileDrain) checkEarlierDrain(ctx context.Context, cluster string, last drainState, path string) error {
	if isSame, err := d.isWhereSaved(ctx, cluster, &last); isSame || err != nil {
		return err
	}
	earlier := &drain{Export: d.Export, state: last}
	if err := earlier.askBackups(ctx); err != nil {
		return err
	}
	isShared := func(name string) bool { return name == cluster || slices.Contains(earlier.backups.Origins, name) }
	if !isShared(last.Cluster) && !slices.ContainsFunc(last.Origins, isShared) {
		return nil
	}
	if known, err := earlier.continuesIn(ctx, cluster); known || err != nil {
		return err
	}
	return fmt.Errorf("this cluster comes from a copy, a recovery or a backup that is older than the rows in %s, and would give some of them again; "+
		"name another file, or remove %s to mix the rows of both", d.path, path)
}

// checkReplaceable refuses a file that may be the only copy of a drain's rows.
func checkReplaceable(ctx context.Context, path string) error {
	if HasUnfinishedDrain(path) {
		return fmt.Errorf("%s holds an unfinished drain; finish it by running that command again", path)
	}
	isDrained := false
	if !storage.InBucket(path) {
		last := lastDrainsPath(drainPath(path))
		info, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode().IsRegular() && info.Size() == 0 {
			forgetShared(last) // It is about rows that are no longer here, and there is seldom one.
			return nil
		} else if err != nil || !info.Mode().IsRegular() || openedAs(path) != nil {
			return err
		}
		isDrained = len(sharedFiles(last)) > 0
	} else if !strings.HasSuffix(path, ".parquet") {
		return nil
	}
	if !isDrained {
		summary, err := tabular.SummarizeParquet(ctx, path)
		if errors.Is(err, storage.ErrUnavailable) {
			return err
		}
		isDrained = err == nil && summary.DrainID != "" && summary.Rows > 0
	}
	if isDrained {
		return fmt.Errorf("%s has rows that a drain has removed from the cluster, and may be their only copy; "+
			"name another file, or remove this one first", path)
	}
	return nil
}
