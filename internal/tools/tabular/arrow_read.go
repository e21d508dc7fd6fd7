package tabular

import (
	"cmp"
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
	if s.batches, err = ipc.NewReaderFromMessageReader(newCheckedMessages(s.input)); err != nil {
		return nil, s.fault(err)
	}
	var header []string
	for _, field := range s.batches.Schema().Fields() {
		column := arrowColumn(field.Type)
		// Such an int may be a period of pandas, and such bytes a big number in DuckDB's own layout.
		if name, isExtension := field.Metadata.GetValue(ipc.ExtensionTypeKeyName); isExtension && column.kind == tuple.Int ||
			name == "arrow.opaque" && column.kind == tuple.Bytes {
			column.kind = tuple.Any
		}
		header, s.columns = append(header, field.Name), append(s.columns, column)
	}
	t.supply = s.next
	rows, err := t.newTypedRows(header, s.columns)
	if text, isFrame := s.batches.Schema().Metadata().GetValue(pandasKey); isFrame && err == nil {
		err = t.pandas.read(text, rows, t.options.Columns)
	}
	return rows, err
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
		if start, kind := s.used, s.columns[i].kind; kind != tuple.Any {
			part.columns[i] = func() valueReader { return arrowValues(values, kind, start) }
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
	return cmp.Or(s.table.pandas.checkLength(int64(s.first)), io.EOF)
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

func arrowValues(values arrow.Array, kind tuple.Kind, at int) valueReader {
	set := arrowSetter(values)
	return func(dst []tuple.Field) error {
		for i := range dst {
			dst[i].Kind = kind
			set(&dst[i], at+i)
		}
		at += len(dst)
		return nil
	}
}

// setter gives a field the i'th value of an array, or else the kind of a null.
type setter func(f *tuple.Field, i int)

func arrowSetter(values arrow.Array) setter {
	set := setterOfFilled(values)
	if len(values.NullBitmapBytes()) == 0 {
		return set
	}
	return func(f *tuple.Field, i int) {
		if values.IsNull(i) {
			f.Kind = tuple.Any
		} else {
			set(f, i)
		}
	}
}

func setterOfFilled(values arrow.Array) setter {
	switch a := values.(type) {
	case *array.Dictionary:
		set := arrowSetter(array.MakeFromData(a.Data().Dictionary())) // an array of this goroutine's own
		return func(f *tuple.Field, i int) { set(f, a.GetValueIndex(i)) }
	case *array.Float16:
		return func(f *tuple.Field, i int) { f.Bits = math.Float64bits(halfFloat(a.Value(i).Uint16())) }
	case *array.Float32:
		return func(f *tuple.Field, i int) { f.Bits = math.Float64bits(float64(a.Value(i))) }
	case *array.Float64:
		return func(f *tuple.Field, i int) { f.Bits = math.Float64bits(a.Value(i)) }
	case *array.Boolean:
		return func(f *tuple.Field, i int) { f.Bits = boolBits(a.Value(i)) }
	case arrow.TypedArray[[]byte]:
		return func(f *tuple.Field, i int) { f.Data = a.Value(i) }
	case arrow.TypedArray[string]:
		return func(f *tuple.Field, i int) {
			text := a.Value(i) // which points into the batch
			f.Data = unsafe.Slice(unsafe.StringData(text), len(text))
		}
	}
	for _, ints := range []func(arrow.Array) setter{
		intSetter[int64], intSetter[int32], intSetter[int16], intSetter[int8], intSetter[uint64], intSetter[uint32], intSetter[uint16], intSetter[uint8],
	} {
		if set := ints(values); set != nil {
			return set
		}
	}
	return func(f *tuple.Field, _ int) { f.Kind = tuple.Any } // the type that has only nulls
}

// intSetter returns nil unless the values have that type.
func intSetter[T arrow.IntType | arrow.UintType](values arrow.Array) setter {
	a, ok := values.(interface{ Value(i int) T })
	if !ok {
		return nil
	}
	return func(f *tuple.Field, i int) { f.Bits = uint64(a.Value(i)) }
}
