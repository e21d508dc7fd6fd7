package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
)

// FormatVersion is written in every segment. docs/internals/formats.md describes the layout.
const FormatVersion = 1

// Errors of Open and Read.
var (
	ErrDamaged = errors.New("the log is damaged")
	ErrVersion = errors.New("the log has an unknown format version")
)

const (
	// sectorBytes aligns batches, so that a write never touches a sector that holds
	// synced data, and so that a reader can find batches behind a bad one.
	sectorBytes       = 512
	segmentMagic      = "SHRDLWAL"
	batchHeaderBytes  = 20
	recordHeaderBytes = 13
	entryHeaderBytes  = recordHeaderBytes + 17
	stateRecordBytes  = recordHeaderBytes + 42
)

// The kinds of record.
const (
	kindEntry = iota + 1
	kindState
	kindReset
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	zeros      [256 << 10]byte
)

// checksum is salted for each use of a segment file, so that neither what a reused
// file held before nor the data in an entry can pass for a batch or a record.
func checksum(salt uint64, b []byte) uint32 {
	return crc32.Update(uint32(salt), castagnoli, b)
}

// seal fills the first four bytes of b with the checksum of the rest.
func seal(salt uint64, b []byte) { le.PutUint32(b, checksum(salt, b[4:])) }

func sealed(salt uint64, b []byte) bool { return le.Uint32(b) == checksum(salt, b[4:]) }

func alignUp(n int64) int64 { return (n + sectorBytes - 1) / sectorBytes * sectorBytes }

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// segmentHeader is a segment's first sector.
type segmentHeader struct {
	owner, number, salt uint64
	// previousEnd is where the previous segment's last good batch ends.
	previousEnd int64
	// replayFrom is the first segment that a restart needs.
	replayFrom uint64
	// guessed is set if the stored header is damaged.
	guessed bool
}

// unknownEnd is the end of a segment that no sound header follows.
const unknownEnd = -1

func (h segmentHeader) append(b []byte) []byte {
	start := len(b)
	b = append(le.AppendUint32(b, 0), segmentMagic...)
	b = le.AppendUint32(b, FormatVersion)
	for _, v := range []uint64{h.owner, h.number, h.salt, uint64(h.previousEnd), h.replayFrom} {
		b = le.AppendUint64(b, v)
	}
	b = append(b, zeros[:sectorBytes-(len(b)-start)]...)
	seal(0, b[start:])
	return b
}

func parseSegmentHeader(b []byte) (segmentHeader, error) {
	if len(b) < sectorBytes || !sealed(0, b[:sectorBytes]) || string(b[4:12]) != segmentMagic {
		return segmentHeader{}, damaged("bad segment header")
	}
	if version := le.Uint32(b[12:]); version != FormatVersion {
		return segmentHeader{}, fmt.Errorf("%w: %d, where this program reads %d", ErrVersion, version, FormatVersion)
	}
	return segmentHeaderFields(b), nil
}

func segmentHeaderFields(b []byte) segmentHeader {
	return segmentHeader{
		owner: le.Uint64(b[16:]), number: le.Uint64(b[24:]), salt: le.Uint64(b[32:]),
		previousEnd: int64(le.Uint64(b[40:])), replayFrom: le.Uint64(b[48:]),
	}
}

// Entry is one Raft log entry.
type Entry struct {
	Index, Term uint64
	Type        uint8
	Data        []byte
}

// State is what a group must remember besides its entries. The latest one counts.
type State struct {
	Replica, Term, Vote, Commit uint64
	// Last is the index of the group's last entry, so that lost entries are noticed.
	Last  uint64
	Doubt uint8
	// Removed says that the replica is gone for good.
	Removed bool
}

// Position is where an entry's record lies.
type Position struct {
	Segment, Offset, Size uint32
}

// DataBytes is the length of the entry's Data.
func (p Position) DataBytes() int { return int(p.Size) - entryHeaderBytes }

type record struct {
	kind  uint8
	group uint32
	entry Entry
	state State
}

func (r *record) size() int {
	switch r.kind {
	case kindEntry:
		return entryHeaderBytes + len(r.entry.Data)
	case kindState:
		return stateRecordBytes
	default:
		return recordHeaderBytes
	}
}

func (r *record) append(b []byte, salt uint64) []byte {
	start := len(b)
	b = le.AppendUint32(le.AppendUint32(b, 0), uint32(r.size()))
	b = append(le.AppendUint32(b, r.group), r.kind)
	switch r.kind {
	case kindEntry:
		b = le.AppendUint64(le.AppendUint64(b, r.entry.Index), r.entry.Term)
		b = append(append(b, r.entry.Type), r.entry.Data...)
	case kindState:
		s := &r.state
		for _, v := range [...]uint64{s.Replica, s.Term, s.Vote, s.Commit, s.Last} {
			b = le.AppendUint64(b, v)
		}
		b = append(b, s.Doubt, 0)
		if s.Removed {
			b[len(b)-1] = 1
		}
	}
	seal(salt, b[start:])
	return b
}

// parseRecord reads the record at the start of b. An entry's Data points into b.
func parseRecord(b []byte, salt uint64) (r record, ok bool) {
	if len(b) < recordHeaderBytes {
		return r, false
	}
	size := int(le.Uint32(b[4:]))
	if size < recordHeaderBytes || size > len(b) || !sealed(salt, b[:size]) {
		return r, false
	}
	r.group, r.kind = le.Uint32(b[8:]), b[12]
	body := b[recordHeaderBytes:size:size]
	switch {
	case r.kind == kindEntry && size >= entryHeaderBytes:
		r.entry = Entry{Index: le.Uint64(body), Term: le.Uint64(body[8:]), Type: body[16], Data: body[17:]}
	case r.kind == kindState && size == stateRecordBytes && body[41] <= 1:
		r.state = State{
			Replica: le.Uint64(body), Term: le.Uint64(body[8:]), Vote: le.Uint64(body[16:]),
			Commit: le.Uint64(body[24:]), Last: le.Uint64(body[32:]), Doubt: body[40], Removed: body[41] == 1,
		}
	case r.kind == kindReset && size == recordHeaderBytes:
	default:
		return r, false
	}
	return r, true
}

// appendBatch encodes records, which take size bytes with the batch's header, as
// the batch at a segment's offset.
func appendBatch(b []byte, salt, sequence uint64, offset, size int64, records []record) []byte {
	start := len(b)
	b = le.AppendUint32(le.AppendUint32(b, 0), uint32(size))
	b = le.AppendUint64(le.AppendUint32(b, uint32(offset)), sequence)
	seal(salt, b[start:])
	for i := range records {
		b = records[i].append(b, salt)
	}
	return append(b, zeros[:alignUp(size)-size]...)
}

// parseBatchHeader reports whether a batch starts at a segment's offset.
func parseBatchHeader(segment []byte, offset int64, salt uint64) (sequence uint64, size int64, ok bool) {
	if offset+batchHeaderBytes > int64(len(segment)) {
		return 0, 0, false
	}
	b := segment[offset : offset+batchHeaderBytes]
	if int64(le.Uint32(b[8:])) != offset || !sealed(salt, b) {
		return 0, 0, false
	}
	size = int64(le.Uint32(b[4:]))
	return le.Uint64(b[12:]), size, size >= batchHeaderBytes
}
