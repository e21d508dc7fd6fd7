package exporter

// In a sticky folder only its owner can replace a file. So every other user who drains there keeps
// their final states in a file of their own, whose name also has their ID, and a drain reads them all.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

const userInfix = "-user-"

// changeShared changes the file at path, or this user's own if that is not allowed.
func changeShared(path string, change func(path string) error) error {
	if err := change(path); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return change(fmt.Sprint(path, userInfix, os.Geteuid()))
}

// ownedFile is what replaceFile writes to on this machine.
type ownedFile interface {
	Stat() (fs.FileInfo, error)
	Chown(user, group int) error
	Chmod(fs.FileMode) error
}

// writeShared is writeState for a state that the readers of the drained file must be able to read, whatever the umask.
func writeShared(path string, state []byte, drained string) error {
	return replaceFile(context.Background(), path, func(w io.Writer) error {
		if file, isFile := w.(ownedFile); isFile {
			admitReaders(file, drained)
		}
		_, err := w.Write(state)
		return err
	})
}

// admitReaders ignores failures, since some file systems have no modes, and the writer may not be in the group.
func admitReaders(file ownedFile, drained string) {
	const groupReads, othersRead = 0o040, 0o004
	own, ownErr := file.Stat()
	model, err := os.Stat(drained)
	if ownErr != nil || err != nil {
		return
	}
	readers := model.Mode() & othersRead
	if model.Mode()&groupReads != 0 && (file.Chown(-1, int(model.Sys().(*syscall.Stat_t).Gid)) == nil || readers != 0) {
		readers |= groupReads
	}
	_ = file.Chmod(own.Mode() | readers)
}

// sharedFiles returns path and the users' own files beside it, as far as they have content.
func sharedFiles(path string) []string {
	folder, paths := filepath.Dir(path), []string{path}
	if info, err := os.Stat(folder); err == nil && info.Mode()&fs.ModeSticky != 0 {
		entries, _ := os.ReadDir(folder) // A drain fails in a folder that it cannot list.
		for _, entry := range entries {
			user, isOwn := strings.CutPrefix(entry.Name(), filepath.Base(path)+userInfix)
			if _, err := strconv.Atoi(user); isOwn && err == nil {
				paths = append(paths, filepath.Join(folder, entry.Name()))
			}
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool {
		info, err := os.Stat(path)
		return errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0
	})
}

// forgetShared removes those files, or else empties them. One that stays can only cause a refusal.
func forgetShared(path string) {
	for _, path := range sharedFiles(path) {
		if os.Remove(path) == nil {
			continue
		}
		if file, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC|syscall.O_NOFOLLOW, 0); err == nil {
			_ = file.Close() // Nothing was written.
		}
	}
}
