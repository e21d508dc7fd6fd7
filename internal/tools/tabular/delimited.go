package tabular

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// records splits lines into cells as RFC 4180 says. Unlike encoding/csv, it trims
// a cell only if that has no quotes, and an unclosed quote cannot use up memory.
type records struct {
	lines     *lines
	delimiter byte
	start     int // the line on which the last record began
	cells     []cell
	text      []byte
}

// next returns the next record that has a filled cell.
func (r *records) next() ([]cell, error) {
	for {
		line, err := r.lines.first()
		if err != nil {
			return nil, err
		}
		r.start, r.cells = r.lines.number, r.cells[:0]
		if bytes.IndexByte(line, '"') < 0 || bytes.HasPrefix(line, []byte("# ")) { // a comment's quotes need not pair up
			for more := true; more; {
				var text []byte
				text, line, more = cutCell(line, r.delimiter)
				r.cells = append(r.cells, cell{text: text})
			}
		} else if err := r.splitQuoted(line); err != nil {
			return nil, err
		}
		if filledWidth(r.cells) > 0 {
			return r.cells, nil
		}
	}
}

func cutCell(line []byte, delimiter byte) (text, rest []byte, more bool) {
	if end := bytes.IndexByte(line, delimiter); end >= 0 {
		return bytes.TrimSpace(line[:end]), line[end+1:], true
	}
	return bytes.TrimSpace(line), nil, false
}

// splitQuoted copies the cells, because a record may go on in later lines.
func (r *records) splitQuoted(line []byte) (err error) {
	r.text = r.text[:0]
	for more := true; more; {
		begin := len(r.text)
		inner, quoted := bytes.CutPrefix(bytes.TrimLeft(line, " "), []byte(`"`))
		if quoted {
			if line, err = r.unquote(inner); err != nil {
				return err
			}
		}
		var plain []byte
		plain, line, more = cutCell(line, r.delimiter)
		if quoted && len(plain) > 0 {
			return lineError(r.start, "%.20q follows a closing quote; a quote is missing, or one inside a cell is not doubled", plain)
		}
		r.text = append(r.text, plain...)
		text := r.text[begin:]
		c := cell{text: text, quoted: quoted}
		if quoted && len(text) > 0 && text[0] == '\'' && needsApostrophe(text[1:]) {
			if c.text, c.guarded = text[1:], true; isNumberWithComma(c.text) {
				c.kind = tuple.String
			}
		}
		r.cells = append(r.cells, c)
	}
	return nil
}

// unquote appends a quoted cell to r.text, and returns what follows its closing quote.
func (r *records) unquote(line []byte) ([]byte, error) {
	for {
		text, rest, found := bytes.Cut(line, []byte(`"`))
		r.text = append(r.text, text...)
		switch {
		case found && bytes.HasPrefix(rest, []byte(`"`)):
			r.text, line = append(r.text, '"'), rest[1:]
		case found:
			return rest, nil
		default:
			r.text = append(r.text, r.lines.ending...)
			var err error
			if line, err = r.lines.next(); errors.Is(err, io.EOF) || len(r.text) > limits.RowBytes {
				return nil, lineError(r.start, "a quote is never closed")
			} else if err != nil {
				return nil, err
			}
		}
	}
}

// filledWidth is the length of row without the empty cells at its end.
func filledWidth(row []cell) int {
	width := len(row)
	for width > 0 && len(row[width-1].text) == 0 {
		width--
	}
	return width
}

// delimitedRows are the records below a file's header.
type delimitedRows struct {
	stateless
	records
	header []string
	// A row has at least minWidth cells, and none filled past maxWidth.
	minWidth, maxWidth int
	// hashIsData is set if the first column's cells start with #, so that a full row which does is no comment.
	hashIsData bool
	// marked is set if only the quotes around its first cell tell the header from a row.
	marked bool
	// quotesAll is set if the header has quotes that no export would give it.
	quotesAll bool
	// quotesSome is set if the header has a name without quotes.
	quotesSome bool
	notes      NoteRows
}

func (d *delimitedRows) line() int       { return d.start }
func (d *delimitedRows) names() []string { return d.header }

func (d *delimitedRows) fork(t *Table) rowReader {
	fork := *d
	fork.records = records{lines: t.lines, delimiter: d.delimiter}
	return &fork
}

func (d *delimitedRows) next() ([]cell, error) {
	for {
		row, err := d.records.next()
		switch {
		case err != nil:
			return nil, err
		case isComment(row) && d.isOnlyComment(row):
		case isComment(row) && !d.hashIsData && d.notes != LoadNotes && !repeatsHeader(row, d.header):
			if d.notes != SkipNotes {
				return nil, lineError(d.start, "the row starts with #, so it may be commented out; give --notes skip or --notes load")
			}
		case len(row) < d.minWidth:
			return nil, lineError(d.start, "the row has %d of the table's %d columns", len(row), d.minWidth)
		case filledWidth(row) > d.maxWidth:
			return nil, lineError(d.start, "the row has %d columns, but the table has %d; a cell with %q in it needs quotes",
				filledWidth(row), d.maxWidth, d.delimiter)
		case d.delimiter == '\t' && d.lines.number > d.start && d.notes != LoadNotes && linesAreRows(row):
			return nil, lineError(d.start, "a quote joins the rows down to line %d into one; give --notes load if that is right, "+
				"or else put the cell in quotes and double its own", d.lines.number)
		case len(d.header) == 1 && len(row) == 1 && string(row[0].text) == d.header[0] && !repeatsHeader(row, d.header) && d.notes != LoadNotes:
			if d.notes != SkipNotes {
				return nil, lineError(d.start, "%.60q may repeat the header; give --notes skip or --notes load", d.header[0])
			}
		case !repeatsHeader(row, d.header), d.marked && !row[0].quoted:
			return row[:min(len(row), d.maxWidth)], nil
		}
	}
}

func isComment(row []cell) bool {
	return len(row[0].text) > 0 && row[0].text[0] == '#' && !row[0].quoted
}

// isOnlyComment reports whether a row that starts with # cannot be one of the table's.
func (d *delimitedRows) isOnlyComment(row []cell) bool {
	return len(row) < d.minWidth || !d.hashIsData && (isRemark(row) || filledWidth(row) > d.maxWidth && isRemark(row[:1]))
}

// isRemark tells "# a remark, in words" from a row that starts with a cell such as "#17 isomer A", or is commented out.
func isRemark(row []cell) bool {
	text := row[0].text
	switch {
	case slices.ContainsFunc(row[1:], func(c cell) bool { return isValue(string(c.text)) || len(c.text) > 1 && isMolecule(string(c.text)) }):
		return false
	case len(text) == 1 || text[1] == '#' || text[1] == ' ':
		return true
	default:
		return bytes.IndexByte(text, ' ') >= 0 && !hasDigit(string(text[:2])) && filledWidth(row) == 1
	}
}

// linesAreRows reports whether each line of a record would be a full row if its quotes were text,
// as they are for most programs that write tabs.
func linesAreRows(row []cell) bool {
	texts := make([]string, len(row))
	for i, c := range row {
		texts[i] = string(c.text)
	}
	for line := range strings.SplitSeq(lineEnds.Replace(strings.Join(texts, "\t")), "\n") {
		if strings.Count(line, "\t") != len(row)-1 {
			return false
		}
	}
	return len(row) > 1
}

// repeatsHeader finds the headers inside files that were joined end to end. One word alone must be a usual name.
func repeatsHeader(row []cell, header []string) bool {
	return slices.EqualFunc(row, header, func(c cell, name string) bool { return string(c.text) == name }) &&
		(len(header) > 1 || rankOf(header[0]) == sureName)
}
