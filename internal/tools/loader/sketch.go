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
	hash *xxhash.Digest
	rows uint64
}

func newDigest() digest { return digest{hash: xxhash.New()} }

func (d *digest) add(rowHash uint64) {
	var b [8]byte
	binary.LittleEndian.PutUint64(b[:], rowHash)
	_, _ = d.hash.Write(b[:]) // never fails
	d.rows++
}

func (d *digest) sum() uint64 { return d.hash.Sum64() }

// trail is the digest of a file's values after each stretch of about a batch.
// Two passes over a file have one trail if they read the same.
type trail struct {
	digest
	sums  []uint64
	bytes int // since the last sum
}

// add reports whether r, which may be the file's last row, ends a stretch.
func (t *trail) add(r row, last bool) bool {
	t.digest.add(r.values)
	if t.bytes += r.bytes; t.bytes < batchBytes && !last {
		return false
	}
	t.sums, t.bytes = append(t.sums, t.sum()), 0
	return true
}
