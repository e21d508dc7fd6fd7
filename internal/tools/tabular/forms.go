package tabular

import (
	"path"
	"regexp"
	"strings"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

var (
	digits = regexp.MustCompile(`\d+`)
	// nameShape is text that could name a column though it has digits or points, such as R1, CYP3A4 or mol.wt.
	nameShape = regexp.MustCompile(`^\pL[\pL_ .-]*(\d+[\pL_ .-]*){0,2}( ?[(\[].*[)\]])?$`)
	// formulaShape has no count of 1, so BB1 is no formula.
	formulaShape = regexp.MustCompile(`^((A[glrsu]|B[aeir]?|C[adelorsu]?|Fe?|G[ade]|H[efg]?|I[nr]?|Kr?|L[ai]|M[gno]|N[abdei]?|Os?|P[bdt]?|R[abehu]|` +
		`S[bceinr]?|T[aeil]|[UVW]|Xe|Z[nr]|[()])([2-9]|[1-9]\d)?)+([+-]\d?)?$`)
	// extensionShape leaves out the ends of versions and sentences, such as .1 or ". Smith".
	extensionShape = regexp.MustCompile(`^\.\pL[\pL\d]*$`)
)

// differOnlyByNumbers reports whether a and b are one text but for their numbers, as ligand1 and ligand20 are.
func differOnlyByNumbers(a, b string) bool {
	if !hasDigit(a) {
		return a == b
	}
	return digits.ReplaceAllString(a, "0") == digits.ReplaceAllString(b, "0")
}

// isCode reports whether text is built as no column's name is, such as 1abc, a hash, a path or an InChI.
func isCode(text string) bool {
	return strings.ContainsAny(text, "0123456789=/\\.@<>") && !nameShape.MatchString(text)
}

// isFormula reports whether text is spelled as a chemical formula is.
func isFormula(text string) bool { return formulaShape.MatchString(text) }

func sameExtension(a, b string) bool {
	return path.Ext(a) == path.Ext(b) && extensionShape.MatchString(path.Ext(a))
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

func countCells(rows []sampled, column int) map[string]int {
	counts := map[string]int{}
	for _, row := range rows {
		counts[row.cell(column)]++
	}
	return counts
}

// isStranger reports whether nearly every cell of a column occurs at least three times, as categories do, and text is none of them.
func isStranger(text string, rows []sampled, column int) bool {
	counts := countCells(rows, column)
	return counts[text] == 0 && share(rows, column, func(cell string) bool { return counts[cell] >= 3 }) >= 0.9
}
