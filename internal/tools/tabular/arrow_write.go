package tabular

import (
	"io"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

var arrowTypes = map[tuple.Kind]arrow.DataType{
	tuple.Int: arrow.PrimitiveTypes.Int64, tuple.Float: arrow.PrimitiveTypes.Float64, tuple.Bool: arrow.FixedWidthTypes.Boolean,
	tuple.String: arrow.BinaryTypes.String, tuple.Bytes: arrow.BinaryTypes.Binary,
}

// arrowBatchesAtOnce are converted side by side.
const arrowBatchesAtOnce = 8

// arrowWriter writes each batch of tuples as one of Arrow's.
type arrowWriter struct {
	stream interface {
		Write(arrow.RecordBatch) error
		Close() error
	}
	schema     *arrow.Schema
	pattern    *tuple.Pattern
	converting []*arrowBatch
}

type arrowBatch struct {
	arrow.RecordBatch
	converted chan error
}

func (l Layout) newArrowWriter(w io.Writer, p *tuple.Pattern) (_ Writer, err error) {
	fields := make([]arrow.Field, len(p.Fields))
	for i, f := range p.Fields {
		fields[i] = arrow.Field{Name: l.columnName(i), Type: arrowTypes[f.Kind]}
	}
	writer := &arrowWriter{schema: arrow.NewSchema(fields, nil), pattern: p}
	if l.Format == Feather {
		writer.stream, err = ipc.NewFileWriter(w, ipc.WithSchema(writer.schema))
	} else {
		writer.stream = ipc.NewWriter(w, ipc.WithSchema(writer.schema))
	}
	return writer, err
}

func (w *arrowWriter) WriteBatch(tuples []byte) error {
	batch := &arrowBatch{converted: make(chan error, 1)}
	w.converting, tuples = append(w.converting, batch), slices.Clone(tuples)
	go func() { batch.converted <- w.convert(batch, tuples) }()
	return w.writeAllBut(arrowBatchesAtOnce)
}

func (w *arrowWriter) writeAllBut(last int) (err error) {
	for ; len(w.converting) > last && err == nil; w.converting = w.converting[1:] {
		if err = <-w.converting[0].converted; err == nil {
			err = w.stream.Write(w.converting[0].RecordBatch)
		}
	}
	return err
}

func (w *arrowWriter) Close() error {
	if err := w.writeAllBut(0); err != nil {
		return err
	}
	return w.stream.Close()
}

func (w *arrowWriter) convert(batch *arrowBatch, tuples []byte) error {
	count, _, err := tuple.CheckMixed(tuples)
	if err != nil {
		return err
	}
	builder := array.NewRecordBuilder(memory.DefaultAllocator, w.schema)
	builder.Reserve(count)
	columns := builder.Fields()
	err = eachInColumns(tuples, w.pattern, func(fields []tuple.Field) error {
		for i, column := range columns {
			switch f := &fields[i]; column := column.(type) {
			case *array.Int64Builder:
				column.UnsafeAppend(int64(f.Bits))
			case *array.Float64Builder:
				column.UnsafeAppend(f.Float())
			case *array.BooleanBuilder:
				column.UnsafeAppend(f.Bits == 1)
			case *array.StringBuilder:
				column.BinaryBuilder.Append(f.Data)
			case *array.BinaryBuilder:
				column.Append(f.Data)
			}
		}
		return nil
	})
	batch.RecordBatch = builder.NewRecordBatch()
	return err
}
