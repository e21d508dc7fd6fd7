package tabular

import (
	"bytes"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// jsonRows reads one array or object from each line. Keys become columns in the
// order in which they first appear.
type jsonRows struct {
	stateless
	lines   *lines
	keys    []string
	index   map[string]int
	width   int // of arrays
	members []notation.Member
	cells   []cell
}

func (r *jsonRows) line() int       { return r.lines.number }
func (r *jsonRows) names() []string { return r.keys }
func (r *jsonRows) learned() int    { return len(r.keys) + r.width }

func (r *jsonRows) fork(t *Table) rowReader {
	return &jsonRows{lines: t.lines, keys: slices.Clone(r.keys), index: maps.Clone(r.index), width: r.width}
}

func (r *jsonRows) next() ([]cell, error) {
	line, err := r.lines.filled()
	for err == nil && line[0] == '#' {
		line, err = r.lines.filled()
	}
	if err != nil {
		return nil, err
	}
	if r.members, err = notation.AppendJSONRow(r.members[:0], line); err != nil {
		if r.keys == nil && r.width == 0 && bytes.HasPrefix(bytes.TrimSpace(line), []byte("[")) {
			return nil, lineError(r.line(), "%w; JSON Lines has one row on each line, as jq -c '.[]' writes", err)
		}
		return nil, lineError(r.line(), "%w", err)
	}
	r.lines.unended = false // the closing bracket ends a row
	switch {
	case len(r.members) == 0:
		return nil, lineError(r.line(), "the row is empty")
	case r.members[0].Key != nil && r.width == 0:
		return r.object()
	case r.members[0].Key != nil || r.keys != nil:
		return nil, lineError(r.line(), "the file mixes objects and arrays")
	case r.width != 0 && r.width != len(r.members):
		return nil, lineError(r.line(), "the row has %d values, but earlier rows have %d", len(r.members), r.width)
	}
	r.width, r.cells = len(r.members), r.cells[:0]
	for _, m := range r.members {
		r.cells = append(r.cells, jsonCell(m))
	}
	return r.cells, nil
}

func jsonCell(m notation.Member) cell {
	return cell{text: m.Text, kind: m.Kind, pointed: m.Kind != tuple.String}
}

func (r *jsonRows) object() ([]cell, error) {
	r.cells = slices.Grow(r.cells[:0], len(r.keys))[:len(r.keys)]
	clear(r.cells)
	for column, m := range r.members {
		if column >= len(r.keys) || r.keys[column] != string(m.Key) {
			var known bool
			column, known = r.index[string(m.Key)]
			if !known {
				column = len(r.keys)
				if column == limits.FileColumns {
					return nil, lineError(r.line(), "there are more different keys than the limit of %d", limits.FileColumns)
				}
				r.index[string(m.Key)] = column
				r.keys, r.cells = append(r.keys, string(m.Key)), append(r.cells, cell{})
			}
		}
		if r.cells[column].text != nil {
			return nil, lineError(r.line(), "the key %.40q occurs twice", m.Key)
		}
		r.cells[column] = jsonCell(m)
	}
	return r.cells, nil
}
