package tabular

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

var smilesShape = regexp.MustCompile(
	`^(\[[^\] ]+\]|Cl|Br|[BCNOPSFIbcnops*])(\[[^\] ]+\]|Cl|Br|[BCNOPSFIbcnops*0-9()=#$:/\\.%+@<>~-])*( \|.*\|)?$`)

// isMolecule reports whether text is spelled as SMILES or CXSMILES is. It checks no chemistry.
func isMolecule(text string) bool {
	if text == "" || !strings.Contains("[BCNOPSFIbcnops*", text[:1]) { // which spares most cells the slow search
		return false
	}
	return smilesShape.MatchString(text)
}

// isPlainlyMolecule reports whether text is a molecule that can hardly be a word, as BBB or no can.
func isPlainlyMolecule(text string) bool {
	return isMolecule(text) && closesRings(text) && (strings.Count(strings.ToUpper(text), "C") > 1 || strings.ContainsAny(text, "[(=#"))
}

// closesRings tells a molecule from a name that is spelled like one, such as BB1.
func closesRings(molecule string) bool {
	molecule, _, _ = strings.Cut(molecule, " ")
	open, bracketed := 0, false
	for _, c := range molecule {
		bracketed = c == '[' || bracketed && c != ']'
		if !bracketed && '0' <= c && c <= '9' {
			open ^= 1 << (c - '0')
		}
	}
	return open == 0
}

// smilesRows reads a SMILES string and then a name, which may hold spaces. More
// columns need tabs or a header.
type smilesRows struct {
	stateless
	lines  *lines
	header []string
	width  int // 0 while the head of the file is sampled
	cells  []cell
}

func (t *Table) openSMILES(s sample, lines *lines) (rowReader, error) {
	r := &smilesRows{lines: lines, width: 2}
	rows := sampleOf(&smilesRows{lines: s.lines()})
	if len(rows) == 0 {
		return r, nil
	}
	named, hasMolecule := rows[0], rowHasMolecule(rows[0])
	if line, _ := (sample{s.text, s.whole, named.line - 1}).lines().next(); bytes.Contains(line, []byte("\t")) {
		named.cells = strings.Split(strings.TrimSpace(string(line)), "\t")
	} else {
		named.cells = strings.Fields(string(line))
	}
	header := !isMolecule(rows[0].cell(0)) && slices.ContainsFunc(named.cells, namesSMILES)
	molecules := 0
	for _, row := range rows {
		if rowHasMolecule(row) || header && slices.ContainsFunc(strings.Fields(row.cell(1)), isMolecule) {
			molecules++
		}
	}
	switch {
	case t.options.Header != nil:
		header = *t.options.Header
	case !header && !hasMolecule && molecules > 0:
		header = rankInPlace(named.cell(0), rows[1:], 0, true) == sureName
		if !header && !strings.ContainsAny(named.cell(0), "0123456789()=[]") {
			return nil, askAboutHeader(named, rows[1:])
		}
	}
	if header {
		r.header, r.width, lines.skip, rows = named.cells, max(2, len(named.cells)), named.line, rows[1:]
		s.skip = named.line
	} else if width, _ := commonWidth(rows); width > r.width {
		r.width = width
	}
	if molecules*2 < len(rows) {
		return nil, errors.New("most lines have no SMILES string; if this is a table, give --format csv")
	}
	t.width = r.width
	return t.withoutNotes(r, sampleOf(&smilesRows{lines: s.lines(), header: r.header, width: r.width})), nil
}

// rowHasMolecule looks at every cell, since some libraries put the name first.
func rowHasMolecule(row sampled) bool { return slices.ContainsFunc(row.cells, isMolecule) }

func namesSMILES(name string) bool { return strings.Contains(strings.ToLower(name), "smiles") }

func (r *smilesRows) line() int       { return r.lines.number }
func (r *smilesRows) names() []string { return r.header }

func (r *smilesRows) fork(t *Table) rowReader {
	return &smilesRows{lines: t.lines, header: r.header, width: r.width}
}

func (r *smilesRows) next() ([]cell, error) {
	for {
		line, err := r.lines.filled()
		if err != nil {
			return nil, err
		}
		line = bytes.TrimLeft(line, " ")
		if line[0] == '#' {
			continue
		}
		switch fits := r.split(line); {
		case repeatsHeader(r.cells, r.header):
		case !fits:
			return nil, lineError(r.line(), "the row does not split into the table's %d columns; put one tab between cells", r.width)
		default:
			return r.cells, nil
		}
	}
}

// split cuts a line into cells, and reports whether it is sure that each is in its column.
func (r *smilesRows) split(line []byte) (fits bool) {
	end := len(line)
	for _, space := range [...]byte{' ', '\t'} { // which is much quicker than IndexAny
		if at := bytes.IndexByte(line[:end], space); at >= 0 {
			end = at
		}
	}
	r.cells = append(r.cells[:0], cell{text: line[:end], kind: tuple.String})
	if extension, ok := bytes.CutPrefix(line[end:], []byte(" |")); ok { // CXSMILES
		if size := bytes.IndexByte(extension, '|'); size >= 0 {
			end += len(" ||") + size
			r.cells[0].text = line[:end]
		}
	}
	rest := line[end:]
	switch {
	case len(bytes.TrimSpace(rest)) == 0:
		return true
	case bytes.IndexByte(rest, '\t') >= 0:
		r.appendCells(bytes.TrimPrefix(bytes.TrimLeft(rest, " "), []byte("\t")), '\t')
		return r.width == 0 || len(r.cells) >= r.width && filledWidth(r.cells) <= r.width
	case r.width <= 2:
		r.cells = append(r.cells, cell{text: bytes.TrimSpace(rest)})
		return true
	default:
		return r.splitAtSpaces(rest[1:])
	}
}

// splitAtSpaces splits what follows the SMILES string in a table of three or more columns.
func (r *smilesRows) splitAtSpaces(rest []byte) (fits bool) {
	// RDKit writes one space between cells, even around an empty one. Others pad with spaces.
	r.appendCells(rest, ' ')
	if len(r.cells) == r.width {
		return true
	}
	r.cells = slices.DeleteFunc(r.cells, func(c cell) bool { return len(c.text) == 0 })
	if len(r.cells) <= r.width {
		return len(r.cells) == r.width
	}
	// Spare words can only belong to the last column if it is the first to hold words.
	last := r.width - 1
	if slices.IndexFunc(r.cells[1:], func(c cell) bool { return !isValue(string(c.text)) }) != last-1 {
		return false
	}
	for _, c := range r.cells[1:last] {
		rest = bytes.TrimSpace(rest)[len(c.text):]
	}
	r.cells = append(r.cells[:last], cell{text: bytes.TrimSpace(rest)})
	return true
}

func (r *smilesRows) appendCells(text []byte, delimiter byte) {
	for more := true; more; {
		var first []byte
		first, text, more = cutCell(text, delimiter)
		r.cells = append(r.cells, cell{text: first})
	}
}
