// Package loader writes a file's rows to a space exactly once, however often the
// load is interrupted and run again.
//
// A load first surveys the whole file, which refuses a broken one and gives a
// digest of its rows. The digest names a plan, and the plan's ID names each batch.
// Batches are cut by size alone, so a second run sends the same bytes under the
// same request IDs, and shards ignore those that they have. Plans are kept in the
// space (history.go), which lets a later load see that a file has grown or was
// edited. From its start to its end a load keeps a marker in the space (marker.go),
// which holds back "wait".
package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// Options say what to load and how.
type Options struct {
	tabular.Options
	// As is the first field of every tuple. Without it, the file's first column is,
	// and must hold one string throughout.
	As string
	// Number adds each row's number, from 0, as the second field.
	Number bool
	// Again loads a file in full even if it was loaded before.
	Again bool
	// Progress, if set, starts a stage of so many bytes (-1 if unknown). The bytes are
	// then written to its result as they are read.
	Progress func(stage string, bytes int64) io.WriteCloser
}

// Result is what a load found and did.
type Result struct {
	// Pattern matches the file's tuples. It is nil if there are none.
	Pattern []byte
	Columns []tabular.Column
	Notes   []string
	// Rows are all now loaded. Earlier of them were loaded by finished loads.
	Rows, Earlier uint64
	// Resumed is set if an interrupted load may have written some of the rest.
	Resumed bool
}

// Unfinished is the error of a load that may have written part of its file.
type Unfinished struct{ error }

func (u Unfinished) Unwrap() error { return u.error }

type load struct {
	Options
	space  bulk.Space
	source *Source
	name   string // the tuples' first field
	marker *runMarker
	schema *tabular.Schema
}

func newLoad(source *Source, o Options) *load {
	if o.Format == "" {
		o.Format, _ = tabular.FormatOf(source.Name)
	}
	return &load{Options: o, source: source, name: o.As}
}

// Preview checks source as Load does, and passes its tuples to visit instead of a space.
func Preview(ctx context.Context, source *Source, o Options, visit func(encoded []byte) error) (Result, error) {
	l := newLoad(source, o)
	result, err := l.survey(ctx, func() (func(uint64), error) { return func(uint64) {}, nil })
	if err != nil {
		return result, err
	}
	var encoded []byte
	return result, l.eachTuple(ctx, func(_ uint64, fields []tuple.Field) error {
		encoded = tuple.AppendFields(encoded[:0], fields)
		return visit(encoded)
	})
}

// Load loads source. Unless its error is Unfinished, a load that fails has written no row.
func Load(ctx context.Context, space bulk.Space, source *Source, o Options) (result Result, err error) {
	l := newLoad(source, o)
	l.space = space
	defer func() {
		if l.marker != nil {
			if stopErr := l.marker.stop(ctx); err == nil && stopErr != nil {
				err = Unfinished{stopErr}
			}
		}
	}()
	if err := l.mark(ctx); err != nil {
		return result, err
	}
	var past *history
	result, err = l.survey(ctx, func() (func(uint64), error) {
		if err = l.mark(ctx); err == nil {
			past, err = readHistory(ctx, space, l.name, filepath.Base(source.Name), o.Again)
		}
		return past.see, err
	})
	if err != nil || result.Rows == 0 {
		return result, err
	}
	parts, err := past.decide(result.Pattern, o)
	if err != nil {
		return result, err
	}
	if result.Earlier = result.Rows; len(parts) > 0 {
		result.Earlier, result.Resumed = parts[0].From, past.plans[parts[0].ID] != nil
	}
	if err := l.write(ctx, past, parts); err != nil {
		return result, Unfinished{err}
	}
	return result, nil
}

// mark sets the marker as soon as the tuples' name is known.
func (l *load) mark(ctx context.Context) (err error) {
	if l.marker == nil && l.name != "" {
		l.marker, err = startMarker(ctx, l.space, l.name, l.source.Name)
	}
	return err
}

var errNeedsName = errors.New("the first column is not one word throughout; name the tuples, as in --as job")

// survey reads the whole file. Once the tuples' name is known it calls named, whose
// result gets the hash of each row.
func (l *load) survey(ctx context.Context, named func() (see func(rowHash uint64), err error)) (result Result, err error) {
	input := l.source.open(ctx, "checking", l.Progress)
	defer input.close()
	table, err := tabular.Open(input, l.Options.Options)
	if err != nil {
		return result, err
	}
	if l.name = cmp.Or(l.name, table.First); len(l.name) > limits.NameBytes {
		return result, fmt.Errorf("the first field is longer than the limit of %d bytes for a load", limits.NameBytes)
	}
	see, err := named()
	if err != nil {
		return result, err
	}
	if l.schema, err = table.Survey(see); err != nil {
		return result, err
	}
	result = Result{Columns: l.schema.Columns, Notes: l.schema.Notes, Rows: l.schema.Rows}
	switch {
	case result.Rows == 0:
	case l.As == "" && (l.schema.Label == "" || l.schema.Label != l.name):
		err = errNeedsName
	default:
		result.Pattern, err = l.pattern()
	}
	return result, err
}

// eachTuple reads the surveyed file again. The fields are valid during the visit.
func (l *load) eachTuple(ctx context.Context, visit func(rowHash uint64, fields []tuple.Field) error) error {
	input := l.source.open(ctx, "loading", l.Progress)
	defer input.close()
	table, err := tabular.Open(input, l.Options.Options)
	if err != nil {
		return err
	}
	var fields []tuple.Field
	name, number := []byte(l.name), uint64(0)
	return table.Encode(l.schema, func(rowHash uint64, row []tuple.Field) error {
		fields = l.assemble(fields[:0], row, name, number)
		number++
		return visit(rowHash, fields)
	})
}

// assemble appends a tuple's fields to dst, given those of its row.
func (l *load) assemble(dst, row []tuple.Field, name []byte, number uint64) []tuple.Field {
	dst = append(dst, tuple.Field{Kind: tuple.String, Data: name})
	if l.Number {
		dst = append(dst, tuple.Field{Kind: tuple.Int, Bits: number})
	}
	if l.As == "" {
		row = row[1:]
	}
	return append(dst, row...)
}

func (l *load) pattern() ([]byte, error) {
	var row []tuple.Field
	for _, column := range l.schema.Columns {
		row = append(row, tuple.Field{Kind: column.Kind})
	}
	fields := l.assemble(nil, row, []byte(l.name), 0)
	if len(fields) > limits.Fields {
		return nil, fmt.Errorf("a row makes %d fields, and the limit is %d; pick some with --columns", len(fields), limits.Fields)
	}
	return tuple.AppendSignature(nil, fields).Pattern(), nil
}

// write sends the unfinished parts of the file. Each step can be repeated.
func (l *load) write(ctx context.Context, past *history, parts []*plan) error {
	for _, part := range parts {
		if err := past.begin(ctx, part, l.source.Name); err != nil {
			return err
		}
	}
	if err := l.send(ctx, parts); err != nil {
		return err
	}
	for _, part := range parts {
		if err := past.finish(ctx, part); err != nil {
			return err
		}
	}
	return l.marker.clearStale(ctx, past.settled)
}
