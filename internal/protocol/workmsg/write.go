package workmsg

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Writer appends messages to Bytes. Each is a Begin, up to 14 more keys, and an End. The tuples that it is given must be valid.
type Writer struct {
	IsJSON bool
	Bytes  []byte
	// header is where the open message begins. In MessagePack, that byte counts its keys.
	header int
}

// Begin opens a message of this type.
func (w *Writer) Begin(kind string) *Writer {
	w.header = len(w.Bytes)
	if w.IsJSON {
		w.Bytes = append(w.Bytes, '{')
	} else {
		w.Bytes = msgp.AppendMapHeader(w.Bytes, 0)
	}
	return w.Text("type", kind)
}

// lineBreaks may stand in a JSON string as they are, but the line readers of some languages split at them.
var lineBreaks = []rune{'\u0085', '\u2028', '\u2029'}

// End closes the message, and returns all that has been written.
func (w *Writer) End() []byte {
	for _, r := range lineBreaks {
		if open := w.Bytes[w.header:]; w.IsJSON && bytes.ContainsRune(open, r) {
			w.Bytes = append(w.Bytes[:w.header], bytes.ReplaceAll(open, []byte(string(r)), fmt.Appendf(nil, `\u%04x`, r))...)
		}
	}
	w.punctuate("}\n")
	return w.Bytes
}

func (w *Writer) punctuate(marks string) {
	if w.IsJSON {
		w.Bytes = append(w.Bytes, marks...)
	}
}

// separate comes before each member of an object, and each item of an array.
func (w *Writer) separate() {
	if last := w.Bytes[len(w.Bytes)-1]; last != '{' && last != '[' {
		w.punctuate(",")
	}
}

func (w *Writer) key(name string) {
	if w.separate(); !w.IsJSON {
		w.Bytes[w.header]++
	}
	w.text(name)
	w.punctuate(":")
}

func (w *Writer) text(text string) {
	if w.IsJSON {
		w.Bytes, _ = jsontext.AppendQuote(w.Bytes, text) // it is UTF-8
	} else {
		w.Bytes = msgp.AppendString(w.Bytes, text)
	}
}

// Text adds a string, unless it is empty.
func (w *Writer) Text(key, text string) *Writer {
	if text != "" {
		w.key(key)
		w.text(strings.ToValidUTF8(text, ""))
	}
	return w
}

// Int adds a number.
func (w *Writer) Int(key string, number int64) *Writer {
	if w.key(key); w.IsJSON {
		w.Bytes = strconv.AppendInt(w.Bytes, number, 10)
	} else {
		w.Bytes = msgp.AppendInt64(w.Bytes, number)
	}
	return w
}

// Bool adds true or false.
func (w *Writer) Bool(key string, value bool) *Writer {
	if w.key(key); w.IsJSON {
		w.Bytes = strconv.AppendBool(w.Bytes, value)
	} else {
		w.Bytes = msgp.AppendBool(w.Bytes, value)
	}
	return w
}

// Tuple adds a tuple or a pattern.
func (w *Writer) Tuple(key string, values []any) *Writer {
	w.key(key)
	w.tuple(values)
	return w
}

func (w *Writer) tuple(values []any) {
	if w.IsJSON {
		encoded, _ := tuple.Append(nil, values...)
		w.Bytes = notation.AppendExactJSON(w.Bytes, encoded)
	} else {
		w.Bytes, _ = tuple.Append(w.Bytes, values...)
	}
}

// Tuples adds an array of tuples or patterns.
func (w *Writer) Tuples(key string, tuples [][]any) *Writer {
	if w.key(key); !w.IsJSON {
		w.Bytes = msgp.AppendArrayHeader(w.Bytes, uint32(len(tuples)))
	}
	w.punctuate("[")
	for _, values := range tuples {
		w.separate()
		w.tuple(values)
	}
	w.punctuate("]")
	return w
}

// Outs adds a batch, which may have schedules.
func (w *Writer) Outs(batch []byte) *Writer {
	if w.key("outs"); !w.IsJSON {
		w.Bytes = msgp.AppendBytes(w.Bytes, batch)
		return w
	}
	w.punctuate("[")
	for ; len(batch) > 0; batch, _ = msgp.Skip(batch) {
		if w.separate(); wire.StartsWithSchedule(batch) {
			schedule, _, _ := wire.CutSchedule(batch)
			text, _ := json.Marshal(schedule) // It holds only numbers and booleans.
			w.Bytes = append(w.Bytes, text...)
		} else {
			w.Bytes = notation.AppendExactJSON(w.Bytes, batch)
		}
	}
	w.punctuate("]")
	return w
}
