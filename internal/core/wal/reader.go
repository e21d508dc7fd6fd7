package wal

import (
	"fmt"
	"slices"
)

// Reader returns a function that reads the Data of a durable entry into a buffer, which may be nil. Any goroutine
// may call that. It fails once the entry's segment has been released.
func (l *Log) Reader(at Position) func(buffer *[]byte) ([]byte, error) {
	if at.Segment < l.segments[0].number {
		return func(*[]byte) ([]byte, error) { return nil, ErrReleased }
	}
	disk, path, salt := l.writer.disk, l.segmentPath(at.Segment), l.segments[at.Segment-l.segments[0].number].salt
	return func(buffer *[]byte) ([]byte, error) {
		*buffer = slices.Grow((*buffer)[:0], int(at.Size))[:at.Size]
		if err := readAt(disk, path, *buffer, int64(at.Offset)); err != nil {
			return nil, err
		}
		r, ok := parseRecord(*buffer, salt)
		if !ok || r.kind != kindEntry || r.size() != int(at.Size) {
			return nil, fmt.Errorf("%s: %w", path, damaged("bad entry at byte %d", at.Offset))
		}
		return r.entry.Data, nil
	}
}
