package store

import (
	"crypto/rand"
	"errors"
	"io"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/sys/durable"
)

// Another program, or a quota that the node cannot read, can take the reserve without warning. So the store
// holds the room that it cannot do without, in files of one size. The first is for the next start, which must write
// a manifest and a segment of the log, and only Open deletes it. The others cover the next checkpoint, without
// which nothing is freed or backed up. They are deleted when the disk has no other room for that.
const (
	ballastName       = "BALLAST"
	ballastPieceBytes = 8 << 20
	// leastPieces are one for the start, and one for the log and the checkpoint of an idle node.
	leastPieces = 2
	// leastScrapBytes is about the least that a start needs.
	leastScrapBytes = 128 << 10
	// surplusTicks is for how long pieces that a burst of writes needed are kept.
	surplusTicks = 30 * upkeepTicks
	// layAgainTicks is the pause after a piece could not be laid.
	layAgainTicks = 5 * upkeepTicks
)

type ballast struct {
	pieces   int
	changing bool
	// neededAt is the last tick at which no piece was surplus, and layAt the first at which one may be laid.
	neededAt, layAt int
	// overQuota is set from a write that was refused although the disk claimed to have room, until
	// the ballast has been laid again with some to spare. The disk counts as full meanwhile.
	overQuota bool
	// hasScrap is set once a smaller file stands in for the first piece, for which a start has left no room.
	hasScrap bool
}

// NoteRefusedRoom tells the engine that a write has just failed for lack of room. Call it after NoteDiskUsage.
func (e *Engine) NoteRefusedRoom() {
	b := &e.ballast
	b.overQuota = b.overQuota || e.room.free >= e.room.reserve
	b.layAt, e.room.free = max(b.layAt, e.ticks+upkeepTicks), 0
}

func (e *Engine) tendBallast() {
	b, r := &e.ballast, e.room
	if b.changing || r.reserve == 0 {
		return
	}
	pending := uint64(max(e.unsavedBytes+e.savingBytes, 0))
	wanted := leastPieces + int(pending/ballastPieceBytes)
	if b.pieces <= wanted {
		b.neededAt = e.ticks
	}
	// A piece must not itself take the disk into its last bytes, nor a further one below the reserve.
	kept := lastBytes + pending
	if b.pieces >= leastPieces {
		kept += r.reserve + r.reserve/4
	}
	switch {
	case r.free < r.last()/2+pending && b.pieces > 1:
		e.shedBallast(1)
	case b.pieces > wanted && (r.free < r.reserve+r.reserve/4 || e.ticks-b.neededAt > surplusTicks):
		e.shedBallast(wanted)
	case e.ticks < b.layAt:
	case b.overQuota:
		e.probeQuota(wanted + int(r.last()/ballastPieceBytes))
	case b.pieces < wanted && r.free >= kept+ballastPieceBytes:
		e.layPiece()
	case b.pieces == 0 && !b.hasScrap && r.free >= 4*leastScrapBytes:
		e.layScrap(int64(min(r.free/4, ballastPieceBytes/4)))
	}
}

func (e *Engine) layScrap(size int64) {
	b, d := &e.ballast, e.disk
	var err error
	b.changing = true
	e.env.Go(func() { err = d.layFile(d.fs.PathJoin(d.dir, ballastName), size) }, func() {
		b.hasScrap = err == nil
		e.laid(b.pieces, err)
	})
}

func (e *Engine) shedBallast(left int) {
	b := &e.ballast
	from := b.pieces
	b.changing, b.pieces = true, left
	e.env.Go(func() { e.disk.removePieces(left, from) }, func() { b.changing = false })
}

func (e *Engine) layPiece() {
	b := &e.ballast
	var err error
	piece := b.pieces
	b.changing = true
	e.env.Go(func() { err = e.disk.layPieces(piece, piece+1) }, func() { e.laid(piece+1, err) })
}

// probeQuota takes all the room that is left for a moment if it fails, so no checkpoint runs beside it.
func (e *Engine) probeQuota(pieces int) {
	b := &e.ballast
	from := b.pieces
	b.changing = true
	work := func() error { return e.disk.layPieces(from, pieces) }
	e.enqueue(write{start: func() func() error { return work }, done: func(err error) {
		if e.laid(pieces, err); err == nil {
			b.overQuota, e.room = false, e.reported
			e.shedBallast(min(pieces, leastPieces))
		}
	}})
}

func (e *Engine) laid(pieces int, err error) {
	b := &e.ballast
	b.changing = false
	if err == nil {
		e.room.free -= min(e.room.free, uint64(max(pieces-b.pieces, 0))*ballastPieceBytes)
		b.pieces = pieces
		return
	}
	b.layAt = e.ticks + layAgainTicks
	if durable.IsNoRoom(err) {
		e.NoteRefusedRoom()
	}
}

func (d *disk) piecePath(piece int) string {
	return d.fs.PathJoin(d.dir, ballastName+strconv.Itoa(piece))
}

// layPieces lays all of the pieces in [from, end), or none.
func (d *disk) layPieces(from, end int) error {
	for piece := from; piece < end; piece++ {
		if err := d.layFile(d.piecePath(piece), ballastPieceBytes); err != nil {
			d.removePieces(from, piece)
			return err
		}
	}
	return nil
}

func (d *disk) layFile(path string, size int64) error {
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = errors.Join(occupy(file, size), file.Close()); err != nil {
		_ = d.fs.Remove(path) // as in removePieces
	}
	return err
}

// occupy gives a file its blocks. Some file systems, such as NFS 3 and ZFS, give them only for bytes that do not compress.
func occupy(file vfs.File, size int64) error {
	if err := file.Preallocate(0, size); durable.IsNoRoom(err) {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	const blockBytes = 512
	if stat, isOnDisk := info.Sys().(*syscall.Stat_t); !isOnDisk || stat.Blocks*blockBytes >= size {
		return nil
	}
	_, err = io.CopyN(file, rand.Reader, size)
	return errors.Join(err, file.Sync())
}

// removePieces ignores failures. A piece that stays only takes room, until it is laid again or the store is opened.
func (d *disk) removePieces(from, end int) {
	for piece := from; piece < end; piece++ {
		_ = d.fs.Remove(d.piecePath(piece))
	}
}

func (d *disk) removeBallast() {
	names, _ := d.fs.List(d.dir) // Pebble reports a folder that cannot be listed.
	for _, name := range names {
		if strings.HasPrefix(name, ballastName) {
			_ = d.fs.Remove(d.fs.PathJoin(d.dir, name))
		}
	}
}
