// Package wal is the one log that all the Raft groups of a node share.
//
// Records gather in a batch while the previous batch is being synced, so one write
// and one sync serve every group. A batch counts whole or not at all. Only one is
// ever in flight, so a bad batch with another behind it is damage and not a torn
// write. Batches go to segment files that are written beforehand and reused,
// because syncing a file that does not grow is about twice as fast. Each segment
// opens with every group's State, so older ones are needed only for their entries.
//
// A Log is used on the node's loop, and does its I/O through env.Go.
package wal

import (
	"errors"
	"log/slog"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/sys/durable"
)

// Options say where a log is and whose.
type Options struct {
	// Dir is on env.Disk. MirrorDir is on env.Memory, or empty for no mirror.
	Dir, MirrorDir string
	// Owner is written in the log, and must match when it is opened again.
	Owner uint64
	// Create allows a missing log, and replaces an unused one of another Owner.
	Create bool
	// Salvage has Open read around damaged records, where it would give ErrDamaged.
	Salvage bool
	// OnlyCopy, if set, is asked before each write whether the log needs a receipt; see receipt.go.
	OnlyCopy func() bool
	// DropLastWrite names the bad last batch that an operator has given up; see dropped.go.
	DropLastWrite string
	// Retained has Open also tell of the entries that were kept only for members that lag.
	Retained bool
	// SegmentBytes is the size that segments grow to under load, up to MostSegmentBytes.
	SegmentBytes int64
	// ReleaseBytes is about how much a busy log grows between two Releases.
	ReleaseBytes int64
	Log          *slog.Logger
}

// batch is the records of one write. Where it will lie is fixed when it is begun,
// so a record's Position is known at once.
type batch struct {
	sequence     uint64
	segment      *segment
	offset, size int64
	records      []record
	// opens is set on a segment's first batch.
	opens        *opening
	failures     int
	needsReceipt bool
}

// Log appends records and tells when they are durable.
type Log struct {
	env      env.Env
	options  Options
	writer   *writer
	states   map[uint32]State
	trust    Trust
	salvaged bool
	remains  []Run
	// dropped waits for Start, or is nil.
	dropped *droppedBatch
	// spared is as in replay. It is nil unless only damage makes the log Older.
	spared map[uint32]bool

	// segments are consecutive, oldest first. The last one takes new batches.
	segments []*segment
	spares   spares
	// strays are older segments that do not lead up to those. They stay until the caller has found nothing missing.
	strays []uint32
	// mustRoll keeps new batches out of a segment from an earlier run, whose tail may be torn.
	mustRoll   bool
	replayFrom uint32
	// Segments below releaseTo go once batch releaseAfter is durable.
	releaseTo    uint32
	releaseAfter uint64

	pending, writing *batch
	spareRecords     []record
	begun, durable   uint64
	durableSegment   uint32
	// failed is set while writing awaits another try, waited counts its ticks.
	failed bool
	// noRoom says that the last try failed because the disk or a quota was full.
	noRoom bool
	waited int
	stats  Stats
}

// Stats count since Open.
type Stats struct {
	Syncs, SyncedBytes uint64
}

const retryTicks = 10

// Trust says what the mirror made of the log at Open.
func (l *Log) Trust() Trust { return l.trust }

// Spared reports that the log is Older only because damage may hide a latest State, and that this group's is not among those.
func (l *Log) Spared(group uint32) bool { return l.spared[group] }

// State returns a group's latest State, durable or not.
func (l *Log) State(group uint32) (State, bool) {
	s, ok := l.states[group]
	return s, ok
}

// Groups returns, in order, the groups that have a State.
func (l *Log) Groups() []uint32 { return slices.Sorted(maps.Keys(l.states)) }

// Append adds an entry, which replaces the group's entries from its index on. It keeps e.Data.
func (l *Log) Append(group uint32, e Entry) Position {
	return l.add(record{kind: kindEntry, group: group, entry: e})
}

// SetState replaces a group's State.
func (l *Log) SetState(group uint32, s State) {
	l.add(record{kind: kindState, group: group, state: s})
	l.states[group] = s
}

// Reset discards all of a group's entries.
func (l *Log) Reset(group uint32) { l.add(record{kind: kindReset, group: group}) }

func (l *Log) add(r record) Position {
	if l.pending == nil {
		l.begin()
	}
	b := l.pending
	at := Position{Segment: b.segment.number, Offset: uint32(b.offset + b.size), Size: uint32(r.size())}
	b.records = append(b.records, r)
	b.size += int64(at.Size)
	return at
}

func (l *Log) begin() {
	opens := l.rollIfFull()
	l.begun++
	current := l.current()
	l.pending = &batch{
		sequence: l.begun, segment: current, offset: current.end, size: batchHeaderBytes,
		records: l.spareRecords, opens: opens,
	}
	l.spareRecords = nil
	if opens != nil {
		for _, group := range l.Groups() {
			l.add(record{kind: kindState, group: group, state: l.states[group]})
		}
	}
}

// Sequence numbers the batch of the latest record. Sequences grow.
func (l *Log) Sequence() uint64 { return l.begun }

// Durable is the sequence up to which batches are synced and mirrored.
func (l *Log) Durable() uint64 { return l.durable }

// PendingBytes is the size of the batch that waits for the disk to be free.
func (l *Log) PendingBytes() int64 {
	if l.pending == nil {
		return 0
	}
	return l.pending.size
}

// WaitedTicks is how long the write in flight has taken, failed tries included.
func (l *Log) WaitedTicks() int { return l.waited }

// RefusedRoom reports that writes fail because the disk or a quota is full.
func (l *Log) RefusedRoom() bool { return l.noRoom }

// Stats returns the counters.
func (l *Log) Stats() Stats { return l.stats }

// Flush starts writing the records added so far, unless a write is in flight.
func (l *Log) Flush() {
	if l.writing != nil || l.pending == nil {
		return
	}
	l.takePending()
	l.write()
}

func (l *Log) takePending() {
	b := l.pending
	l.writing, l.pending = b, nil
	b.segment.end = b.offset + alignUp(b.size)
	b.needsReceipt = l.isOnlyCopy()
}

// write may be repeated after any failure. It writes the whole batch again, so it
// does not depend on what a failed sync left in the page cache.
func (l *Log) write() {
	b := l.writing
	var err error
	l.env.Go(func() { err = l.writer.write(b) }, func() {
		if l.noRoom = durable.IsNoRoom(err); err == nil {
			l.written()
			return
		}
		b.failures++
		if b.failures == 1 {
			l.options.Log.Error("cannot write the log; trying again until it works", "dir", l.options.Dir, "error", err)
		}
		l.failed = true
	})
}

func (l *Log) written() {
	b := l.writing
	if b.failures > 0 {
		l.options.Log.Info("the log can be written again", "dir", l.options.Dir)
	}
	l.durable, l.durableSegment = b.sequence, b.segment.number
	l.writing, l.waited = nil, 0
	l.stats.Syncs++
	l.stats.SyncedBytes += uint64(alignUp(b.size))
	clear(b.records)
	l.spareRecords = b.records[:0]
	l.spares.noteBatch(b.size)
	l.releaseSegments()
	l.prepareSpare()
}

// Tick retries what has failed, and gives back space that a quiet log does not need.
func (l *Log) Tick() {
	l.tickSpares()
	if l.writing == nil {
		return
	}
	l.waited++
	if l.failed && l.waited%retryTicks == 0 {
		l.failed = false
		l.write()
	}
}

// Close drops what has not been written. All env.Go work must have ended.
func (l *Log) Close() error {
	return errors.Join(l.writer.closeSegment(), l.writer.closeReceipt(), l.writer.mirror.close())
}
