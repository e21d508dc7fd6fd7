package tabular

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/storage"
)

// Schema is what a survey found.
type Schema struct {
	Columns []Column
	Rows    uint64
	// Label is the string that the first column holds in every row, if there is one.
	Label string
	// Notes tell the user what was skipped, and why a column has a surprising type.
	Notes []string
	Marks Marks
}

type survey struct {
	*Table
	tallies []*tally
	hasRows bool
	first   int // the line of the first row
	label   string
	// unquoted is set if some filled cell has no quotes, or shows an export
	// as a name that needs quotes, so that quotes around others mean something.
	unquoted bool
	// guardedLabel is set if the label has an apostrophe below a header with a bare name, which shows an export too.
	guardedLabel bool
	// mayBeExport is set if it has one and there is no header. A program that quotes every cell writes the same.
	mayBeExport bool
}

func (s *survey) fork(t *Table) *survey {
	fork := *s
	fork.Table, fork.tallies = t, make([]*tally, len(s.tallies))
	for i, own := range s.tallies {
		fork.tallies[i] = new(*own)
	}
	return &fork
}

func (s *survey) equals(other *survey) bool {
	return s.label == other.label && s.unquoted == other.unquoted && s.guardedLabel == other.guardedLabel && s.mayBeExport == other.mayBeExport &&
		slices.EqualFunc(s.tallies, other.tallies, func(a, b *tally) bool { return *a == *b })
}

// Survey reads the whole table and returns its schema. If it succeeds, so does Encode on the same bytes.
// It visits the rows with their TextHashes, which cover the kept cells. They are valid during the visit.
//
// guess is given the schema of the first rows. If it returns columns, the rows also have those as their
// Values, for as long as they fit.
func (t *Table) Survey(guess func(head *Schema) []Column, visit func(*Rows)) (*Schema, error) {
	defer t.Close()
	if t.pending == nil {
		return &Schema{Notes: t.notes}, nil
	}
	s := &survey{Table: t, first: t.rows.line()}
	head, hasMore, err := s.readHead()
	if err != nil {
		return nil, err
	}
	p := &pass{table: t, survey: s, rows: newRows(), visit: func(rows *Rows) error { visit(rows); return nil }}
	if schema, err := s.fork(t.fork(piece{})).schema(); err == nil {
		p.encoded = guess(schema)
	}
	for _, row := range head {
		_ = p.add(row) // only a visit could fail it
	}
	if err = p.flush(); hasMore {
		err = p.readOnAllCores()
	}
	if err != nil {
		return nil, err
	}
	schema, err := s.schema()
	if err == nil {
		schema.Rows = p.count
	}
	return schema, err
}

// readHead surveys the first rows, and returns copies of them.
func (s *survey) readHead() (head [][]cell, hasMore bool, err error) {
	for size := 0; len(head) < s.options.guessRows && size < headBytes; {
		row, err := s.next()
		if errors.Is(err, io.EOF) {
			return head, false, nil
		}
		if err == nil {
			err = s.add(row, s.rows.line())
		}
		if err != nil {
			return nil, false, err
		}
		head = append(head, cloneRow(row))
		for _, c := range row {
			size += 1 + len(c.text)
		}
	}
	return head, true, nil
}

func cloneRow(row []cell) []cell {
	row = slices.Clone(row)
	for i := range row {
		row[i].text = bytes.Clone(row[i].text)
	}
	return row
}

// track starts a tally for each kept column that has none yet.
func (s *survey) track(width int) error {
	names, o := s.rows.names(), s.options
	for n := len(s.tallies); n < len(o.Columns) || o.Columns == nil && n < max(width, len(names)); n++ {
		t := &tally{Column: Column{index: n}}
		if o.Columns != nil {
			var err error
			if t.index, err = findColumn(o.Columns[n], names, max(width, len(names))); err != nil {
				return err
			}
		}
		if t.index < len(names) {
			t.Name = names[t.index]
		}
		if kind := s.givenType(n, t.Name); kind != tuple.Any {
			t.given, t.Kind, t.point.kind, t.comma.kind = true, kind, kind, kind
		}
		if s.fixedDecimal() == '.' && !t.given {
			t.comma.kind = tuple.String // which saves reading each cell both ways
		}
		if s.hasRows {
			t.see(&cell{}, s.first, 0)
		}
		s.tallies = append(s.tallies, t)
	}
	return nil
}

// fieldOverhead is the most that a field takes beyond its cell's text, and tupleOverhead the same for a tuple's header.
const fieldOverhead, tupleOverhead = 9, 3

func (s *survey) add(row []cell, line int) error {
	if len(row) > limits.FileColumns {
		return lineError(line, "there are more columns than the limit of %d", limits.FileColumns)
	}
	if !s.hasRows || len(row) > len(s.tallies) && s.options.Columns == nil {
		if err := s.track(len(row)); err != nil {
			return err
		}
	}
	if first := cellAt(row, s.tallies[0].index); !s.hasRows {
		s.label = string(first.text)
		d, isDelimited := s.rows.(*delimitedRows)
		if filter, isFiltered := s.rows.(*noteFilter); isFiltered {
			d, isDelimited = filter.rowReader.(*delimitedRows)
		}
		s.unquoted = s.options.NameFirst && !isPlain(first.text) && (!isDelimited || !d.quotesAll)
		s.guardedLabel = first.guarded && isDelimited && d.quotesSome && !d.quotesAll
		s.mayBeExport = first.guarded && isDelimited && d.header == nil
	} else if s.label != string(first.text) {
		s.label, s.guardedLabel, s.mayBeExport = "", false, false
	}
	s.unquoted = s.unquoted || slices.ContainsFunc(row, func(c cell) bool { return !c.quoted && !c.outside && len(c.text) > 0 })
	size := s.options.PrefixBytes
	for _, t := range s.tallies {
		c := cellAt(row, t.index)
		t.see(c, line, s.options.Delimiter)
		size += len(c.text) + fieldOverhead
	}
	if size+tupleOverhead > limits.TupleBytes && !s.makeFit(row, line, size) {
		return rowTooLarge(line)
	}
	s.hasRows = true
	return nil
}

// makeFit measures a row's cells by their present types, the bytes first, until it fits a tuple. Their columns must then keep those types.
func (s *survey) makeFit(row []cell, line, size int) bool {
	size += len(msgp.AppendArrayHeader(nil, uint32(len(s.tallies)+s.options.PrefixFields)))
	for _, ofBytes := range []bool{true, false} {
		for _, t := range s.tallies {
			c, column := cellAt(row, t.index), Column{Kind: cmp.Or(t.point.kind, tuple.String), decimal: '.'}
			if s.quotedAsText(t) {
				column.Kind = tuple.String
			}
			if size <= limits.TupleBytes || ofBytes != (column.Kind == tuple.Bytes) || cmp.Or(t.needed, column.Kind) != column.Kind {
				continue
			}
			if field, err := column.appendField(nil, c); err == nil {
				size -= len(c.text) + fieldOverhead - len(field)
				t.needed, t.neededBy = column.Kind, cmp.Or(t.neededBy, line)
			}
		}
	}
	return size <= limits.TupleBytes
}

func rowTooLarge(line int) error {
	return lineError(line, "the row does not fit a tuple, whose limit is %d bytes", limits.TupleBytes)
}

// noCell is only read.
var noCell cell

func cellAt(row []cell, index int) *cell {
	if index < len(row) {
		return &row[index]
	}
	return &noCell
}

// rowHasher leaves out empty cells, so that a row's hash does not depend on columns found later.
type rowHasher struct{ text []byte }

func (h *rowHasher) add(index int, text []byte) {
	if len(text) > 0 {
		h.text = append(binary.LittleEndian.AppendUint64(h.text, uint64(index)<<32|uint64(len(text))), text...)
	}
}

func (h *rowHasher) sum() uint64 {
	sum := xxhash.Sum64(h.text)
	h.text = h.text[:0]
	return sum
}

func (s *survey) schema() (*Schema, error) {
	if err := s.checkPicks(); err != nil {
		return nil, err
	}
	if s.options.Columns == nil {
		s.tallies = slices.DeleteFunc(s.tallies, func(t *tally) bool {
			return !t.filled && !t.given && t.Name == "" && s.options.Format != JSONLines && !s.quotedAsText(t)
		})
	}
	if given := len(s.options.Types); given > 0 && given != len(s.tallies) {
		return nil, fmt.Errorf("--types gives %d types, but there are %d columns", given, len(s.tallies))
	}
	if len(s.tallies) == 0 {
		return nil, errors.New("no column has a name or a value")
	}
	schema := &Schema{}
	for _, t := range s.tallies {
		if err := s.settle(t); err != nil {
			return nil, err
		}
		if s.mayBeExport && !s.unquoted && t.quoted && !t.given && t.Kind != tuple.String {
			return nil, fmt.Errorf("%s may be %s or exported text, since every cell has quotes; say which with --types", &t.Column, t.Kind)
		}
		if cmp.Or(t.needed, t.Kind) != t.Kind {
			return nil, rowTooLarge(t.neededBy)
		}
		schema.Columns = append(schema.Columns, t.Column)
	}
	schema.Notes, schema.Marks = s.notes, s.marks()
	if schema.Columns[0].Kind == tuple.String {
		schema.Label = s.label
	}
	return schema, nil
}

// quotedAsText reports whether quotes mark a column as text, as they do in exported files.
func (s *survey) quotedAsText(t *tally) bool {
	return (s.unquoted || s.guardedLabel) && t.quoted && !t.unmarked && !t.given
}

// settle gives a column its decimal mark and its type.
func (s *survey) settle(t *tally) (err error) {
	if s.quotedAsText(t) {
		t.Kind = tuple.String
		if t.point.numeric() {
			s.note("%s is string, because its numbers are in quotes; --types overrides that", &t.Column)
		}
		return nil
	}
	if t.decimal, err = s.decimal(t); err != nil {
		return err
	}
	r := t.point
	if t.decimal == ',' {
		r = t.comma
	}
	if t.given {
		return r.refused
	}
	t.Kind, t.blank = cmp.Or(r.kind, tuple.String), r.kind == tuple.Any
	if p := s.typed; p != nil { // whose nulls have a type
		switch declared := p.kindOf(t.index); {
		case declared == tuple.Bytes:
			t.Kind, t.blank = declared, false
			return nil
		case t.blank && (declared == tuple.Int || declared == tuple.Float):
			t.Kind, r.kind = tuple.Float, tuple.Float
		}
	}
	if t.missing.line != 0 && t.Kind != tuple.String {
		if r.numeric() && !t.inexact && (s.options.Format != SMILES || r.kind == tuple.Float) {
			t.Kind = tuple.Float
			s.note("%s is float, with nan for missing values such as the one on line %d", &t.Column, t.missing.line)
		} else {
			t.Kind, r.text = tuple.String, t.missing
		}
	}
	switch {
	case t.blank && s.options.Format == JSONLines:
		t.Kind = tuple.Float // export writes nan as null
	case t.Kind == tuple.Float && t.inexact:
		t.Kind = tuple.String
		s.note("%s is string, because a float would round its largest whole numbers", &t.Column)
	case r.text.line != 0:
		s.note("%s is string, because line %d holds %q", &t.Column, r.text.line, r.text.text)
	case s.typed == nil && decoratedNumber.MatchString(r.first.text):
		s.note("%s is string, because line %d holds %q", &t.Column, r.first.line, r.first.text)
	}
	return nil
}

// ErrChanged says that a file no longer fits its survey.
var ErrChanged = storage.ErrChanged

// Encode visits the rows that schema counted until a visit fails, with columns as their Values. Those are
// the schema's, in any order and with any type that they accept. The rows are valid during the visit.
func (t *Table) Encode(schema *Schema, columns []Column, withTextHashes bool, visit func(*Rows) error) error {
	defer t.Close()
	p := &pass{table: t, encoded: append([]Column{}, columns...), rows: newRows()}
	p.visit = func(rows *Rows) error {
		if p.count > schema.Rows {
			return ErrChanged
		}
		return visit(rows)
	}
	if withTextHashes {
		p.hashed = schema.Columns
	} else if t.typed != nil {
		t.typed.spellOnlyFor(columns)
	}
	if t.pending != nil {
		if err := p.readOnAllCores(); err != nil {
			return err
		}
	}
	if p.count != schema.Rows {
		return ErrChanged
	}
	return nil
}
