package wal

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/sys/durable"
)

// No look at a bad last batch tells a torn write, which must be dropped, from damage, which must not.
// Other replicas settle that for most logs. The only copy keeps a receipt: after each batch's sync it
// syncs that batch's mark to a file of its own, and only then reports the batch durable. So a batch
// that the receipt covers was written whole, and nobody has heard of one that it does not cover.
//
// That holds only for a segment that the receipt names, since earlier releases keep none.
//
// The receipt is restored and copied with the log, so unlike the mirror it never shows that a log is current.

const receiptName = "receipt"

func (l *Log) isOnlyCopy() bool { return l.options.OnlyCopy != nil && l.options.OnlyCopy() }

// readReceipt returns the last batch that is known to have been synced. A
// receipt that is torn or damaged shows nothing, and the next batch replaces it.
func readReceipt(disk vfs.FS, dir string) (mark, error) {
	b := make([]byte, markBytes)
	err := readAt(disk, disk.PathJoin(dir, receiptName), b, 0)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrDamaged) {
		return mark{}, err
	}
	synced, _ := parseMark(b)
	return synced, nil
}

func (w *writer) writeReceipt(synced mark) error {
	if w.receipt == nil {
		file, err := w.disk.OpenReadWrite(w.disk.PathJoin(w.dir, receiptName), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := durable.SyncDir(w.disk, w.dir); err != nil {
			return errors.Join(err, file.Close())
		}
		w.receipt = file
	}
	var b [markBytes]byte
	synced.put(b[:])
	if _, err := w.receipt.WriteAt(b[:], 0); err != nil {
		return err
	}
	err := w.receipt.SyncData()
	w.hasReceipt = w.hasReceipt || err == nil
	return err
}

func (w *writer) closeReceipt() error {
	if w.receipt == nil {
		return nil
	}
	return w.receipt.Close()
}
