package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cespare/xxhash/v2"
)

// snapshotKinds are the kinds that a snapshot carries. Indexes are local.
var snapshotKinds = []kind{kindBag, kindRecord, kindMask, kindDigest, kindBlock, kindBulk}

const checksumBytes = 8

// Exporter streams one shard's checkpoint. It is used off the loop, by one
// goroutine at a time.
type Exporter struct {
	view   *view
	home   home
	header []byte
	record []byte
	chunks uint64
	kinds  []kind // still to send
	resume []byte // where to go on in kinds[0]; nil at its start
	// splitting is the value that goes out in pieces, before anything else.
	splitting *splitValue
	// firstNew is nil unless the snapshot is partial, and oldBags are those sent so far that may have blocks from before its base.
	firstNew func(BagKey) uint64
	oldBags  map[bagName]*oldBag
	// firstNewBulk is the number below which a partial snapshot only refers to bulk records.
	firstNewBulk uint64
	// tellsLeftOut is set for a backup's layer.
	tellsLeftOut bool
	freed        freedFilter
}

// Export starts a snapshot of the last checkpoint that has ended. The exporter
// keeps that state's files on disk until it is closed.
func (s *Shard) Export() (*Exporter, error) {
	e := s.owner
	record, found := e.get(groupKey(kindShard, s.home.group))
	if err := e.Err(); err != nil {
		return nil, err
	}
	if found {
		x, err := newExporter(e.view, s.home.group, record)
		if err != nil || x.home == s.home {
			return x, err
		}
		x.Close()
	}
	return nil, fmt.Errorf("store: shard %d has no checkpoint to export", s.home.group)
}

// newExporter exports the state that a shard's record describes, from its own clone of v.
func newExporter(v *view, group uint32, record []byte) (*Exporter, error) {
	saved, err := decodeShard(nil, group, record)
	if err != nil {
		return nil, err
	}
	return &Exporter{view: v.clone(), home: saved.home, header: saved.header, record: slices.Clone(record), kinds: snapshotKinds}, nil
}

// Header returns the header that was saved with the checkpoint.
func (x *Exporter) Header() []byte { return x.header }

// Next returns the next chunk, which is the caller's. It is no larger than
// maxBytes unless it holds a single block, record or piece of one.
func (x *Exporter) Next(maxBytes int) (chunk []byte, last bool, err error) {
	chunk = appendVarints(make([]byte, 0, min(max(maxBytes, 0), 4<<20)), x.chunks)
	x.chunks++
	if x.chunks == 1 {
		chunk = appendSized(chunk, x.record)
	}
	// What is left out counts towards maxBytes, since it is as much work for both sides. A backup skips most of that work.
	leftOut := 0
	counted := func() int {
		if x.tellsLeftOut {
			return leftOut / leftOutPerLayerByte
		}
		return leftOut
	}
	for empty := true; len(x.kinds) > 0 && x.splitting == nil; {
		k := x.kinds[0]
		prefix := x.home.key(k)
		lower := append(slices.Clip(prefix), x.resume...)
		x.resume = nil
		var failure error
		skips := false
		err := x.view.scan(lower, prefixEnd(prefix), func(key, value []byte) bool {
			const framing = 1 + 2*binary.MaxVarintLen32 + 1 + checksumBytes
			key = key[homeBytes:]
			isHidden := isFreedList(k, key)
			if k == kindBulk {
				isHidden, failure = x.freed.hides(x.view, x.home, key)
			}
			if isHidden || failure != nil {
				return failure == nil
			}
			old, isOld := x.oldBagOf(k, key, value)
			switch size := len(chunk) + len(key) + len(value) + framing; {
			case !empty && size+counted() > min(maxBytes, MostChunkBytes):
				x.resume = slices.Clone(key)
			case isOld && k == kindBlock && old.isDense:
				var bytes int
				chunk, x.resume, bytes, failure = x.appendRun(chunk, old, key, len(value), maxBytes-counted())
				leftOut, empty, skips = leftOut+bytes, false, true
			case isOld && k == kindBlock:
				chunk, failure = old.appendReference(chunk, x.view, key, value)
				leftOut, empty = leftOut+len(value), false
			case k == kindBulk && lastNumber(key) < x.firstNewBulk:
				chunk, leftOut, empty = appendPair(chunk, kindBulkReference, key, nil), leftOut+len(value), false
			case isOld: // The reference lists only live tuples, and a block needs no digest.
			case size > MostChunkBytes:
				x.split(k, key, value)
			default:
				chunk, empty = appendPair(chunk, k, key, value), false
			}
			return x.resume == nil && failure == nil
		})
		if err = cmp.Or(err, failure); err != nil {
			x.view.disk.fail(err)
			return nil, false, classify(err)
		}
		if x.resume == nil {
			x.kinds = x.kinds[1:]
		} else if !skips {
			break
		}
	}
	if x.splitting != nil {
		chunk = x.appendPiece(chunk)
	}
	if x.tellsLeftOut {
		chunk = appendPair(chunk, kindLeftOut, nil, appendVarints(nil, uint64(leftOut)))
	}
	last = len(x.kinds) == 0
	return sealChunk(chunk, last), last, nil
}

func sealChunk(chunk []byte, last bool) []byte {
	chunk = append(chunk, byte(flagNumber(last)))
	return binary.BigEndian.AppendUint64(chunk, xxhash.Sum64(chunk))
}

// Close ends the export.
func (x *Exporter) Close() { x.view.close() }

// Importer receives a snapshot into staged tables. It is used off the loop, by
// one goroutine at a time.
type Importer struct {
	home   home
	tables *tables
	labels labeller
	chunks uint64
	kind   kind // of the last key written
	key    []byte
	pieces []byte // the start of the next value
	whole  bool
	// unchecked is what has come since CheckRoom last looked.
	unchecked int
	// own completes a partial snapshot, until the import ends.
	own earlierState
	// room is what CheckRoom has found, until the engine has it.
	room room
}

var errBadChunk = errors.New("store: a snapshot chunk is damaged or out of order")

// Import starts to receive a snapshot. Nothing changes before Install.
func (e *Engine) Import(group uint32) (*Importer, error) {
	return &Importer{home: e.newHome(group), tables: e.disk.newTables(&e.tuning), labels: labeller{shortens: !e.keepsLongKeys}, kind: kindShard}, e.Err()
}

// Write takes the exporter's next chunk. After an error, call Abort.
func (im *Importer) Write(chunk []byte) error {
	if im.tables.err == nil {
		if err := im.write(chunk); err != nil {
			im.tables.err = err
		}
	}
	if im.whole {
		im.closeOwn()
	}
	return im.tables.err
}

func (im *Importer) write(chunk []byte) error {
	d, last, err := openChunk(chunk, im.chunks)
	if err != nil || im.whole {
		return errBadChunk
	}
	im.chunks++
	im.unchecked += len(chunk)
	if im.chunks == 1 {
		if err := im.begin(d.bytes()); err != nil {
			return err
		}
	}
	for len(d.rest) > 0 {
		k, key, value := kind(d.number()), d.bytes(), d.bytes()
		if k == kindPiece && !d.bad && !last {
			im.pieces = append(im.pieces, value...)
			continue
		}
		if k == kindBundle && !d.bad {
			if err := im.unbundle(key, value); err != nil {
				return err
			}
			continue
		}
		if (k == kindReference || k == kindBulkReference) && !d.bad && im.own != nil {
			if err := im.resolve(k, key, value); err != nil {
				return err
			}
			continue
		}
		if d.bad || k < im.kind || !slices.Contains(snapshotKinds, k) {
			return errBadChunk
		}
		if im.pieces != nil {
			value, im.pieces = append(im.pieces, value...), nil
		}
		im.put(k, key, value)
	}
	if last && im.pieces != nil {
		return errBadChunk
	}
	if last {
		im.end()
	}
	return nil
}

// begin takes the shard's own record.
func (im *Importer) begin(record []byte) error {
	s, err := decodeShard(nil, im.home.group, record)
	if err != nil {
		return fmt.Errorf("%w: %s", errBadChunk, err.Error())
	}
	s.home = im.home
	im.tables.add(edit{key: groupKey(kindShard, im.home.group), value: s.encode(s.header)})
	return nil
}

func (im *Importer) put(k kind, key, value []byte) {
	im.advance(k)
	im.key = append(im.key[:homeBytes], key...)
	im.tables.add(im.labels.shorten(edit{key: im.key, value: value}))
}

func (im *Importer) end() {
	im.whole = true
	im.advance(kindBulk)
	im.deleteAfter()
	im.tables.finish()
}

// advance moves on to kind k. Around each kind's new keys, it deletes those of
// the group's other generations.
func (im *Importer) advance(k kind) {
	for im.kind < k {
		if im.kind != kindShard {
			im.deleteAfter()
		}
		im.kind++
		im.key = im.home.key(im.kind)
		start := groupKey(im.kind, im.home.group)
		if im.kind >= kindBlock {
			im.tables.cut(start)
		}
		im.tables.add(edit{key: start, end: bytes.Clone(im.key)})
	}
}

func (im *Importer) deleteAfter() {
	im.tables.add(edit{key: prefixEnd(im.home.key(im.kind)), end: prefixEnd(groupKey(im.kind, im.home.group))})
}

// CheckRoom is for between chunks. crowded says that the disk is short of room, and that destroying the group's
// old state would free much. It fails if the snapshot is about to take the last of the disk.
func (im *Importer) CheckRoom() (crowded bool, err error) {
	if im.unchecked < roomCheckBytes || im.whole {
		return false, nil
	}
	im.unchecked = 0
	d := im.tables.disk
	room := d.measureRoom()
	if im.room = room; !room.short() {
		return false, nil
	}
	var oldBytes uint64
	for _, old := range im.home.earlierGenerations() {
		size, _ := d.db.EstimateDiskUsage(old.key, old.end) // a table that cannot be read counts as empty
		oldBytes += size
	}
	if room.keptForLog() {
		err = fmt.Errorf("a snapshot would use up the disk's reserve: %w", syscall.ENOSPC)
	}
	return oldBytes >= room.reserve/16, err
}

// NoteRoomFoundBy follows CheckRoom on the loop. A snapshot can use up the reserve between two calls of NoteDiskUsage.
func (e *Engine) NoteRoomFoundBy(im *Importer) {
	if im.room.short() && !e.room.short() {
		e.room = im.room
	}
	im.room = room{}
}

// Abort deletes what was received.
func (im *Importer) Abort() {
	im.closeOwn()
	im.tables.discard()
	im.whole, im.tables.err = false, errors.New("store: the import was aborted")
}

// Install atomically and durably replaces the group's state with a snapshot that
// was received whole. The group's old Shard works until done is called, and is
// dead from then on, unless Install failed.
func (e *Engine) Install(im *Importer, done func(*Shard, error)) {
	group := im.home.group
	work := func() error {
		if im.tables.err == nil && !im.whole {
			im.tables.err = errors.New("store: the snapshot is incomplete")
		}
		im.whole = false
		return im.tables.ingest()
	}
	e.enqueue(write{start: func() func() error { return work }, done: func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		if old := e.shards[group]; old != nil {
			old.kill()
		}
		e.sweepLater(im.home.earlierGenerations(), soon)
		done(e.Shard(group))
	}})
}
