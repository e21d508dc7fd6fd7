package tabular

import (
	"path"
	"regexp"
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
	title label key value param params parameter score path file filename url text description type kind category
	sequence input job task code note notes comment date`)

// tupleWords are those of the headerWords that are as common as the first field of an exported tuple.
var tupleWords = strings.Fields("job task param params parameter score")

// failureWords stand in a cell whose number could not be had.
var failureWords = strings.Fields("failed fail failure timeout pending unknown missing inactive insoluble skipped nd n.d. tbd")

var (
	// failureMark is what a spreadsheet or its user puts for a missing number, such as #DIV/0! or a dash.
	failureMark = regexp.MustCompile(`(?i)^(#.+[!?]|#NV|##+|Err:\d+|[^\pL#%№]+|err(or)?|crashed|invalid|none|null|bdl|n[./]?[adt]\.?)$`)
	// nameShape is text that could name a column though it has digits or points, such as R1, pIC50 or mol.wt.
	nameShape = regexp.MustCompile(`^\pL[\pL_ .-]*\d{0,2}([\pL_ .-]+\d{0,2})?( ?[(\[].*[)\]])?$`)
)

// evidence counts the cells of a row by how they compare with the cells below them.
type evidence struct {
	certain    int // a molecule over molecules
	constant   int // the one text of its column
	values     int // numbers, bools and dates
	misplaced  int // values over molecules, as in the header 0,1 that pandas writes, or other names there
	alike      int // text that recurs below, or is built as the text below is
	overValues int // words over numbers
	gaps       int // those of them that stand for a missing number
	overCodes  int // words over molecules or ids
	known      int // usual names of columns
	telling    int // usual names over molecules, or over numbers that have no quotes
	odd        int // text that could be a name, over cells that are all built another way
	irregular  int // text that is more than words
}

func weigh(row sampled, body []sampled) (seen evidence) {
	for i := range row.cells {
		seen.add(row.cell(i), body, i)
	}
	return seen
}

func (seen *evidence) add(text string, body []sampled, i int) {
	repeats := share(body, i, func(cell string) bool { return cell == text })
	overMolecules, overValues := holdsMolecules(body, i), holdsValues(body, i)
	switch {
	case isMissing([]byte(text)):
	case isValue(text), isCensored(text):
		seen.values++
		if overMolecules {
			seen.misplaced++
		}
	case overMolecules && isMolecule(text) && (closesRings(text) || !nameShape.MatchString(text)):
		seen.certain++
	case repeats == 1:
		seen.constant++
	case repeats > 0.1:
		seen.alike++
	case overValues && failureMark.MatchString(text) && !slices.Contains(failureWords, strings.ToLower(text)):
		seen.overValues, seen.gaps = seen.overValues+1, seen.gaps+1
	case isKnownName(text, body, i), overMolecules && namesSMILES(text):
		seen.known++
		if overValues {
			seen.overValues++
		}
		if overMolecules || overValues && !slices.ContainsFunc(body, func(row sampled) bool { return slices.Contains(row.quoted, i) }) {
			seen.telling++
		}
	case overValues:
		seen.overValues++
		if slices.Contains(failureWords, strings.ToLower(text)) {
			seen.alike++
		}
	case overMolecules && isIrregular(text) && nameShape.MatchString(text) && !isFormulaAmongFormulas(text, body, i), i == 0 && headsTupleNames(text, body):
		seen.misplaced++
	case isOdd(text, body, i):
		seen.odd++
	case hasDigit(text) && share(body, i, hasDigit) > 0.5, isMolecule(text) && len(text) > 2,
		strings.ContainsAny(text, "./") && share(body, i, func(cell string) bool { return path.Ext(cell) == path.Ext(text) }) > 0.5:
		seen.alike++
	case isIrregular(text):
		seen.irregular++
	case len(body) > 1 && share(body, i, func(cell string) bool { return hasDigit(cell) || isMolecule(cell) }) == 1 && !isMolecule(text):
		seen.overCodes++
	}
}

// isFormulaAmongFormulas reports whether text stands above cells that are only spelled like molecules, as H2O does above CO2.
func isFormulaAmongFormulas(text string, body []sampled, column int) bool {
	return isAbbreviation(text) && share(body, column, closesRings) < 0.5
}

// headsTupleNames reports whether text is one word above a first column that holds another throughout, as in an export.
func headsTupleNames(text string, body []sampled) bool {
	return len(body) > 1 && !isIrregular(text) && !holdsMolecules(body, 0) &&
		share(body, 0, func(cell string) bool { return cell == body[0].cell(0) }) == 1
}

func isIrregular(text string) bool { return strings.ContainsAny(text, "0123456789=/\\.@<>") }

// isOdd reports whether text, which has digits or points, could be a name and is unlike the cells below it.
// Those are plain words, or are one text with different numbers, or do not end as text does in a usual name.
func isOdd(text string, body []sampled, column int) bool {
	if !isIrregular(text) || !nameShape.MatchString(text) || len(body) == 0 || isAbbreviation(text) {
		return false
	}
	first := withoutDigits(body[0].cell(column))
	return share(body, column, isIrregular) == 0 ||
		len(body) > 1 && first != withoutDigits(text) && share(body, column, func(cell string) bool { return withoutDigits(cell) == first }) == 1 ||
		endsInHeaderWord(text) && share(body, column, func(cell string) bool { return path.Ext(cell) == path.Ext(text) }) == 0
}

func withoutDigits(text string) string {
	return strings.Join(strings.FieldsFunc(text, unicode.IsDigit), "")
}

func isPlainName(text string) bool { return slices.Contains(headerWords, strings.ToLower(text)) }

func endsInHeaderWord(text string) bool { return isPlainName(strings.TrimPrefix(path.Ext(text), ".")) }

// judgeHeader decides whether row names the columns of body. A row that shows signs of both is left to the user.
func judgeHeader(row sampled, body []sampled) verdict {
	if isMarkedHeader(row, body) {
		return isHeader
	}
	// Files that were joined end to end repeat their header, which says nothing about it.
	body = slices.DeleteFunc(slices.Clone(body), func(other sampled) bool { return slices.Equal(other.cells, row.cells) })
	if len(body) == 0 {
		return judgeLoneRow(row)
	}
	seen := weigh(row, body)
	asData := seen.values+seen.alike > 0
	switch {
	case seen.certain > 0 && seen.telling > 0 && seen.values == 0:
		return unsure
	case seen.certain > 0:
		return seen.dataUnlessAbbreviated(row, body)
	case seen.constant > 0:
		return seen.judgeExport(row)
	case seen.gaps > 0 && seen.telling == 0 && seen.known < 2 && !isPlainName(row.cell(0)):
		return unsure
	case seen.known > 0 && (seen.values == 0 && seen.alike <= seen.known || seen.overValues > 0), seen.overValues > 0 && !asData && seen.odd == 0:
		return isHeader
	case seen.known+seen.overValues+seen.misplaced > 0:
		return unsure
	case asData || seen.irregular > 0:
		return seen.dataUnlessAbbreviated(row, body)
	case seen.overCodes > 0 && len(row.cells) > 1:
		return isHeader
	default:
		return unsure
	}
}

// dataUnlessAbbreviated doubts a row of text that looks like data only by its spelling, as drug,BBB does.
// No cell of such a row is built as most of its column is, and one is a likely name or all are plain words.
func (seen *evidence) dataUnlessAbbreviated(row sampled, body []sampled) verdict {
	isName := func(text string) bool {
		return nameShape.MatchString(text) && isLikelyName(strings.ToLower(text), false)
	}
	hasName := false
	for i := range row.cells {
		text := row.cell(i)
		if seen.values > 0 || share(body, i, func(cell string) bool { return isBuiltAs(text, cell) }) >= 0.5 {
			return isData
		}
		hasName = hasName || isName(text) && share(body, i, isName) < 0.5
	}
	if hasName || !slices.ContainsFunc(row.cells, isIrregular) {
		return unsure
	}
	return isData
}

// isBuiltAs reports whether text and cell differ only by digits, or are both molecules, files of one type, or codes
// that could name no column. The answers N and no are only spelled like molecules.
func isBuiltAs(text, cell string) bool {
	return namesAlike(cell, strings.ToLower(text)) ||
		isMolecule(text) && isMolecule(cell) && !strings.EqualFold(cell, "n") && !strings.EqualFold(cell, "no") ||
		path.Ext(text) != "" && path.Ext(text) == path.Ext(cell) ||
		isIrregular(text) && isIrregular(cell) && !nameShape.MatchString(text)
}

// isMarkedHeader knows the header of an export that calls its first column by the tuples' name. It has that name in quotes.
func isMarkedHeader(row sampled, body []sampled) bool {
	return len(body) > 0 && slices.Contains(row.quoted, 0) && !slices.Contains(body[0].quoted, 0) && !isValue(row.cell(0)) &&
		share(body, 0, func(cell string) bool { return cell == row.cell(0) }) == 1
}

// judgeExport decides about a row that shares a cell with all below it, as the tuples' name in an export.
// A header does so too if it calls that column by the name.
func (seen *evidence) judgeExport(row sampled) verdict {
	switch {
	case seen.values > 0, seen.known+seen.overValues+seen.misplaced == 0 && (seen.odd+seen.overCodes == 0 || seen.alike+seen.irregular > 0):
		return isData
	case seen.telling > 0 && seen.alike+seen.irregular == 0 && len(row.quoted) == 0:
		return isHeader
	default:
		return unsure
	}
}

// judgeLoneRow decides about a row with none below it, which is the header of an empty table or a table's only row.
func judgeLoneRow(row sampled) verdict {
	values, known, unlikeNames := 0, 0, 0
	exported := slices.Contains(tupleWords, row.cell(0))
	for i := range row.cells {
		switch text := row.cell(i); {
		case isMissing([]byte(text)), i == 0 && exported:
		case isValue(text), isCensored(text), isMolecule(text) && closesRings(text) && (len(text) > 2 || i == 0 || exported):
			values++
		case isKnownName(text, nil, i):
			known++
		case !nameShape.MatchString(text), strings.Contains(text, ".") && !endsInHeaderWord(text):
			unlikeNames++
		}
	}
	switch {
	case known == 0 && values+unlikeNames > 0:
		return isData
	case values > 0 || exported || known == 0:
		return unsure
	case known > 1 && isKnownName(row.cell(0), nil, 0) || len(row.cells) == 1 && isPlainName(row.cell(0)) || strings.EqualFold(row.cell(0), "id") || slices.ContainsFunc(row.cells, namesSMILES):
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
	words := wordsOf(strings.ToLower(text))
	if len(words) == 0 || len(words) > 3 || hasDigit(text) || strings.ContainsAny(text, "./\\") {
		return false
	}
	last := words[len(words)-1]
	return slices.Contains(headerWords, last) &&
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
