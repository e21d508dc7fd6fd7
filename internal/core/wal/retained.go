package wal

import (
	"errors"
	"maps"
	"slices"
)

// The segments before the first that a restart needs are retained for members that lag. They can
// be as large as the store, so Open reads them only if Options.Retained asks. It keeps them in
// any case: the next Open may have a damaged store, and then they alone can bring a sound one up to date.

// HasUnread reports whether the log begins with segments whose entries Open did not tell of.
func (l *Log) HasUnread() bool { return l.segments[0].unread }

// retain takes on the last of these segments that lead up to next, and leaves the others for Start to remove.
func (r *replay) retain(numbers []uint32, next segmentHeader) error {
	l, first := r.log, len(numbers)
	for first > 0 && uint64(numbers[first-1])+uint64(len(numbers)-first)+1 == next.number {
		first--
	}
	l.strays, numbers = numbers[:first], numbers[first:]
	var headers []segmentHeader
	for unread := len(numbers); unread > 0 && l.options.Retained; unread-- {
		header, err := l.readHeader(numbers[unread-1])
		if errors.Is(err, ErrDamaged) || header.guessed {
			break
		} else if err != nil {
			return err
		}
		headers = slices.Insert(headers, 0, header)
	}
	for _, number := range numbers[:len(numbers)-len(headers)] {
		info, err := l.writer.disk.Stat(l.segmentPath(number))
		if err != nil {
			return err
		}
		l.segments = append(l.segments, &segment{number: number, size: info.Size(), unread: true})
	}
	r.retained = map[uint32]bool{}
	defer func() { r.retained = nil }()
	for i, header := range headers {
		following := next
		if i+1 < len(headers) {
			following = headers[i+1]
		}
		if err := r.segment(header, following.previousEnd); errors.Is(err, ErrDamaged) {
			r.gap()
		} else if err != nil {
			return err
		}
	}
	return nil
}

// forgetRetained stands in for a gap among retained entries. No replica here depends on those, so
// their damage puts none in doubt: the log just seems to begin later.
func (r *replay) forgetRetained() {
	for _, group := range slices.Sorted(maps.Keys(r.retained)) {
		r.visitor.Reset(group)
	}
}

// dropUnread removes the unread segments, blocking, and reports whether that freed any room.
func (l *Log) dropUnread() (freed bool) {
	for l.HasUnread() && l.writer.disk.Remove(l.segmentPath(l.segments[0].number)) == nil {
		l.segments, freed = l.segments[1:], true
	}
	return freed
}
