package wal

import "slices"

// All groups share the log, so damage of unknown extent may have cost any of them a record.
// This file keeps small damage from doing so. One bad bit in a header or a State is
// put right by its checksum, and one bad record among sound ones is pinned on its group.

// GroupVisitor is a Visitor whose caller follows each entry and each reset, in the same batch,
// with another record of the same group. So the next record tells whose a damaged one was.
//
// It judges for itself which groups have lost entries, so Trust is Older only if a latest State may be lost.
type GroupVisitor interface {
	// GapIn says that one record of this group may be missing here, and no other entry or reset.
	GapIn(group uint32)
	// StateOf tells of a State in its place among the entries and gaps.
	StateOf(group uint32, s State)
}

// mendBit flips the one bit of b that makes it sound, if there is one. Over so few bytes, CRC-32C
// cannot take two bad bits for one.
func mendBit(b []byte, sound func() bool) bool {
	for bit := range 8 * len(b) {
		b[bit/8] ^= 1 << (bit % 8)
		if sound() {
			return true
		}
		b[bit/8] ^= 1 << (bit % 8)
	}
	return false
}

func (l *Log) warnOfMending(segment uint32, offset int64) {
	l.options.Log.Warn("corrected a bad bit in the log; check the disk", "file", l.segmentPath(segment), "near_byte", offset)
}

// mend corrects, in the buffer, one bit of the batch at s.end. It leaves entries alone,
// since those are read from the disk again.
func (r *replay) mend(s *segment) (mended bool) {
	at := s.end
	if _, size, headed := parseBatchHeader(r.buffer, s.end, s.salt); headed {
		batch := r.buffer[:min(s.end+size, s.size)]
		at = skipSoundRecords(batch, s.end+batchHeaderBytes, s.salt)
		state := batch[at:min(at+stateRecordBytes, int64(len(batch)))]
		mended = mendBit(state, func() bool {
			next, ok := parseRecord(state, s.salt)
			return ok && next.kind != kindEntry
		})
	} else if s.end+batchHeaderBytes <= s.size {
		mended = mendBit(r.buffer[s.end:s.end+batchHeaderBytes], func() bool {
			_, _, ok := parseBatchHeader(r.buffer, s.end, s.salt)
			return ok
		})
	}
	if mended {
		r.log.warnOfMending(s.number, at)
	}
	return mended
}

// skipSoundRecords returns where the run of sound records from offset ends.
func skipSoundRecords(b []byte, offset int64, salt uint64) int64 {
	for {
		next, ok := parseRecord(b[offset:], salt)
		if !ok {
			return offset
		}
		offset += int64(next.size())
	}
}

// pinpoint replays the batch at s.end and moves past it, if just one of its records is bad.
func (r *replay) pinpoint(s *segment) bool {
	_, byGroup := r.visitor.(GroupVisitor)
	sequence, size, headed := parseBatchHeader(r.buffer, s.end, s.salt)
	if !byGroup || !headed || s.end+size > s.size {
		return false
	}
	batch, first := r.buffer[:s.end+size], s.end+batchHeaderBytes
	bad := skipSoundRecords(batch, first, s.salt)
	next, resume, followed := seekRecord(batch, bad, s.salt)
	if !isOneRecord(batch[bad:resume], s.salt) || skipSoundRecords(batch, resume, s.salt) != s.end+size {
		return false
	}
	r.visitSound(s, batch[:bad], first)
	if followed {
		r.gapIn(next.group)
	}
	if resume-bad == stateRecordBytes && !isEntryButForABit(batch[bad:resume], s.salt) {
		r.loseStates()
	}
	r.visitSound(s, batch, resume)
	r.noteLoss()
	r.pass(s, sequence, size)
	return true
}

// isOneRecord reports whether the damaged b has its own length as its size, or would be sound if it had.
func isOneRecord(b []byte, salt uint64) bool {
	if len(b) < recordHeaderBytes {
		return false
	}
	if int(le.Uint32(b[4:])) == len(b) {
		return true
	}
	resized := slices.Clone(b)
	le.PutUint32(resized[4:], uint32(len(b)))
	return sealed(salt, resized)
}

// isEntryButForABit reports whether one flipped bit makes the damaged b an entry.
func isEntryButForABit(b []byte, salt uint64) bool {
	b = slices.Clone(b)
	return mendBit(b, func() bool {
		next, ok := parseRecord(b, salt)
		return ok && next.kind == kindEntry
	})
}

// visitSound replays the records from offset to the end of b, which are sound.
func (r *replay) visitSound(s *segment, b []byte, offset int64) {
	for offset < int64(len(b)) {
		next, _ := parseRecord(b[offset:], s.salt)
		r.visit(&next, Position{Segment: s.number, Offset: uint32(offset), Size: uint32(next.size())})
		offset += int64(next.size())
	}
}
