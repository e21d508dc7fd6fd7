package exporter

// A drain that stops has batches on their way, and only its state leads to them. Its user may have
// deleted that state, the file or their folder meanwhile, so the drain first stores again what is missing.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// errRowsLost marks the errors that leave a drain without rows which it had written.
var errRowsLost = errors.New("those rows are lost unless you have a copy")

// stop returns the error of a drain that cannot go on. That is Unfinished only if a later run can complete the file.
func (d *fileDrain) stop(cause error) error {
	if !d.state.Converted {
		if displaced := d.file.checkPlace(); displaced != nil && !errors.Is(cause, displaced) {
			cause = errors.Join(cause, displaced)
		}
	}
	aside, err := d.restoreState()
	switch {
	case err != nil:
		return Flawed{fmt.Errorf("%w\nthe batches that were on their way are lost, since %s is gone and cannot be written again: %w", cause, d.path+stateSuffix, err)}
	case aside != "":
		cause = fmt.Errorf("%w\nthe drain's place is in %s, which must first get the name %s", cause, aside, d.path+stateSuffix)
	}
	if errors.Is(cause, errRowsLost) {
		return Flawed{cause}
	}
	return Unfinished{cause}
}

// restoreState writes the last saved state again if it is gone. If another drain may be using
// its name by now, it writes it to a file of its own, and returns that.
func (d *fileDrain) restoreState() (aside string, err error) {
	found, err := os.ReadFile(d.path + stateSuffix)
	if d.saved == nil || bytes.Contains(found, []byte(d.state.ID)) {
		return "", nil
	}
	name := filepath.Base(d.path) + stateSuffix
	if !errors.Is(err, fs.ErrNotExist) || d.file.isReplaced() {
		return d.file.writeBeside(bytes.NewReader(d.saved), name+".set-aside-")
	}
	if err := os.MkdirAll(d.file.folder, 0o777); err != nil {
		return "", err
	}
	return "", writeState(filepath.Join(d.file.folder, name), d.saved)
}
