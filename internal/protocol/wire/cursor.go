package wire

import "encoding/binary"

// inSpace starts a cursor that has a space's ID before the gateway's cursor, whose first byte is zero.
const inSpace = 0xff

// PinCursor adds a space's ID to a reply's cursor, for a caller that keeps nothing else from page to page.
// The empty cursor, which ends a listing, stays empty.
func PinCursor(space uint64, cursor []byte) []byte {
	if len(cursor) == 0 {
		return cursor
	}
	return append(binary.BigEndian.AppendUint64([]byte{inSpace}, space), cursor...)
}

// UnpinCursor undoes PinCursor. The space is 0 for a cursor that has none.
func UnpinCursor(pinned []byte) (space uint64, cursor []byte) {
	if len(pinned) > 9 && pinned[0] == inSpace {
		return binary.BigEndian.Uint64(pinned[1:]), pinned[9:]
	}
	return 0, pinned
}
