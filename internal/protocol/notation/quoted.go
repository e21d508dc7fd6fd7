package notation

import (
	"errors"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

func (p *parser) atQuote() bool {
	return p.at < len(p.text) && (p.text[p.at] == '"' || p.text[p.at] == '\'' && !p.json)
}

// quoted reads a string, or with binary the quoted part of Python's b'…'. A
// result with no escapes points into the text.
func (p *parser) quoted(binary bool) ([]byte, error) {
	quote := p.text[p.at]
	p.at++
	var data []byte
	for start := p.at; p.at < len(p.text); {
		switch c := p.text[p.at]; {
		case c == quote:
			if data == nil {
				data = p.text[start:p.at:p.at]
			} else {
				data = append(data, p.text[start:p.at]...)
			}
			p.at++
			if !binary && !utf8.Valid(data) {
				return nil, errors.New("the string is not UTF-8; send it as bytes")
			}
			return data, nil
		case c == '\\':
			data = append(data, p.text[start:p.at]...)
			r, ok := p.escape(binary)
			if !ok {
				return nil, p.expected(`an escape such as \n or \u00e9 (a backslash itself is written \\)`)
			}
			start = p.at
			if binary {
				data = append(data, byte(r))
			} else {
				data = utf8.AppendRune(data, r)
			}
		case c < ' ' && p.json:
			return nil, p.expected("an escape in place of the control character")
		default:
			p.at += 1 + ordinaryBytes(p.text[p.at+1:], quote)
		}
	}
	return nil, p.expected("the closing quote")
}

// ordinaryBytes returns how many bytes of a string stand for themselves.
func ordinaryBytes(text []byte, quote byte) int {
	for i, c := range text {
		if c == quote || c == '\\' || c < ' ' {
			return i
		}
	}
	return len(text)
}

// escape reads one of JSON's or Python's escapes. It does not move unless it succeeds.
func (p *parser) escape(binary bool) (r rune, ok bool) {
	rest := p.text[p.at+1:]
	if len(rest) == 0 {
		return 0, false
	}
	var size int
	switch c, simple := rest[0], strings.IndexByte(`"\/bfnrt'`, rest[0]); {
	case c == 'u' && !binary:
		r, size = hexRune(rest[1:], 4), 6
		if utf16.IsSurrogate(r) && len(rest) >= 11 && string(rest[5:7]) == `\u` {
			if pair := utf16.DecodeRune(r, hexRune(rest[7:], 4)); pair != utf8.RuneError {
				r, size = pair, 12
			}
		}
	case p.json && (simple < 0 || c == '\''):
		return 0, false
	case simple >= 0:
		r, size = rune("\"\\/\b\f\n\r\t'"[simple]), 2
	case c == 'x':
		r, size = hexRune(rest[1:], 2), 4
	case c == 'U' && !binary:
		r, size = hexRune(rest[1:], 8), 10
	default:
		return 0, false
	}
	if !utf8.ValidRune(r) {
		return 0, false
	}
	p.at += size
	return r, true
}

// hexRune returns the value of text's first digits, or -1.
func hexRune(text []byte, digits int) rune {
	if len(text) < digits {
		return -1
	}
	n, err := strconv.ParseUint(string(text[:digits]), 16, 31)
	if err != nil {
		return -1
	}
	return rune(n)
}
