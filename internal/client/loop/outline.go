package loop

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// outlinedBytes is the longest value that an outline keeps.
const outlinedBytes = 64

// outline returns patterns that cover all that a finish writes, and reports whether they fit in an announcement.
// They are as exact as there is room for, so that few requests wait in vain.
func outline(effects claimed.Effects) (wire.Announcement, bool) {
	if a, fits := outlineWith(effects, false); fits {
		return a, true
	}
	return outlineWith(effects, true)
}

func outlineWith(effects claimed.Effects, onlyHeads bool) (a wire.Announcement, fits bool) {
	hasRoom := func() bool { return len(a.Outs)+len(a.Updates) <= wire.AnnouncementBytes }
	known := map[string]bool{}
	add := func(patterns *[]byte, fields []tuple.Field) {
		pattern := msgp.AppendArrayHeader(nil, uint32(len(fields)))
		for i, field := range fields {
			if field.Wild || len(field.Data) > outlinedBytes || onlyHeads && (i > 0 || field.Kind != tuple.String) {
				field = tuple.Field{Kind: field.Kind, Wild: true}
			}
			pattern = field.Append(pattern)
		}
		if !known[string(pattern)] {
			known[string(pattern)], *patterns = true, append(*patterns, pattern...)
		}
	}
	for rest := effects.Tuples; len(rest) > 0 && hasRoom(); rest, _ = msgp.Skip(rest) { // The handler has encoded them.
		if !wire.StartsWithSchedule(rest) {
			add(&a.Outs, tuple.Fields(rest, nil))
		}
	}
	clear(known)
	for _, u := range effects.Updates {
		add(&a.Updates, rule.Footprint(&u))
		for _, written := range [][]byte{u.Operand, u.Initial} {
			if msgp.NextType(written) == msgp.ArrayType {
				add(&a.Updates, tuple.Fields(written, nil))
			}
		}
	}
	return a, hasRoom()
}
