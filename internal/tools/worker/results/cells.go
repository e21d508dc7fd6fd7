package results

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// cell is one value of a tab-separated line, with its likeliest type.
type cell struct {
	field tuple.Field
	text  []byte
	// echoes are the job's fields that are spelled like it.
	echoes []echo
	// doubt is why it cannot be stored unless a pattern allows it.
	doubt error
	// hasTwoTypes is set if only a pattern that gives its type settles the doubt.
	hasTwoTypes bool
}

func (c *cell) isBlank() bool { return len(bytes.TrimSpace(c.text)) == 0 }

// doubtEcho sets the doubt of a cell that is spelled like one of the job's strings, and is blank or reads as another type too.
// Between tabs, 6 may be the job's name "6" or a score, and nothing may be the job's blank note or a score that is missing.
func (c *cell) doubtEcho(index int) {
	at := slices.IndexFunc(c.echoes, func(e echo) bool { return e.field.Kind == tuple.String })
	if at < 0 {
		return
	}
	source := c.echoes[at].position
	if c.isBlank() {
		c.doubt = twoReadings(fmt.Sprintf("field %d is empty, which may be a missing value or the job's blank field %d; if it is the job's field, give", index, source))
	} else if other := guessField(c.text).Kind; other != tuple.String {
		c.hasTwoTypes = true
		c.doubt = twoReadings(fmt.Sprintf("field %d, %.40s, may be the job's string in field %d or a value of type %s; say which with ?string or ?%[4]s, as in",
			index, c.text, source, other))
	}
}

// repeatsValue reports whether the cell is spelled like a field of the job other than its name.
func (c *cell) repeatsValue() bool {
	return slices.ContainsFunc(c.echoes, func(e echo) bool { return e.position > 0 })
}

// echoedCell returns the echoes that fill the cell at the start of text. They all have the same text.
func (r *outputReader) echoedCell(text []byte) (echoes []echo) {
	for _, e := range r.plain {
		after, found := cutPrefix(text, e.printed)
		if len(after) == 0 && strings.HasSuffix(e.printed, "\n") { // That newline ends the last line.
			continue
		}
		after = bytes.TrimPrefix(after, []byte("\r"))
		if found && (len(after) == 0 || after[0] == '\t' || after[0] == '\n') && (len(echoes) == 0 || echoes[0].printed == e.printed) {
			echoes = append(echoes, e)
		}
	}
	return echoes
}

// cutCells splits output's first line at its tabs. A cell that repeats a field of the job has that field's type.
func (r *outputReader) cutCells(output []byte) (cells []cell, rest []byte) {
	repeats := map[string]int{}
	for more := true; more; {
		c := cell{echoes: r.echoedCell(output)}
		if len(c.echoes) > 0 {
			// Fields with the same text are taken in the job's order.
			e := c.echoes[min(repeats[c.echoes[0].printed], len(c.echoes)-1)]
			repeats[e.printed]++
			c.field, c.text = e.field, notation.AppendPlain(nil, &e.field)
			output = bytes.TrimPrefix(output[len(e.printed):], []byte("\r"))
		} else {
			end := bytes.IndexAny(output, "\t\n")
			if end < 0 {
				end = len(output)
			}
			c.text, output = bytes.TrimSuffix(output[:end], []byte("\r")), output[end:]
			c.field = guessField(c.text)
			if c.isBlank() {
				c.doubt = fmt.Errorf("field %d is empty; give --results if that is meant", len(cells))
			} else if decimalComma.Match(c.text) {
				c.doubt = errDecimalComma(c.text)
			}
		}
		cells, more = append(cells, c), len(output) > 0 && output[0] == '\t'
		output = output[min(1, len(output)):]
	}
	// A rule's field is a number, even if a string of the job has the same digits.
	if i := r.Rules.field(shardline.Tuple{string(cells[0].text)}); i > 0 && i < len(cells) {
		cells[i].field, cells[i].echoes = guessField(cells[i].text), nil
	}
	for i := range cells {
		cells[i].doubtEcho(i)
	}
	return cells, output
}

// guessField reads a cell as it would be read in a tuple, and as a string if it is no number or bool there.
func guessField(text []byte) tuple.Field {
	if word := bytes.TrimSpace(text); !bytes.ContainsAny(word, `,'"{`) {
		encoded, err := notation.ParseTuple(nil, slices.Concat([]byte("("), word, []byte(")")))
		if err == nil {
			return tuple.Fields(encoded, nil)[0]
		}
	}
	return tuple.Field{Kind: tuple.String, Data: text}
}

// readCells reads a tab-separated line.
func (r *outputReader) readCells(cells []cell) (shardline.Tuple, error) {
	name := string(cells[0].text)
	var readings []reading
	for _, pattern := range r.Shapes {
		if whole, ok := fitCells(nil, cells, pattern); ok {
			readings = append(readings, whole)
		}
		if pattern.Fields[0].Wild || pattern.Fields[0].Accepts(&cells[0].field) {
			continue
		}
		switch nameless, ok := fitCells(pattern.Fields[:1], cells, pattern); {
		case !ok:
		case !r.isNamedByFlag(name):
			readings = append(readings, nameless)
		case cells[0].repeatsValue():
			return nil, fmt.Errorf("%.40q may be the line's name, or the job's field in %.200s; print the line as a tuple", name, nameless)
		}
	}
	if len(readings) > 0 {
		return closestReading(readings)
	}
	return r.readUntyped(cells)
}

// isNamedByFlag reports whether a rule or a pattern has this name.
func (r *outputReader) isNamedByFlag(name string) bool {
	return r.Rules.field(shardline.Tuple{name}) > 0 || slices.ContainsFunc(r.Shapes, func(p *tuple.Pattern) bool {
		return !p.Fields[0].Wild && p.Fields[0].Accepts(&tuple.Field{Kind: tuple.String, Data: []byte(name)})
	})
}

// readUntyped reads a line that fits no pattern as it stands.
func (r *outputReader) readUntyped(cells []cell) (shardline.Tuple, error) {
	if len(cells) < 2 || cells[0].field.Kind != tuple.String {
		return nil, fmt.Errorf(`expected a tuple such as ("result", 17), or a name and values with tabs between them, at %.40q `+
			"(messages belong on standard error)", cells[0].text)
	}
	var fields []tuple.Field
	var doubt error
	for i, c := range cells {
		fields = append(fields, c.field)
		// A name is a string. A slip comes before a cell with two readings, whose remedy would let it through.
		if c.doubt != nil && (i > 0 || !c.hasTwoTypes) && (doubt == nil || len(c.echoes) == 0) {
			doubt = c.doubt
		}
	}
	encoded, err := encodeFields(fields)
	if err != nil {
		return nil, err
	}
	return r.accept(decode(encoded), doubt)
}

// encodeFields refuses fields that a stored tuple cannot hold.
func encodeFields(fields []tuple.Field) ([]byte, error) {
	encoded := tuple.AppendFields(nil, fields)
	if _, _, err := tuple.ReadInput(encoded, nil); err != nil {
		return nil, err
	}
	return encoded, tuple.CheckValues(fields)
}

// reading is a line with the types of one pattern.
type reading struct {
	encoded []byte
	// distance grows with the cells that do not have their likeliest type.
	distance int
	doubt    error
}

func (r reading) String() string { return notation.Text(r.encoded) }

// fitCells reads cells with the types of a pattern, after the name that they leave out, if any.
func fitCells(name []tuple.Field, cells []cell, pattern *tuple.Pattern) (r reading, ok bool) {
	if len(name)+len(cells) != len(pattern.Fields) {
		return r, false
	}
	fields := slices.Clone(name)
	for _, c := range cells {
		field, err := c.field, error(nil)
		switch kind := pattern.Fields[len(fields)].Kind; {
		case kind == tuple.String:
			field, err = notation.ParsePlain(c.text, kind)
		case kind != tuple.Any:
			field, err = notation.ParsePlain(bytes.TrimSpace(c.text), kind)
		case c.hasTwoTypes:
			r.doubt = c.doubt
			r.distance++ // a pattern that gives the type is closer
		}
		switch {
		case err != nil:
			return r, false
		case field.Kind == c.field.Kind || c.hasTwoTypes:
		case field.Kind.IsNumber() && c.field.Kind.IsNumber():
			r.distance++
		default:
			r.distance += len(cells) + 1
		}
		fields = append(fields, field)
	}
	var err error
	r.encoded, err = encodeFields(fields)
	return r, err == nil && pattern.Matches(r.encoded)
}

// closestReading refuses a line that several patterns fit equally well, and with different results.
func closestReading(readings []reading) (shardline.Tuple, error) {
	closest := slices.MinFunc(readings, func(a, b reading) int { return a.distance - b.distance })
	for _, other := range readings {
		sameName := tuple.Fields(other.encoded, nil)[0].Accepts(&tuple.Fields(closest.encoded, nil)[0])
		if !sameName || other.distance == closest.distance && !bytes.Equal(other.encoded, closest.encoded) {
			return nil, fmt.Errorf("by --results it may be %.200s or %.200s; print it as a tuple, or give only one of those shapes", closest, other)
		}
	}
	return decode(closest.encoded), closest.doubt
}
