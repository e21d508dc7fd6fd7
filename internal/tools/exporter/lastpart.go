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
)

// lastPartPrefix and a space's ID name the file that has the final state of the last part from that space.
const lastPartPrefix = ".last-"

func lastPartPath(folder string, space uint64) string {
	return fmt.Sprint(folder, lastPartPrefix, space)
}

func (d *drain) isPart() bool { return filepath.Base(d.path) == hiddenPart }

func (d *drain) keepAsLastPart() error {
	if d.state.Take == 0 {
		return nil
	}
	return writeState(lastPartPath(strings.TrimSuffix(d.path, hiddenPart), d.state.Space), d.saved)
}

// checkLastPart refuses a cluster that has not made the takes of the folder's last part, and so may still have its tuples.
func (e Export) checkLastPart(ctx context.Context, f Folder, cluster string) error {
	path, last := lastPartPath(f.Path, e.Space.ID), &drain{Export: e}
	saved, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(saved, &last.state); err != nil {
		return fmt.Errorf("%s is damaged: %w", path, err)
	}
	if last.state.Cluster == cluster {
		return nil
	}
	if known, err := last.knowsSavedTakes(ctx); known || err != nil {
		return err
	}
	return fmt.Errorf("the rows in %s are from another cluster, or this one comes from an older backup, and would give some of them again; "+
		"name another folder, or remove %s to mix the rows of both", f.Path, path)
}
