package tabular

import (
	"errors"
	"io"
	"math"
	"unsafe"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// arrowMagic starts each message of an Arrow stream.
const arrowMagic = "\xff\xff\xff\xff"

// arrowStream cuts a stream's batches into stripes.
type arrowStream struct {
	table   *Table
	input   *countedInput
	batches *ipc.Reader
	columns []typedColumn
	batch   arrow.RecordBatch
	// used counts the rows of the batch that have been cut, each stripe having up to step, and first those of the stream.
	used, step, first int
}

// countedInput notes its end, since the library takes a stream that is cut off between two batches for a whole one.
type countedInput struct {
	io.Reader
	bytes int64
	err   error
}

func (c *countedInput) Read(b []byte) (n int, err error) {
	if n, err = c.Reader.Read(b); n < len(b) {
		c.err = err
	}
	c.bytes += int64(n)
	return n, err
}

func (t *Table) openArrow(r io.Reader) (_ rowReader, err error) {
	defer Arrow.recoverDamage(&err)
	s := &arrowStream{table: t, input: &countedInput{Reader: r}}
	if s.batches, err = ipc.NewReader(s.input); err != nil {
		return nil, s.fault(err)
	}
	var header []string
	for _, field := range s.batches.Schema().Fields() {
		column := arrowColumn(field.Type)
		if _, isExtension := field.Metadata.GetValue(ipc.ExtensionTypeKeyName); isExtension && column.kind == tuple.Int { // such as a period of pandas
			column.kind = tuple.Any
		}
		header, s.columns = append(header, field.Name), append(s.columns, column)
	}
	t.supply = s.next
	return t.newTypedRows(header, s.columns)
}

func (s *arrowStream) fault(err error) error {
	if s.input.err != nil && !errors.Is(s.input.err, io.EOF) {
		return s.input.err
	}
	return Arrow.damaged(err)
}

func (s *arrowStream) next(bool) (_ piece, err error) {
	defer Arrow.recoverDamage(&err)
	for s.batch == nil || s.used >= int(s.batch.NumRows()) || len(s.columns) == 0 {
		before := s.input.bytes
		if !s.batches.Next() {
			return piece{}, s.end()
		}
		s.batch, s.used = s.batches.RecordBatch(), 0
		s.batch.Retain() // for good, since stripes share its memory
		s.step = s.table.stripeRows((s.input.bytes - before) / max(s.batch.NumRows(), 1))
	}
	part := &stripe{first: s.first, rows: min(s.step, int(s.batch.NumRows())-s.used), columns: make([]func() valueReader, len(s.columns))}
	for i, values := range s.batch.Columns() {
		if start := s.used; s.columns[i].kind != tuple.Any {
			part.columns[i] = func() valueReader { return arrowValues(values, start) }
		}
	}
	s.first, s.used = s.first+part.rows, s.used+part.rows
	return piece{stripe: part}, nil
}

func (s *arrowStream) end() error {
	if err := s.batches.Err(); err != nil {
		return s.fault(err)
	}
	if s.input.err != nil {
		return s.fault(errors.New("it lacks its end"))
	}
	if _, err := io.ReadFull(s.input, make([]byte, 1)); !errors.Is(err, io.EOF) {
		return s.fault(errors.New("something follows its end"))
	}
	return io.EOF
}

func arrowColumn(t arrow.DataType) typedColumn {
	switch id := t.ID(); {
	case id == arrow.DICTIONARY:
		return arrowColumn(t.(*arrow.DictionaryType).ValueType)
	case arrow.IsInteger(id):
		return typedColumn{kind: tuple.Int, unsigned: arrow.IsUnsignedInteger(id)}
	case arrow.IsFloating(id):
		return typedColumn{kind: tuple.Float}
	case id == arrow.BOOL:
		return typedColumn{kind: tuple.Bool}
	case id == arrow.STRING, id == arrow.LARGE_STRING, id == arrow.STRING_VIEW, id == arrow.NULL:
		return typedColumn{kind: tuple.String}
	case id == arrow.BINARY, id == arrow.LARGE_BINARY, id == arrow.BINARY_VIEW, id == arrow.FIXED_SIZE_BINARY:
		return typedColumn{kind: tuple.Bytes}
	default:
		return typedColumn{}
	}
}

func arrowValues(values arrow.Array, at int) valueReader {
	get := arrowGetter(values)
	return func(dst []tuple.Field) error {
		for i := range dst {
			dst[i] = get(at + i)
		}
		at += len(dst)
		return nil
	}
}

func arrowGetter(values arrow.Array) func(i int) tuple.Field {
	get := arrowGetterOfFilled(values)
	if len(values.NullBitmapBytes()) == 0 {
		return get
	}
	return func(i int) tuple.Field {
		if values.IsNull(i) {
			return tuple.Field{}
		}
		return get(i)
	}
}

func arrowGetterOfFilled(values arrow.Array) func(i int) tuple.Field {
	float := func(x float64) tuple.Field { return tuple.Field{Kind: tuple.Float, Bits: math.Float64bits(x)} }
	switch a := values.(type) {
	case *array.Dictionary:
		get := arrowGetter(array.MakeFromData(a.Data().Dictionary())) // Dictionary is not safe for concurrent use
		return func(i int) tuple.Field { return get(a.GetValueIndex(i)) }
	case *array.Float16:
		return func(i int) tuple.Field { return float(halfFloat(a.Value(i).Uint16())) }
	case *array.Float32:
		return func(i int) tuple.Field { return float(float64(a.Value(i))) }
	case *array.Float64:
		return func(i int) tuple.Field { return float(a.Value(i)) }
	case *array.Boolean:
		return func(i int) tuple.Field { return boolField(a.Value(i)) }
	case arrow.TypedArray[[]byte]:
		return func(i int) tuple.Field { return tuple.Field{Kind: tuple.Bytes, Data: a.Value(i)} }
	case arrow.TypedArray[string]:
		return func(i int) tuple.Field {
			text := a.Value(i) // which points into the batch
			return tuple.Field{Kind: tuple.String, Data: unsafe.Slice(unsafe.StringData(text), len(text))}
		}
	}
	for _, ints := range []func(arrow.Array) func(int) tuple.Field{
		arrowInts[int64], arrowInts[int32], arrowInts[int16], arrowInts[int8], arrowInts[uint64], arrowInts[uint32], arrowInts[uint16], arrowInts[uint8],
	} {
		if get := ints(values); get != nil {
			return get
		}
	}
	return func(int) tuple.Field { return tuple.Field{} } // the type that has only nulls
}

// arrowInts returns nil unless the values have that type.
func arrowInts[T arrow.IntType | arrow.UintType](values arrow.Array) func(i int) tuple.Field {
	a, ok := values.(interface{ Value(i int) T })
	if !ok {
		return nil
	}
	return func(i int) tuple.Field { return tuple.Field{Kind: tuple.Int, Bits: uint64(a.Value(i))} }
}
