package tabular

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// rowGroupBytes of encoded tuples make one row group, which is held in memory.
const rowGroupBytes = 32 << 20

var columnTypes = map[tuple.Kind]parquet.Node{
	tuple.Int: parquet.Int(64), tuple.Float: parquet.Leaf(parquet.DoubleType), tuple.Bool: parquet.Leaf(parquet.BooleanType),
	tuple.String: parquet.String(), tuple.Bytes: parquet.Leaf(parquet.ByteArrayType),
}

// orderedGroup keeps its columns in order, where parquet.Group sorts them by name.
type orderedGroup struct {
	parquet.Group
	columns []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.columns }

func (l Layout) parquetSchema(p *tuple.Pattern) (*parquet.Schema, error) {
	if l.Gzip {
		return nil, errors.New("a Parquet file is compressed already; leave out .gz")
	}
	group := orderedGroup{Group: parquet.Group{}}
	for i, f := range p.Fields {
		if f.Kind == tuple.Any {
			return nil, fmt.Errorf("a Parquet column has one type, so field %d of the pattern needs one, such as ?float", i)
		}
		name := l.columnName(i)
		if l.Names != nil && (name == "" || slices.Contains(l.Names[:i], name)) {
			return nil, fmt.Errorf("field %d needs a name of its own, not %q", i, name)
		}
		group.Group[name] = columnTypes[f.Kind]
		group.columns = append(group.columns, parquet.Group{name: group.Group[name]}.Fields()...)
	}
	return parquet.NewSchema("tuple", group), nil
}

func (l Layout) columnName(field int) string {
	if l.Names == nil {
		return fmt.Sprint("field", field)
	}
	return l.Names[field]
}

// Columns spells out the names and types of a Parquet file's columns.
func (l Layout) Columns(p *tuple.Pattern) string {
	columns := make([]string, len(p.Fields))
	for i, f := range p.Fields {
		columns[i] = fmt.Sprintf("%q %s", l.columnName(i), f.Kind)
	}
	return "(" + strings.Join(columns, ", ") + ")"
}

type parquetWriter struct {
	*parquet.Writer
	pattern *tuple.Pattern
	fields  []tuple.Field
	columns [][]parquet.Value
	unsent  int
}

func (l Layout) newParquetWriter(w io.Writer, p *tuple.Pattern) (Writer, error) {
	schema, err := l.parquetSchema(p)
	if err != nil {
		return nil, err
	}
	writer := parquet.NewWriter(w, schema, parquet.Compression(&parquet.Snappy))
	return &parquetWriter{Writer: writer, pattern: p, columns: make([][]parquet.Value, len(p.Fields))}, nil
}

func (w *parquetWriter) WriteBatch(batch []byte) (err error) {
	w.unsent += len(batch)
	for len(batch) > 0 {
		if w.fields, batch, err = tuple.Read(batch, w.fields); err != nil {
			return err
		}
		for i := range w.fields {
			if kind := w.pattern.Fields[i].Kind; w.fields[i].Kind != kind {
				if w.fields[i], err = widen(w.fields[i], kind); err != nil {
					return err
				}
			}
			w.columns[i] = append(w.columns[i], parquetValue(&w.fields[i]).Level(0, 0, i))
		}
	}
	for i, column := range w.ColumnWriters() {
		if _, err := column.WriteRowValues(w.columns[i]); err != nil {
			return err
		}
		w.columns[i] = w.columns[i][:0]
	}
	if w.unsent < rowGroupBytes {
		return nil
	}
	w.unsent = 0
	return w.Flush()
}

// errInexact refuses to round an int that stands in a column of floats.
var errInexact = errors.New("a Parquet column of floats would round it; export as CSV or JSON Lines")

// widen makes an int a float, or any number a string.
func widen(f tuple.Field, kind tuple.Kind) (tuple.Field, error) {
	switch n := int64(f.Bits); {
	case kind == tuple.String:
		return tuple.Field{Kind: kind, Data: notation.AppendPlain(nil, &f)}, nil
	case !FitsFloat(n):
		return f, fmt.Errorf("%d: %w", n, errInexact)
	default:
		return tuple.Field{Kind: kind, Bits: math.Float64bits(float64(n))}, nil
	}
}

// FitsFloat reports whether a column of floats holds n exactly.
func FitsFloat(n int64) bool { return -1<<53 <= n && n <= 1<<53 }

func parquetValue(f *tuple.Field) parquet.Value {
	switch f.Kind {
	case tuple.Int:
		return parquet.Int64Value(int64(f.Bits))
	case tuple.Float:
		return parquet.DoubleValue(f.Float())
	case tuple.Bool:
		return parquet.BooleanValue(f.Bits == 1)
	default:
		return parquet.ByteArrayValue(f.Data)
	}
}
