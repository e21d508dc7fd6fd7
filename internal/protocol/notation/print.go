// Package notation turns tuples and patterns between their encoded form and the
// text and JSON forms that people read and write:
//
//	("job", 17, ?string, -7.5, 0x00ff, nan)
//	["job", 17, {"any":"string"}, -7.5, {"bytes":"AP8="}, {"float":"nan"}]
//
// Printing and parsing again gives the same value in either form.
package notation

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Text returns the first tuple or pattern of a checked batch as text.
func Text(batch []byte) string { return string(AppendText(nil, batch)) }

// AppendText appends the first tuple or pattern of a checked batch as text.
func AppendText(dst, batch []byte) []byte {
	var scratch [8]tuple.Field
	fields := tuple.Fields(batch, scratch[:])
	dst = append(dst, '(')
	for i := range fields {
		if i > 0 {
			dst = append(dst, ", "...)
		}
		if f := &fields[i]; f.Kind == tuple.String && !f.Wild {
			dst = AppendQuoted(dst, f.Data)
		} else {
			dst = AppendPlain(dst, f)
		}
	}
	return append(dst, ')')
}

// AppendPlain appends one field as text, but a string without quotes.
func AppendPlain(dst []byte, f *tuple.Field) []byte {
	switch {
	case f.Wild && f.Kind == tuple.Any:
		return append(dst, '?')
	case f.Wild:
		return appendTextBounds(append(append(dst, '?'), f.Kind.String()...), f)
	case f.Kind == tuple.Int:
		return strconv.AppendInt(dst, int64(f.Bits), 10)
	case f.Kind == tuple.Float:
		return appendFloat(dst, f.Float())
	case f.Kind == tuple.String:
		return append(dst, f.Data...)
	case f.Kind == tuple.Bytes:
		return hex.AppendEncode(append(dst, "0x"...), f.Data)
	default:
		return strconv.AppendBool(dst, f.Bits == 1)
	}
}

// AppendJSON appends the first tuple or pattern of a checked batch as JSON.
func AppendJSON(dst, batch []byte) []byte {
	var scratch [8]tuple.Field
	fields := tuple.Fields(batch, scratch[:])
	dst = append(dst, '[')
	for i := range fields {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = AppendJSONField(dst, &fields[i])
	}
	return append(dst, ']')
}

// AppendJSONField appends one field as JSON.
func AppendJSONField(dst []byte, f *tuple.Field) []byte {
	switch {
	case f.Wild:
		dst = append(append(append(dst, `{"any":"`...), f.Kind.String()...), '"')
		return append(appendJSONBounds(dst, f), '}')
	case f.Kind == tuple.String:
		return AppendQuoted(dst, f.Data)
	case f.Kind == tuple.Bytes:
		return append(base64.StdEncoding.AppendEncode(append(dst, `{"bytes":"`...), f.Data), `"}`...)
	case f.Kind == tuple.Float && (math.IsNaN(f.Float()) || math.IsInf(f.Float(), 0)):
		return append(appendFloat(append(dst, `{"float":"`...), f.Float()), `"}`...)
	default:
		return AppendPlain(dst, f)
	}
}

// appendFloat uses the fewest digits that read back as x, always with a point or an exponent.
func appendFloat(dst []byte, x float64) []byte {
	switch size := math.Abs(x); {
	case math.IsNaN(x):
		return append(dst, "nan"...)
	case math.IsInf(x, 1):
		return append(dst, "inf"...)
	case math.IsInf(x, -1):
		return append(dst, "-inf"...)
	case size >= 1e16 || size != 0 && size < 1e-4:
		return strconv.AppendFloat(dst, x, 'e', -1, 64)
	}
	start := len(dst)
	dst = strconv.AppendFloat(dst, x, 'f', -1, 64)
	if bytes.IndexByte(dst[start:], '.') < 0 {
		dst = append(dst, ".0"...)
	}
	return dst
}

// AppendQuoted appends s in double quotes, as both forms write it. Whatever a
// terminal would not show as itself is escaped.
func AppendQuoted(dst, s []byte) []byte {
	dst = append(dst, '"')
	for len(s) > 0 {
		plain := plainPrefix(s)
		dst, s = append(dst, s[:plain]...), s[plain:]
		if len(s) == 0 {
			break
		}
		r, size := utf8.DecodeRune(s)
		s = s[size:]
		switch r {
		case '"', '\\':
			dst = append(dst, '\\', byte(r))
		case '\n':
			dst = append(dst, `\n`...)
		case '\r':
			dst = append(dst, `\r`...)
		case '\t':
			dst = append(dst, `\t`...)
		case utf8.RuneError:
			dst = utf8.AppendRune(dst, r)
		default:
			for _, unit := range utf16.AppendRune(nil, r) {
				dst = fmt.Appendf(dst, `\u%04x`, unit)
			}
		}
	}
	return append(dst, '"')
}
