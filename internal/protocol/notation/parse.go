package notation

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// ParseTuple appends the encoding of a tuple given as text, as JSON, or as
// Python prints it. Like all errors here, its errors are *errcode.Error.
func ParseTuple(dst, text []byte) ([]byte, error) {
	return (&parser{text: text}).encode(dst, true)
}

// ParsePattern is ParseTuple with wildcards allowed.
func ParsePattern(dst, text []byte) ([]byte, error) {
	return (&parser{text: text}).encode(dst, false)
}

// ParseJSONTuple is ParseTuple for the JSON form alone.
func ParseJSONTuple(dst, text []byte) ([]byte, error) {
	return (&parser{text: text, json: true}).encode(dst, true)
}

// ParseJSONPattern is ParsePattern for the JSON form alone.
func ParseJSONPattern(dst, text []byte) ([]byte, error) {
	return (&parser{text: text, json: true}).encode(dst, false)
}

// ParseKind returns the kind with this name.
func ParseKind(name string) (tuple.Kind, error) {
	switch name {
	case "str":
		return tuple.String, nil
	case "":
		return tuple.Any, nil
	}
	for kind := tuple.Any; kind <= tuple.Bool; kind++ {
		if kind.String() == name {
			return kind, nil
		}
	}
	return 0, errcode.New(errcode.Invalid, "%.40q is not a type; use int, float, string, bytes, bool or any", name)
}

// parser reads one tuple. Without json it takes the text form, JSON and any mix of them.
type parser struct {
	text []byte
	at   int
	json bool
	// jobFields is nil unless the text is a template.
	jobFields map[int]int
}

func (p *parser) encode(dst []byte, valuesOnly bool) ([]byte, error) {
	var scratch [8]tuple.Field
	fields, err := p.list(scratch[:0])
	if err == nil && valuesOnly {
		err = tuple.CheckValues(fields)
	}
	if err != nil {
		return nil, errcode.From(err)
	}
	start := len(dst)
	dst = tuple.AppendFields(dst, fields)
	if _, _, err := tuple.ReadInput(dst[start:], fields); err != nil {
		return nil, err
	}
	return dst, nil
}

func (p *parser) list(fields []tuple.Field) ([]tuple.Field, error) {
	var closer byte
	switch {
	case p.take('['):
		closer = ']'
	case p.json:
		return nil, p.expected(`a JSON array such as ["job", 17]`)
	case p.take('('):
		closer = ')'
	default:
		return nil, p.expected(`a tuple such as ("job", 17) or ["job", 17]`)
	}
	for done := p.take(closer); !done; {
		if len(fields) == limits.Fields {
			return nil, errTooManyFields
		}
		field, err := p.fieldAt(len(fields))
		if err != nil {
			return nil, fmt.Errorf("field %d: %w", len(fields), err)
		}
		fields = append(fields, field)
		comma := p.take(',')
		done = (!comma || !p.json) && p.take(closer)
		if !comma && !done {
			return nil, p.expected(fmt.Sprintf("',' or '%c'", closer))
		}
	}
	return fields, p.end()
}

var errTooManyFields = errcode.New(errcode.TooLarge, "there are more fields than the limit of %d", limits.Fields)

func (p *parser) end() error {
	p.skipSpace()
	if p.at < len(p.text) {
		return p.expected("the end")
	}
	return nil
}

func (p *parser) field() (tuple.Field, error) {
	p.skipSpace()
	switch rest := p.text[p.at:]; {
	case p.atQuote():
		data, err := p.quoted(false)
		return tuple.Field{Kind: tuple.String, Data: data}, err
	case p.take('{'):
		return p.tagged()
	case p.json:
	case p.take('?'):
		kind, err := ParseKind(string(p.word()))
		if err != nil {
			return tuple.Field{}, err
		}
		return p.textBounds(kind)
	case bytes.HasPrefix(rest, []byte("b'")), bytes.HasPrefix(rest, []byte(`b"`)):
		p.at++
		data, err := p.quoted(true)
		return tuple.Field{Kind: tuple.Bytes, Data: data}, err
	}
	word := p.word()
	if len(word) == 0 {
		return tuple.Field{}, p.expected("a string, number, bool, bytes or wildcard")
	}
	return literal(word, p.json)
}

// literal reads a value that has no quotes.
func literal(word []byte, json bool) (tuple.Field, error) {
	if kind, ok := NumberKind(word); ok {
		return ParsePlain(word, kind)
	}
	switch text := string(word); {
	case text == "true", text == "false":
		return ParsePlain(word, tuple.Bool)
	case text == "null", text == "None":
		return tuple.Field{}, fmt.Errorf("%s cannot be a field; use an int, float, string, bytes or bool", word)
	case json:
		return tuple.Field{}, fmt.Errorf("%.40q is not JSON", word)
	case text == "True", text == "False":
		return ParsePlain(word, tuple.Bool)
	case strings.HasPrefix(text, "0x"):
		return ParsePlain(word, tuple.Bytes)
	case strings.Trim(text, "+-0123456789") != "":
		if field, err := ParsePlain(word, tuple.Float); err == nil {
			return field, nil
		}
	}
	if kind, isType := map[string]string{"int": "int", "float": "float", "str": "string", "string": "string", "bytes": "bytes", "bool": "bool"}[string(word)]; isType {
		return tuple.Field{}, fmt.Errorf("%s is not a value; in a pattern, any %s is written ?%s", word, kind, kind)
	}
	return tuple.Field{}, fmt.Errorf("%.40s is not a value; a string needs quotes, as in %.40q", word, word)
}

// NumberKind reports whether word is a number as JSON writes it, and whether it
// is an Int or a Float. 007 and +7 are not.
func NumberKind(word []byte) (tuple.Kind, bool) {
	if len(word) > 0 && word[0] == '-' {
		word = word[1:]
	}
	kind, digits := tuple.Int, CountDigits(word)
	if digits == 0 || digits > 1 && word[0] == '0' {
		return kind, false
	}
	word = word[digits:]
	if len(word) > 0 && word[0] == '.' {
		kind, digits = tuple.Float, CountDigits(word[1:])
		word = word[1+digits:]
	}
	if digits > 0 && len(word) > 1 && word[0]|0x20 == 'e' {
		word = word[1:]
		if word[0] == '+' || word[0] == '-' {
			word = word[1:]
		}
		kind, digits = tuple.Float, CountDigits(word)
		word = word[digits:]
	}
	return kind, digits > 0 && len(word) == 0
}

// CountDigits returns how many digits text starts with.
func CountDigits(text []byte) int {
	for i, c := range text {
		if c-'0' > 9 {
			return i
		}
	}
	return len(text)
}

// ParsePlain reads what AppendPlain writes for a value of a known kind. A string
// field points into text.
func ParsePlain(text []byte, kind tuple.Kind) (tuple.Field, error) {
	field := tuple.Field{Kind: kind}
	var err error
	switch kind {
	case tuple.Int:
		var n int64
		n, err = strconv.ParseInt(string(text), 10, 64)
		field.Bits = uint64(n)
	case tuple.Float:
		var x float64
		x, err = strconv.ParseFloat(string(text), 64)
		field.Bits = math.Float64bits(x)
		if bytes.IndexByte(text, '_') >= 0 || isHex(text) {
			err = strconv.ErrSyntax
		}
	case tuple.Bool:
		if bytes.EqualFold(text, []byte("true")) {
			field.Bits = 1
		} else if !bytes.EqualFold(text, []byte("false")) {
			err = strconv.ErrSyntax
		}
	case tuple.Bytes:
		if field.Data, err = hex.AppendDecode(nil, bytes.TrimPrefix(text, []byte("0x"))); err != nil {
			return field, fmt.Errorf("%.40q is not bytes, which take two hex digits each", string(text))
		}
	default:
		field.Data = text
	}
	switch {
	case err == nil:
		return field, nil
	case errors.Is(err, strconv.ErrRange):
		return field, fmt.Errorf("%.40s does not fit a 64-bit %s", string(text), kind)
	default:
		return field, fmt.Errorf("%.40q is not of type %s", string(text), kind)
	}
}

// isHex finds floats such as -0x1p3, which strconv accepts.
func isHex(text []byte) bool { return len(text) > 2 && (text[1]|0x20 == 'x' || text[2]|0x20 == 'x') }

var errBadObject = errors.New(`an object must be {"any":"type"}, {"bytes":"base64"}, {"float":…} or {"int":…}`)

// tagged reads the rest of {"any":…}, {"bytes":…}, {"float":…} or {"int":…}.
func (p *parser) tagged() (tuple.Field, error) {
	start := p.at
	tag, err := p.key()
	if err != nil {
		return tuple.Field{}, err
	}
	if string(tag) == "any" || slices.Contains(comparisonKeys[:], string(tag)) {
		p.at = start
		return p.jsonWildcard()
	}
	return p.taggedValue(tag)
}

// taggedValue reads the rest of an object that holds a value, after its key.
func (p *parser) taggedValue(tag []byte) (_ tuple.Field, err error) {
	var value []byte
	p.skipSpace()
	quoted := p.atQuote()
	if !quoted {
		value = p.word()
	} else if value, err = p.quoted(false); err != nil {
		return tuple.Field{}, err
	}
	_, number := NumberKind(value)
	field, err := tuple.Field{}, errBadObject
	switch tag := string(tag); {
	case !p.take('}'):
	case tag == "bytes" && quoted:
		field.Kind = tuple.Bytes
		if field.Data, err = base64.StdEncoding.AppendDecode(nil, value); err != nil {
			err = fmt.Errorf("bytes must be base64: %w", err)
		}
	case tag == "float" && (quoted || number):
		return ParsePlain(value, tuple.Float)
	case tag == "int" && (quoted || number):
		return ParsePlain(value, tuple.Int)
	}
	return field, err
}

// key reads an object's key and the colon after it.
func (p *parser) key() ([]byte, error) {
	p.skipSpace()
	if !p.atQuote() {
		return nil, p.expected("a key in quotes")
	}
	key, err := p.quoted(false)
	if err == nil && !p.take(':') {
		err = p.expected("':'")
	}
	return key, err
}

// inWord is a table because the digits and letters of long hex values defeat branch prediction.
var inWord = func() (table [256]bool) {
	for c := range byte(128) {
		table[c] = c-'0' <= 9 || (c|0x20)-'a' <= 25 || c == '.' || c == '-' || c == '+' || c == '_'
	}
	return table
}()

func (p *parser) word() []byte {
	start := p.at
	for p.at < len(p.text) && inWord[p.text[p.at]] {
		p.at++
	}
	return p.text[start:p.at]
}

func (p *parser) skipSpace() {
	for ; p.at < len(p.text); p.at++ {
		if c := p.text[p.at]; c != ' ' && c != '\t' && c != '\r' && c != '\n' {
			return
		}
	}
}

// take skips white space, then c if that comes next.
func (p *parser) take(c byte) bool {
	p.skipSpace()
	found := p.at < len(p.text) && p.text[p.at] == c
	if found {
		p.at++
	}
	return found
}

func (p *parser) expected(what string) error {
	if p.at >= len(p.text) {
		return fmt.Errorf("expected %s, but the text ends", what)
	}
	return fmt.Errorf("expected %s at %.20q", what, p.text[p.at:])
}
