package tabular

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// stripe is some consecutive rows of a table with typed columns, which is Parquet or Arrow.
type stripe struct {
	first, rows int
	// columns start a reading of each wanted column. The others are nil.
	columns []func() valueReader
}

// valueReader fills dst with a column's next values. A null has the kind Any. It may panic on damage.
type valueReader func(dst []tuple.Field) error

// stripeRows returns how many rows of a size make a piece. Small ones grow as cells.
func (t *Table) stripeRows(rowBytes int64) int {
	return max(t.options.pieceBytes/int(max(rowBytes, 32)), 1)
}

// decodedRows is how many values of each column are decoded at a time.
const decodedRows = 128

type typedColumn struct {
	kind     tuple.Kind // Any if the column is not read
	unsigned bool
	// unspelled is set if the pass needs only the values of these numbers.
	unspelled bool
}

// typedRows spells typed columns as cells, so that one set of rules serves all formats. A row's number stands for its line.
type typedRows struct {
	stateless
	table   *Table
	header  []string
	columns []typedColumn

	readers []valueReader
	values  [][]tuple.Field
	// at and decoded are places in values, and left counts the stripe's rows after those.
	at, decoded, left int
	number            int
	text              []byte
	cells             []cell
}

// newTypedRows refuses a wanted column whose values no field can hold, which has the kind Any. With none named, all are wanted.
func (t *Table) newTypedRows(header []string, columns []typedColumn) (*typedRows, error) {
	picked := make([]bool, len(columns))
	for _, name := range t.options.Columns {
		if i, err := findColumn(name, header, len(columns)); err == nil { // the survey refuses a name that no outside column has either
			picked[i] = true
		}
	}
	for i := range columns {
		if t.options.Columns != nil && !picked[i] {
			columns[i].kind = tuple.Any
		} else if columns[i].kind == tuple.Any {
			return nil, fmt.Errorf("column %d (%q) holds lists, dates, durations, decimals or other values that a field cannot; "+
				"convert it, or pick others with --columns", i+1, header[i])
		}
	}
	t.typed = &typedRows{table: t, header: header, columns: columns}
	return t.typed, nil
}

// kindOf returns the kind that the table declares for a wanted cell of its rows, or Any for another.
func (r *typedRows) kindOf(cell int) tuple.Kind {
	if cell < len(r.columns) {
		return r.columns[cell].kind
	}
	return tuple.Any
}

// spellOnlyFor leaves out the text of the numbers that these columns take as they are.
func (r *typedRows) spellOnlyFor(columns []Column) {
	for i := range r.columns {
		own := &r.columns[i]
		own.unspelled = !slices.ContainsFunc(columns, func(c Column) bool { return c.index == i && !c.takesAsItIs(own.kind) })
	}
}

func (r *typedRows) line() int       { return r.number }
func (r *typedRows) names() []string { return r.header }

func (r *typedRows) fork(t *Table) rowReader {
	t.typed = &typedRows{table: t, header: r.header, columns: r.columns}
	return t.typed
}

func (r *typedRows) next() ([]cell, error) {
	if r.at == r.decoded {
		if err := r.decode(); err != nil {
			return nil, err
		}
	}
	r.number++
	text := r.text[:0]
	for i, values := range r.values {
		c, column := &r.cells[i], &r.columns[i]
		if values == nil || values[r.at].Kind == tuple.Any {
			*c = cell{}
			continue
		}
		value, start := &values[r.at], len(text)
		*c = cell{kind: value.Kind}
		switch {
		case value.Kind == tuple.String:
			if c.text = value.Data; !utf8.Valid(c.text) {
				return nil, lineError(r.number, "the text in column %d is not UTF-8", i+1)
			}
			continue
		case value.Kind == tuple.Int && column.unsigned && value.Bits > math.MaxInt64:
			text = strconv.AppendUint(text, value.Bits, 10)
			*c = cell{text: text[start:]} // so that the survey notices that it is too large
			continue
		case value.Kind == tuple.Int:
			*c = cell{number: tuple.Int, bits: value.Bits}
		case value.Kind == tuple.Float:
			if c.number, c.bits = tuple.Float, value.Bits; math.IsNaN(value.Float()) {
				c.bits = math.Float64bits(math.NaN())
			}
		}
		if c.number == tuple.Any || !column.unspelled {
			text = notation.AppendPlain(text, value)
			c.text, c.pointed = text[start:], true
		}
	}
	r.at, r.text = r.at+1, text
	return r.cells, nil
}

func (r *typedRows) decode() (err error) {
	defer r.table.options.Format.recoverDamage(&err)
	for r.left == 0 {
		next, err := r.table.supply(true)
		if err != nil {
			return err
		}
		if r.cells == nil {
			r.cells, r.readers, r.values = make([]cell, len(r.columns)), make([]valueReader, len(r.columns)), make([][]tuple.Field, len(r.columns))
		}
		for i, open := range next.stripe.columns {
			if open != nil {
				r.readers[i], r.values[i] = open(), slices.Grow(r.values[i][:0], decodedRows)
			}
		}
		r.number, r.left = next.stripe.first, next.stripe.rows
	}
	count := min(r.left, decodedRows)
	for i, read := range r.readers {
		if read == nil {
			continue
		}
		r.values[i] = r.values[i][:count]
		if err := read(r.values[i]); err != nil {
			return r.table.options.Format.damaged(err)
		}
	}
	r.at, r.decoded, r.left = 0, count, r.left-count
	return nil
}

func boolBits(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func (f Format) damaged(cause error) error {
	if feature, sound := errors.AsType[unreadFeature](cause); sound {
		return feature
	}
	what := "Parquet file"
	if f == Arrow {
		what = "Arrow stream"
	}
	return fmt.Errorf("the %s is damaged or cut short: %s", what, cause.Error()) // unwrapped, an io.EOF would end the rows
}

// recoverDamage turns a panic, which is how the libraries meet some damage, into an error.
func (f Format) recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = f.damaged(fmt.Errorf("%v", cause))
	}
}
