package store

import (
	"crypto/rand"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A node must write a manifest and a segment of its log to start, also on a disk without a free byte.
// So once the disk is short of room, the store sets some aside in a file, which Open deletes.
const (
	ballastName  = "BALLAST"
	ballastBytes = 8 << 20
)

type ballast struct{ laid, laying bool }

func (e *Engine) layBallast() {
	b := &e.ballast
	if b.laid || b.laying || !e.room.short() || e.room.free < lastBytes {
		return
	}
	b.laying = true
	var err error
	e.env.Go(func() { err = e.disk.writeBallast() }, func() { b.laying, b.laid = false, err == nil })
}

func (d *disk) ballastPath() string { return d.fs.PathJoin(d.dir, ballastName) }

// writeBallast writes bytes that no file system can compress.
func (d *disk) writeBallast() error {
	file, err := d.fs.Create(d.ballastPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, rand.Reader, ballastBytes)
	return errors.Join(err, file.Close())
}
