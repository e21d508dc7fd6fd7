package savefile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// CheckWithin refuses a name that leads out of its folder through a symbolic link. The name need not exist.
func CheckWithin(folder, name string) error {
	folder, err := filepath.EvalSymlinks(folder)
	if err != nil {
		return err
	}
	for path := filepath.Join(folder, name); ; path = filepath.Dir(path) {
		target, err := filepath.EvalSymlinks(path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return err
		case target == folder || strings.HasPrefix(target, folder+"/"):
			return nil
		default:
			return fmt.Errorf("%s leads out of the job's folder through a symbolic link", name)
		}
	}
}

// CheckLinks is for a state that has been unpacked where a program will run, and write to these names. Whoever may
// save can craft a state, so a link in it may lead anywhere only if it lies within a named folder, off the way to any name.
func CheckLinks(folder string, names []string) error {
	return walk(folder, ".", func(entry string, info fs.FileInfo) error {
		isWithin := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(entry, name+"/") })
		isOnTheWay := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name+"/", entry+"/") })
		if info.Mode()&fs.ModeSymlink == 0 || isWithin && !isOnTheWay {
			return nil
		}
		if _, err := os.Stat(filepath.Join(folder, entry)); err != nil { // A write would make its target, wherever that is.
			return fmt.Errorf("the symbolic link %s leads nowhere", entry)
		}
		return CheckWithin(folder, entry)
	})
}
