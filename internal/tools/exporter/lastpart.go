package exporter

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/shardline/shardline/internal/tools/storage"
)

// lastPartPrefix and a space's ID name the file that has the final state of the last part from that space.
const lastPartPrefix = ".last-"

func lastPartPath(folder string, space uint64) string {
	return fmt.Sprint(folder, lastPartPrefix, space)
}

func (d *fileDrain) isPart() bool { return filepath.Base(d.path) == hiddenPart }

func (d *fileDrain) keepAsLastPart() error {
	if d.state.Take == 0 && !d.state.Salvaged {
		return nil
	}
	return writeState(lastPartPath(strings.TrimSuffix(d.path, hiddenPart), d.state.Space), d.saved)
}

func (f *diskFolder) lastPart(space uint64) (last *drainState, path string, err error) {
	path = lastPartPath(f.Path, space)
	saved, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, path, nil
	} else if err != nil {
		return nil, path, err
	}
	if err := json.Unmarshal(saved, &last); err != nil {
		return nil, path, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return last, path, nil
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
