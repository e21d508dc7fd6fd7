package tabular

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"strings"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// footerRows is the most rows that a footer has.
const footerRows = 20

// footer holds back rows that have no number or molecule where the others do. They are rows
// with missing values if a proper row follows them, and may be a footer if the file ends.
type footer struct {
	held     []heldRow
	released int // how many of held are known to be rows
	current  int // the line of the row that was passed on last
	// isFork is set if the rows may go on after their seeming end.
	isFork bool
}

type heldRow struct {
	cells []cell
	line  int
}

func (f *noteFilter) line() int       { return f.current }
func (f *noteFilter) holdsRows() bool { return len(f.held) > 0 }

func (f *noteFilter) next() ([]cell, error) {
	for f.released == 0 {
		row, err := f.nextUnlabelled()
		if errors.Is(err, io.EOF) {
			return nil, f.end()
		} else if err != nil {
			return nil, err
		}
		bare := f.isBare(row)
		if f.current = f.rowReader.line(); !bare && len(f.held) == 0 {
			return row, nil
		}
		f.held = append(f.held, heldRow{cloneRow(row), f.current})
		if f.released = len(f.held); bare {
			f.released = max(0, len(f.held)-footerRows)
		}
	}
	first := f.held[0]
	f.held, f.released, f.current = f.held[1:], f.released-1, first.line
	return first.cells, nil
}

// end deals with the rows that are still held, and returns io.EOF unless the user has to decide about them.
func (f *noteFilter) end() error {
	for _, row := range f.held {
		if f.table.options.Notes != SkipNotes || f.isFork {
			return askAboutNote(row.cells, row.line)
		}
		f.skip(row.line)
	}
	f.held = nil
	return io.EOF
}

// isBare reports whether a row has none of the numbers and molecules of the others. Since numbers
// are often missing, a table without molecules also needs the row to be a lone phrase. A full row
// of totals counts too.
func (f *noteFilter) isBare(row []cell) bool {
	if first := row[0].text; len(row) > 1 && len(first) > 0 && first[0] > '9' && isSummary(first) && bytes.Contains(bytes.ToLower(first), []byte("total")) {
		return !f.hasMolecule(row)
	}
	molecules, numbers := false, false
	for i, traits := range f.traits {
		switch text := cellAt(row, i).text; {
		case traits.holds == nil, traits.words:
		case traits.molecules && (hasOnlyAtoms(text) || substituent.Match(text)), !traits.molecules && isNumeric(text):
			return false
		default:
			molecules, numbers = molecules || traits.molecules, true
		}
	}
	return molecules || numbers && filledWidth(row) == 1 && !f.traits[0].spaced && bytes.IndexByte(row[0].text, ' ') >= 0
}

// substituent matches the short names of groups, such as OMe, which stand among molecules in a table of R groups.
var substituent = regexp.MustCompile(`^(\d-|[inst]-?)?((Me|Et|Pr|Bu|Ph|Bn|Bz|Ac|Ts|Ms|Tf|Boc|Cl|Br|[HCNOSF])\d?)+$`)

func isNumeric(text []byte) bool {
	if len(text) > 0 && text[0]-'0' <= 9 {
		return true
	}
	if _, plain := plainNumber(text, tuple.Float); plain {
		return true
	}
	return hasDigit(string(text)) && (isValue(string(text)) || isCensored(string(text)))
}

// hasOnlyAtoms is a quick test, which every molecule passes and hardly any word does.
func hasOnlyAtoms(text []byte) bool {
	for _, c := range text {
		if notPlainAtom[c] {
			return c == '[' || c == '|'
		}
	}
	return len(text) > 0 && (text[0] >= 'A' || text[0] == '*')
}

var notPlainAtom = func() (table [256]bool) {
	for c := 'A'; int(c) < len(table); c++ {
		table[c] = !strings.ContainsRune(`BCNOPSFIlrbcnops\~`, c)
	}
	return table
}()
