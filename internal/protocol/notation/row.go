package notation

import (
	"bytes"
	"encoding/json"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Member is one value of a row of JSON Lines.
type Member struct {
	Key []byte // nil in an array
	// Text is the value as AppendPlain writes it, and empty for null.
	Text []byte
	// Kind is Any for null and for a bare number or bool, whose Text is as written.
	Kind tuple.Kind
}

// AppendJSONRow appends the members of one JSON object or array, which may point
// into line. Inside an object, a nested value that is not a field becomes a
// string of its JSON.
func AppendJSONRow(members []Member, line []byte) ([]Member, error) {
	p := parser{text: line, json: true}
	closer := byte(']')
	if p.take('{') {
		closer = '}'
	} else if !p.take('[') {
		return nil, p.expected("a JSON object or array")
	}
	for done := p.take(closer); !done; {
		var m Member
		var err error
		if closer == '}' {
			if m.Key, err = p.key(); err != nil {
				return nil, err
			}
		}
		if m.Text, m.Kind, err = p.member(closer == '}'); err != nil {
			return nil, err
		}
		members = append(members, m)
		done = p.take(closer)
		if !done && !p.take(',') {
			return nil, p.expected("',' or '" + string(closer) + "'")
		}
	}
	return members, p.end()
}

func (p *parser) member(nested bool) ([]byte, tuple.Kind, error) {
	p.skipSpace()
	start := p.at
	word := p.word()
	if _, number := NumberKind(word); number {
		return word, tuple.Any, nil
	}
	switch string(word) {
	case "null":
		return nil, tuple.Any, nil
	case "true", "false", "NaN", "Infinity", "-Infinity": // Python's json module writes the last three
		return word, tuple.Any, nil
	}
	p.at = start
	field, err := p.field()
	switch {
	case err == nil && field.Kind == tuple.String && !field.Wild:
		return field.Data, field.Kind, nil
	case err == nil && !field.Wild:
		return AppendPlain(nil, &field), field.Kind, nil
	case nested && start < len(p.text) && (p.text[start] == '{' || p.text[start] == '['):
		var raw json.RawMessage
		err = json.NewDecoder(bytes.NewReader(p.text[start:])).Decode(&raw)
		p.at = start + len(raw)
		return raw, tuple.String, err
	case err == nil:
		p.at = start
		err = p.expected("a value, not a wildcard,")
	}
	return nil, 0, err
}
