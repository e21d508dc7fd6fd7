package exporter

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/gzip"
)

// drainFile is the locked file that a drain adds to: its text output, or the spool of a Parquet file.
//
// A run that was interrupted leaves bytes behind its last saved length. The next run writes the same
// bytes again, so those that match are passed over. Any others are not known to be the drain's, and
// are moved to a file of their own before they are cut off. So are those that appear while it runs.
type drainFile struct {
	file *os.File
	// folder is absolute, since a deleted working folder can be made again only by its name.
	folder string
	// displaced is what checkPlace has found.
	displaced error
	// length is where the next write belongs, and unconfirmed counts the old bytes from there on.
	length, unconfirmed int64
	// setAside names the files that hold bytes which were cut off.
	setAside []string
	// asidePrefix starts the names of those files.
	asidePrefix string
	// otherMembers is set if the unconfirmed bytes may be the drain's rows in other gzip members,
	// and otherFrom is where the last bytes that were set aside had stood.
	otherMembers bool
	otherFrom    int64
}

// fingerprintBytes before a saved length tell a drain's file from one that has replaced it.
const fingerprintBytes = 4 << 10

func openDrainFile(path string) (*drainFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not a plain file, so a drain could lose tuples in it", path)
	}
	if err == nil {
		if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
			err = fmt.Errorf("cannot lock %s; is another drain writing to it? %w", path, err)
		}
	}
	f := &drainFile{file: file, asidePrefix: filepath.Base(path) + ".set-aside-"}
	if err == nil {
		f.length, err = file.Seek(0, io.SeekEnd)
	}
	if err == nil {
		f.folder, err = folderOf(path)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return f, nil
}

// folderOf returns the absolute path of a file's folder. It starts from the kernel's working folder, since $PWD may lead through links.
func folderOf(path string) (string, error) {
	if filepath.IsAbs(path) {
		return filepath.Dir(path), nil
	}
	working, err := syscall.Getwd()
	return filepath.Join(working, filepath.Dir(path)), err
}

// adopt makes the file that of a drain, and finds what earlier runs of it have set aside.
func (f *drainFile) adopt(drainID string) error {
	f.asidePrefix += fmt.Sprintf("%.8s-", drainID)
	folder := filepath.Dir(f.file.Name())
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), f.asidePrefix) {
			f.setAside = append(f.setAside, filepath.Join(folder, entry.Name()))
		}
	}
	return err
}

// confirmed reads the file up to its length.
func (f *drainFile) confirmed() *io.SectionReader { return io.NewSectionReader(f.file, 0, f.length) }

// rest reads the unconfirmed bytes.
func (f *drainFile) rest() *io.SectionReader {
	return io.NewSectionReader(f.file, f.length, f.unconfirmed)
}

// returnTo treats all that follows length as unconfirmed.
func (f *drainFile) returnTo(length int64) { f.confirm(length - f.length) }

func (f *drainFile) confirm(bytes int64) {
	f.length, f.unconfirmed = f.length+bytes, f.unconfirmed-bytes
}

func (f *drainFile) fingerprint() (string, error) {
	last := make([]byte, min(f.length, fingerprintBytes))
	_, err := f.file.ReadAt(last, f.length-int64(len(last)))
	return fmt.Sprintf("%016x", xxhash.Sum64(last)), err
}

// writeTries is how often other programs may get in just before a write.
const writeTries = 10

// Write adds p, apart from the start of it that an earlier run has written. It sets aside what others have added.
func (f *drainFile) Write(p []byte) (int, error) {
	for range writeTries {
		known, err := f.keepStartOf(p)
		if err != nil {
			return 0, err
		}
		written, end := 0, int64(0)
		if known < len(p) {
			if written, err = f.file.Write(p[known:]); err == nil {
				end, err = f.file.Seek(0, io.SeekCurrent)
			}
		}
		if end <= f.length+int64(len(p)) {
			f.confirm(int64(known))
			f.length += int64(written)
			return known + written, err
		}
	}
	return 0, fmt.Errorf("another program keeps adding to %s, and must be stopped", f.file.Name())
}

// keepStartOf returns how many bytes of p follow the file's length. If others do, it cuts them off.
func (f *drainFile) keepStartOf(p []byte) (int, error) {
	if err := f.measure(); err != nil {
		return 0, err
	}
	old := make([]byte, min(int64(len(p)), f.unconfirmed))
	if _, err := f.file.ReadAt(old, f.length); err != nil {
		return 0, err
	}
	if bytes.HasPrefix(p, old) {
		return len(old), nil
	}
	return 0, f.cutRest(p)
}

// measure counts what others have added as unconfirmed.
func (f *drainFile) measure() error {
	size, err := f.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if f.unconfirmed = max(size-f.length, 0); size < f.length {
		return f.checkPlace()
	}
	return nil
}

// cutRest ends the file at its length. expected is what the drain would have written there. The rest
// is set aside unless it is a part of that and then zeros, which is what a power cut leaves.
func (f *drainFile) cutRest(expected []byte) error {
	if f.unconfirmed == 0 {
		return nil
	}
	rest, err := io.ReadAll(f.rest())
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(expected, bytes.TrimRight(rest, "\x00")) {
		if err := f.copyAside(bytes.NewReader(rest), f.asidePrefix); err != nil {
			return err
		}
		f.otherFrom = f.length
	}
	return f.dropRest()
}

func (f *drainFile) dropRest() error {
	f.unconfirmed = 0
	return f.file.Truncate(f.length)
}

// dropOwnMembers deletes what this run has set aside if the completed file has the same text in that place.
func (f *drainFile) dropOwnMembers() error {
	if !f.otherMembers || len(f.setAside) != 1 {
		return nil
	}
	packed, err := os.ReadFile(f.setAside[0])
	if err != nil {
		return err
	}
	old, err := unpack(bytes.NewReader(packed), math.MaxInt64)
	if errors.Is(err, io.ErrUnexpectedEOF) || err == nil {
		text, _ := unpack(io.NewSectionReader(f.file, f.otherFrom, f.length-f.otherFrom), int64(len(old))) // less is no match
		if bytes.Equal(old, text) {
			name := f.setAside[0]
			f.setAside = nil
			return os.Remove(name)
		}
	}
	return nil
}

func unpack(packed io.Reader, most int64) ([]byte, error) {
	text, err := gzip.NewReader(packed)
	if err != nil {
		return nil, gzip.ErrHeader
	}
	return io.ReadAll(io.LimitReader(text, most))
}

func (f *drainFile) copyAside(content io.Reader, prefix string) error {
	name, err := f.writeBeside(content, prefix)
	if err == nil {
		f.setAside = append(f.setAside, name)
	}
	return err
}

// writeBeside durably writes a new file in the file's folder, which it makes again if that is gone.
func (f *drainFile) writeBeside(content io.Reader, prefix string) (name string, err error) {
	if err := os.MkdirAll(f.folder, 0o777); err != nil {
		return "", err
	}
	aside, err := os.CreateTemp(f.folder, prefix+"*")
	if err != nil {
		return "", err
	}
	_, err = io.Copy(aside, content)
	if err = errors.Join(err, aside.Sync(), aside.Close(), syncFolder(aside.Name())); err != nil {
		return "", errors.Join(err, os.Remove(aside.Name()))
	}
	return aside.Name(), nil
}

// sync makes the file durable. It fails if the file no longer has its name or all that was written,
// since the drain must then take no more.
func (f *drainFile) sync() error {
	if err := f.file.Sync(); err != nil {
		return err
	}
	if err := f.checkPlace(); err != nil {
		return err
	}
	return f.measure()
}

// checkPlace fails, and from then on in the same way, if the file was deleted, moved or cut short.
// It sets the rows of a deleted file aside.
func (f *drainFile) checkPlace() error {
	if f.displaced != nil {
		return f.displaced
	}
	name := f.file.Name()
	open, err := f.file.Stat()
	if err != nil {
		f.displaced = fmt.Errorf("the file that the drain wrote to is out of reach; %w: %w", errRowsLost, err)
		return f.displaced
	}
	switch named, err := os.Stat(name); {
	case open.Size() < f.length:
		f.displaced = fmt.Errorf("%s was cut short during the drain; %w", name, errRowsLost)
	case open.Sys().(*syscall.Stat_t).Nlink == 0:
		aside, err := f.writeBeside(io.NewSectionReader(f.file, 0, open.Size()), filepath.Base(name)+".set-aside-")
		if err != nil {
			f.displaced = fmt.Errorf("%s was deleted or replaced during the drain, and its rows could not be kept: %w; %w", name, err, errRowsLost)
			break
		}
		f.setAside = append(f.setAside, aside)
		f.displaced = fmt.Errorf("%s was deleted or replaced during the drain; its rows are in %s, which must get that name again", name, aside)
	case err != nil || !os.SameFile(open, named):
		f.displaced = fmt.Errorf("%s was moved during the drain, and must be put back", name)
	}
	return f.displaced
}

// isReplaced reports whether another file has the file's name.
func (f *drainFile) isReplaced() bool {
	open, _ := f.file.Stat() // without an answer, any file is another
	named, err := os.Stat(filepath.Join(f.folder, filepath.Base(f.file.Name())))
	return err == nil && !os.SameFile(open, named)
}
