package tabular

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Partition is a column that a file's path holds, in a folder named key=value.
type Partition struct{ Key, Value string }

// outsideColumn is a column of a table that is stored outside its rows.
type outsideColumn struct {
	name string
	// kind is Any unless the file declares it.
	kind tuple.Kind
	// appendText adds the cell of the row on a line.
	appendText func(dst []byte, line int) []byte
}

// widenedRows adds outside columns after those that a table's first row has.
type widenedRows struct {
	rowReader
	columns []outsideColumn
	place   int
	text    []byte
	cells   []cell
}

// addOutsideColumns widens a table that is at its first row. A column that the file has itself is not added again.
func (t *Table) addOutsideColumns() {
	columns := t.pandas.indexes
	for _, p := range t.options.Partitions {
		if value := []byte(p.Value); !containsFold(t.rows.names(), p.Key) {
			column := outsideColumn{p.Key, tuple.Any, func(dst []byte, _ int) []byte { return append(dst, value...) }}
			if t.pandas.declaresText(p.Key) {
				column.kind = tuple.String
			}
			columns = append(columns, column)
			t.Partitions = append(t.Partitions, p)
		}
	}
	if len(columns) > 0 {
		w := &widenedRows{rowReader: t.rows, columns: columns, place: max(len(t.pending), len(t.rows.names()), t.width)}
		t.rows, t.pending = w, w.widen(t.pending)
	}
}

func (w *widenedRows) names() []string {
	names := slices.Clone(w.rowReader.names())
	names = append(names, make([]string, max(0, w.place-len(names)))...)
	for i, column := range w.columns {
		names = slices.Insert(names, w.place+i, column.name)
	}
	return names
}

func (w *widenedRows) fork(t *Table) rowReader {
	return &widenedRows{rowReader: w.rowReader.fork(t), columns: w.columns, place: w.place}
}

func (w *widenedRows) next() ([]cell, error) {
	row, err := w.rowReader.next()
	if err != nil {
		return nil, err
	}
	return w.widen(row), nil
}

func (w *widenedRows) widen(row []cell) []cell {
	w.cells = append(append(w.cells[:0], row...), make([]cell, max(0, w.place-len(row)))...)
	w.text = w.text[:0]
	for i, column := range w.columns {
		start := len(w.text)
		w.text = column.appendText(w.text, w.line())
		w.cells = slices.Insert(w.cells, w.place+i, cell{text: w.text[start:], kind: column.kind, outside: true})
	}
	return w.cells
}
