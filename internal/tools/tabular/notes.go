package tabular

import (
	"bytes"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/protocol/notation"
)

// NoteRows says what becomes of rows that look like notes, units or sums. By default the file is refused.
type NoteRows string

// The user's answers.
const (
	SkipNotes NoteRows = "skip"
	LoadNotes NoteRows = "load"
)

// reportedNotes is how many skipped rows the user is told of.
const reportedNotes = 10

// summaries label the rows that a spreadsheet's user adds below a table.
var summaries = append(strings.Fields("total totals subtotal sum mean average median min max count stdev"), longestSummary)

const longestSummary = "grand total"

// noteFilter passes on the rows of a table that are not notes. It knows a note by two things:
// the row has neither a number nor a molecule in the columns that hold them, and it reads as a label.
type noteFilter struct {
	rowReader
	table  *Table
	body   []sampled // the rows of the file's head that have a number or a molecule
	traits []columnTraits
	// molecules are the columns after the first that surely hold molecules.
	molecules []int
	// headings are the names that start a header which stands among the rows.
	headings []string
	// leading holds until the first row of data.
	leading bool
	skipped int
	footer
}

type columnTraits struct {
	// holds accepts the cells of a column of numbers or molecules. It is nil for any other.
	holds     func(text string) bool
	molecules bool
	spaced    bool // some cell has a space in it
	// words is set if what looks like molecules may be words such as no, B or Boc, so that a row without one is no odd row.
	words bool
}

// withoutNotes wraps rows, given the sampled head of the table without its header.
func (t *Table) withoutNotes(rows rowReader, head []sampled) rowReader {
	body := slices.DeleteFunc(slices.Clone(head), func(row sampled) bool {
		return isSummary([]byte(row.cell(0))) || !slices.ContainsFunc(row.cells, func(text string) bool { return isValue(text) || isMolecule(text) })
	})
	if len(body) == 0 || t.options.Notes == LoadNotes {
		return rows
	}
	declaredData := t.options.Header != nil && !*t.options.Header && t.options.Notes != SkipNotes
	f := &noteFilter{rowReader: rows, table: t, body: body, headings: append([]string{"smiles"}, rows.names()...), leading: !declaredData}
	width, _ := commonWidth(body)
	for i := range width {
		traits := columnTraits{spaced: share(body, i, func(text string) bool { return strings.Contains(text, " ") && !isMolecule(text) }) > 0}
		if holdsValues(body, i) {
			traits.holds = isValue
		} else if holdsMolecules(body, i) {
			traits.holds, traits.molecules, traits.words = isMolecule, true, !showsMolecules(head, i)
			if i > 0 && !traits.words {
				f.molecules = append(f.molecules, i)
			}
		}
		f.traits = append(f.traits, traits)
	}
	if share(head, 0, func(text string) bool { return text == head[0].cell(0) }) == 1 && len(head) > 1 && !isValue(head[0].cell(0)) {
		return rows // every row starts with the name of its tuple, as in an export
	}
	return f
}

// showsMolecules reports whether a column has a cell that can hardly be a word, and molecules in half its rows down to the last of them.
func showsMolecules(head []sampled, column int) bool {
	for len(head) > 0 && !isMolecule(head[len(head)-1].cell(column)) {
		head = head[:len(head)-1]
	}
	return share(head, column, isMolecule) >= 0.5 && share(head, column, isPlainlyMolecule) > 0
}

func (f *noteFilter) learned() int {
	if f.leading {
		return 0
	}
	return 1 + min(f.skipped, reportedNotes) + f.rowReader.learned()
}

func (f *noteFilter) fork(t *Table) rowReader {
	fork := *f
	fork.rowReader, fork.table, fork.footer = f.rowReader.fork(t), t, footer{isFork: true}
	return &fork
}

// nextUnlabelled returns the next row that does not read as a note.
func (f *noteFilter) nextUnlabelled() ([]cell, error) {
	for {
		row, err := f.rowReader.next()
		switch {
		case err != nil:
			return nil, err
		case !f.isNote(row):
			f.leading = false
			return row, nil
		case bytes.EqualFold(row[0].text, []byte("total")):
			f.skip(f.rowReader.line())
		case f.table.options.Notes != SkipNotes:
			return nil, askAboutNote(row, f.rowReader.line())
		default:
			f.skip(f.rowReader.line())
		}
	}
}

func askAboutNote(row []cell, line int) error {
	return lineError(line, "%.60q looks like a note, units or a sum, and not like the other rows; give --notes skip or --notes load",
		sampledRow(row, line).text())
}

func (f *noteFilter) skip(line int) {
	f.skipped++
	if f.skipped <= reportedNotes {
		f.table.note("skipped line %d as a note or a row of totals", line)
	}
}

func (f *noteFilter) isNote(cells []cell) bool {
	first := cells[0].text
	if len(cells) > 1 && len(first) <= len(longestSummary+":") && len(first) > 2 && first[0] > '9' && isSummary(first) {
		return !f.hasMolecule(cells) && (f.traits[0].holds != nil || slices.ContainsFunc(cells, func(c cell) bool { return len(c.text) == 0 }))
	}
	if f.lacksIDAndMolecule(cells) {
		return true
	}
	if !f.leading && !f.mayBeNote(cells) {
		return false
	}
	row := sampledRow(cells, 0)
	count, _ := row.filled()
	label := false
	for i, traits := range f.traits {
		text := row.cell(i)
		switch {
		case isMissing([]byte(text)):
		case traits.holds != nil && (traits.holds(text) || isCensored(text)):
			return false
		case traits.holds != nil && (count == 1 && len(f.traits) > 1 || containsFold(f.headings, text)):
			label = true
		case !traits.spaced && (strings.Count(text, " ") > 1 || strings.Contains(text, ": ") || traits.holds != nil && strings.Contains(text, " ")):
			label = true
		}
	}
	if label || !f.leading || len(f.traits) == 1 {
		return label
	}
	// Units and types stand right below the header.
	for i := range f.traits {
		if holdsValues(f.body, i) && !isMissing([]byte(row.cell(i))) {
			if failureWords[strings.ToLower(row.cell(i))] {
				return false
			}
			label = true
		}
	}
	return label && len(weigh(row, withoutRepeats(row, f.body)).fitting) == 0
}

func (f *noteFilter) hasMolecule(cells []cell) bool {
	return slices.ContainsFunc(f.molecules, func(i int) bool { return isMolecule(string(cellAt(cells, i).text)) })
}

// lacksIDAndMolecule reports whether a row has neither, in a table that starts with a number and has molecules.
func (f *noteFilter) lacksIDAndMolecule(cells []cell) bool {
	return len(f.molecules) > 0 && !slices.ContainsFunc(f.molecules, func(i int) bool { return i >= len(cells) || len(cells[i].text) > 0 }) &&
		f.traits[0].holds != nil && !f.traits[0].holds(string(cells[0].text))
}

// mayBeNote is a quick test that nearly every row of data fails.
func (f *noteFilter) mayBeNote(cells []cell) bool {
	first := cells[0].text
	if len(first) > 0 && notation.CountDigits(first) == len(first) && f.traits[0].holds != nil {
		return false
	}
	for _, name := range f.headings {
		if len(name) == len(first) && strings.EqualFold(name, string(first)) {
			return true
		}
	}
	return len(first) == 0 || !f.traits[0].spaced && first[len(first)-1] != '|' && bytes.IndexByte(first, ' ') >= 0 ||
		len(f.traits) > 1 && (filledWidth(cells) == 1 || !f.traits[1].spaced && bytes.IndexByte(cells[1].text, ' ') >= 0)
}

func isSummary(text []byte) bool {
	text = bytes.TrimSuffix(text, []byte(":"))
	return len(text) <= len(longestSummary) && slices.ContainsFunc(summaries, func(word string) bool { return len(word) == len(text) && strings.EqualFold(word, string(text)) })
}
