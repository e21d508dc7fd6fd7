package tabular

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// A spreadsheet that splits a file at another separator than the file's own ignores the quotes around a text, and starts
// a cell at each of those separators and line breaks inside it. So an export also puts an apostrophe there, if a formula follows.

func otherSeparators(delimiter byte) string {
	if delimiter == '\t' {
		return ";,\r\n"
	}
	return ";\t\r\n"
}

// guardInside returns text with an apostrophe before each formula that a separator starts.
func guardInside(text []byte, delimiter byte) []byte {
	guarded := editFormulas(text, delimiter, func(dst, rest []byte) ([]byte, []byte) { return append(dst, '\''), rest })
	if len(guarded) > len(text) && isSubstructure(text) {
		return text
	}
	return guarded
}

// unguardInside undoes guardInside.
func unguardInside(text []byte, delimiter byte) []byte {
	if bytes.IndexByte(text, '\'') < 0 {
		return text
	}
	return editFormulas(text, delimiter, func(dst, rest []byte) ([]byte, []byte) { return dst, bytes.TrimPrefix(rest, []byte("'")) })
}

// editFormulas copies text if it has a formula, and lets edit change what has been copied and what is left where each starts.
func editFormulas(text []byte, delimiter byte, edit func(dst, rest []byte) ([]byte, []byte)) []byte {
	var edited []byte
	for at, separators := 0, otherSeparators(delimiter); ; {
		gap := bytes.IndexAny(text[at:], separators)
		if gap < 0 {
			break
		}
		if at += gap + 1; wouldRun(text[at:], text[at-1]) {
			edited, text = edit(append(edited, text[:at]...), text[at:])
			at = 0
		}
	}
	if edited == nil {
		return text
	}
	return append(edited, text...)
}

// wouldRun judges the cell that follows a separator. A signed number or word is left as it is, since it calls nothing
// and refers to no other file, and so is a line of equals signs.
func wouldRun(rest []byte, separator byte) bool {
	if end := bytes.IndexAny(rest, string([]byte{separator, '\r', '\n'})); end >= 0 {
		rest = rest[:end]
	}
	switch rest = bytes.TrimLeft(rest, `'" `); {
	case len(rest) == 0:
		return false
	case rest[0] == '=':
		return len(bytes.Trim(rest, "= ")) > 0
	default:
		return strings.IndexByte("+-@", rest[0]) >= 0 && bytes.ContainsAny(rest, `(|!#"`)
	}
}

var (
	smartsText = regexp.MustCompile(`^(\[[^\s'"|]*\]|Cl|Br|[BCNOPSFIAbcnopsa\d*()=#:~@!&,;.%>/\\+-])+$`)
	calledWord = regexp.MustCompile(`[\pL\d.]+\(`)
	atomsOnly  = regexp.MustCompile(`^(Cl|Br|[BCNOPSFIAbcnopsa\d.])+\($`)
)

// isSubstructure reports whether text is spelled as a SMARTS pattern is, such as C!@;=C or [N;+0$(NC)].
// No function that reaches beyond a sheet has a name that is made of atoms.
func isSubstructure(text []byte) bool {
	return smartsText.Match(text) && !slices.ContainsFunc(calledWord.FindAll(text, -1), func(word []byte) bool { return !atomsOnly.Match(word) })
}
