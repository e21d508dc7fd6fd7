package tabular

import (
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
	title label key value param params parameter score path file filename url text description type category
	sequence input job task code note notes comment date`)

// judgeHeader decides whether row names the columns of body.
func judgeHeader(row sampled, body []sampled) verdict {
	var textOverValues, values, known, overCodes int
	plainWords := true
	for i := range row.cells {
		text := row.cell(i)
		switch {
		case isMissing([]byte(text)):
		case isValue(text):
			values++
		case holdsValues(body, i):
			textOverValues++
		case looksLikeSMILES([]byte(text)) && len(text) > 2, strings.ContainsAny(text, "0123456789=/\\.@<>"),
			share(body, i, func(cell string) bool { return cell == text }) > 0.1:
			plainWords = false
		case len(body) > 1 && share(body, i, func(cell string) bool { return hasDigit(cell) || looksLikeSMILES([]byte(cell)) }) == 1 &&
			!looksLikeSMILES([]byte(text)):
			overCodes++
		}
		if isKnownName(text, body, i) {
			known++
		}
	}
	switch {
	case textOverValues > values, known > 0 && (values == 0 || textOverValues > 0):
		return isHeader
	case values > 0 || !plainWords || len(body) == 0:
		return isData
	case overCodes > 0 && len(row.cells) > 1:
		return isHeader
	default:
		return unsure
	}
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
			if total++; test(text) {
				passed++
			}
		}
	}
	return float64(passed) / float64(max(total, 1))
}

func holdsValues(rows []sampled, column int) bool { return share(rows, column, isValue) > 0.6 }

// isValue reports whether text is a number, a bool or a date, or digits such as 007.
func isValue(text string) bool {
	return hasDigit(text) && strings.Trim(text, "0123456789-+.,:/ ") == "" ||
		classify([]byte(text), '.') != tuple.String || classify([]byte(text), ',') != tuple.String
}

func hasDigit(text string) bool { return strings.ContainsAny(text, "0123456789") }

var smilesShape = regexp.MustCompile(`^(\[[^\] ]+\]|Cl|Br|[BCNOPSFIcnops*])(\[[^\] ]+\]|Cl|Br|[BCNOPSFIcnops*0-9()=#$:/\\.%+@-])*$`)

func looksLikeSMILES(text []byte) bool { return smilesShape.Match(text) }
