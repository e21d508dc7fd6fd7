package tabular

// A spreadsheet that splits a file at another separator than the file's own ignores quotes that open in the
// middle of its cell. It then starts cells inside a text, where no apostrophe guards them. Changing the text
// would harm every other reader, so an export refuses it if such a cell could run.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// ErrFormula refuses a row of CSV or TSV.
var ErrFormula = errors.New("a spreadsheet with the wrong separator could run that as a formula; " +
	"export to Parquet, or give --verbatim if only programs read the file")

// Screen is an output that no spreadsheet reads, so that nothing is refused.
type Screen struct{ io.Writer }

const separators, signs = ",;\t", "=+-@"

var (
	// A space before the parenthesis, as in "- item (old)", is allowed only by spreadsheets that need the = sign.
	tightCall, looseCall = regexp.MustCompile(`(\pL[\pL\d._]*)\(`), regexp.MustCompile(`(\pL[\pL\d._]*)\s*\(`)
	// outsideLink finds a link to a program or another file, as in cmd|'/c calc'!A0 and 'file:///x'#$a.B2.
	outsideLink = regexp.MustCompile(`\|.*! *['$\w]|'.*'[!#][$\w']|\]\w*![$\w]`)
	// arithmetic may end at a quote, since the text's own last one does not keep every spreadsheet from running it.
	arithmetic = regexp.MustCompile(`(?i)^=[-+=&("\s]*` + operand + `(` + operator + `+` + operand + `)*` + operator + `*("|$)`)
	// ornament is a rule or an arrow, with which no formula starts.
	ornament = regexp.MustCompile(`^(===|[-=]+>)`)
)

const operand, operator = `([\d.,]+(e[-+]?\d+)?|\$?[a-z]{1,3}\$?\d+|true|false)`, `[-+*/^&%:<>=()\s]`

// CheckText returns [ErrFormula] if a writer would refuse a batch.
func (l Layout) CheckText(batch []byte) (err error) {
	t := formatter{Layout: l}
	for l.guardsText() && len(batch) > 0 && err == nil {
		if t.fields, batch, err = tuple.Read(batch, t.fields); err == nil {
			err = t.checkRecord(t.fields)
		}
	}
	return err
}

func (l Layout) guardsText() bool { return !l.Verbatim && (l.Format == CSV || l.Format == TSV) }

// checkRecord judges the row as it is written, since a cell that starts in one field can end in a later one.
func (t *formatter) checkRecord(fields []tuple.Field) error {
	if !hasInnerSign(fields) {
		return nil
	}
	record := t.appendRecord(nil, withoutSMARTS(fields))
	for _, separator := range []byte(separators) {
		if separator == t.delimiter() {
			continue
		}
		start := 0
		for i, c := range record {
			if c != separator && c != '\n' && c != '\r' {
				continue
			}
			if start > 0 && mayRun(record[start:i]) {
				return fmt.Errorf("a text has %.60q after a separator or a line break, and %w", record[start:i], ErrFormula)
			}
			start = i + 1
		}
	}
	return nil
}

// withoutSMARTS puts other quoted text in place of SMARTS, whose bonds and atoms can look like a formula, as in C1CC-,=C1.
func withoutSMARTS(fields []tuple.Field) []tuple.Field {
	fields = slices.Clone(fields)
	for i, field := range fields {
		if !hasInnerSign(fields[i:i+1]) || !isSMARTS(field.Data) {
			continue
		}
		fields[i].Data = []byte("0")
		if bytes.HasSuffix(field.Data, []byte("*")) { // As an operator, this atom could carry a formula into the next field.
			fields[i].Data = []byte(";=x,=x*")
		}
	}
	return fields
}

// hasInnerSign reports whether a sign follows a separator or a line break in some text.
func hasInnerSign(fields []tuple.Field) bool {
	for i := range fields {
		if fields[i].Kind != tuple.String {
			continue
		}
		startsCell := false
		for _, c := range fields[i].Data {
			if needsQuotes[c] {
				startsCell = startsCell || c != '"'
			} else if startsCell && c != ' ' {
				if startsCell = false; strings.IndexByte(signs, c) >= 0 {
					return true
				}
			}
		}
	}
	return false
}

// mayRun reports whether a cell calls a function, links to something outside, or is arithmetic behind an = sign.
func mayRun(cell []byte) bool {
	cell = bytes.TrimLeft(cell, " \t\"")
	if len(cell) == 0 || strings.IndexByte(signs, cell[0]) < 0 {
		return false
	}
	call := tightCall
	if cell[0] == '=' {
		if call = looseCall; !ornament.Match(cell) && arithmetic.Match(cell) {
			return true
		}
	}
	if cell = asCode(cell); !bytes.ContainsAny(cell, "(!#") || ornament.Match(cell) {
		return false
	}
	return outsideLink.Match(cell) || slices.ContainsFunc(call.FindAllSubmatch(cell, -1), func(found [][]byte) bool { return !isAtoms(found[1]) })
}

// asCode empties a cell's quoted parts, and cuts it where no formula could go on: at a bracket
// that closes nothing, as in the rest of [N;+0]CCl(C), or at a quote that cannot open or does not close.
func asCode(cell []byte) (code []byte) {
	for depth := 0; len(cell) > 0; {
		c := cell[0]
		switch cell = cell[1:]; c {
		case '"', '\'':
			_, rest, isClosed := bytes.Cut(cell, []byte{c})
			if !isClosed || !mayOpenQuote(code[len(code)-1], c) {
				return code
			}
			code, cell = append(code, c), rest
		case '[': // The name of a file or a column may hold anything.
			end := bytes.IndexByte(cell, ']') + 1
			code, cell = append(append(code, c), cell[:end]...), cell[end:]
			continue
		case '(':
			depth++
		case ')', ']':
			if depth--; depth < 0 {
				return code
			}
		}
		code = append(code, c)
	}
	return code
}

// mayOpenQuote knows that a string follows an operator, and that a name in apostrophes may also be part of a link.
func mayOpenQuote(before, quote byte) bool {
	isWord := before < utf8.RuneSelf && (unicode.IsLetter(rune(before)) || unicode.IsDigit(rune(before)))
	return !isWord && (quote == '\'' || strings.IndexByte(".)]?", before) < 0)
}

// isAtoms reports whether a name before a parenthesis is a chain such as CCN, and no function.
func isAtoms(name []byte) bool {
	return len(bytes.Trim(name, "CNOPSHcnops0123456789")) == 0 && !bytes.HasPrefix(bytes.ToUpper(name), []byte("COS"))
}
