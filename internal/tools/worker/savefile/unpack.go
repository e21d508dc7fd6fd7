package savefile

import (
	"archive/tar"
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Unpack writes a file's state to a new file, or a folder's into a folder that may exist. It returns the path that it has used.
func Unpack(state io.Reader, file, folder string) (path string, err error) {
	buffered := bufio.NewReader(state)
	if start, _ := buffered.Peek(len(root) + 1); bytes.Equal(start, []byte(root+"\x00")) { // The next read meets any error again.
		return folder, unpackFolder(tar.NewReader(buffered), folder)
	}
	created, err := os.OpenFile(file, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	return file, fill(created, err, buffered)
}

func fill(file *os.File, openErr error, from io.Reader) error {
	if openErr != nil {
		return openErr
	}
	_, err := io.Copy(file, from)
	return errors.Join(err, file.Close())
}

// unpackFolder writes nothing outside the folder, whatever names and links the archive has.
func unpackFolder(archive *tar.Reader, folder string) error {
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	inside, err := os.OpenRoot(folder)
	if err != nil {
		return err
	}
	defer inside.Close()
	for {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = unpackEntry(inside, header, archive)
		}
		if err != nil {
			return fmt.Errorf("the saved folder: %w", err)
		}
	}
}

// unpackEntry writes through no link. Of two entries with one name it keeps the first, which in a state of release 0.6 is the checked restart file.
func unpackEntry(inside *os.Root, header *tar.Header, content io.Reader) error {
	name := filepath.Clean(strings.TrimPrefix(header.Name, root))
	if !filepath.IsLocal(name) {
		return fmt.Errorf("%q is outside it", header.Name)
	}
	for above := filepath.Dir(name); above != "."; above = filepath.Dir(above) {
		if info, err := inside.Lstat(above); err == nil && !info.IsDir() {
			return fmt.Errorf("%q lies within a link or a file", name)
		}
	}
	if _, err := inside.Lstat(name); err == nil {
		return nil
	}
	if err := inside.MkdirAll(filepath.Dir(name), 0o700); err != nil {
		return err
	}
	switch header.Typeflag {
	case tar.TypeDir:
		return inside.Mkdir(name, 0o700)
	case tar.TypeSymlink:
		return inside.Symlink(header.Linkname, name)
	case tar.TypeReg:
		file, err := inside.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err = fill(file, err, content); err != nil {
			return err
		}
		return errors.Join(inside.Chmod(name, fs.FileMode(header.Mode).Perm()), inside.Chtimes(name, header.ModTime, header.ModTime))
	default:
		return fmt.Errorf("%q is no file, folder or symbolic link", name)
	}
}
