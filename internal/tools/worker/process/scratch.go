package process

import (
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Each program gets a scratch folder. All those of one worker have names with the same random
// beginning, so its guard needs only that to remove what a killed worker has left.

// ScratchVariable has the path of a program's scratch folder.
const ScratchVariable = "SHARDLINE_SCRATCH"

const scratchName = "shardline-scratch-"

// newScratchPrefix returns the beginning of the names of one worker's scratch folders.
func newScratchPrefix() string { return scratchName + rand.Text()[:12] + "-" }

// NewScratch makes a scratch folder. Even with an error it returns a path that nothing
// else uses, since a script would take an empty one for its own folder or for the root.
func (g *Guard) NewScratch() (folder string, err error) {
	folder = g.NewPath()
	return folder, os.Mkdir(folder, 0o700)
}

// NewPath returns a path that nothing else uses. Whatever is there at the worker's end is removed.
func (g *Guard) NewPath() string { return filepath.Join(g.tempDir, g.scratchPrefix+rand.Text()[:8]) }

// RemoveScratch removes a scratch folder, even if its program has made parts of it read-only.
func RemoveScratch(folder string) {
	if os.RemoveAll(folder) == nil {
		return
	}
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			_ = os.Chmod(path, 0o700) // It may be another user's, such as a container's root.
		}
		return nil
	})
	_ = os.RemoveAll(folder) // The guard tries once more at the worker's end.
}

// removeAllScratch removes the scratch folders of one worker.
func removeAllScratch(prefix string) {
	if !strings.HasPrefix(prefix, scratchName) {
		return
	}
	entries, _ := os.ReadDir(os.TempDir()) // There may be no such folder.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			RemoveScratch(filepath.Join(os.TempDir(), entry.Name()))
		}
	}
}
