package command

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/limits"
	"github.com/shardline/shardline/internal/tuple"
	"github.com/shardline/shardline/internal/wire"
)

// NewCursor names the place in a shard where a Count or Scan goes on.
func NewCursor(area wire.Area, from uint64, signature tuple.Signature) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{byte(area)}, from), signature...)
}

// ReadCursor undoes NewCursor. ok is false if the bytes cannot be a cursor.
func ReadCursor(cursor []byte) (area wire.Area, from uint64, signature tuple.Signature, ok bool) {
	const signatureAt = 9
	if len(cursor) <= signatureAt || cursor[signatureAt] > limits.Fields || len(cursor) <= signatureAt+1+int(cursor[signatureAt]) {
		return 0, 0, nil, false
	}
	return wire.Area(cursor[0]), binary.BigEndian.Uint64(cursor[1:]), cursor[signatureAt:], true
}
