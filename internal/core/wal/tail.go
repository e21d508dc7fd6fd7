package wal

import "bytes"

// mostSearchedBytes bounds a record in which every bit is tried, which takes quadratic time.
const mostSearchedBytes = 16 << 10

// badTail deals with the log's last batch, which is bad, and reports whether the replay goes on. A torn
// write is dropped. A log that may not be salvaged is the only copy, so it must not take damage for one.
func (r *replay) badTail(s *segment) (goesOn bool, err error) {
	next := mark{s.salt, r.last.sequence + 1}
	if r.log.options.Salvage {
		next.sequence, _, _ = parseBatchHeader(r.buffer, s.end, s.salt)
		return r.log.writer.mirror.names(next) && r.pinpoint(s), nil
	}
	if r.log.writer.mirror.names(next) && r.hasTraceOfBatch(s) || r.hasBadBitInEntry(s) {
		return false, damaged("bad batch at byte %d", s.end)
	}
	// A tear can look like a bad bit in a header or a State. To put that right is safe in both cases.
	return r.mend(s), nil
}

// hasTraceOfBatch tells a damaged batch at s.end from one that an older copy of the file never had.
func (r *replay) hasTraceOfBatch(s *segment) bool {
	if _, _, headed := parseBatchHeader(r.buffer, s.end, s.salt); headed {
		return true
	}
	_, _, found := seekRecord(r.buffer[:min(s.end+mostSearchedBytes, s.size)], s.end, s.salt)
	return found
}

// hasBadBitInEntry reports whether the batch at s.end is one bit of an entry away from sound. A tear
// leaves out whole sectors, and is so close only if one of them was to be nearly blank.
func (r *replay) hasBadBitInEntry(s *segment) bool {
	_, size, headed := parseBatchHeader(r.buffer, s.end, s.salt)
	if !headed || s.end+size > s.size {
		return false
	}
	batch := r.buffer[:s.end+size]
	bad := skipSoundRecords(batch, s.end+batchHeaderBytes, s.salt)
	_, resume, followed := seekRecord(batch, bad, s.salt)
	if !followed || resume-bad > mostSearchedBytes || skipSoundRecords(batch, resume, s.salt) != s.end+size {
		return false
	}
	return !bytes.Contains(batch[bad:resume], zeros[:sectorBytes]) && isEntryButForABit(batch[bad:resume], s.salt)
}
