package tabular

import (
	"bytes"
	"math"
	"strings"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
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
	switch text, kind := respell(text, decimal); {
	case kind == tuple.Int && len(text) < 19, kind == tuple.Float && len(text) < 200 && !hasLongExponent(text):
		return kind // sure to be in range
	case kind != tuple.String:
		if _, err := notation.ParsePlain(text, kind); err == nil {
			return kind
		}
	case bytes.EqualFold(text, []byte("true")), bytes.EqualFold(text, []byte("false")):
		return tuple.Bool
	case bytes.HasPrefix(text, []byte("0x")) && len(text)%2 == 0 && len(bytes.Trim(text[2:], "0123456789abcdef")) == 0:
		return tuple.Bytes
	}
	return tuple.String
}

// hasLongExponent reports whether a float's exponent takes more than two characters.
func hasLongExponent(text []byte) bool {
	head := text[:max(0, len(text)-3)]
	return bytes.IndexByte(head, 'e') >= 0 || bytes.IndexByte(head, 'E') >= 0
}

func isNonFinite(text []byte) bool {
	word := text
	if text[0] == '+' || text[0] == '-' {
		word = text[1:]
	}
	return bytes.EqualFold(text, []byte("nan")) || bytes.EqualFold(word, []byte("inf")) || bytes.EqualFold(word, []byte("infinity"))
}

// respell rewrites a number, as spreadsheets write them, the way JSON would, and
// returns Int or Float. Other text it returns as String. The text has been trimmed.
func respell(text []byte, decimal byte) ([]byte, tuple.Kind) {
	if kind, ok := notation.NumberKind(text); ok && (decimal == '.' || bytes.IndexByte(text, '.') < 0) {
		return text, kind
	}
	switch {
	case len(text) == 0:
	case isNonFinite(text):
		return text, tuple.Float
	case text[0] <= '9' || text[0] == minus[0]:
		plain := dropMarks(text, decimal)
		if kind, ok := notation.NumberKind(plain); ok {
			return plain, kind
		}
	}
	return text, tuple.String
}

// dropMarks replaces a number's signs, thousands marks and decimal mark with JSON's.
func dropMarks(text []byte, decimal byte) []byte {
	plain := make([]byte, 0, len(text)+2)
	rest, plus := bytes.CutPrefix(text, []byte("+"))
	for _, sign := range []string{"-", minus} {
		if unsigned, ok := bytes.CutPrefix(rest, []byte(sign)); ok && !plus && len(plain) == 0 {
			plain, rest = append(plain, '-'), unsigned
		}
	}
	whole, rest := cutDigits(rest)
	plain = append(plain, whole...)
	if len(whole) == 0 {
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
	end := notation.CountDigits(text)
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

// plainDigits is how many digits a float always holds exactly.
const plainDigits = 15

// plainNumber returns the bits of a short number such as -7 or 7.25, as an Int or a Float, in one look at its text.
// Such a float is the quotient of two exact ones, so it is rounded as strconv would round it.
func plainNumber(text []byte, kind tuple.Kind) (bits uint64, ok bool) {
	sign := int64(1)
	if len(text) > 0 && text[0] == '-' {
		text, sign = text[1:], -1
	}
	if len(text) == 0 || len(text) > plainDigits || len(text) > 1 && text[0] == '0' && text[1] != '.' {
		return 0, false
	}
	digits, decimals := int64(0), 0
	for i, c := range text {
		switch {
		case c-'0' <= 9:
			digits = 10*digits + int64(c-'0')
		case c != '.' || decimals > 0 || i == 0 || i+1 == len(text):
			return 0, false
		default:
			decimals = len(text) - i - 1
		}
	}
	if kind == tuple.Float {
		return math.Float64bits(float64(sign) * float64(digits) / math.Pow10(decimals)), true
	}
	return uint64(sign * digits), kind == tuple.Int && decimals == 0
}
