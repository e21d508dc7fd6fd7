package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
)

// Loss is which unsynced writes a power cut takes.
type Loss int

// The kinds of loss.
const (
	LoseAll       Loss = iota // every unsynced write and folder entry
	LoseTail                  // each file's writes from some page on
	LoseScattered             // pages at random
	Losses
)

const pageBytes = 4096

// CutPower drops unsynced changes under dir, whose process has ended, and returns
// how many written bytes were lost.
func CutPower(dir, undo string, loss Loss, random *rand.Rand) (lost int64, err error) {
	if loss == LoseAll {
		if err := restoreEntries(filepath.Join(undo, entriesFolder)); err != nil {
			return 0, err
		}
	}
	err = eachFile(dir, func(name string, info fs.FileInfo) error {
		writes, err := unsyncedWrites(undoLog(undo, info))
		if err != nil || len(writes) == 0 {
			return err
		}
		n, err := undoWrites(name, info.Size(), writes, loss, random)
		lost += n
		return err
	})
	return lost, errors.Join(err, os.RemoveAll(undo))
}

func eachFile(dir string, visit func(name string, info fs.FileInfo) error) error {
	return filepath.Walk(dir, func(name string, info fs.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() {
			return err
		}
		return visit(name, info)
	})
}

func restoreEntries(entries string) error {
	saved, err := filepath.Glob(filepath.Join(entries, "*", "*"))
	if err != nil {
		return err
	}
	for _, entry := range saved {
		dir, err := url.PathUnescape(filepath.Base(filepath.Dir(entry)))
		if err != nil {
			return err
		}
		name := filepath.Join(dir, filepath.Base(entry))
		if err := os.RemoveAll(name); err != nil {
			return err
		}
		if _, err := os.Readlink(entry); err == nil {
			continue // the name was free
		}
		if err := os.Rename(entry, name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

type write struct {
	record
	old      []byte
	loggedAt int64
}

func unsyncedWrites(log string) (writes []write, err error) {
	content, err := os.ReadFile(log)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for rest := bytes.NewBuffer(content); ; {
		w := write{loggedAt: int64(len(content) - rest.Len())}
		// An entry cut short by a kill stands for a write that never began.
		if binary.Read(rest, binary.LittleEndian, &w.record) != nil || int64(rest.Len()) < w.Saved {
			return writes, err
		}
		w.old = rest.Next(int(w.Saved))
		if w.SyncedTo == 0 {
			writes = append(writes, w)
		} else {
			writes = slices.DeleteFunc(writes, func(earlier write) bool { return earlier.loggedAt < w.SyncedTo })
		}
	}
}

func undoWrites(name string, size int64, writes []write, loss Loss, random *rand.Rand) (lost int64, err error) {
	f, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	pageLost := func(int64) bool { return true }
	switch loss {
	case LoseTail:
		torn := writes[random.IntN(len(writes))]
		cut := (torn.Offset + random.Int64N(torn.Length+1)) / pageBytes
		pageLost = func(page int64) bool { return page >= cut }
		size = min(size, max(writes[0].OldSize, cut*pageBytes))
	case LoseScattered:
		seed := random.Uint64()
		pageLost = func(page int64) bool { return rand.NewPCG(seed, uint64(page)).Uint64()%2 == 0 }
	default:
		size = writes[0].OldSize
	}
	for _, w := range slices.Backward(writes) {
		old := append(slices.Clone(w.old), make([]byte, w.Length-w.Saved)...)
		for at := w.Offset; len(old) > 0; {
			n := min(int64(len(old)), pageBytes-at%pageBytes)
			if pageLost(at / pageBytes) {
				if _, err := f.WriteAt(old[:n], at); err != nil {
					return 0, err
				}
				lost += n
			}
			at, old = at+n, old[n:]
		}
	}
	return lost, f.Truncate(size)
}
