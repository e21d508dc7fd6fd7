package command

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

//msgp:ignore Cursor

// Cursor is the place in a shard where a Count or Scan goes on.
type Cursor struct {
	// Area includes the bag's priority.
	Area      wire.Area
	Signature tuple.Signature
	// Until, unless it is zero, confines a Scan to this bag's tuples in [From, Until).
	From, Until uint64
}

// Encode returns the cursor's bytes.
func (c Cursor) Encode() []byte {
	b := binary.BigEndian.AppendUint64([]byte{byte(c.Area)}, c.From)
	return append(binary.BigEndian.AppendUint64(b, c.Until), c.Signature...)
}

// ReadCursor undoes Encode. ok is false if the bytes cannot be a cursor.
func ReadCursor(b []byte) (c Cursor, ok bool) {
	const signatureAt = 17
	if len(b) <= signatureAt || b[signatureAt] > limits.Fields || len(b) <= signatureAt+1+int(b[signatureAt]) {
		return Cursor{}, false
	}
	return Cursor{wire.Area(b[0]), b[signatureAt:], binary.BigEndian.Uint64(b[1:]), binary.BigEndian.Uint64(b[9:])}, true
}
