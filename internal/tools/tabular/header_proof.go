package tabular

import (
	"slices"
	"strings"
	"unicode"
)

// Any word can stand in a row whose number could not be had, so aspirin,oops is built as drug,potency is.
// A row is therefore left out unasked only if it has a usual name, or more odd words than a spoiled row would.

// quantityWords are common in the names of columns too, but say too little to find a table's top by.
var quantityWords = strings.Fields(`drug sample target protein receptor gene chain batch plate well run seed step index idx number num
	count rank size length width height mass weight mw molwt logp clogp tpsa charge energy affinity potency activity solubility
	concentration dose time duration temperature price cost amount quantity age year ic pic ec pec ki kd binding docking molecular
	cid sid cas chembl zinc pubchem uniprot pdb pdbid molid molname cmpd cpd lig entry complex pose conformer conf model frame replica cluster
	residue atom method basis mult rmsd rmsf resolution dg ddg exp pred predicted experimental vina glide gscore docked qed sa`)

// provingWords is how many different odd words make a header of any width.
const provingWords = 3

// provesHeader reports whether a row that looks like a header cannot well be a row of body with words for its numbers.
func provesHeader(row sampled, body []sampled) bool {
	body = slices.DeleteFunc(slices.Clone(body), func(other sampled) bool { return slices.Equal(other.cells, row.cells) })
	if len(body) == 0 || row.hashed() || isMarkedHeader(row, body) {
		return true
	}
	odd := map[string]bool{}
	for i := range row.cells {
		text := strings.ToLower(row.cell(i))
		switch {
		case isMissing([]byte(row.cell(i))), isValue(text), failureMark.MatchString(text), slices.Contains(failureWords, text):
		case isUsualName(text) && share(body, i, func(cell string) bool { return namesAlike(cell, text) }) == 0:
			return true
		case text == "n" && holdsValues(body, i):
			return true
		case holdsValues(body, i), holdsMolecules(body, i), i == 0 && headsTupleNames(text, body):
			odd[text] = true
		}
	}
	filled, _ := row.filled()
	return len(odd) >= max(2, min(filled, provingWords))
}

// isUsualName reports whether text in lower case, without its unit, has only usual words, or ends in one as an
// identifier does. A phrase such as "no value" or "test compound" may be a cell.
func isUsualName(text string) bool {
	if unit := strings.IndexAny(text, "(["); unit > 0 {
		text = strings.TrimSpace(text[:unit])
	}
	words := strings.FieldsFunc(text, func(r rune) bool { return !unicode.IsLetter(r) })
	isRare := func(word string) bool {
		return !isPlainName(word) && !slices.Contains(quantityWords, word) && !strings.HasSuffix(word, "score")
	}
	if len(words) == 0 || words[0] == "no" || words[0] == "not" {
		return false
	}
	last := words[len(words)-1]
	return !slices.ContainsFunc(words, isRare) || namesSMILES(text) || last == "id" || last == "name" ||
		!isRare(last) && !strings.ContainsAny(text, " /")
}

// namesAlike reports whether a cell differs from text in lower case only by its digits, as ligand2 does from ligand1.
func namesAlike(cell, text string) bool {
	return withoutDigits(strings.ToLower(cell)) == withoutDigits(text)
}
