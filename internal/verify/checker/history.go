package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
)

// recoveries counts the starts and the ends of recoveries, so its steps are odd during one.
type recoveries struct {
	steps atomic.Int64
	// lastCertain is the step that began the last recovery which surely founded a branch that backups can tell.
	lastCertain atomic.Int64
}

// history is the folder to which backups add instants. It belongs to one branch, so a recovery must end it, and nothing else may.
type history struct {
	folder string
	// before and after are the recoveries' steps around its last instant, if it has one.
	before, after int64
	hasInstant    bool
}

// add goes on in a new folder if this one is refused.
func (h *history) add(w *Work, backup func(args ...string) (int, string)) (code int, out string) {
	if h.folder == "" {
		h.folder = filepath.Join(w.dir, fmt.Sprint("history", w.serial.Add(1)))
	}
	before, certain := w.recoveries.steps.Load(), w.recoveries.lastCertain.Load()
	code, out = backup(h.folder, "--keep", "20s")
	after := w.recoveries.steps.Load()
	switch {
	case code == 0:
		if h.hasInstant && certain > h.after {
			w.violate("backup-whole", "a recovered cluster added an instant to the history from before: %s", out)
		}
		h.before, h.after, h.hasInstant = before, after, true
	case strings.Contains(out, "another branch"):
		if !h.hasInstant || h.before == after && after%2 == 0 {
			w.violate("backup-whole", "a history was refused without a recovery: %s", out)
		}
		say("backups go on in a new folder")
		wipe(h.folder)
		*h = history{}
		return h.add(w, backup)
	}
	return code, out
}
