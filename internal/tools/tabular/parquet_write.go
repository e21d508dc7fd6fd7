package tabular

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// rowGroupBytes of encoded tuples make one row group, and up to mostRowGroups are encoded at once, in memory.
// A file holds only 32,767 groups, so they grow by that size after each groupsOfOneSize.
const rowGroupBytes, mostRowGroups, groupsOfOneSize = 8 << 20, 8, 4096

// valuesAtOnce go from the tuples to each column, and fit the processor's cache.
const valuesAtOnce = 500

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
		return nil, errors.New("only text is gzipped, and a Parquet file is compressed already; leave out .gz")
	}
	group := orderedGroup{Group: parquet.Group{}}
	for i, f := range p.Fields {
		if f.Kind == tuple.Any {
			return nil, fmt.Errorf("a column has one type, so field %d of the pattern needs one, such as ?float", i)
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
	file    *parquet.GenericWriter[any]
	output  *redirectable
	pattern *tuple.Pattern
	// filling gets the next batches. The groups before it are being encoded, and are committed in order.
	filling  *rowGroup
	encoding []*rowGroup
	started  int
}

type rowGroup struct {
	*parquet.ConcurrentRowGroupWriter
	tuples  []byte
	encoded chan error
}

type redirectable struct{ io.Writer }

// drainKey names the metadata that holds the ID of the drain which wrote a file.
const drainKey = "shardline.drain"

// hasBounds reports whether a file records the lowest and highest values of a column. Those of text and bytes
// can outgrow the footer, and the library gives NaN as those of floats if a group starts with a page of NaN.
func hasBounds(kind tuple.Kind) bool { return kind == tuple.Int || kind == tuple.Bool }

// NewParquetWriter is NewWriter for a Parquet file. A drain gives its ID, which sets its tuples apart from equal ones of other drains.
func (l Layout) NewParquetWriter(w io.Writer, p *tuple.Pattern, drainID string) (Writer, error) {
	schema, err := l.parquetSchema(p)
	if err != nil {
		return nil, err
	}
	options := []parquet.WriterOption{schema, parquet.Compression(&parquet.Snappy)}
	for i, f := range p.Fields {
		if name := l.columnName(i); !hasBounds(f.Kind) {
			options = append(options, parquet.SkipPageBounds(name), parquet.SkipPageStatistics(name))
		}
	}
	if drainID != "" {
		options = append(options, parquet.KeyValueMetadata(drainKey, drainID))
	}
	output := &redirectable{w}
	return &parquetWriter{file: parquet.NewGenericWriter[any](output, options...), output: output, pattern: p}, nil
}

func (w *parquetWriter) WriteBatch(batch []byte) (err error) {
	if w.filling == nil && len(w.encoding) < min(runtime.GOMAXPROCS(0)+1, mostRowGroups) {
		w.filling = &rowGroup{ConcurrentRowGroupWriter: w.file.BeginRowGroup(), encoded: make(chan error, 1)}
	} else if w.filling == nil {
		if w.filling, err = w.commitOldest(); err != nil {
			return err
		}
	}
	if w.filling.tuples = append(w.filling.tuples, batch...); len(w.filling.tuples) >= rowGroupBytes*(1+w.started/groupsOfOneSize) {
		w.startEncoding()
	}
	return nil
}

func (w *parquetWriter) startEncoding() {
	group := w.filling
	w.filling, w.encoding, w.started = nil, append(w.encoding, group), w.started+1
	go func() { group.encoded <- group.encode(w.pattern) }()
}

// commitOldest returns the group, to be used again.
func (w *parquetWriter) commitOldest() (*rowGroup, error) {
	group := w.encoding[0]
	err := <-group.encoded
	if err == nil {
		_, err = group.Commit()
	}
	w.encoding, group.tuples = w.encoding[1:], group.tuples[:0]
	return group, err
}

func (w *parquetWriter) Close() error {
	if w.filling != nil {
		w.startEncoding()
	}
	for len(w.encoding) > 0 {
		if _, err := w.commitOldest(); err != nil {
			return err
		}
	}
	return w.writeEnding()
}

// writeEnding writes the footer without the page indexes of columns that have no bounds.
// The library fills those with zeros, by which a reader would skip pages that it needs.
func (w *parquetWriter) writeEnding() error {
	output, held := w.output.Writer, &bytes.Buffer{}
	w.output.Writer = held
	if err := w.file.Close(); err != nil {
		return err
	}
	metadata := w.file.File().Metadata()
	for _, group := range metadata.RowGroups {
		for i, f := range w.pattern.Fields {
			if !hasBounds(f.Kind) {
				group.Columns[i].ColumnIndexOffset, group.Columns[i].ColumnIndexLength = 0, 0
			}
		}
	}
	footer, err := encodeFooter(metadata)
	if err != nil {
		return err
	}
	tail := held.Len() - parquetTailBytes
	held.Truncate(tail - int(binary.LittleEndian.Uint32(held.Bytes()[tail:])))
	_, err = output.Write(append(held.Bytes(), footer...))
	return err
}

func (g *rowGroup) encode(p *tuple.Pattern) error {
	values, rows := make([][valuesAtOnce]parquet.Value, len(p.Fields)), 0
	flush := func() error {
		for i, column := range g.ColumnWriters() {
			if _, err := column.WriteRowValues(values[i][:rows]); err != nil {
				return err
			}
		}
		rows = 0
		return nil
	}
	err := eachInColumns(g.tuples, p, func(fields []tuple.Field) error {
		for i := range fields {
			switch f, value := &fields[i], &values[i][rows]; f.Kind {
			case tuple.Int:
				*value = parquet.Int64Value(int64(f.Bits))
			case tuple.Float:
				*value = parquet.DoubleValue(f.Float())
			case tuple.Bool:
				*value = parquet.BooleanValue(f.Bits == 1)
			default:
				*value = parquet.ByteArrayValue(f.Data)
			}
		}
		if rows++; rows < valuesAtOnce {
			return nil
		}
		return flush()
	})
	if err == nil {
		err = flush()
	}
	return errors.Join(err, g.Flush())
}

// ErrOtherColumns says that a tuple does not fit the types of a file's columns.
var ErrOtherColumns = errors.New("export as CSV or JSON Lines")

// eachInColumns visits the tuples of a mixed batch, with the types of p's fields.
func eachInColumns(batch []byte, p *tuple.Pattern, visit func([]tuple.Field) error) (err error) {
	var widened []tuple.Field
	malformed := tuple.Each(batch, func(fields []tuple.Field) bool {
		fits := len(fields) == len(p.Fields)
		for i := 0; fits && i < len(fields); i++ {
			fits = fields[i].Kind == p.Fields[i].Kind
		}
		if fits {
			err = visit(fields)
		} else if widened, err = appendWidened(widened[:0], fields, p); err == nil {
			err = visit(widened)
		}
		return err == nil
	})
	return cmp.Or(err, malformed)
}

// appendWidened makes an int a float, or any number a string, where p says so.
func appendWidened(dst, fields []tuple.Field, p *tuple.Pattern) ([]tuple.Field, error) {
	if len(fields) != len(p.Fields) {
		return nil, fmt.Errorf("a tuple has %d fields; %w", len(fields), ErrOtherColumns)
	}
	for i, f := range fields {
		switch n, kind := int64(f.Bits), p.Fields[i].Kind; {
		case f.Kind == kind:
		case kind == tuple.String:
			f = tuple.Field{Kind: kind, Data: notation.AppendPlain(nil, &f)}
		case f.Kind != tuple.Int || kind != tuple.Float:
			return nil, fmt.Errorf("field %d is %s in some tuples; %w", i, f.Kind, ErrOtherColumns)
		case !FitsFloat(n):
			return nil, fmt.Errorf("%d: a column of floats would round it; %w", n, ErrOtherColumns)
		default:
			f = tuple.Field{Kind: kind, Bits: math.Float64bits(float64(n))}
		}
		dst = append(dst, f)
	}
	return dst, nil
}

// MostExactInt is the size up to which floats hold all ints.
const MostExactInt = 1 << 53

// FitsFloat reports whether a column of floats holds n exactly.
func FitsFloat(n int64) bool { return -MostExactInt <= n && n <= MostExactInt }
