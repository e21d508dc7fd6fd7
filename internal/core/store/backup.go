package store

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// CheckChunk proves that chunk is the one with this number that an Exporter made, and
// reports whether it ends its snapshot.
func CheckChunk(chunk []byte, number uint64) (last bool, err error) {
	_, last, err = openChunk(chunk, number)
	return last, err
}

// openChunk is CheckChunk, and also returns what follows the chunk's number.
func openChunk(chunk []byte, number uint64) (d decoder, last bool, err error) {
	size := len(chunk) - checksumBytes
	if size < 2 || xxhash.Sum64(chunk[:size]) != binary.BigEndian.Uint64(chunk[size:]) {
		return d, false, errBadChunk
	}
	d.rest = chunk[:size-1]
	if d.number() != number {
		return d, false, errBadChunk
	}
	return d, chunk[size-1] != 0, nil
}
