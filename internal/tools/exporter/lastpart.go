package exporter

// A drain that has ended leaves its final state behind, for each space that it has had rows from. By that, a later
// one refuses a cluster that would give those rows again, and an export refuses to replace them.

import (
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
		return writeState(lastPartPath(filepath.Dir(d.path), d.state.Space), d.saved)
	case d.isParquet():
		return nil
	}
	var last []drainState
	if err := readState(lastDrainsPath(d.path), &last); err != nil {
		return err
	}
	last = slices.DeleteFunc(last, func(s drainState) bool { // This cluster has made the takes of its origins' states.
		return s.Space == d.state.Space && (s.Cluster == d.state.Cluster || slices.Contains(d.state.Origins, s.Cluster))
	})
	text, _ := json.Marshal(append(last, d.state)) // It is plain data.
	return writeState(lastDrainsPath(d.path), text)
}

// readState leaves state as it is if there is no such file.
func readState(path string, state any) error {
	saved, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(saved, state); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	return nil
}

func (f *diskFolder) lastPart(space uint64) (last *drainState, path string, err error) {
	path = lastPartPath(f.Path, space)
	err = readState(path, &last)
	return last, path, err
}

// checkLastPart refuses a cluster that has not made the takes of the folder's last part, and so may still have its tuples.
func (e Export) checkLastPart(ctx context.Context, parts partFolder, cluster string) error {
	last, path, err := parts.lastPart(e.Space.ID)
	if err != nil || last == nil || last.Cluster == cluster {
		return err
	}
	if known, err := (&drain{Export: e, state: *last}).continuesInRestored(ctx); known || err != nil {
		return err
	}
	return fmt.Errorf("the rows in %s/ are from another cluster, or this one comes from an older backup, and would give some of them again; "+
		"name another folder, or remove %s to mix the rows of both", storage.Dir(path), path)
}

// checkLastDrain does the same for a text file. That may also collect the rows of clusters which have no origin in common.
func (d *fileDrain) checkLastDrain(ctx context.Context, cluster string) error {
	path := lastDrainsPath(d.path)
	if d.isParquet() || !exists(path) {
		return nil
	}
	if d.file.length == 0 && !d.resumed { // The rows are no longer here.
		return os.Remove(path)
	}
	var all []drainState
	err := readState(path, &all)
	for _, last := range all {
		if err == nil && last.Space == d.Space.ID && last.Cluster != cluster {
			err = d.checkEarlierDrain(ctx, cluster, last)
		}
	}
	return err
}

func (d *fileDrain) checkEarlierDrain(ctx context.Context, cluster string, last drainState) error {
	earlier := &drain{Export: d.Export, state: last}
	if err := earlier.askBackups(ctx); err != nil {
		return err
	}
	isShared := func(name string) bool { return name == cluster || slices.Contains(earlier.backups.Origins, name) }
	if !isShared(last.Cluster) && !slices.ContainsFunc(last.Origins, isShared) {
		return nil
	}
	if known, err := earlier.continuesInRestored(ctx); known || err != nil {
		return err
	}
	return fmt.Errorf("this cluster comes from a backup that is older than the rows in %s, and would give some of them again; "+
		"name another file, or remove %s to mix the rows of both", d.path, lastDrainsPath(d.path))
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
			_ = os.Remove(last) // It is about rows that are no longer here, and there is seldom one.
			return nil
		} else if err != nil || !info.Mode().IsRegular() || openedAs(path) != nil {
			return err
		}
		isDrained = exists(last)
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
