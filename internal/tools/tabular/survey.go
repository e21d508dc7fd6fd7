package tabular

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Schema is what a survey found.
type Schema struct {
	Columns []Column
	Rows    uint64
	// Label is the string that the first column holds in every row, if there is one.
	Label string
	// Notes tell the user what was skipped, and why a column has a surprising type.
	Notes []string
}

type survey struct {
	*Table
	tallies []*tally
	count   uint64
	first   int // the line of the first row
	label   string
	// unquoted is set if some filled cell has no quotes, so that quotes around others mean something.
	unquoted bool
	hasher   rowHasher
	visit    func(rowHash uint64)
}

// Survey reads the whole table and returns its schema. If it succeeds, so does
// Encode on the same bytes. It passes visit a hash of each row's kept cells.
func (t *Table) Survey(visit func(rowHash uint64)) (*Schema, error) {
	s := &survey{Table: t, visit: visit, first: t.rows.line()}
	for {
		row, err := t.next()
		if errors.Is(err, io.EOF) {
			return s.schema()
		}
		if err == nil {
			err = s.add(row, t.rows.line())
		}
		if err != nil {
			return nil, err
		}
	}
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
		if n < len(o.Types) && o.Types[n] != tuple.Any {
			t.given, t.Kind, t.point.kind, t.comma.kind = true, o.Types[n], o.Types[n], o.Types[n]
		}
		if s.fixedDecimal() == '.' && !t.given {
			t.comma.kind = tuple.String // which saves reading each cell both ways
		}
		if s.count > 0 {
			t.see(cell{}, s.first, 0)
		}
		s.tallies = append(s.tallies, t)
	}
	return nil
}

// rowOverhead is room in a tuple for the row's name and number.
const rowOverhead = limits.NameBytes + 16

func (s *survey) add(row []cell, line int) error {
	if len(row) > limits.FileColumns {
		return lineError(line, "there are more columns than the limit of %d", limits.FileColumns)
	}
	if s.count == 0 || len(row) > len(s.tallies) && s.options.Columns == nil {
		if err := s.track(len(row)); err != nil {
			return err
		}
	}
	if first := cellAt(row, s.tallies[0].index).text; s.count == 0 {
		s.label = string(first)
	} else if s.label != string(first) {
		s.label = ""
	}
	s.unquoted = s.unquoted || slices.ContainsFunc(row, func(c cell) bool { return !c.quoted && !c.outside && len(c.text) > 0 })
	size := rowOverhead
	for _, t := range s.tallies {
		c := cellAt(row, t.index)
		t.see(c, line, s.options.Delimiter)
		s.hasher.add(t.index, c.text)
		size += len(c.text) + 9
	}
	if size > limits.TupleBytes {
		return lineError(line, "the row does not fit a tuple, whose limit is %d bytes", limits.TupleBytes)
	}
	s.count++
	s.visit(s.hasher.sum())
	return nil
}

func cellAt(row []cell, index int) cell {
	if index < len(row) {
		return row[index]
	}
	return cell{}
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
	if s.count == 0 {
		return &Schema{Notes: s.notes}, nil
	}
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
	schema := &Schema{Rows: s.count}
	for _, t := range s.tallies {
		if err := s.settle(t); err != nil {
			return nil, err
		}
		schema.Columns = append(schema.Columns, t.Column)
	}
	schema.Notes = s.notes
	if schema.Columns[0].Kind == tuple.String {
		schema.Label = s.label
	}
	return schema, nil
}

// quotedAsText reports whether quotes mark a column as text, as they do in exported files.
func (s *survey) quotedAsText(t *tally) bool {
	return s.unquoted && t.quoted && !t.unmarked && !t.given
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
	if p := s.parquet; p != nil { // whose nulls have a type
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
	}
	return nil
}

// ErrChanged says that a file no longer fits its survey.
var ErrChanged = errors.New("the file changed while it was being read")

// Encode passes visit the hash and the fields of each row that schema counted,
// until visit fails. The fields are valid during the visit.
func (t *Table) Encode(schema *Schema, visit func(rowHash uint64, fields []tuple.Field) error) error {
	fields := make([]tuple.Field, len(schema.Columns))
	var hasher rowHasher
	for range schema.Rows {
		row, err := t.next()
		if errors.Is(err, io.EOF) {
			return ErrChanged
		} else if err != nil {
			return err
		}
		for i := range schema.Columns {
			column := &schema.Columns[i]
			text := cellAt(row, column.index).text
			hasher.add(column.index, text)
			if fields[i], err = column.field(text); err != nil {
				return lineError(t.rows.line(), "%w: %w", ErrChanged, err)
			}
		}
		if err := visit(hasher.sum(), fields); err != nil {
			return err
		}
	}
	return nil
}
