package results

import (
	"fmt"
	"slices"
	"sync"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// mostShapes bounds the shapes that a worker remembers.
const mostShapes = 1024

// shapeOf returns the signature of a tuple or a bag's pattern, with ints and floats alike.
func shapeOf(fields []tuple.Field) string {
	fields = slices.Clone(fields)
	for i := 1; i < len(fields); i++ {
		if fields[i].Kind == tuple.Int {
			fields[i].Kind = tuple.Float
		}
	}
	return string(tuple.AppendSignature(nil, fields))
}

// ShapeWatch notices results of one name that come in several shapes, since a pattern for one
// shape misses the others. A program may mean that, so they are still written.
type ShapeWatch struct {
	mu    sync.Mutex
	seen  map[string]bool
	first map[string]string // the text of each name's first result
}

// Note returns a warning for each result that gives its name another shape.
func (s *ShapeWatch) Note(results []shardline.Tuple) (warnings []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.seen == nil {
		s.seen, s.first = map[string]bool{}, map[string]string{}
	}
	for _, result := range results {
		name, named := result[0].(string)
		shape := shapeOf(fieldsOf(result))
		if !named || s.seen[shape] || len(s.seen) == mostShapes {
			continue
		}
		s.seen[shape] = true
		text := fmt.Sprintf("%.200s", notation.Text(encode(result)))
		if first, ok := s.first[name]; ok {
			warnings = append(warnings, fmt.Sprintf("its result %s has another shape than %s, so one pattern will not match both. "+
				"Give --results to fail such jobs.", text, first))
		} else {
			s.first[name] = text
		}
	}
	return warnings
}

// IsEmpty reports whether no result has been noted. Like Compare, it must not run beside Note.
func (s *ShapeWatch) IsEmpty() bool { return len(s.first) == 0 }

// Compare returns a warning for each bag in which other workers have put results of a name
// that this one wrote, in a shape that it did not.
func (s *ShapeWatch) Compare(bags shardline.Bags, space uint64, jobs *tuple.Pattern) (warnings []string) {
	for _, bag := range bags.Bags {
		fields := tuple.Fields(bag.Pattern, nil)
		first, wrote := s.first[string(fields[0].Data)]
		if wrote && bag.Space == space && bag.Waiting > 0 && !s.seen[shapeOf(fields)] && !jobs.Admits(tuple.AppendSignature(nil, fields)) {
			warnings = append(warnings, fmt.Sprintf("the bag %s holds %d, with another shape than this worker's %s, so one pattern will not match both.",
				notation.Text(bag.Pattern), bag.Waiting, first))
		}
	}
	return warnings
}
