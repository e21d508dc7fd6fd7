package wal

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrReleased says that an entry's segment was released before it could be read.
var ErrReleased = errors.New("the entry is no longer in the log")

// readGapBytes is how much of other groups' records one read may span.
const readGapBytes = 4096

// span is one read, which covers some neighbouring records.
type span struct {
	path       string
	salt       uint64
	start, end uint32
	positions  []Position
}

// Read fetches the Data of durable entries off the loop, and calls done on it, never
// before it returns.
func (l *Log) Read(positions []Position, done func(data [][]byte, err error)) {
	var (
		spans []span
		data  [][]byte
		err   error
	)
	oldest := l.current().number
	for i, at := range positions {
		oldest = min(oldest, at.Segment)
		if oldest < l.segments[0].number {
			spans = nil
			break
		}
		if i > 0 && at.Segment == positions[i-1].Segment {
			if last := &spans[len(spans)-1]; at.Offset >= last.end && at.Offset-last.end <= readGapBytes {
				last.end, last.positions = at.Offset+at.Size, last.positions[:len(last.positions)+1]
				continue
			}
		}
		s := l.segments[at.Segment-l.segments[0].number]
		spans = append(spans, span{l.segmentPath(s.number), s.salt, at.Offset, at.Offset + at.Size, positions[i : i+1]})
	}
	disk := l.writer.disk
	l.env.Go(func() { data, err = readSpans(disk, spans) }, func() {
		if len(data) < len(positions) && oldest < l.segments[0].number {
			err = ErrReleased
		}
		done(data, err)
	})
}

func readSpans(disk vfs.FS, spans []span) (data [][]byte, err error) {
	var scratch []byte
	for _, s := range spans {
		size := int(s.end - s.start)
		if cap(scratch) < size {
			scratch = make([]byte, size)
		}
		if err := readAt(disk, s.path, scratch[:size], int64(s.start)); err != nil {
			return nil, err
		}
		for _, at := range s.positions {
			r, ok := parseRecord(scratch[at.Offset-s.start:size], s.salt)
			if !ok || r.kind != kindEntry || r.size() != int(at.Size) {
				return nil, fmt.Errorf("%s: %w", s.path, damaged("bad entry at byte %d", at.Offset))
			}
			data = append(data, append([]byte(nil), r.entry.Data...))
		}
	}
	return data, nil
}
