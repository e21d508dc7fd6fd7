package tabular

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A first row is loaded or left out only on proof, because aspirin,oops is built as herb,extract is.
// journal/files/first-rows.md has the rule and its figures.

type verdict int

const (
	isData verdict = iota
	isHeader
	unsure
)

// provingWords is how many different odd cells or phrases make a header of any width.
const provingWords = 3

// provingStrangers is how many odd cells and strangers do so together. A stranger counts for less, since a control may have a row of its own.
const provingStrangers = 5

// evidence sorts the cells of a row by how they compare with the cells below them.
type evidence struct {
	// fitting cells have a form that occurs below them. Of those, values are numbers, bools or dates,
	// and certain ones are molecules or files, which name no column.
	fitting         []string
	values, certain int
	// odd cells are the different words above numbers or molecules, and names are the different listed names.
	odd, names map[string]bool
	// phrases are the different names above text that end in a sure word, as country_name does.
	phrases map[string]bool
	// strangers are the different words above categories that are none of those.
	strangers map[string]bool
	// hasUsualWord is set if a cell is just a usual name, wherever it stands.
	hasUsualWord bool
	// sure and usual count the names that have those ranks in their places.
	sure, usual int
	// against is the first cell that a row of data would hardly have, in words for the user.
	against string
}

func weigh(row sampled, body []sampled) evidence {
	seen := evidence{odd: map[string]bool{}, names: map[string]bool{}, phrases: map[string]bool{}, strangers: map[string]bool{}}
	for i := range row.cells {
		text := row.cell(i)
		switch {
		case i == 0 && text == "" && countsRows(body):
			seen.odd[text], seen.against = true, "the cell above the row numbers is empty"
		case i == 0 && text == "" && labelsRows(body):
			seen.against = "the cell above the rows' labels is empty"
		case isMissing([]byte(text)):
		case i == 0 && len(body) == 0 && tupleWords[text]:
		case seen.fits(text, body, i):
			seen.fitting = append(seen.fitting, text)
		default:
			seen.addMisfit(text, body, i)
		}
	}
	return seen
}

// countsRows reports whether the first column starts as the row numbers of pandas or R do.
func countsRows(body []sampled) bool {
	return len(body) > 1 && slices.Contains([]string{"0 1", "1 2"}, body[0].cell(0)+" "+body[1].cell(0))
}

// labelsRows reports whether the first column could be an index of pandas or R, which their header leaves without a name.
func labelsRows(body []sampled) bool {
	counts := countCells(body, 0)
	return len(body) > 1 && len(counts) == len(body) && counts[""] == 0
}

// fits reports whether text has a form that occurs in its column, and counts the values and the certain cells.
// Above an empty column, whatever is no word fits.
func (seen *evidence) fits(text string, body []sampled, column int) bool {
	below := func(test func(cell string) bool) float64 { return share(body, column, test) }
	empty := below(func(string) bool { return true }) == 0
	isNumber := func(cell string) bool { return isValue(cell) || isCensored(cell) }
	switch {
	case isNumber(text) && (empty || below(isNumber) > 0):
		seen.values++
	case isMolecule(text) && closesRings(text) && showsMolecules(body, column),
		below(func(cell string) bool { return sameExtension(text, cell) }) > 0:
		seen.certain++
	case isPlainlyMolecule(text) && below(isMolecule) > 0:
	case empty:
		return isCode(text) || isMolecule(text) && closesRings(text) && (len(text) > 2 || column == 0) ||
			strings.Contains(text, ".") && rankOf(text) == noName
	default:
		return isCode(text) && below(hasDigitOrIsCode) >= 0.25 || hasDigit(text) && isFormula(text) && below(isFormula) >= 0.5 ||
			below(func(cell string) bool { return differOnlyByNumbers(text, cell) }) > 0
	}
	return true
}

func hasDigitOrIsCode(text string) bool { return !isValue(text) && (hasDigit(text) || isCode(text)) }

func (seen *evidence) addMisfit(text string, body []sampled, column int) {
	// After a number that fits, unlisted text above molecules is a broken molecule.
	odd := holdsValues(body, column) || showsMolecules(body, column) && (seen.values == 0 || rankOf(text) != noName)
	if odd {
		seen.against = cmp.Or(seen.against, fmt.Sprintf("%.30q is not", text))
		if isValue(text) || isFailure(text) || isMolecule(text) && !holdsValues(body, column) {
			return
		}
		seen.odd[strings.ToLower(text)] = true
	} else if isStranger(text, body, column) && !isFailure(text) {
		seen.strangers[strings.ToLower(text)] = true
	}
	seen.hasUsualWord = seen.hasUsualWord || usualWords[strings.ToLower(text)]
	rank := rankInPlace(text, body, column, odd)
	switch rank {
	case noName:
		return
	case sureName:
		seen.sure++
	case usualName:
		seen.usual++
	case likelyName:
	}
	seen.names[strings.ToLower(text)] = true
	if !odd && rankOf(text) == sureName && !isFailure(wordsOf(text)[0]) {
		seen.phrases[strings.ToLower(text)] = true
	}
	// A header that has numbers, such as country,2019, starts with its names. The row 1,zinc does not.
	if rank == sureName || len(seen.fitting) == 0 {
		seen.against = cmp.Or(seen.against, fmt.Sprintf("%.30q is a name for a column", text))
	}
}

// judgeHeader decides whether row names the columns of body.
func judgeHeader(row sampled, body []sampled) verdict {
	if isMarkedHeader(row, body) {
		return isHeader
	}
	isAlone := len(body) == 0 // Nothing but repeats may as well be equal rows of data.
	body = withoutRepeats(row, body)
	seen := weigh(row, body)
	// An export starts each row with the name of its tuples, and has quotes around text that looks like a number.
	exported := !isValue(row.cell(0)) && share(body, 0, func(cell string) bool { return cell == row.cell(0) }) == 1
	switch {
	case !exported && seen.certain == 0 && hasNumbersForNames(row, body) && seen.against == "":
		return unsure
	case seen.certain > 0 && seen.sure == 0, seen.values > 0 && (seen.certain > 0 || exported), len(seen.fitting) > 0 && seen.against == "":
		return isData
	case seen.certain > 0, exported && len(body[0].quoted) > 0:
		return unsure
	case isAlone && seen.provesLoneHeader(row), len(body) > 0 && seen.provesHeader(row):
		return isHeader
	default:
		return unsure
	}
}

// hasNumbersForNames reports whether a row is a word and then years, or numbers that rise in even steps, as
// in herb,2019 or excipient,24,48,72, while no row below it has such numbers.
func hasNumbersForNames(row sampled, body []sampled) bool {
	wholeNumbers := func(r sampled) (numbers []int) {
		for i := 1; i < len(r.cells); i++ {
			if n, err := strconv.Atoi(r.cell(i)); err == nil {
				numbers = append(numbers, n)
			} else if isValue(r.cell(i)) {
				return nil
			}
		}
		return numbers
	}
	areYears := func(r sampled) bool {
		n := wholeNumbers(r)
		return len(n) > 0 && slices.Min(n) >= 1900 && slices.Max(n) <= 2100
	}
	riseEvenly := func(r sampled) bool {
		n := wholeNumbers(r)
		for i := 2; i < len(n); i++ {
			if n[i]-n[i-1] != n[1]-n[0] {
				return false
			}
		}
		return len(n) > 2 && n[1] > n[0]
	}
	return len(body) > 0 && !hasDigit(row.cell(0)) && !isMolecule(row.cell(0)) &&
		(areYears(row) && !slices.ContainsFunc(body, areYears) || riseEvenly(row) && !slices.ContainsFunc(body, riseEvenly))
}

// withoutRepeats leaves out the copies of row, since files that were joined end to end repeat their header.
func withoutRepeats(row sampled, body []sampled) []sampled {
	return slices.DeleteFunc(slices.Clone(body), func(other sampled) bool { return slices.Equal(other.cells, row.cells) })
}

// provesHeader reports whether the row cannot well be one of data with remarks for its numbers.
func (seen *evidence) provesHeader(row sampled) bool {
	filled, _ := row.filled()
	odd, names := len(seen.odd), len(seen.names)
	if len(seen.phrases) >= provingWords*(1+len(seen.fitting)) {
		return true
	}
	if len(seen.fitting) > 0 {
		return seen.sure > 0 && odd > 0
	}
	if unlike := odd + len(seen.strangers); odd > 0 && (unlike >= provingStrangers || unlike >= provingWords && seen.hasUsualWord) {
		return true
	}
	return seen.sure > 0 || seen.usual > 1 && names > 1 || odd > 0 && (seen.usual > 0 || names > 1 || row.hashed()) ||
		odd >= provingWords || odd >= filled && odd+names > 1
}

// provesLoneHeader reports whether a row with none below it heads an empty table.
func (seen *evidence) provesLoneHeader(row sampled) bool {
	return len(seen.fitting) == 0 && !tupleWords[row.cell(0)] && (strings.EqualFold(row.cell(0), "id") ||
		slices.ContainsFunc(row.cells, namesSMILES) || rankOf(row.cell(0)) == sureName && len(seen.names) >= min(2, len(row.cells)))
}

// looksLikeHeader reports whether nothing in row speaks for data, and something for a header. That is no proof.
func looksLikeHeader(row sampled, body []sampled) bool {
	seen := weigh(row, withoutRepeats(row, body))
	return len(seen.fitting) == 0 && (len(seen.odd) > 0 || judgeHeader(row, body) == isHeader)
}

// isMarkedHeader knows the header of an export that calls its first column by the tuples' name. It has that name in quotes.
func isMarkedHeader(row sampled, body []sampled) bool {
	return len(body) > 0 && slices.Contains(row.quoted, 0) && !slices.Contains(body[0].quoted, 0) && !isValue(row.cell(0)) &&
		share(body, 0, func(cell string) bool { return cell == row.cell(0) }) == 1
}

// askAboutHeader refuses a file for its first row, and names the cells that disagree.
func askAboutHeader(row sampled, body []sampled) error {
	reason := ""
	if seen := weigh(row, withoutRepeats(row, body)); len(seen.fitting) > 0 && seen.against != "" && len(body) > 0 {
		reason = fmt.Sprintf(", since %.30q is like the cells below it, but %s", seen.fitting[0], seen.against)
	}
	return lineError(row.line, "cannot tell whether %.60q names the columns%s; give --header or --no-header", row.text(), reason)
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
