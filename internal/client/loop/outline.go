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

// outline returns patterns that cover a job and all that its ending writes, and reports whether they fit in an announcement.
// They are as exact as there is room for, so that few requests wait in vain.
func outline(job []byte, effects claimed.Effects) (wire.Announcement, bool) {
	if a, fits := outlineWith(job, effects, false); fits {
		return a, true
	}
	return outlineWith(job, effects, true)
}

func outlineWith(job []byte, effects claimed.Effects, onlyHeads bool) (a wire.Announcement, fits bool) {
	hasRoom := func() bool { return a.Size() <= wire.AnnouncementBytes }
	known := map[*[]byte]map[string]bool{&a.Outs: {}, &a.Updates: {}, &a.Job: {}}
	add := func(patterns *[]byte, fields []tuple.Field) {
		pattern := msgp.AppendArrayHeader(nil, uint32(len(fields)))
		for i, field := range fields {
			if field.Wild || len(field.Data) > outlinedBytes || onlyHeads && (i > 0 || field.Kind != tuple.String) {
				field = tuple.Field{Kind: field.Kind, Wild: true}
			}
			pattern = field.Append(pattern)
		}
		if !known[patterns][string(pattern)] {
			known[patterns][string(pattern)], *patterns = true, append(*patterns, pattern...)
		}
	}
	add(&a.Job, tuple.Fields(job, nil))
	outs := &a.Outs
	for rest := effects.Tuples; len(rest) > 0 && hasRoom(); rest, _ = msgp.Skip(rest) { // The handler has encoded them.
		if !wire.StartsWithSchedule(rest) {
			add(outs, tuple.Fields(rest, nil))
		} else if schedule, _, _ := wire.CutSchedule(rest); schedule.Priority > 0 {
			outs = &a.Updates // They go ahead of the matches that a request would find now.
		} else {
			outs = &a.Outs
		}
	}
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
