package wire

import (
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// WatchCursor returns, as text, the cursor from which an OpWatch goes on with this many of r's last tuples.
func (r *Reply) WatchCursor(unread int) string {
	cursor := r.Cursor
	if unread > 0 {
		cursor = binary.BigEndian.AppendUint32(slices.Concat(r.Cursor, r.Body), uint32(unread))
	}
	return base64.RawURLEncoding.EncodeToString(cursor)
}

// ParseWatchCursor returns the bytes of such a text.
func ParseWatchCursor(text string) ([]byte, error) {
	cursor, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "the cursor does not come from a watch")
	}
	return cursor, nil
}
