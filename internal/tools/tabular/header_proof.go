package tabular

import (
	"slices"
	"strings"
	"unicode"
)

// Any word can stand in a row whose number could not be had, so aspirin,oops is built as drug,potency is.
// A row is therefore left out unasked only if it has a usual name, two likely ones, or more odd words than a spoiled row would.

// provingWords is how many different odd words make a header of any width.
const provingWords = 3

// provesHeader reports whether a row that looks like a header cannot well be a row of body with words for its numbers.
func provesHeader(row sampled, body []sampled) bool {
	body = slices.DeleteFunc(slices.Clone(body), func(other sampled) bool { return slices.Equal(other.cells, row.cells) })
	if len(body) == 0 || row.hashed() || isMarkedHeader(row, body) {
		return true
	}
	odd, likely := map[string]bool{}, map[string]bool{}
	for i := range row.cells {
		text := strings.ToLower(row.cell(i))
		isUnlikeColumn := func() bool { return share(body, i, func(cell string) bool { return namesAlike(cell, text) }) == 0 }
		overValues, overMolecules := holdsValues(body, i), holdsMolecules(body, i)
		mayBeRemark := overValues || i > 0 && overMolecules
		switch {
		case isMissing([]byte(row.cell(i))), isValue(text), isFailure(text):
		case isNameOf(isUsualWord, text, mayBeRemark) && (!mayBeRemark || !opensWithFailure(text)) && isUnlikeColumn():
			return true
		case overValues && (text == "n" || quantityShape.MatchString(row.cell(i)) && !opensRemark(text)):
			return true
		default:
			if isLikelyName(text, mayBeRemark) && isUnlikeColumn() {
				likely[text] = true
			}
			if overValues || overMolecules || i == 0 && headsTupleNames(text, body) {
				odd[text] = true
			}
		}
	}
	filled, _ := row.filled()
	return len(likely) >= max(1, min(filled, 2)) || len(odd) >= max(2, min(filled, provingWords))
}

func isUsualWord(word string) bool {
	return isPlainName(word) || quantityWords[word] || strings.HasSuffix(word, "score")
}

// isLikelyName also allows the rarer words, but no subject that stands where a remark would.
func isLikelyName(text string, mayBeRemark bool) bool {
	return isNameOf(func(word string) bool {
		return isUsualWord(word) || likelyWords[word] || !mayBeRemark && subjectWords[word] ||
			slices.ContainsFunc(gluedEndings, func(ending string) bool { return strings.HasSuffix(word, ending) })
	}, text, mayBeRemark)
}

// isNameOf reports whether text in lower case, without its unit, has only known words, or ends in one as an
// identifier does. A phrase such as "no value" or "test compound" may be a cell.
func isNameOf(isKnown func(word string) bool, text string, mayBeRemark bool) bool {
	if unit := strings.IndexAny(text, "(["); unit > 0 {
		text = strings.TrimSpace(text[:unit])
	}
	words := wordsOf(text)
	isRare := func(word string) bool { return !isKnown(word) }
	if len(words) == 0 || opensRemark(text) {
		return false
	}
	last := words[len(words)-1]
	if !mayBeRemark && last != "id" && !slices.ContainsFunc(words, func(word string) bool { return len(word) > 2 }) {
		return false // above text, K or MP2 is no symbol of a quantity
	}
	return !slices.ContainsFunc(words, isRare) || namesSMILES(text) || last == "id" || last == "name" ||
		len(last) > 1 && !isRare(last) && !strings.ContainsAny(text, " /")
}

func wordsOf(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) })
}

func opensRemark(text string) bool {
	words := wordsOf(text)
	return len(words) > 0 && remarkOpeners[words[0]]
}

func isFailure(text string) bool {
	return failureMark.MatchString(text) || slices.Contains(failureWords, text)
}

// opensWithFailure reports whether text in lower case is built as invalid_smiles is.
func opensWithFailure(text string) bool {
	words := wordsOf(text)
	return len(words) > 0 && isFailure(words[0])
}

// isAbbreviation reports whether text is no usual name, and is in capitals or has a digit inside, as JAK2, H2O and sto-3g do.
func isAbbreviation(text string) bool {
	return (text == strings.ToUpper(text) || hasDigit(strings.TrimRight(text, "0123456789"))) && len(strings.Join(wordsOf(text), "")) > 1 && !isLikelyName(strings.ToLower(text), false)
}

// namesAlike reports whether a cell differs from text in lower case only by its digits, as ligand2 does from ligand1.
func namesAlike(cell, text string) bool {
	return withoutDigits(strings.ToLower(cell)) == withoutDigits(text)
}
