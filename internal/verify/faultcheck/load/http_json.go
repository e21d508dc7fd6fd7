package load

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"

	"github.com/shardline/shardline"
)

// This is the JSON of docs/reference/http.md, written anew so that the check shares no mistake
// with the server.

type object map[string]any

const notANumber = `{"float":"nan"}`

// fields is a tuple or a pattern.
type fields []any

func (f fields) MarshalJSON() ([]byte, error) {
	values := make([]any, len(f))
	for i, value := range f {
		switch v := value.(type) {
		case float64:
			value = object{"float": v}
			if math.IsNaN(v) {
				value = json.RawMessage(notANumber)
			}
		case interval:
			value = v.forHTTP()
		case []byte:
			value = object{"bytes": append([]byte{}, v...)}
		case shardline.Wildcard:
			value = object{"any": v.String()}
		}
		values[i] = value
	}
	return json.Marshal(values)
}

func (f *fields) UnmarshalJSON(text []byte) error {
	var values []json.RawMessage
	if err := json.Unmarshal(text, &values); err != nil {
		return err
	}
	for _, text := range values {
		value, err := decodeField(text)
		if err != nil {
			return fmt.Errorf("the field %s: %w", text, err)
		}
		*f = append(*f, value)
	}
	return nil
}

// decodeField knows the forms that the workloads' values take.
func decodeField(text []byte) (any, error) {
	switch {
	case text[0] == '"':
		return decodeAs[string](text)
	case text[0] == 't', text[0] == 'f':
		return decodeAs[bool](text)
	case string(text) == notANumber:
		return math.NaN(), nil
	case text[0] == '{':
		tagged, err := decodeAs[struct{ Bytes []byte }](text)
		return tagged.Bytes, err
	case strings.ContainsAny(string(text), ".eE"):
		return decodeAs[float64](text)
	default:
		return decodeAs[int64](text)
	}
}

func decodeAs[T any](text []byte) (value T, err error) {
	err = json.Unmarshal(text, &value)
	return value, err
}

func listOf(tuples []shardline.Tuple) []fields {
	list := make([]fields, len(tuples))
	for i, t := range tuples {
		list[i] = fields(t)
	}
	return list
}

func (u update) forHTTP() object {
	body := object{"kind": u.kind, "pattern": fields(u.pattern)}
	switch u.kind {
	case add:
		body["field"], body["delta"] = u.field, u.delta
	case set:
		body["tuple"] = fields(u.tuple)
	case swap:
		body["expected"], body["tuple"] = fields(u.expected), fields(u.tuple)
	default:
		body["field"], body["tuple"] = u.field, fields(u.tuple)
	}
	if u.initial != nil {
		body["initial"] = fields(u.initial)
	}
	return body
}

// httpReply has the keys that are used of every operation's reply.
type httpReply struct {
	Waiting, Claimed, Delayed int64
	Priority, Moved           int
	Tuple                     fields
	Tuples                    []fields
	Changed                   bool
	Claim                     string
	Failures                  int
	Jobs                      []struct {
		Tuple fields
		Claim string
		Tries int
	}
	Cursor *string
	Error  *struct{ Code, Message string }
}
