package tabular

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
)

const (
	sampleRows = 200 // rows that decide a file's layout
	titleRows  = 20  // most rows above a header
)

// sampled is a record from the head of a file.
type sampled struct {
	cells      []string
	line, last int   // its first and last lines
	quoted     []int // the places of its cells that are in quotes
}

func (s sampled) cell(i int) string {
	if i < len(s.cells) {
		return strings.TrimSpace(s.cells[i])
	}
	return ""
}

func sampledRow(cells []cell, line int) sampled {
	row := sampled{line: line, last: line}
	for i, c := range cells {
		row.cells = append(row.cells, string(c.text))
		if c.quoted {
			row.quoted = append(row.quoted, i)
		}
	}
	return row
}

// sampleOf stops at a broken row, which the full read reports.
func sampleOf(r rowReader) (rows []sampled) {
	for cells, err := r.next(); err == nil && len(rows) < sampleRows; cells, err = r.next() {
		rows = append(rows, sampledRow(cells, r.line()))
	}
	return rows
}

func (s sampled) hashed() bool { return strings.HasPrefix(s.cell(0), "#") }

func (s sampled) text() string { return strings.Join(s.cells, ", ") }

func (s sampled) filled() (count, width int) {
	for i := range s.cells {
		if s.cell(i) != "" {
			count, width = count+1, i+1
		}
	}
	return count, width
}

// sampleRecords stops at a broken record, which the full read reports.
func sampleRecords(s sample, delimiter byte) (rows []sampled) {
	r := records{lines: s.lines(), delimiter: delimiter}
	for cells, err := r.next(); err == nil && len(rows) < sampleRows; cells, err = r.next() {
		row := sampledRow(cells, r.start)
		row.last = r.lines.number
		if len(cells) > 1 || !isComment(cells) || !isRemark(cells) {
			rows = append(rows, row)
		}
	}
	return rows
}

// commonWidth returns the most common number of cells, other than one, and how
// many rows have it. The earliest wins a tie, because that is the header's.
func commonWidth(rows []sampled) (width, count int) {
	counts := map[int]int{}
	for _, row := range rows {
		counts[len(row.cells)]++
	}
	width = 1
	for _, row := range rows {
		if n := len(row.cells); n > 1 && counts[n] > count {
			width, count = n, counts[n]
		}
	}
	return width, count
}

// findDelimiter picks the one that splits most lines alike. Rows would favour a wrong one, which cuts quoted cells at their line ends.
// A tie goes to the one that leaves more quotes around whole cells. After that commas lose, because they may be decimal.
func findDelimiter(s sample, format Format) byte {
	best, most, mostQuoted := byte(','), 0, 0
	if format == TSV {
		best = '\t'
	}
	for _, delimiter := range []byte("\t;,") {
		rows := sampleRecords(s, delimiter)
		width, count := commonWidth(rows)
		lines, quoted := 0, 0
		for _, row := range rows {
			if quoted += len(row.quoted); count > 0 && len(row.cells) == width {
				lines += row.last - row.line + 1
			}
		}
		better := lines > most || lines == most && lines > 0 && quoted > mostQuoted
		if better && (delimiter == best || count*3 > len(rows) && (format != TSV || count == len(rows))) {
			best, most, mostQuoted = delimiter, lines, quoted
		}
	}
	if most == 0 && len(sampleRecords(s, best)) == 0 { // the rows are too long to sample
		for _, delimiter := range []byte("\t;,") {
			if bytes.IndexByte(s.text, delimiter) >= 0 {
				return delimiter
			}
		}
	}
	return best
}

// mayBeCommas reports whether commas split the rows as evenly as semicolons do, into more
// cells, and some of those commas stand in no number.
func mayBeCommas(s sample) bool {
	semicolons := sampleRecords(s, ';')
	width, count := commonWidth(semicolons)
	commaWidth, commaCount := commonWidth(sampleRecords(s, ','))
	return commaCount == count && commaWidth > width && slices.ContainsFunc(semicolons, func(row sampled) bool {
		return len(row.quoted) == 0 && slices.ContainsFunc(row.cells, func(text string) bool { return strings.Contains(text, ",") && !isValue(text) })
	})
}

// mayBeSpaces reports whether most rows are one cell, in which a molecule stands beside an id.
func mayBeSpaces(rows []sampled) bool {
	width, _ := commonWidth(rows)
	return width == 1 && share(rows, 0, func(text string) bool {
		words := strings.Fields(text)
		return len(words) > 1 && !isMolecule(text) && slices.ContainsFunc(words[:2], func(word string) bool {
			return len(word) > 2 && isMolecule(word) && closesRings(word) && strings.ContainsAny(word, "Cc")
		})
	}) >= 0.5
}

func (t *Table) openDelimited(s sample, lines *lines) (rowReader, error) {
	o := &t.options
	if first, _ := s.lines().next(); s.skip == 0 && len(first) == len("sep=;") && bytes.EqualFold(first[:4], []byte("sep=")) {
		s.skip, lines.skip, o.Delimiter = 1, 1, cmp.Or(o.Delimiter, first[4])
	}
	if o.Delimiter == 0 {
		o.Delimiter = findDelimiter(s, o.Format)
		if o.Delimiter == ';' && mayBeCommas(s) {
			return nil, errors.New("cannot tell whether commas or semicolons split the cells; give --delimiter")
		}
		if mayBeSpaces(sampleRecords(s, o.Delimiter)) {
			return nil, errors.New("cannot tell whether spaces split the cells; give --format smi, or --delimiter tab to keep each line whole")
		}
	}
	d := &delimitedRows{records: records{lines: lines, delimiter: o.Delimiter}, minWidth: 1, maxWidth: headBytes, notes: o.Notes}
	rows := withoutComments(sampleRecords(s, o.Delimiter))
	if len(rows) == 0 {
		return d, nil
	}
	top, header, err := findTop(rows, o.Header)
	if err != nil {
		return nil, err
	}
	if len(rows) == 1 && len(s.text) == headBytes && !header && o.Header == nil && !slices.ContainsFunc(rows[0].cells, isValue) {
		return nil, askAboutHeader(rows[0], nil) // the rows below it are too long to sample
	}
	if header && o.Header == nil && judgeHeader(rows[top], rows[top+1:]) != isHeader {
		return nil, askAboutHeader(rows[top], rows[top+1:])
	}
	if top > 0 {
		t.note("skipped what is above line %d as a title", rows[top].line)
	}
	rows = rows[top:]
	lines.skip, d.maxWidth = rows[0].line-1, len(rows[0].cells)
	for _, row := range rows {
		_, width := row.filled()
		d.minWidth = max(d.minWidth, min(width, d.maxWidth))
	}
	if header {
		lines.skip, d.marked = rows[0].last, isMarkedHeader(rows[0], rows[1:])
		d.quotesSome = len(rows[0].quoted) < len(rows[0].cells)
		d.quotesAll = slices.ContainsFunc(rows[0].quoted, func(i int) bool { return i > 0 && isPlain([]byte(rows[0].cells[i])) })
		for i := range rows[0].cells {
			d.header = append(d.header, rows[0].cell(i))
		}
		rows = rows[1:]
		if len(rows) > 1 && isUnits(rows[0], rows[1:]) {
			t.note("skipped line %d as a row of units", rows[0].line)
			lines.skip, rows = rows[0].last, rows[1:]
		}
	}
	d.hashIsData = share(rows, 0, func(text string) bool { return text[0] == '#' }) == 1
	if !d.hashIsData {
		rows = slices.DeleteFunc(rows, sampled.hashed)
	}
	return t.withoutNotes(d, rows), nil
}

// withoutComments drops the rows that start with # and are not as wide as the table, or are remarks.
// What is left may be a header such as #id,smiles, or data such as #ff0000,red.
func withoutComments(rows []sampled) []sampled {
	plain := slices.DeleteFunc(slices.Clone(rows), sampled.hashed)
	if len(plain) == 0 {
		return rows
	}
	width, _ := commonWidth(plain)
	rows = slices.DeleteFunc(rows, func(row sampled) bool { return row.hashed() && len(row.cells) != width })
	// Of the comments above the first plain row, only the last can be a header, and only if that row is none.
	if top := slices.IndexFunc(rows, func(row sampled) bool { return !row.hashed() }); top > 0 {
		if looksLikeHeader(plain[0], plain[1:]) || judgeHeader(plain[0], plain[1:]) == isHeader {
			return rows[top:]
		}
		if count, _ := rows[top-1].filled(); count == width && judgeHeader(rows[top-1], plain) == isHeader {
			return rows[top-1:]
		}
	}
	return rows
}
