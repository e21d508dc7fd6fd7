package tabular

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"regexp"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Column is how one column of a file becomes a field.
type Column struct {
	Name string
	Kind tuple.Kind
	// Molecules is set if the column starts with SMILES strings.
	Molecules bool
	index     int
	decimal   byte
	given     bool // Kind is the user's
	inexact   bool // holds an int that a float would round
	blank     bool // holds only missing values
	// MayBeCode is set if a folder's name gives the column a value such as 1e66, which is a float or a code.
	MayBeCode bool
	// needed, unless it is Any, is the type with which the row on neededBy fits a tuple.
	needed   tuple.Kind
	neededBy int
}

// Accepts reports whether Kind may be set to kind, with every cell still read faithfully.
func (c *Column) Accepts(kind tuple.Kind) bool {
	return kind == c.Kind || !c.given && c.needed == tuple.Any && (kind == tuple.String || kind == tuple.Float && (c.blank || c.Kind == tuple.Int && !c.inexact))
}

// Index is the column's place in its file, from 0.
func (c *Column) Index() int { return c.index }

// Given reports whether the user chose the column's type.
func (c *Column) Given() bool { return c.given }

func (c *Column) String() string {
	if c.Name == "" {
		return fmt.Sprintf("column %d", c.index+1)
	}
	return fmt.Sprintf("column %d (%.40q)", c.index+1, c.Name)
}

// ReadsAs reports whether two columns make the same fields of a table's rows.
func (c *Column) ReadsAs(other *Column) bool {
	return c.index == other.index && c.Kind == other.Kind && c.given == other.given && (c.decimal == other.decimal || c.Kind == tuple.String)
}

// takesAsItIs reports whether a typed table's number of that kind is already the column's field.
func (c *Column) takesAsItIs(number tuple.Kind) bool { return number == c.Kind }

// appendField appends a cell as its field, and takes short cuts for the commonest.
func (c *Column) appendField(dst []byte, value *cell) ([]byte, error) {
	bits, isPlain := value.bits, c.takesAsItIs(value.number)
	if c.Kind == tuple.String {
		return msgp.AppendStringFromBytes(dst, value.text), nil
	} else if !isPlain && c.decimal == '.' {
		bits, isPlain = plainNumber(value.text, c.Kind)
	}
	if isPlain {
		return (&tuple.Field{Kind: c.Kind, Bits: bits}).Append(dst), nil
	}
	field, err := c.field(value.text, value.mark(c.decimal))
	return field.Append(dst), err
}

// mark returns the cell's decimal mark, given that of its column.
func (c *cell) mark(decimal byte) byte {
	if c.pointed {
		return '.'
	}
	return decimal
}

// field converts a cell's text. The result may point into text.
func (c *Column) field(text []byte, decimal byte) (tuple.Field, error) {
	if c.Kind == tuple.String {
		return tuple.Field{Kind: c.Kind, Data: text}, nil
	}
	text, kind := bytes.TrimSpace(text), c.Kind
	if kind == tuple.Int || kind == tuple.Float {
		text, kind = respell(text, decimal)
	}
	switch {
	case kind == tuple.Bytes && len(text) == 0 && !c.given: // a null of Parquet
		return tuple.Field{Kind: kind}, nil
	case kind != tuple.String:
	case c.Kind == tuple.Float && isMissing(text):
		return tuple.Field{Kind: c.Kind, Bits: math.Float64bits(math.NaN())}, nil
	case decimal == ',' && bytes.IndexByte(text, '.') >= 0:
		return tuple.Field{}, fmt.Errorf("%.40q is not written with a decimal comma", string(text))
	}
	return notation.ParsePlain(text, c.Kind)
}

// witness is the first cell that showed something about a column.
type witness struct {
	line int
	text string
}

func (w *witness) see(line int, text []byte) {
	if w.line == 0 {
		*w = witness{line, string(text[:min(len(text), 40)])}
	}
}

// reading is what a column is under one decimal mark.
type reading struct {
	kind    tuple.Kind // Any until a value is seen
	first   witness    // the first value
	text    witness    // what made a column that also has other values a String
	refused error      // the first cell that does not fit a given type
}

func (r *reading) widen(kind tuple.Kind, line int, text []byte) {
	switch {
	case r.kind == kind:
	case r.kind == tuple.Any:
		r.kind = kind
		r.first.see(line, text)
	case r.kind == tuple.String:
		r.text = cmp.Or(r.text, r.first)
	case r.kind == tuple.Int && kind == tuple.Float, r.kind == tuple.Float && kind == tuple.Int:
		r.kind = tuple.Float
	default:
		r.kind = tuple.String
		r.text.see(line, text)
	}
}

func (r *reading) numeric() bool {
	return r.refused == nil && (r.kind == tuple.Int || r.kind == tuple.Float)
}

// moleculeRows decide whether a column holds molecules.
const moleculeRows = 5

var codeOrFloat = regexp.MustCompile(`^\d+[eE]\d+$`)

// decoratedNumber is one as accounts show it: (7.25), 7.25-, $1200 or 15%. It stays text, which may surprise.
var decoratedNumber = regexp.MustCompile(`^(\(\p{Sc}?\d[\d.,]*\)|-?\p{Sc} ?-?\d[\d.,]*|-?\d[\d.,]* ?[-%\p{Sc}])$`)

// tally gathers what the cells of one column have in common.
type tally struct {
	Column
	point, comma reading // by decimal mark
	cells        int     // as far as that matters
	filled       bool
	missing      witness
	withComma    witness
	withPoint    witness
	padded       witness // has a point, and ends in 0
	withNoMark   bool    // some number has neither
	quoted       bool    // some cell is in quotes
	pointed      bool    // some cell is
	outside      bool    // its cells are
	unmarked     bool    // some cell has no quotes, or needs them for a delimiter that is not just space around it
}

func (t *tally) see(c *cell, line int, delimiter byte) {
	t.quoted, t.pointed = t.quoted || c.quoted, t.pointed || c.pointed
	if !t.unmarked && len(c.text) > 0 {
		t.unmarked = !c.quoted || bytes.IndexByte(bytes.TrimSpace(c.text), delimiter) >= 0
	}
	if t.cells < moleculeRows {
		t.Molecules = (t.cells == 0 || t.Molecules) && len(c.text) > 1 && isMolecule(string(c.text))
		t.outside = c.outside
		t.MayBeCode = c.outside && !t.given && codeOrFloat.Match(c.text)
	}
	t.filled = t.filled || len(c.text) > 0 || c.kind != tuple.Any
	t.cells = min(t.cells+1, sampleRows+1)
	if t.point.kind == tuple.String && t.comma.kind == tuple.String && t.cells > sampleRows {
		return // its type is settled, and it had its chance to show values
	}
	if t.teachesNothing(c) {
		return
	}
	text := bytes.TrimSpace(c.text)
	marked := false // the cell may read differently with a decimal comma
	if t.comma.kind != tuple.String && (!c.pointed || !t.given) {
		if bytes.IndexByte(text, '.') >= 0 {
			marked = true
			t.withPoint.see(line, text)
			if text[len(text)-1] == '0' && t.comma.refused == nil {
				t.padded.see(line, text)
			}
		}
		if bytes.IndexByte(text, ',') >= 0 {
			marked = true
			t.withComma.see(line, text)
		}
		t.withNoMark = t.withNoMark || !marked && len(text) > 0 && notation.CountDigits(text[len(text)-1:]) == 1
	}
	switch {
	case t.given:
		t.check(&t.point, '.', text, line)
		t.check(&t.comma, c.mark(','), text, line)
	case c.kind != tuple.Any:
		t.point.widen(c.kind, line, text)
		t.comma.kind = tuple.String
		t.noteRounding(c.kind, text)
	case isMissing(text):
		t.missing.see(line, text)
	default:
		t.infer(text, line, marked)
	}
}

// teachesNothing is a quick test for a plain number in a column that has had such numbers, and whose decimal mark is no longer in doubt.
func (t *tally) teachesNothing(c *cell) bool {
	kind := t.point.kind
	switch hasOnlyPoints := t.comma.kind == tuple.String || t.comma.refused != nil && t.withPoint.line != 0 && (t.withNoMark || bytes.IndexByte(c.text, '.') >= 0); {
	case kind == tuple.Float && hasOnlyPoints && c.number == tuple.Float:
		return true
	case kind == tuple.Float && hasOnlyPoints, kind == tuple.Int && (t.comma.kind == tuple.String || t.comma.kind == tuple.Int && t.withNoMark):
		_, isPlain := plainNumber(c.text, kind)
		return isPlain && c.kind == tuple.Any
	default:
		return false
	}
}

func (t *tally) infer(text []byte, line int, marked bool) {
	kind := classify(text, '.')
	t.point.widen(kind, line, text)
	t.noteRounding(kind, text)
	if marked {
		kind = classify(text, ',')
	}
	if t.comma.kind != tuple.String {
		t.comma.widen(kind, line, text)
	}
}

func (t *tally) noteRounding(kind tuple.Kind, text []byte) {
	if kind == tuple.Int && len(text) > 15 {
		plain, _ := respell(text, '.')
		n, _ := notation.ParsePlain(plain, tuple.Int)
		t.inexact = t.inexact || !FitsFloat(int64(n.Bits))
	}
}

func (t *tally) check(r *reading, decimal byte, text []byte, line int) {
	if r.refused == nil {
		if _, err := t.field(text, decimal); err != nil {
			r.refused = lineError(line, "%s: %w", &t.Column, err)
		}
	}
}

// ownDecimal is the decimal mark that the column's cells prove, or 0.
func (t *tally) ownDecimal() byte {
	switch point, comma := t.point.numeric(), t.comma.numeric(); {
	case point && !comma:
		return '.'
	case comma && !point:
		return ','
	default:
		return 0
	}
}
