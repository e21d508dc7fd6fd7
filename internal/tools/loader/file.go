package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// file is one of a load's files.
type file struct {
	path   string // as the user gave it
	source *source
	schema *tabular.Schema
	// shape is the file's own, before it was made to agree with others.
	shape shape
	// columns are those of the schema that become fields, in the fields' order, and places are their indexes there.
	columns []*tabular.Column
	places  []int
	past    *history
	parts   []*plan // what is left to write
	result  *Result
}

// fault names the file in an error.
func (f *file) fault(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", f.path, err)
}

func (f *file) reorder(order []int) {
	columns, places := slices.Clone(f.columns), slices.Clone(f.places)
	for i, from := range order {
		f.columns[i], f.places[i] = columns[from], places[from]
	}
}

// conform gives the columns the types of s, which they must accept, and completes the result.
func (f *file) conform(s shape, name string) {
	if !slices.IsSorted(f.places) {
		f.result.Notes = append(f.result.Notes, "the columns were put in the order of the other files")
	}
	for i, c := range f.columns {
		if kind := s.Fields[i].Kind; c.Kind != kind {
			c.Kind = kind
			f.result.Notes = append(f.result.Notes, fmt.Sprintf("%s is %s, to agree with the other files", c, kind))
		}
	}
	if len(f.columns) < len(f.schema.Columns) { // the first holds the name
		f.result.Columns = []string{f.schema.Columns[0].Name}
	}
	for _, c := range f.columns {
		f.result.Columns = append(f.result.Columns, c.Name)
	}
	f.result.Pattern = s.pattern(name)
}

// open starts a pass over the file, which the caller closes.
func (l *load) open(ctx context.Context, f *file, stage string) (*tabular.Table, func(), error) {
	input, err := f.source.open(ctx, stage, l.Progress)
	if err != nil {
		return nil, nil, err
	}
	o := l.Options.Options
	named, _ := tabular.FormatOf(f.source.name)
	o.Format = cmp.Or(o.Format, named)
	table, err := tabular.Open(input, o)
	if err != nil {
		input.close()
	}
	return table, input.close, err
}

var errNeedsName = errors.New("the first column is not one word throughout; name the tuples, as in --as job")

// survey reads the whole file. Once the tuples' name is known it calls named, whose
// result gets the hash of each row.
func (l *load) survey(ctx context.Context, f *file, named func(*file) (see func(rowHash uint64), err error)) error {
	table, closeInput, err := l.open(ctx, f, "checking")
	if err != nil {
		return err
	}
	defer closeInput()
	l.name = cmp.Or(l.name, table.First)
	if len(l.name) > limits.NameBytes {
		return fmt.Errorf("the first field is longer than the limit of %d bytes for a load", limits.NameBytes)
	}
	see, err := named(f)
	if err != nil {
		return err
	}
	if f.schema, err = table.Survey(see); err != nil {
		return err
	}
	f.result.Notes, f.result.Rows = f.schema.Notes, f.schema.Rows
	for i := range f.schema.Columns {
		if i > 0 || l.As != "" {
			f.columns, f.places = append(f.columns, &f.schema.Columns[i]), append(f.places, i)
		}
	}
	f.shape = shapeOf(f.columns, l.Number)
	fields := 1 + len(f.columns)
	if l.Number {
		fields++
	}
	switch {
	case f.schema.Rows > 0 && l.As == "" && (f.schema.Label == "" || f.schema.Label != l.name):
		return errNeedsName
	case fields > limits.Fields:
		return fmt.Errorf("a row makes %d fields, and the limit is %d; pick some with --columns", fields, limits.Fields)
	default:
		return nil
	}
}

// eachTuple reads the surveyed file again. The fields are valid during the visit, which
// fills in the row's number if there is one.
func (l *load) eachTuple(ctx context.Context, f *file, visit func(rowHash uint64, fields []tuple.Field) error) error {
	table, closeInput, err := l.open(ctx, f, "loading")
	if err != nil {
		return err
	}
	defer closeInput()
	fields := []tuple.Field{{Kind: tuple.String, Data: []byte(l.name)}}
	if l.Number {
		fields = append(fields, tuple.Field{Kind: tuple.Int})
	}
	head := len(fields)
	return table.Encode(f.schema, func(rowHash uint64, row []tuple.Field) error {
		fields = fields[:head]
		for _, place := range f.places {
			fields = append(fields, row[place])
		}
		return visit(rowHash, fields)
	})
}
