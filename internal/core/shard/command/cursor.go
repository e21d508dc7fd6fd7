package command

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Cursor is the place in a shard where a Count or Scan goes on.
type Cursor struct {
	// Area includes the bag's priority.
	Area      wire.Area
	Signature tuple.Signature
	// Until, unless it is zero, confines a Scan to this bag's tuples in [From, Until).
	From, Until uint64
	// View names the scan's view of the shard. Replacements is the shard's count of those when it was opened.
	View, Replacements uint64
}

// ErrCursor refuses a cursor that no shard has given out.
var ErrCursor = errcode.New(errcode.Invalid, "the cursor does not come from a scan of this pattern")

// ErrScanLost refuses a page that could miss or repeat tuples.
var ErrScanLost = errcode.New(errcode.ScanLost,
	"tuples were moved or updated during the scan, and it has lost its place through a long pause or a lack of memory or disk; start it again")

// viewMark starts a cursor that has a view. It is no Area.
const viewMark = 0xff

// Encode returns the cursor's bytes.
func (c Cursor) Encode() []byte {
	var b []byte
	if c.View != 0 {
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{viewMark}, c.View), c.Replacements)
	}
	b = binary.BigEndian.AppendUint64(append(b, byte(c.Area)), c.From)
	return append(binary.BigEndian.AppendUint64(b, c.Until), c.Signature...)
}

// ReadCursor undoes Encode. ok is false if the bytes cannot be a cursor.
func ReadCursor(b []byte) (c Cursor, ok bool) {
	const viewBytes, signatureAt = 17, 17
	if len(b) > viewBytes && b[0] == viewMark {
		c.View, c.Replacements, b = binary.BigEndian.Uint64(b[1:]), binary.BigEndian.Uint64(b[9:]), b[viewBytes:]
	}
	if len(b) <= signatureAt || !tuple.Signature(b[signatureAt:]).IsValid() {
		return Cursor{}, false
	}
	if area := wire.Area(b[0]); area.Priority() > limits.Priority || area != area.At(area.Priority()) {
		return Cursor{}, false
	}
	return Cursor{wire.Area(b[0]), b[signatureAt:], binary.BigEndian.Uint64(b[1:]), binary.BigEndian.Uint64(b[9:]), c.View, c.Replacements}, true
}
