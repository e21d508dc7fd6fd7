package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// file is one of a load's files.
type file struct {
	path       string // as the user gave it
	source     *source
	partitions []tabular.Partition
	schema     *tabular.Schema
	// textDigest sums up the surveyed rows.
	textDigest uint64
	// growing is set if the file is being written, and unended if its last row lacks its end.
	growing, unended bool
	// shape is the file's own, before it was made to agree with others.
	shape shape
	// columns are those of the schema that become fields, in the fields' order, and places are their indexes there.
	columns []*tabular.Column
	places  []int
	// past is the comparison with earlier loads, which had the columns in the order of comparedPlaces.
	past           *history
	comparedPlaces []int
	parts          []*plan // what is left to write
	result         *Result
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

// conform completes the result, for a file whose columns accept the types of s.
func (f *file) conform(s shape, name string) {
	if !slices.IsSorted(f.places) {
		f.result.Notes = append(f.result.Notes, "the columns were put in the order of the other files")
	}
	for i, c := range f.columns {
		if kind := s.Fields[i].Kind; c.Kind != kind {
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
	table, err := tabular.Open(input, l.tableOptions(f))
	if err != nil {
		input.close()
	}
	return table, input.close, err
}

func (l *load) tableOptions(f *file) tabular.Options {
	o := l.Options.Options
	named, _ := tabular.FormatOf(f.source.name)
	o.Format, o.Growing, o.Partitions = cmp.Or(o.Format, named), f.growing, f.partitions
	return o
}

var errNeedsName = errors.New("the first column is not one word throughout; name the tuples, as in --as job")

// surveyRows reads the whole file, and calls named once the tuples' name is known.
func (l *load) surveyRows(ctx context.Context, f *file, named func() error) error {
	table, closeInput, err := l.open(ctx, f, "checking")
	if err != nil {
		return err
	}
	defer closeInput()
	if err := l.checkPartitions(table); err != nil {
		return err
	}
	l.name = cmp.Or(l.name, table.First)
	if len(l.name) > limits.NameBytes {
		return fmt.Errorf("the first field is longer than the limit of %d bytes for a load", limits.NameBytes)
	}
	if err := named(); err != nil {
		return err
	}
	rows := newDigest()
	f.schema, err = table.Survey(rows.add)
	f.textDigest, f.unended = rows.sum(), table.Unended()
	return err
}

// survey finds a file's rows and columns. Of a file that is being written, it leaves out a last row that lacks its end.
func (l *load) survey(ctx context.Context, f *file, named func() error) error {
	err := l.surveyRows(ctx, f, named)
	if (err != nil || f.unended) && ctx.Err() == nil && f.source.isBeingWritten() {
		f.growing = true
		err = l.surveyRows(ctx, f, named)
	}
	if err != nil {
		return err
	}
	f.result.Notes, f.result.Rows = f.schema.Notes, f.schema.Rows
	if f.growing && f.unended {
		f.result.Notes = append(f.result.Notes, "the file is still being written, so its last row, which has no end yet, is left for a later load")
		f.result.HeldBack = !f.source.hasGrown()
	}
	for i := range f.schema.Columns {
		if i > 0 || l.As != "" {
			f.columns, f.places = append(f.columns, &f.schema.Columns[i]), append(f.places, i)
		}
	}
	f.shape = l.shapeOf(f)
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

// eachTuple reads the surveyed file again, in the load's shape. The fields are valid during the visit, which
// fills in the row's number if there is one.
func (l *load) eachTuple(ctx context.Context, f *file, stage string, visit func(r row, fields []tuple.Field) error) error {
	table, closeInput, err := l.open(ctx, f, stage)
	if err != nil {
		return err
	}
	defer closeInput()
	schema := *f.schema
	schema.Columns = slices.Clone(schema.Columns)
	for i, place := range f.places {
		schema.Columns[place].Kind = l.shape.Fields[i].Kind
	}
	fields := []tuple.Field{{Kind: tuple.String, Data: []byte(l.name)}}
	if l.Number {
		fields = append(fields, tuple.Field{Kind: tuple.Int})
	}
	head := len(fields)
	var values []byte
	return table.Encode(&schema, func(textHash uint64, cells []tuple.Field) error {
		fields = fields[:head]
		for _, place := range f.places {
			fields = append(fields, cells[place])
		}
		values = tuple.AppendFields(values[:0], fields[head:])
		return visit(row{textHash, xxhash.Sum64(values), len(values)}, fields)
	})
}

func (f *file) baseName() string { return filepath.Base(f.source.name) }

// compare reads the file beside the plans in the ledger, unless its last comparison still holds.
func (l *load) compare(ctx context.Context, f *file) error {
	pattern := l.shape.pattern(l.name)
	if f.past != nil && slices.Equal(f.past.pattern, pattern) && slices.Equal(f.comparedPlaces, f.places) && !f.past.isOutdated() {
		return nil
	}
	past := l.ledger.history(f.baseName(), pattern, f.schema.Rows, l.Again)
	past.continues = func(cut *unendedRow) bool { return f.source.tail(cut.Size) == cut.Tail }
	past.columns = len(f.places)
	past.respellable = !slices.IsSorted(f.places) ||
		slices.ContainsFunc(l.shape.Fields, func(f field) bool { return f.Kind != tuple.String })
	err := l.eachTuple(ctx, f, "comparing", func(r row, fields []tuple.Field) error {
		if past.see(r); past.trail.rows == past.rows && f.unended && !f.growing {
			text := fmt.Sprintf("%.200s", notation.Text(tuple.AppendFields(nil, fields[len(fields)-len(f.places):])))
			past.unended = &unendedRow{Before: past.beforeLast, Text: text, Values: r.values, Size: f.source.size, Tail: f.source.tail(f.source.size)}
		}
		return nil
	})
	if err == nil && past.textDigest.sum() != f.textDigest {
		err = tabular.ErrChanged
	}
	f.past, f.comparedPlaces = past, slices.Clone(f.places)
	return err
}
