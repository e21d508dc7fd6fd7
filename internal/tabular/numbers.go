package tabular

import (
	"bytes"
	"regexp"
	"strings"

	"github.com/shardline/shardline/internal/notation"
	"github.com/shardline/shardline/internal/tuple"
)

// isMissing reports whether text stands for no value in a column of numbers.
func isMissing(text []byte) bool {
	switch string(text) {
	case "", "NA", "N/A", "n/a", "#N/A", "null", "NULL", "None":
		return true
	default:
		return false
	}
}

// classify returns the narrowest kind that holds text, given the decimal mark.
// Ids such as 007 or +4420, and numbers too large for their type, are strings.
func classify(text []byte, decimal byte) tuple.Kind {
	text = respell(text, decimal)
	kind, ok := notation.NumberKind(text)
	switch {
	case ok && len(text) < 19 && (kind == tuple.Int || !bytes.ContainsAny(text, "eE")):
		return kind
	case ok:
	case len(text) == 0 || len(text) > len("-infinity"):
		return tuple.String
	case text[len(text)-1]|0x20 == 'e':
		if !bytes.EqualFold(text, []byte("true")) && !bytes.EqualFold(text, []byte("false")) {
			return tuple.String
		}
		return tuple.Bool
	case isNonFinite(text):
		return tuple.Float
	default:
		return tuple.String
	}
	if _, err := notation.ParsePlain(text, kind); err != nil {
		return tuple.String
	}
	return kind
}

func isNonFinite(text []byte) bool {
	word := text
	if text[0] == '+' || text[0] == '-' {
		word = text[1:]
	}
	return bytes.EqualFold(text, []byte("nan")) || bytes.EqualFold(word, []byte("inf")) || bytes.EqualFold(word, []byte("infinity"))
}

// spellings match numbers as spreadsheets write them, by decimal mark.
var spellings = map[byte]*regexp.Regexp{
	'.': regexp.MustCompile(`^[-+−]?([1-9]\d{0,2}([,\x{a0}\x{202f}]\d{3})+|\d*)(\.\d*)?([eE][-+]?\d+)?$`),
	',': regexp.MustCompile(`^[-+−]?([1-9]\d{0,2}([.\x{a0}\x{202f}]\d{3})+|\d*)(,\d*)?([eE][-+]?\d+)?$`),
}

// respell rewrites a number as JSON would write it. For other text, the result is
// not such a number.
func respell(text []byte, decimal byte) []byte {
	text = bytes.TrimSpace(text)
	if len(text) == 0 || len(text) > 64 || text[0] > '9' && text[0] != "−"[0] {
		return text
	}
	if decimal == '.' || bytes.IndexByte(text, '.') < 0 {
		simple := text
		if decimal == ',' && bytes.IndexByte(text, ',') >= 0 {
			simple = bytes.Replace(text, []byte(","), []byte("."), 1)
		}
		if _, ok := notation.NumberKind(simple); ok {
			return simple
		}
	}
	if isNonFinite(text) {
		return text
	}
	if !bytes.ContainsAny(text, ".,−\u00a0\u202f") || !bytes.ContainsAny(text, "0123456789") || !spellings[decimal].Match(text) {
		return nil
	}
	plain := strings.TrimPrefix(strings.Map(func(r rune) rune {
		switch r {
		case rune(decimal):
			return '.'
		case '−':
			return '-'
		case '.', ',', '\u00a0', '\u202f':
			return -1
		default:
			return r
		}
	}, string(text)), "+")
	if whole, fraction, ok := strings.Cut(plain, "."); ok {
		if whole == "" || whole == "-" {
			whole += "0"
		}
		if fraction == "" {
			fraction = "0"
		}
		plain = whole + "." + fraction
	}
	return []byte(plain)
}
