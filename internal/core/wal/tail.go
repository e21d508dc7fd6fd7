package wal

// mostSearchedBytes bounds the search for a record, which can take quadratic time.
const mostSearchedBytes = 16 << 10

// badTail deals with the log's last batch, which is bad, and reports whether the replay goes on. A torn
// write is dropped. A log that may not be salvaged is the only copy, so it must not take damage for one.
func (r *replay) badTail(s *segment) (goesOn bool, err error) {
	next := mark{s.salt, r.last.sequence + 1}
	if r.log.options.Salvage {
		next.sequence, _, _ = parseBatchHeader(r.buffer, s.end, s.salt)
		if r.log.writer.mirror.names(next) && r.pinpoint(s) {
			return true, nil
		}
		r.remains = r.gatherRemains(s)
		return false, nil
	}
	switch confirmed := r.receipt.sequence >= next.sequence || r.log.writer.mirror.names(next); {
	case confirmed && r.hasTraceOfBatch(s):
		return false, damaged("bad batch at byte %d", s.end)
	case r.lacksWitness(s) && r.hasTraceOfBatch(s):
		if r.log.dropped = r.badBatchAt(s); r.log.dropped.name != r.log.options.DropLastWrite {
			return false, r.log.dropped.refusal()
		}
	}
	return false, nil
}

// lacksWitness reports whether the only copy has neither a receipt nor a mirror that would know of a batch after the last.
func (r *replay) lacksWitness(s *segment) bool {
	return r.log.isOnlyCopy() && r.receipt.salt != s.salt && r.log.writer.mirror.judge(r.last, r.last) != Current
}

// hasTraceOfBatch tells a damaged batch at s.end from one that an older copy of the file never had.
func (r *replay) hasTraceOfBatch(s *segment) bool {
	if _, _, headed := parseBatchHeader(r.buffer, s.end, s.salt); headed {
		return true
	}
	_, _, found := seekRecord(r.buffer[:min(s.end+mostSearchedBytes, s.size)], s.end, s.salt)
	return found
}
