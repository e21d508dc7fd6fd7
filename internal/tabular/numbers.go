package tabular

import (
	"bytes"
	"slices"
	"strings"
	"unicode/utf8"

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
	case ok && len(text) < 19 && (kind == tuple.Int || !slices.ContainsFunc(text, func(c byte) bool { return c > '9' })):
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

// respell rewrites a number, as spreadsheets write them, the way JSON would. For
// other text, the result is not such a number.
func respell(text []byte, decimal byte) []byte {
	text = bytes.TrimSpace(text)
	if len(text) == 0 || text[0] > '9' && text[0] != minus[0] {
		return text
	}
	if _, ok := notation.NumberKind(text); ok && (decimal == '.' || bytes.IndexByte(text, '.') < 0) || isNonFinite(text) {
		return text
	}
	plain := make([]byte, 0, len(text)+2)
	rest, plus := bytes.CutPrefix(text, []byte("+"))
	for _, sign := range []string{"-", minus} {
		if unsigned, ok := bytes.CutPrefix(rest, []byte(sign)); ok && !plus && len(plain) == 0 {
			plain, rest = append(plain, '-'), unsigned
		}
	}
	whole, rest := cutDigits(rest)
	if plain = append(plain, whole...); len(whole) == 0 {
		plain = append(plain, '0')
	} else if len(whole) <= 3 && whole[0] != '0' {
		plain, rest = appendThousands(plain, rest, decimal)
	}
	var fraction []byte
	if len(rest) > 0 && rest[0] == decimal {
		fraction, rest = cutDigits(rest[1:])
		plain = append(append(append(plain, '.'), fraction...), '0')
	} else if plus {
		return nil
	}
	if len(whole)+len(fraction) == 0 || len(rest) > 0 && rest[0]|0x20 != 'e' {
		return nil
	}
	return append(plain, rest...)
}

// minus is the typographic sign.
const minus = "\u2212"

func cutDigits(text []byte) (digits, rest []byte) {
	end := 0
	for end < len(text) && text[end]-'0' <= 9 {
		end++
	}
	return text[:end], text[end:]
}

// appendThousands appends the groups of three digits that text starts with.
func appendThousands(dst, text []byte, decimal byte) (out, rest []byte) {
	for {
		mark, size := utf8.DecodeRune(text)
		group, rest := cutDigits(text[size:])
		if mark == rune(decimal) || len(group) != 3 || !strings.ContainsRune(".,\u00a0\u202f", mark) {
			return dst, text
		}
		dst, text = append(dst, group...), rest
	}
}
