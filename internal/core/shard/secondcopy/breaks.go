package secondcopy

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/protocol/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple stampSpan

const breaksKey, mostBreaks = "Cb", 16

// breaks are the longest spans of the cluster's clock that are no job's own time. They do not overlap.
type breaks []stampSpan

type stampSpan struct{ From, To uint64 }

func (s stampSpan) millis() uint64 { return s.To - min(s.To, s.From) }

func (t *Table) loadBreaks() {
	if value, exists := t.store.Get(noSpace, breaksKey); exists {
		mustDecode(t.breaks.UnmarshalMsg(value))
	}
}

// NoteBreak records one.
func (t *Table) NoteBreak(from, to uint64) {
	if len(t.breaks) == mostBreaks {
		shortest := slices.MinFunc(t.breaks, func(a, b stampSpan) int { return cmp.Compare(a.millis(), b.millis()) })
		t.breaks = slices.DeleteFunc(t.breaks, func(s stampSpan) bool { return s == shortest })
	}
	t.breaks = append(t.breaks, stampSpan{from, to})
	t.store.Put(noSpace, breaksKey, wire.Append(nil, t.breaks))
}

// TimeBetween returns the milliseconds between two stamps, less the breaks.
func (t *Table) TimeBetween(from, to uint64) uint64 {
	millis := stampSpan{from, to}.millis()
	for _, s := range t.breaks {
		millis -= min(millis, stampSpan{max(s.From, from), min(s.To, to)}.millis())
	}
	return millis
}
