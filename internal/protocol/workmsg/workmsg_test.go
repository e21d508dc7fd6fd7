package workmsg

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/limits"
)

// readAll describes each message of a stream, and then the error that ends it.
func readAll(stream io.Reader) (messages []string, err error) {
	for reader := new(Reader); ; {
		m, err := reader.Read(stream)
		if err != nil {
			return messages, err
		}
		for _, array := range [][]byte{m.Outs, m.Updates, m.Patterns} {
			_ = EachItem(array, m.IsJSON, func([]byte) error { return nil }) // it must only end
		}
		messages = append(messages, fmt.Sprintf("%+v", *m))
	}
}

func TestBadMessagesAreRefusedWithTheirCause(t *testing.T) {
	for stream, cause := range map[string]string{
		"docking\n":                               `"docking\n" is neither`,
		`{"type":"done"` + "\n":                   "is no JSON object",
		`{"type":"done"} {"type":"done"}` + "\n":  "is no JSON object",
		`{"type":"done","n":1}` + "\n[1]\n":       "is no JSON object",
		`{"outs":[["score",NaN]]}` + "\n":         "is no JSON object",
		`{"type":"done","n":"1"}` + "\n":          `the key "n"`,
		`{"type":"done","n":1.5}` + "\n":          `the key "n"`,
		`{"type":"done","Outs":[]}` + "\n":        `unknown key "Outs"`,
		`{"type":"done","delay_ms":5}` + "\n":     `cannot have the key "delay_ms"`,
		`{"type":"later","outs":[]}` + "\n":       `cannot have the key "outs"`,
		`{"type":"done","space":"b"}` + "\n":      `cannot have the key "space"`,
		`{"outs":[["a"]],"outs":[["b"]]}` + "\n":  "duplicate",
		`{"type":"ready"}` + "\n":                 "has version 0",
		"\x81\x01\x01":                            "a message's key",
		"\x81\xa1n\xa11":                          `the key "n"`,
		"\x82\xa4outs\xc4\x00\xa4outs\xc4\x00":    "duplicate",
		"\x81\xa1n" + strings.Repeat("\x91", 1e6): "recursion",

		"{" + strings.Repeat(" ", limits.OutputBytes):                                "larger than the limit",
		"\x81\xa4outs\xc6\xff\xff\xff\xff" + strings.Repeat(" ", limits.OutputBytes): "larger than the limit",
	} {
		_, err := readAll(strings.NewReader(stream))
		require.ErrorContains(t, err, cause, "%.40q", stream)
	}
}

func TestLinesAsOtherLanguagesWriteThem(t *testing.T) {
	want, _ := readAll(strings.NewReader(`{"type":"done","n":1}` + "\n"))
	for _, stream := range []string{
		`{"n": 1, "type": "done"}` + "\r\n\n",
		`{"type":"done","n":1,"outs":null,"error":null,"hold":false}` + "\n",
	} {
		got, err := readAll(strings.NewReader(stream))
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, want, got)
	}
	m, err := new(Reader).Read(strings.NewReader("{\"type\":\"fail\",\"error\":\"caf\xe9\"}\n"))
	require.NoError(t, err)
	require.Equal(t, "caf\ufffd", m.Error)
}

func TestALineHoldsNothingThatAReaderTakesForItsEnd(t *testing.T) {
	const text = "a\n\r\v\f\x1c\u0085\u2028\u2029b"
	line := (&Writer{IsJSON: true}).Begin("job").Text("error", text).Tuples("patterns", [][]any{{text}}).End()
	require.Equal(t, len(line)-1, bytes.IndexAny(line, text[1:len(text)-1]))
	m, err := new(Reader).Read(bytes.NewReader(line))
	require.NoError(t, err)
	require.Equal(t, text, m.Error)
	require.JSONEq(t, `[["a\n\r\u000b\f\u001c\u0085\u2028\u2029b"]]`, string(m.Patterns))
}

// FuzzRead requires the same messages from a stream, however it is cut.
func FuzzRead(f *testing.F) {
	for _, isJSON := range []bool{false, true} {
		w := &Writer{IsJSON: isJSON}
		w.Begin("ready").Int("version", Version).End()
		w.Begin("sync").Tuples("patterns", [][]any{{"a", 1.5}, {true}}).Bool("counting", true).End()
		f.Add(w.Begin("done").Int("n", 1).Outs([]byte("\x92\xa1a\x01")).End())
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		whole, _ := readAll(bytes.NewReader(stream))
		cut, _ := readAll(iotest.OneByteReader(bytes.NewReader(stream)))
		require.Equal(t, whole, cut)
	})
}
