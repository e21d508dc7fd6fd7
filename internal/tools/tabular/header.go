package tabular

import (
	"path"
	"slices"
	"strings"
	"unicode"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

type verdict int

const (
	isData verdict = iota
	isHeader
	unsure
)

// headerWords are common in the names of columns and rare in their cells.
var headerWords = strings.Fields(`id ids name names smiles smi inchi inchikey mol molecule compound ligand structure formula
	title label key value param params parameter score path file filename url text description type category
	sequence input job task code note notes comment date`)

// failureWords stand in a cell whose number could not be had.
var failureWords = strings.Fields("failed fail failure timeout pending unknown missing inactive insoluble skipped nd n.d. tbd")

// evidence counts the cells of a row by how they compare with the cells below them.
type evidence struct {
	certain    int // a molecule over molecules, or the one text of its column
	values     int // numbers, bools and dates
	misplaced  int // values over molecules, as in the header 0,1 that pandas writes
	alike      int // text that recurs below, or is built as the text below is
	overValues int // words over numbers
	overCodes  int // words over molecules or ids
	known      int // usual names of columns
	irregular  int // text that is more than words
}

func weigh(row sampled, body []sampled) (seen evidence) {
	for i := range row.cells {
		text := row.cell(i)
		repeats := share(body, i, func(cell string) bool { return cell == text })
		switch {
		case isMissing([]byte(text)):
		case isValue(text), isCensored(text):
			seen.values++
			if holdsMolecules(body, i) {
				seen.misplaced++
			}
		case isMolecule(text) && holdsMolecules(body, i), repeats == 1:
			seen.certain++
		case repeats > 0.1:
			seen.alike++
		case isKnownName(text, body, i), namesSMILES(text) && holdsMolecules(body, i):
			seen.known++
			if holdsValues(body, i) {
				seen.overValues++
			}
		case holdsValues(body, i):
			seen.overValues++
			if slices.Contains(failureWords, strings.ToLower(text)) {
				seen.alike++
			}
		case hasDigit(text) && share(body, i, hasDigit) > 0.5, isMolecule(text) && len(text) > 2,
			strings.ContainsAny(text, "./") && share(body, i, func(cell string) bool { return path.Ext(cell) == path.Ext(text) }) > 0.5:
			seen.alike++
		case strings.ContainsAny(text, "0123456789=/\\.@<>"):
			seen.irregular++
		case len(body) > 1 && share(body, i, func(cell string) bool { return hasDigit(cell) || isMolecule(cell) }) == 1 && !isMolecule(text):
			seen.overCodes++
		}
	}
	return seen
}

// judgeHeader decides whether row names the columns of body. A row that shows signs of both is left to the user.
func judgeHeader(row sampled, body []sampled) verdict {
	// Files that were joined end to end repeat their header, which says nothing about it.
	body = slices.DeleteFunc(slices.Clone(body), func(other sampled) bool { return slices.Equal(other.cells, row.cells) })
	seen := weigh(row, body)
	asData := seen.values+seen.alike > 0
	switch {
	case seen.certain > 0:
		return isData
	case seen.known > 0 && (seen.values == 0 && seen.alike <= seen.known || seen.overValues > 0), seen.overValues > 0 && !asData:
		return isHeader
	case seen.known+seen.overValues+seen.misplaced > 0:
		return unsure
	case asData || seen.irregular > 0 || len(body) == 0:
		return isData
	case seen.overCodes > 0 && len(row.cells) > 1:
		return isHeader
	default:
		return unsure
	}
}

func askAboutHeader(row sampled) error {
	return lineError(row.line, "cannot tell whether %.60q names the columns; give --header or --no-header", row.text())
}

// isKnownName reports whether text is a usual name for a column, and unlike the cells below it.
func isKnownName(text string, body []sampled, column int) bool {
	words := strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) })
	if len(words) == 0 || len(words) > 3 || hasDigit(text) || strings.ContainsAny(text, "./\\") {
		return false
	}
	last := words[len(words)-1]
	return slices.Contains(headerWords, last) && (len(body) > 0 || len(words) == 1) &&
		share(body, column, func(cell string) bool { return slices.Contains(strings.Fields(strings.ToLower(cell)), last) }) < 0.5
}

// isUnits reports whether row has text over columns of numbers, and nothing else.
func isUnits(row sampled, body []sampled) bool {
	count, _ := row.filled()
	for i := range row.cells {
		if text := row.cell(i); text != "" && (isValue(text) || isMissing([]byte(text)) || hasDigit(text) || !holdsValues(body, i)) {
			return false
		}
	}
	return count < len(row.cells)
}

// share is the part of a column's cells that pass test, missing ones aside.
func share(rows []sampled, column int, test func(string) bool) float64 {
	passed, total := 0, 0
	for _, row := range rows {
		if text := row.cell(column); !isMissing([]byte(text)) {
			total++
			if test(text) {
				passed++
			}
		}
	}
	return float64(passed) / float64(max(total, 1))
}

func holdsValues(rows []sampled, column int) bool { return share(rows, column, isValue) > 0.6 }

// isValue reports whether text is a number, a bool or a date, or digits such as 007.
func isValue(text string) bool {
	text = strings.TrimSpace(text)
	return hasDigit(text) && strings.Trim(text, "0123456789-+.,:/ ") == "" ||
		classify([]byte(text), '.') != tuple.String || classify([]byte(text), ',') != tuple.String
}

func hasDigit(text string) bool { return strings.ContainsAny(text, "0123456789") }

func holdsMolecules(rows []sampled, column int) bool { return share(rows, column, isMolecule) > 0.6 }

// isCensored reports whether text is a bound on a number, such as >10.
func isCensored(text string) bool {
	number := strings.TrimLeft(text, "<>=~≤≥ ")
	return number != text && isValue(number)
}
