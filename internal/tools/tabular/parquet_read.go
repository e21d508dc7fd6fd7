package tabular

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// openParquet reads a Parquet file's flat columns.
func (t *Table) openParquet(r io.ReaderAt, size int64) (_ rowReader, err error) {
	defer Parquet.recoverDamage(&err)
	file, err := readParquetFooter(r, size)
	if err != nil {
		return nil, Parquet.damaged(err)
	}
	header, columns, leaves, err := file.columns()
	if err != nil {
		return nil, Parquet.damaged(err)
	}
	rows, err := t.newTypedRows(header, columns)
	if err != nil {
		return nil, err
	}
	var total int64
	for _, group := range file.footer.RowGroups {
		total += group.NumRows
	}
	if stated := file.footer.NumRows; stated != total && stated != 0 { // some writers leave it 0
		return nil, Parquet.damaged(fmt.Errorf("it should have %d rows, and has %d", stated, total))
	}
	if len(columns) == 0 && total != 0 {
		return nil, Parquet.damaged(errors.New("it has rows, but no column"))
	}
	if id, isDrained := file.lookUp(drainKey); isDrained {
		t.salt = xxhash.Sum64String(id)
	}
	t.supply = file.stripes(t, leaves)
	if text, isFrame := file.lookUp(pandasKey); isFrame && total > 0 {
		err = t.pandas.read(text, rows, t.options.Columns)
	}
	return rows, cmp.Or(err, t.pandas.checkLength(total))
}

// columns also returns each column's place among the chunks of a row group.
func (f *parquetFile) columns() (header []string, columns []typedColumn, places []int, err error) {
	empty, err := f.with()
	if err != nil {
		return nil, nil, nil, err
	}
	disguised, err := disguisedColumns(f)
	leaves := slices.DeleteFunc(slices.Clone(f.footer.Schema[1:]), func(e format.SchemaElement) bool { return !e.Type.Valid })
	for i, column := range empty.Root().Columns() {
		c := typedColumn{kind: parquetKind(column)}
		if slices.Contains(disguised, i) {
			c.kind = tuple.Any
		}
		if c.kind != tuple.Any {
			if _, half := leaves[column.Index()].LogicalType.Value.(*format.Float16Type); half {
				c.kind = tuple.Float
			}
			c.unsigned = strings.HasSuffix(column.Type().String(), ",false)")
		}
		header, columns, places = append(header, column.Name()), append(columns, c), append(places, column.Index())
	}
	return header, columns, places, err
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

func parquetValues(reader parquet.ValueReader, kind tuple.Kind, unsigned bool) valueReader {
	values := make([]parquet.Value, decodedRows)
	return func(dst []tuple.Field) error {
		for len(dst) > 0 {
			n, err := reader.ReadValues(values[:len(dst)])
			if n == 0 {
				return cmp.Or(err, io.ErrNoProgress)
			}
			for i := range n {
				setFromParquet(&dst[i], &values[i], kind, unsigned)
			}
			dst = dst[n:]
		}
		return nil
	}
}

func setFromParquet(field *tuple.Field, value *parquet.Value, kind tuple.Kind, unsigned bool) {
	if field.Kind = kind; value.IsNull() {
		field.Kind = tuple.Any
		return
	}
	switch value.Kind() {
	case parquet.Boolean:
		field.Bits = boolBits(value.Boolean())
	case parquet.Int32:
		if field.Bits = uint64(value.Int32()); unsigned {
			field.Bits = uint64(value.Uint32())
		}
	case parquet.Int64:
		field.Bits = value.Uint64()
	case parquet.Float:
		field.Bits = math.Float64bits(float64(value.Float()))
	case parquet.Double:
		field.Bits = math.Float64bits(value.Double())
	default:
		if field.Data = value.ByteArray(); kind == tuple.Float {
			field.Bits = math.Float64bits(halfFloat(binary.LittleEndian.Uint16(field.Data)))
		}
	}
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
