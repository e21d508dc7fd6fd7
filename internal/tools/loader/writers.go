package loader

import (
	"os"
	"path/filepath"
)

// hasGrown reports whether a file is longer than when the load began.
func (s *source) hasGrown() bool {
	if s.copy != nil {
		return false
	}
	file, closeFile, err := s.openFile()
	if err != nil {
		return false
	}
	defer closeFile()
	info, err := file.Stat()
	return err == nil && info.Size() > s.start+s.size
}

// isBeingWritten reports whether a file has grown, or is open for writing. It sees the open files of
// those processes on a Linux machine that the user may inspect.
func (s *source) isBeingWritten() bool {
	if path, err := filepath.EvalSymlinks(s.name); err == nil && s.copy == nil && filepath.IsAbs(path) {
		descriptors, _ := filepath.Glob("/proc/[0-9]*/fd/*") // the pattern is valid
		for _, descriptor := range descriptors {
			if target, _ := os.Readlink(descriptor); target != path {
				continue
			}
			if link, err := os.Lstat(descriptor); err == nil && link.Mode()&0o200 != 0 {
				return true
			}
		}
	}
	return s.hasGrown() // after the search, since a writer may have ended meanwhile
}
