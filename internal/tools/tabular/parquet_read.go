package tabular

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// parquetRows reads a Parquet file's flat columns. A row's number stands for its line.
type parquetRows struct {
	file    *parquetFile
	groups  []format.RowGroup // those that are not open yet
	reader  parquet.Rows
	total   int64
	header  []string
	columns []parquetColumn // by leaf
	ahead   []parquet.Row
	buffer  [256]parquet.Row
	number  int
	text    []byte
	cells   []cell
	// indexes are the columns that only the metadata of pandas holds. unnamedIndex is a stored column that is no part of the table.
	indexes      []outsideColumn
	unnamedIndex string
	declared     []pandasColumn
}

type parquetColumn struct {
	cell     int        // its place in a row
	kind     tuple.Kind // Any if the column is not read
	unsigned bool
}

// openParquet refuses a wanted column whose values no field can hold. With none named, all are wanted.
func openParquet(r io.ReaderAt, size int64, wanted []string) (p *parquetRows, err error) {
	defer recoverDamage(&err)
	whole, err := readParquetFooter(r, size)
	if err != nil {
		return nil, damaged(err)
	}
	file, err := whole.with()
	if err != nil {
		return nil, damaged(err)
	}
	p = &parquetRows{file: whole, groups: whole.footer.RowGroups, columns: make([]parquetColumn, len(file.Schema().Columns()))}
	if err := p.pickColumns(file, wanted); err != nil {
		return nil, err
	}
	for _, group := range p.groups {
		p.total += group.NumRows
	}
	if stated := whole.footer.NumRows; stated != p.total && stated != 0 { // some writers leave it 0
		return nil, damaged(fmt.Errorf("it should have %d rows, and has %d", stated, p.total))
	}
	p.cells = make([]cell, len(p.header))
	return p, p.readPandasIndex(wanted)
}

func (p *parquetRows) pickColumns(file *parquet.File, wanted []string) error {
	columns := file.Root().Columns()
	for _, column := range columns {
		p.header = append(p.header, column.Name())
	}
	picked := make([]bool, len(columns))
	for _, name := range wanted {
		if i, err := findColumn(name, p.header, len(columns)); err == nil { // the survey refuses a name that no outside column has either
			picked[i] = true
		}
	}
	disguised, err := disguisedColumns(p.file)
	if err != nil {
		return damaged(err)
	}
	leaves := slices.DeleteFunc(slices.Clone(file.Metadata().Schema[1:]), func(e format.SchemaElement) bool { return !e.Type.Valid })
	for i, column := range columns {
		if wanted != nil && !picked[i] {
			continue
		}
		kind := parquetKind(column)
		if kind == tuple.Any || slices.Contains(disguised, i) {
			return fmt.Errorf("column %d (%q) holds lists, dates, durations, decimals or other values that a field cannot; "+
				"convert it, or pick others with --columns", i+1, column.Name())
		}
		if _, half := leaves[column.Index()].LogicalType.Value.(*format.Float16Type); half {
			kind = tuple.Float
		}
		p.columns[column.Index()] = parquetColumn{i, kind, strings.HasSuffix(column.Type().String(), ",false)")}
	}
	return nil
}

// kindOf returns the kind that the file declares for a wanted cell of its rows, or Any for another.
func (p *parquetRows) kindOf(cell int) tuple.Kind {
	for _, c := range p.columns {
		if c.cell == cell && c.kind != tuple.Any {
			return c.kind
		}
	}
	return tuple.Any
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

func (p *parquetRows) next() (row []cell, err error) {
	defer recoverDamage(&err)
	if int64(p.number) == p.total {
		return nil, io.EOF
	}
	for len(p.ahead) == 0 {
		if err := p.readAhead(); err != nil {
			return nil, damaged(err)
		}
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

func (p *parquetRows) readAhead() error {
	if p.reader == nil {
		group, err := p.file.openGroup(p.groups[0], func(leaf int) bool { return p.columns[leaf].kind != tuple.Any })
		if err != nil {
			return err
		}
		p.groups, p.reader = p.groups[1:], group.Rows()
	}
	n, err := p.reader.ReadRows(p.buffer[:])
	if p.ahead = p.buffer[:n]; errors.Is(err, io.EOF) && (n > 0 || len(p.groups) > 0) {
		p.reader, err = nil, nil
	}
	return err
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
		if field.Data = value.ByteArray(); c.kind == tuple.Float {
			field.Bits = math.Float64bits(halfFloat(binary.LittleEndian.Uint16(field.Data)))
		}
	}
	return notation.AppendPlain(dst, &field)
}

// halfFloat returns the value of an IEEE 754 float of 16 bits.
func halfFloat(bits uint16) float64 {
	sign, fraction := 1-2*float64(bits>>15), float64(bits&0x3ff)
	switch exponent := int(bits >> 10 & 0x1f); {
	case exponent == 0:
		return sign * math.Ldexp(fraction, -24)
	case exponent < 0x1f:
		return sign * math.Ldexp(fraction+0x400, exponent-25)
	case fraction == 0:
		return math.Inf(int(sign))
	default:
		return math.NaN()
	}
}
