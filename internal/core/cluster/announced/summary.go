package announced

import (
	"encoding/json"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// summaryBytes bounds the patterns of a summary, so that it fits on an empty board. With more, it stands for anything.
const summaryBytes = 16 << 10

// summary covers all that has been announced since the folder was marked, and is the content of the mark.
// It keeps only the names and types of tuples, so that it seldom changes.
type summary struct {
	// spaces is nil if the summary stands for anything.
	spaces map[string]wire.Announcement
	shapes map[shape]bool
	bytes  int
}

// shape is a pattern in one of an announcement's lists.
type shape struct {
	space, pattern string
	list           int
}

func emptySummary() summary {
	return summary{spaces: map[string]wire.Announcement{}, shapes: map[shape]bool{}}
}

// decodeSummary takes a mark that it cannot read to stand for anything.
func decodeSummary(mark []byte) summary {
	var spaces map[string]wire.Announcement
	if json.Unmarshal(mark, &spaces) != nil || spaces == nil {
		return summary{}
	}
	s := emptySummary()
	for space, a := range spaces {
		if a.Check() != nil {
			return summary{}
		}
		s.cover(space, &a)
	}
	return s
}

func (s *summary) encode() []byte {
	mark, _ := json.Marshal(s.spaces) // It has only plain values.
	return mark
}

// cover takes in an announcement, and reports whether that has changed the summary.
func (s *summary) cover(space string, a *wire.Announcement) bool {
	if s.spaces == nil {
		return false
	}
	all, before := s.spaces[space], s.bytes
	lists := []*[]byte{&all.Outs, &all.Updates, &all.Job}
	for i, patterns := range [][]byte{a.Outs, a.Updates, a.Job} {
		for ; len(patterns) > 0; _, patterns = tuple.Cut(patterns) {
			if k := (shape{space, string(nameAndTypes(patterns)), i}); !s.shapes[k] {
				s.shapes[k], *lists[i] = true, append(*lists[i], k.pattern...)
				s.bytes += len(k.pattern)
			}
		}
	}
	if s.spaces[space] = all; s.bytes > summaryBytes {
		s.spaces = nil
	}
	return s.bytes > before
}

// nameAndTypes returns the first of some patterns with wildcards for its values, apart from a leading string.
func nameAndTypes(patterns []byte) []byte {
	fields := tuple.Fields(patterns, nil)
	pattern := msgp.AppendArrayHeader(nil, uint32(len(fields)))
	for i, field := range fields {
		if i > 0 || field.Kind != tuple.String {
			field = tuple.Field{Kind: field.Kind, Wild: true}
		}
		pattern = field.Append(pattern)
	}
	return pattern
}
