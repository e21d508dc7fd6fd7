package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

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
	// typedNames are the columns that the user's types are for, which are those of the first file with a header.
	// Each file has them from the one before, and has closed isOpened once it does.
	typedNames []string
	before     *file
	isOpened   chan struct{}
	// guessedHeader is the first row, if that was taken for a header without the user's word.
	guessedHeader []string
	// textDigest sums up the surveyed rows.
	textDigest uint64
	// growing is set if the file is being written, and unended if its last row lacks its end.
	growing, unended bool
	// hasBadHeader is set once a molecule's header has been put right or refused, and hasRawHeaders if none is to be.
	hasBadHeader  atomic.Bool
	hasRawHeaders bool
	// shape is the file's own, before it was made to agree with others.
	shape shape
	// columns are those of the schema that become fields, in the fields' order, and places are their indexes there.
	columns []*tabular.Column
	places  []int
	// past is the comparison with earlier loads, which read the columns in compared.
	past     *history
	compared []tabular.Column
	// isReread is set once a comparison has had a pass of its own.
	isReread bool
	parts    []*plan // what is left to write
	result   *Result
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
func (l *load) open(ctx context.Context, f *file) (*tabular.Table, func(), error) {
	input, err := f.source.open(ctx, l.progress)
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
	o.RawHeaders, o.OnBadHeader = f.hasRawHeaders, func() { f.hasBadHeader.Store(true) }
	if o.NameFirst = l.As == ""; !o.NameFirst {
		o.PrefixFields, o.PrefixBytes = 1, len(msgp.AppendString(nil, l.As))
	}
	if l.Number {
		o.PrefixFields, o.PrefixBytes = o.PrefixFields+1, o.PrefixBytes+msgp.Uint64Size
	}
	return o
}

var errNeedsName = errors.New("the first column is not one word throughout; name the tuples, as in --as job")

// surveyRows reads the whole file, and calls named once the tuples' name is known.
// It also compares the file with the earlier loads, in the shape that its first rows suggest.
func (l *load) surveyRows(ctx context.Context, f *file, named func() error) error {
	table, closeInput, err := l.open(ctx, f)
	if err != nil {
		return err
	}
	defer closeInput()
	if err = cmp.Or(l.checkPartitions(table), l.placeTypes(ctx, f, table)); err == nil {
		err = l.learnName(table, named)
	}
	if err != nil {
		table.Close()
		return err
	}
	f.past, f.guessedHeader = nil, table.GuessedHeader
	text := newDigest()
	f.schema, err = table.Survey(func(head *tabular.Schema) []tabular.Column {
		l.pickColumns(f, head)
		l.startComparison(ctx, f, l.earlier, f.shape)
		return f.compared
	}, func(rows *tabular.Rows) {
		for _, rowHash := range rows.TextHashes {
			text.add(rowHash)
		}
		if f.past != nil {
			f.past.seeAll(rows)
		}
	})
	f.textDigest, f.unended = text.sum(), table.Unended()
	return err
}

// placeTypes makes the user's types follow their columns, unless the user has put those in order too.
func (l *load) placeTypes(ctx context.Context, f *file, table *tabular.Table) error {
	if l.Types == nil || l.Columns != nil {
		return nil
	}
	var names []string
	if f.before != nil {
		select {
		case <-f.before.isOpened:
			names = f.before.typedNames
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	names = table.PlaceTypes(names)
	select {
	case <-f.isOpened: // by an earlier survey
	default:
		f.typedNames = names
		close(f.isOpened)
	}
	return nil
}

func (l *load) learnName(table *tabular.Table, named func() error) error {
	if len(cmp.Or(l.name, table.First)) > limits.NameBytes {
		return fmt.Errorf("the first field is longer than the limit of %d bytes for a load", limits.NameBytes)
	}
	if l.name != "" {
		return nil
	}
	l.name = table.First
	return named()
}

// pickColumns gives a file the shape that it would have alone.
func (l *load) pickColumns(f *file, schema *tabular.Schema) {
	f.columns, f.places = nil, nil
	for i := range schema.Columns {
		if i > 0 || l.As != "" {
			f.columns, f.places = append(f.columns, &schema.Columns[i]), append(f.places, i)
		}
	}
	f.shape = l.shapeOf(f)
}

// columnsAs returns the file's columns with the types of s.
func (f *file) columnsAs(s shape) []tabular.Column {
	columns := make([]tabular.Column, len(f.columns))
	for i, c := range f.columns {
		columns[i] = *c
		columns[i].Kind = s.Fields[i].Kind
	}
	return columns
}

// survey finds a file's rows and columns. Of a file that is being written, it leaves out a last row that lacks its end.
func (l *load) survey(ctx context.Context, f *file, named func() error) error {
	if err := f.source.measureAgain(ctx); err != nil {
		return err
	}
	err := l.surveyAsLoaded(ctx, f, named)
	if (err != nil || f.unended) && ctx.Err() == nil && f.source.isBeingWritten(ctx) {
		f.growing = true
		err = l.surveyAsLoaded(ctx, f, named)
	}
	if err := f.source.outcome(err); err != nil {
		return err
	}
	f.result.Notes, f.result.Rows = f.schema.Notes, f.schema.Rows
	if f.growing && f.unended {
		f.result.Notes = append(f.result.Notes, "the file is still being written, so its last row, which has no end yet, is left for a later load")
		f.result.HeldBack = !f.source.hasGrown(ctx)
	}
	l.pickColumns(f, f.schema)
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

// reread passes on the rows of a surveyed file, in the load's shape.
func (l *load) reread(ctx context.Context, f *file, withTextHashes bool, visit func(*tabular.Rows) error) error {
	table, closeInput, err := l.open(ctx, f)
	if err == nil {
		defer closeInput()
		err = table.Encode(f.schema, f.columnsAs(l.shape), withTextHashes, visit)
	}
	return f.source.outcome(err)
}

// appendTuple puts the name, and the number if there is one, before a row's values.
func (l *load) appendTuple(dst, values []byte, number uint64) []byte {
	arity, start := tuple.Header(values)
	if l.Number {
		dst = msgp.AppendUint64(msgp.AppendString(msgp.AppendArrayHeader(dst, uint32(arity+2)), l.name), number)
	} else {
		dst = msgp.AppendString(msgp.AppendArrayHeader(dst, uint32(arity+1)), l.name)
	}
	return append(dst, values[start:]...)
}

// baseName is the name by which the file has namesakes. All pipes share one, whatever their paths.
func (f *file) baseName() string {
	if f.source.isPipe() {
		return pipeName
	}
	return filepath.Base(f.source.name)
}

func (l *load) startComparison(ctx context.Context, f *file, earlier *ledger, s shape) {
	f.past, f.compared = earlier.history(f.baseName(), s.pattern(l.name), l.Again), f.columnsAs(s)
	if f.past.pipeFile = filepath.Base(f.source.name); !f.source.isPipe() {
		f.past.folder = f.source.folder
	}
	f.past.newFrom, f.past.newRows.spool = max(l.FromRow, 1)-1, l.spool
	f.past.continues = func(cut *unendedRow) bool { return f.source.tail(ctx, cut.Size) == cut.Tail }
}

// isCompared reports whether the file's last comparison, which may be that of its survey, still holds.
func (l *load) isCompared(f *file) bool {
	if f.past == nil || f.past.rows != f.schema.Rows {
		return false
	}
	f.past.ledger = l.ledger
	return slices.EqualFunc(f.compared, f.columnsAs(l.shape), func(a, b tabular.Column) bool { return a.ReadsAs(&b) }) && !f.past.isOutdated()
}

// compare reads the file beside the plans in the ledger, unless its last comparison still holds.
// A file that has been touched is read in any case, so that a load which would fail on it records no plan.
func (l *load) compare(ctx context.Context, f *file) error {
	if !l.isCompared(f) || !f.isReread && f.source.wasTouched {
		l.startComparison(ctx, f, l.ledger, l.shape)
		err := l.reread(ctx, f, true, func(rows *tabular.Rows) error {
			f.past.seeAll(rows)
			return nil
		})
		if f.isReread = true; err != nil {
			return err
		}
	}
	past := f.past
	if past.textDigest.sum() != f.textDigest {
		return tabular.ErrChanged
	}
	past.ahead = nil // Each plan of a load makes a new list, and its files must not keep one each.
	past.columns, past.marks = len(f.places), f.schema.Marks
	past.respellable = !slices.IsSorted(f.places) ||
		slices.ContainsFunc(l.shape.Fields, func(f field) bool { return f.Kind != tuple.String })
	if f.unended && !f.growing {
		past.unended = &unendedRow{
			Before: past.trail.sumBeforeLast(), Text: fmt.Sprintf("%.200s", notation.Text(past.last)), Values: xxhash.Sum64(past.last),
			Size: f.source.size, Tail: f.source.tail(ctx, f.source.size),
		}
	}
	return f.source.outcome(nil)
}
