package httpapi

import (
	"encoding/base64"
	"errors"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// A library keeps a listing's space from page to page. Over HTTP the cursor must do that, since a name
// may stand for another space by the next page, and each session remembers its own ID for it.

// readCursor leaves the cursor's space in Space, if it has one.
func readCursor(m *members, r *wire.Request) {
	cursor, err := base64.RawURLEncoding.DecodeString(m.text("cursor"))
	if r.Space, r.Cursor = wire.UnpinCursor(cursor); err != nil {
		m.fail("cursor", errors.New("it is not one that an earlier page returned"))
	}
}

// pinsCursor is false for a watch, whose cursor has its space already, and is the same as a library's.
func pinsCursor(op wire.Op) bool { return op != wire.OpWatch }

func readWatchCursor(m *members, r *wire.Request) {
	var err error
	if r.Cursor, err = wire.ParseWatchCursor(m.text("cursor")); err != nil {
		m.fail("cursor", err)
	}
}

// readWalk lets a move, cancel or requeue that has a cursor go on from there. The first is the empty string.
func readWalk(m *members, r *wire.Request) {
	if r.Walk = m.raw("cursor") != nil; !r.Walk && m.values["cursor"] != nil { // It could mean a start, an end, or one batch.
		m.fail("cursor", errors.New(`null is the cursor after the last step; start with "cursor": ""`))
	}
	readCursor(m, r)
}
