package notation

import (
	"regexp"
	"strconv"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Template is a pattern in which a field may stand for one of a claimed job's.
type Template struct {
	// Fields has an untyped wildcard in place of each such field.
	Fields []tuple.Field
	// JobFields maps the position of each to the number of the job's field.
	JobFields map[int]int
}

// ParseTemplate is ParsePattern with @3 or {"field":3} for the job's field 3. With json, it takes the JSON form alone.
func ParseTemplate(text []byte, json bool) (Template, error) {
	p := parser{text: text, json: json, jobFields: map[int]int{}}
	encoded, err := p.encode(nil, false)
	if err != nil {
		return Template{}, err
	}
	return Template{tuple.Fields(encoded, nil), p.jobFields}, nil
}

// Encode returns the template as a request carries it.
func (t Template) Encode() []byte {
	encoded := msgp.AppendArrayHeader(nil, uint32(len(t.Fields)))
	for i := range t.Fields {
		if n, ok := t.JobFields[i]; ok {
			encoded = wire.AppendJobField(encoded, n)
		} else {
			encoded = t.Fields[i].Append(encoded)
		}
	}
	return encoded
}

var jobFieldForm = regexp.MustCompile(`^(?:@(\d\d?)\b|\{\s*"field"\s*:\s*(\d\d?)\s*\})`)

// fieldAt reads the field at a position of a tuple, a pattern or a template.
func (p *parser) fieldAt(position int) (tuple.Field, error) {
	if p.jobFields == nil {
		return p.field()
	}
	p.skipSpace()
	form := jobFieldForm.FindSubmatch(p.text[p.at:])
	if form == nil || p.json && form[1] != nil {
		return p.field()
	}
	p.at += len(form[0])
	p.jobFields[position], _ = strconv.Atoi(string(form[1]) + string(form[2])) // one of them is two digits at most
	return tuple.Field{Kind: tuple.Any, Wild: true}, nil
}
