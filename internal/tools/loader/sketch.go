package loader

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// sampleSize is how many rows of a plan are remembered, to recognise an edited file.
const sampleSize = 16

// row is what identifies a row of a file.
type row struct {
	// text hashes its cells as they are spelled, and values the fields that they become.
	text, values uint64
	bytes        int
}

// sketch recognises the rows of a plan, by one kind of their hashes.
type sketch struct {
	// Digest sums up the file as far as the plan's last row.
	Digest uint64 `json:"digest"`
	// First is the hash of the plan's first row. Sample is the lowest hashes from there on.
	First  uint64   `json:"first"`
	Sample []uint64 `json:"sample"`
}

// sample takes in a row, which is the plan's first if first is set.
func (s *sketch) sample(rowHash uint64, first bool) {
	if first {
		s.First, s.Sample = rowHash, nil
	}
	if len(s.Sample) < sampleSize || rowHash < s.Sample[sampleSize-1] {
		if at, found := slices.BinarySearch(s.Sample, rowHash); !found {
			s.Sample = slices.Insert(s.Sample, at, rowHash)[:min(len(s.Sample)+1, sampleSize)]
		}
	}
}

func (s *sketch) rows() []uint64 { return append([]uint64{s.First}, s.Sample...) }

// digest sums up a sequence of rows.
type digest struct {
	hash xxhash.Digest
	// recent are the last rows' hashes, at least one, which hash lacks.
	recent []byte
	rows   uint64
}

func newDigest() digest { return digest{hash: *xxhash.New(), recent: make([]byte, 0, 512)} }

func (d *digest) add(rowHash uint64) {
	if len(d.recent) == cap(d.recent) {
		_, _ = d.hash.Write(d.recent) // never fails
		d.recent = d.recent[:0]
	}
	d.recent = binary.LittleEndian.AppendUint64(d.recent, rowHash)
	d.rows++
}

func (d *digest) sum() uint64 { return d.sumWith(d.recent) }

// sumBeforeLast leaves out the last row.
func (d *digest) sumBeforeLast() uint64 { return d.sumWith(d.recent[:len(d.recent)-8]) }

func (d *digest) sumWith(recent []byte) uint64 {
	hash := d.hash
	_, _ = hash.Write(recent) // never fails
	return hash.Sum64()
}

// trail is the digest of a file's values after each stretch of about a batch.
// Two passes over a file have one trail if they read the same.
type trail struct {
	digest
	sums  []uint64
	bytes int // since the last sum
}

// add reports whether r ends a stretch.
func (t *trail) add(r row) bool {
	t.digest.add(r.values)
	if t.bytes += r.bytes; t.bytes < batchBytes {
		return false
	}
	t.sums, t.bytes = append(t.sums, t.sum()), 0
	return true
}

// follows reports whether a trail that has just ended a stretch, or has as many rows as whole, has read the same as that.
func (t *trail) follows(whole *trail) bool {
	if t.rows == whole.rows {
		return t.sum() == whole.sum()
	}
	return len(t.sums) <= len(whole.sums) && t.sums[len(t.sums)-1] == whole.sums[len(t.sums)-1]
}
