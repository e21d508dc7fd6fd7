package wal

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/sys/durable"
)

// MostSegmentBytes bounds Options.SegmentBytes. Offsets have 32 bits, a batch may end far past
// its segment's size, and Open reads a whole segment into memory.
const MostSegmentBytes = 32 << 20

const (
	// Segments start small, so that a quiet node takes little space, and double
	// each time one fills within growWithin.
	minSegmentBytes = 64 << 10
	growWithin      = 10 * time.Second
	// leastSpares may always be kept; see maxSpares.
	leastSpares = 8
	// quietAfter is how long a segment must last for all spares but one to be removed.
	quietAfter = 30 * time.Second
	// spareRetryTicks is the pause after a spare could not be made, as on a full disk.
	spareRetryTicks = 50

	segmentPattern = "%010d.log"
	sparePattern   = "%d.spare"
)

// Zeros make each later sync a little quicker, but double the bytes written. From bulkBatchBytes on, that does not pay.
var bulkBatchBytes = threshold.Of[int64](128<<10, 2<<10)

type segment struct {
	number uint32
	salt   uint64
	// size is the length that the file had beforehand. end may pass it.
	size, end int64
	begun     time.Duration
	// unread is set if Open only kept it. No Position points into it.
	unread bool
}

func (s *segment) bytes() int64 { return max(s.size, s.end) }

// spare is a file that waits to become a segment.
type spare struct {
	path string
	size int64
}

type spares struct {
	ready []spare
	// coming counts those being written or renamed.
	coming     int
	named      int
	targetSize int64
	pauseTicks int
	// batchBytes is the mean size of recent batches.
	batchBytes int64
}

func (s *spares) noteBatch(bytes int64) {
	const memory = 8
	s.batchBytes += (bytes - s.batchBytes) / memory
}

func (l *Log) tickSpares() {
	s := &l.spares
	s.pauseTicks = max(s.pauseTicks-1, 0)
	if len(s.ready) > 1 && l.env.Now()-l.current().begun > quietAfter {
		l.ShedSpare()
	}
}

// ShedSpare gives the room of one spare back to the disk, unless it is the last.
func (l *Log) ShedSpare() {
	s := &l.spares
	if n := len(s.ready); n > 1 {
		l.removeFile(s.ready[n-1].path)
		s.ready = s.ready[:n-1]
	}
}

// fullSegmentBytes is the size of a segment under load.
func (l *Log) fullSegmentBytes() int64 { return max(l.options.SegmentBytes, l.leastSegmentBytes()) }

// isOversized reports whether a file would hold too much room as a spare. It may stem from a run with larger segments.
func (l *Log) isOversized(bytes int64) bool {
	return bytes > 2*max(l.fullSegmentBytes(), minSegmentBytes)
}

// removeFile ignores failure: the next Open deals with a file that is left over.
func (l *Log) removeFile(path string) {
	disk := l.writer.disk
	l.env.Go(func() { _ = disk.Remove(path) }, func() {})
}

func (l *Log) current() *segment { return l.segments[len(l.segments)-1] }

func (l *Log) segmentPath(number uint32) string {
	return l.writer.disk.PathJoin(l.options.Dir, fmt.Sprintf(segmentPattern, number))
}

func (l *Log) newSpare(size int64) spare {
	l.spares.named++
	return spare{l.writer.disk.PathJoin(l.options.Dir, fmt.Sprintf(sparePattern, l.spares.named)), size}
}

// leastSegmentBytes keeps the States that open a segment a small part of it.
func (l *Log) leastSegmentBytes() int64 {
	return max(min(minSegmentBytes, l.options.SegmentBytes), 4*stateRecordBytes*int64(len(l.states)))
}

// rollIfFull starts a new segment if the current one is full. While no spare is
// ready, the current file grows, up to a point.
func (l *Log) rollIfFull() *opening {
	header := segmentHeader{owner: l.options.Owner, number: 1, replayFrom: uint64(l.replayFrom)}
	if len(l.segments) > 0 {
		old := l.current()
		if !l.mustRoll {
			if old.end < old.size || len(l.spares.ready) == 0 && old.end < l.fullSegmentBytes() {
				return nil
			}
			if l.env.Now()-old.begun < growWithin {
				l.spares.targetSize = min(max(2*old.size, l.spares.targetSize), l.options.SegmentBytes)
			}
		}
		header.number, header.previousEnd = uint64(old.number)+1, old.end
	}
	l.mustRoll = false
	header.salt = l.env.Random()

	var file spare
	if n := len(l.spares.ready); n > 0 {
		file, l.spares.ready = l.spares.ready[n-1], l.spares.ready[:n-1]
	} else {
		file = l.newSpare(l.leastSegmentBytes())
	}
	next := &segment{number: uint32(header.number), salt: header.salt, size: file.size, end: sectorBytes, begun: l.env.Now()}
	l.segments = append(l.segments, next)
	return &opening{header: header, from: file.path, to: l.segmentPath(next.number)}
}

// prepareSpare writes the next segment's file once the current one is half full.
func (l *Log) prepareSpare() {
	s, current := &l.spares, l.current()
	if len(s.ready)+s.coming > 0 || s.pauseTicks > 0 || current.end < current.size/2 || s.batchBytes >= bulkBatchBytes {
		return
	}
	file := l.newSpare(max(s.targetSize, l.leastSegmentBytes()))
	disk := l.writer.disk
	l.makeSpare(file, func() error { return writeZeros(disk, file) })
}

func (l *Log) makeSpare(file spare, work func() error) {
	s, disk := &l.spares, l.writer.disk
	s.coming++
	var err error
	l.env.Go(func() {
		if err = work(); err != nil {
			_ = disk.Remove(file.path) // It may not exist.
		}
	}, func() {
		s.coming--
		if err != nil {
			s.pauseTicks = spareRetryTicks
			l.options.Log.Debug("cannot prepare a log file", "error", err)
			return
		}
		s.ready = append(s.ready, file)
	})
}

func writeZeros(disk vfs.FS, file spare) error {
	// Syncing in steps keeps the log's own syncs from queueing behind one big one.
	const syncBytes = 512 << 10
	f, err := disk.Create(file.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for done := int64(0); done < file.size && err == nil; {
		n := min(int64(len(zeros)), file.size-done)
		_, err = f.WriteAt(zeros[:n], done)
		done += n
		if err == nil && (done%syncBytes == 0 || done == file.size) {
			err = f.SyncData()
		}
	}
	return errors.Join(err, f.Close())
}

// Bytes is the disk space that the log takes.
func (l *Log) Bytes() (n int64) {
	for _, s := range l.segments {
		n += s.bytes()
	}
	for _, s := range l.spares.ready {
		n += s.size
	}
	return n
}

// Segments returns the numbers of the first and the last segment.
func (l *Log) Segments() (first, last uint32) { return l.segments[0].number, l.current().number }

// FirstWithin returns the oldest segment from which the log is at most bytes long,
// or else the last segment.
func (l *Log) FirstWithin(bytes int64) uint32 {
	first := l.current().number
	for _, s := range slices.Backward(l.segments) {
		bytes -= s.bytes()
		if bytes < 0 {
			break
		}
		first = s.number
	}
	return first
}

// Release says that, given the records added so far, a restart needs no entry in a
// segment below replayFrom, and that nobody needs one below keepFrom.
func (l *Log) Release(keepFrom, replayFrom uint32) {
	l.replayFrom = min(replayFrom, l.durableSegment)
	l.releaseTo, l.releaseAfter = min(keepFrom, l.replayFrom), l.begun
	l.releaseSegments()
}

// maxSpares covers what is released at once, and what is written while a checkpoint is under way.
// With fewer, a busy node would remove files and fill new ones with zeros after every checkpoint.
func (l *Log) maxSpares() int {
	return max(leastSpares, int(l.options.ReleaseBytes/max(l.options.SegmentBytes, 1))+2)
}

func (l *Log) releaseSegments() {
	disk := l.writer.disk
	for l.durable >= l.releaseAfter && l.segments[0].number < l.releaseTo {
		old := l.segments[0]
		l.segments = l.segments[1:]
		path := l.segmentPath(old.number)
		if len(l.spares.ready)+l.spares.coming < l.maxSpares() && old.bytes() >= l.spares.targetSize && !l.isOversized(old.bytes()) {
			file := l.newSpare(min(old.bytes(), l.fullSegmentBytes()))
			dir := l.options.Dir
			l.makeSpare(file, func() error {
				if err := disk.Rename(path, file.path); err != nil {
					return err
				}
				// The old name must be gone for good before the file is overwritten.
				return durable.SyncDir(disk, dir)
			})
			continue
		}
		l.removeFile(path)
	}
}
