package tabular

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// parquetRows reads a Parquet file's flat columns. A row's number stands for its line.
type parquetRows struct {
	reader  parquet.Rows
	total   int64
	header  []string
	columns []parquetColumn // by leaf
	ahead   []parquet.Row
	buffer  [256]parquet.Row
	number  int
	text    []byte
	cells   []cell
}

type parquetColumn struct {
	cell     int        // its place in a row
	kind     tuple.Kind // Any if the column is not read
	unsigned bool
}

// openParquet refuses a wanted column whose values no field can hold. With none named, all are wanted.
func openParquet(r io.ReaderAt, size int64, wanted []string) (*parquetRows, error) {
	file, err := parquet.OpenFile(r, size, parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true))
	if err != nil {
		return nil, fmt.Errorf("the Parquet file is damaged or cut short: %w", err)
	}
	p := &parquetRows{total: file.NumRows(), columns: make([]parquetColumn, len(file.Schema().Columns()))}
	for i, column := range file.Root().Columns() {
		p.header = append(p.header, column.Name())
		if wanted != nil && indexOfName(wanted, column.Name()) < 0 && !slices.Contains(wanted, strconv.Itoa(i+1)) {
			continue
		}
		kind := parquetKind(column)
		if kind == tuple.Any {
			return nil, fmt.Errorf("column %d (%q) holds lists, dates or other values that a field cannot; pick others with --columns", i+1, column.Name())
		}
		p.columns[column.Index()] = parquetColumn{i, kind, strings.HasSuffix(column.Type().String(), ",false)")}
	}
	p.cells = make([]cell, len(p.header))
	if p.total > 0 {
		p.reader = parquet.MultiRowGroup(file.RowGroups()...).Rows()
	}
	return p, nil
}

func parquetKind(column *parquet.Column) tuple.Kind {
	if !column.Leaf() || column.Repeated() {
		return tuple.Any
	}
	switch name, _, _ := strings.Cut(column.Type().String(), "("); name {
	case "INT", "INT32", "INT64":
		return tuple.Int
	case "FLOAT", "DOUBLE":
		return tuple.Float
	case "BOOLEAN":
		return tuple.Bool
	case "STRING", "ENUM", "JSON", "NULL":
		return tuple.String
	case "BYTE_ARRAY", "FIXED_LEN_BYTE_ARRAY", "UUID":
		return tuple.Bytes
	default:
		return tuple.Any
	}
}

func (p *parquetRows) line() int       { return p.number }
func (p *parquetRows) names() []string { return p.header }

func (p *parquetRows) next() ([]cell, error) {
	if int64(p.number) == p.total {
		return nil, io.EOF
	}
	for len(p.ahead) == 0 {
		n, err := p.reader.ReadRows(p.buffer[:])
		if err != nil && (n == 0 || !errors.Is(err, io.EOF)) {
			return nil, err
		}
		p.ahead = p.buffer[:n]
	}
	p.number++
	p.text = p.text[:0]
	clear(p.cells)
	for _, value := range p.ahead[0] {
		column := p.columns[value.Column()]
		if column.kind == tuple.Any || value.IsNull() {
			continue
		}
		start := len(p.text)
		p.text = column.appendText(p.text, value)
		c := cell{text: p.text[start:], kind: column.kind}
		if c.kind == tuple.Int {
			c.kind = tuple.Any // so that the survey notices one that is too large for its column's type
		} else if c.kind == tuple.String && !utf8.Valid(c.text) {
			return nil, lineError(p.number, "the text in column %d is not UTF-8", column.cell+1)
		}
		p.cells[column.cell] = c
	}
	p.ahead = p.ahead[1:]
	return p.cells, nil
}

func (c parquetColumn) appendText(dst []byte, value parquet.Value) []byte {
	field := tuple.Field{Kind: c.kind}
	switch value.Kind() {
	case parquet.Boolean:
		return strconv.AppendBool(dst, value.Boolean())
	case parquet.Int32:
		field.Bits = uint64(value.Int32())
		if c.unsigned {
			field.Bits = uint64(value.Uint32())
		}
	case parquet.Int64:
		field.Bits = value.Uint64()
		if c.unsigned {
			return strconv.AppendUint(dst, field.Bits, 10)
		}
	case parquet.Float:
		field.Bits = math.Float64bits(float64(value.Float()))
	case parquet.Double:
		field.Bits = math.Float64bits(value.Double())
	default:
		field.Data = value.ByteArray()
	}
	return notation.AppendPlain(dst, &field)
}
