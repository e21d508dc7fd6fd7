// Package savefile turns a file or a folder into a job's saved state, and back.
//
// A file's state is its bytes. A folder's is a tar archive whose first entry is the folder [root], by which it is known.
// Python's library reads and writes the same form.
package savefile

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

const root = "shardline-saved-folder/"

// Pack writes the state of a file or folder. It fails if any of that changes meanwhile.
func Pack(to io.Writer, path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !info.IsDir() {
		return withFile(path, info, func(file *os.File, info fs.FileInfo) error { return copyFile(to, file, info, false) })
	}
	f := NewFolder(to)
	if err := f.Add(path, "."); err != nil {
		return err
	}
	// Files from before and after a change would make a state that never was.
	err = walk(path, ".", func(name string, info fs.FileInfo) error {
		if before := f.added[name]; before == nil || !info.IsDir() && !IsSame(before, info) {
			return errChanged(filepath.Join(path, name))
		}
		delete(f.added, name)
		return nil
	})
	if err == nil && len(f.added) > 0 {
		err = errChanged(path)
	}
	if err != nil {
		return err
	}
	return f.Close()
}

func errChanged(path string) error {
	return fmt.Errorf("%s changed while it was being saved; save it once it is completely written", path)
}

// walk visits all that is within a folder of parent. Unlike with [fs.WalkDir], names need not be UTF-8.
func walk(parent, folder string, visit func(name string, info fs.FileInfo) error) error {
	entries, err := os.ReadDir(parent + "/" + folder)
	for i := 0; err == nil && i < len(entries); i++ {
		var info fs.FileInfo
		name := filepath.Join(folder, entries[i].Name())
		if info, err = entries[i].Info(); err == nil {
			err = visit(name, info)
		}
		if err == nil && info.IsDir() {
			err = walk(parent, name, visit)
		}
	}
	return err
}

// Folder writes a folder's state, entry by entry.
type Folder struct {
	archive *tar.Writer
	// added has each entry as it was before its copy.
	added map[string]fs.FileInfo
	// MayGrow lets a file grow while it is read. It is then saved as it was at first.
	MayGrow bool
}

// NewFolder begins a state, which is whole once Close has succeeded.
func NewFolder(to io.Writer) *Folder {
	f := &Folder{archive: tar.NewWriter(to), added: map[string]fs.FileInfo{}}
	_ = f.archive.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: root, Mode: 0o700}) // The archive keeps its first error.
	return f
}

// Close ends the state.
func (f *Folder) Close() error { return f.archive.Close() }

// Has reports whether the state has an entry of this name.
func (f *Folder) Has(name string) bool { return f.added[name] != nil }

// Add adds the file or folder with this name in parent, if there is one. Symbolic links within a folder stay links.
// A name that has been added before keeps that entry.
func (f *Folder) Add(parent, name string) error {
	add := func(name string, info fs.FileInfo) (err error) {
		if f.Has(name) {
			return nil
		}
		path := parent + "/" + name
		switch f.added[name] = info; {
		case info.IsDir():
			return f.archive.WriteHeader(header(tar.TypeDir, name, info))
		case info.Mode()&fs.ModeSymlink != 0:
			link := header(tar.TypeSymlink, name, info)
			if link.Linkname, err = os.Readlink(path); err != nil {
				return err
			}
			return f.archive.WriteHeader(link)
		default:
			return withFile(path, info, func(file *os.File, info fs.FileInfo) error { return f.AddFile(name, file, info) })
		}
	}
	if name != "." {
		if err := CheckWithin(parent, name); err != nil {
			return err
		}
		info, err := os.Stat(parent + "/" + name)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err == nil {
			err = add(name, info)
		}
		if err != nil || !info.IsDir() {
			return err
		}
	}
	return walk(parent, name, add)
}

// AddFile adds a file that has just been opened, and that info describes.
func (f *Folder) AddFile(name string, file *os.File, info fs.FileInfo) error {
	f.added[name] = info
	h := header(tar.TypeReg, name, info)
	h.Size = info.Size()
	if err := f.archive.WriteHeader(h); err != nil {
		return err
	}
	return copyFile(f.archive, file, info, f.MayGrow)
}

// header uses the PAX format, since that keeps the fractions of a second by which a program may pick its newest file.
func header(kind byte, name string, info fs.FileInfo) *tar.Header {
	return &tar.Header{Typeflag: kind, Name: root + name, Mode: int64(info.Mode().Perm()), ModTime: info.ModTime(), Format: tar.FormatPAX}
}

// withFile describes the open file anew, since another may have been renamed to its path.
func withFile(path string, info fs.FileInfo, use func(*os.File, fs.FileInfo) error) error {
	if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is neither a file nor a folder", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err = file.Stat(); err != nil {
		return err
	}
	return use(file, info)
}

// copyFile copies as many bytes as the file had before.
func copyFile(to io.Writer, file *os.File, before fs.FileInfo, mayGrow bool) error {
	_, err := io.CopyN(to, file, before.Size())
	after, _ := file.Stat() // It is open.
	if errors.Is(err, io.EOF) || err == nil && !mayGrow && !IsSame(before, after) {
		return errChanged(file.Name())
	}
	return err
}

// IsSame reports whether two looks at a path show the same version of one file. Either may be nil.
func IsSame(a, b fs.FileInfo) bool {
	return a != nil && b != nil && os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}
