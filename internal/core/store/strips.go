package store

import (
	"bytes"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
)

// A compaction needs room for all that its tables lie over, and Pebble lets even a tiny table lie over ten large ones.
// Takes from all the parts of a wide bag make many such tables. So a disk that is filling up has its keys divided
// into strips of about one size, and new tables end with their strips.

const (
	// stripsBelowBytes of free space leave time for the wider tables to be compacted before the disk is short.
	stripsBelowBytes = 1 << 30
	leastStripBytes  = 8 << 20
)

// strips never change. Their zero value has all keys in one.
type strips struct {
	starts [][]byte
	// isShort allows only one compaction at a time.
	isShort bool
}

// layStrips runs off the loop, before each write.
func (d *disk) layStrips(r room) *strips {
	s := new(strips)
	if r.reserve > 0 && r.free < stripsBelowBytes {
		s.starts, s.isShort = stripStarts(d.liveTables(), max(r.reserve/16, leastStripBytes)), r.short()
	}
	d.strips.Store(s)
	return s
}

func stripStarts(tables []pebble.SSTableInfo, stripBytes uint64) (starts [][]byte) {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var size uint64
	for i := range tables {
		if size >= stripBytes/2 && size+tables[i].Size > stripBytes {
			starts, size = append(starts, slices.Clone(tables[i].Smallest.UserKey)), 0
		}
		size += tables[i].Size
	}
	return starts
}

func (d *disk) endTablesWithStrips(o *pebble.Options) {
	policyAt := o.Experimental.SpanPolicyFunc
	o.Experimental.SpanPolicyFunc = func(start []byte) (pebble.SpanPolicy, []byte, error) {
		policy, end, err := policyAt(start)
		if s := d.strips.Load(); end == nil || s.separate(start, end) {
			end = s.end(start)
		}
		return policy, end, err
	}
}

// end returns that of a key's strip, or nil for the last.
func (s *strips) end(key []byte) []byte {
	next := sort.Search(len(s.starts), func(i int) bool { return bytes.Compare(s.starts[i], key) > 0 })
	if next == len(s.starts) {
		return nil
	}
	return s.starts[next]
}

func (s *strips) separate(key, later []byte) bool {
	end := s.end(key)
	return end != nil && bytes.Compare(later, end) >= 0
}

// compactions returns how many may run at once.
func (s *strips) compactions(usual int) int {
	if s.isShort {
		return 1
	}
	return usual
}
