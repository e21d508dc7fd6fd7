package tabular

import (
	"bytes"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"

	"github.com/shardline/shardline/internal/notation"
	"github.com/shardline/shardline/internal/tuple"
)

// Layout says how tuples are written.
type Layout struct {
	Format Format
	Gzip   bool
	// Names, one for each field, become a header, or the keys of JSON objects.
	Names []string
	// Verbatim leaves CSV and TSV text that a spreadsheet would run as a formula as it is.
	Verbatim bool
}

// Check refuses a layout that cannot hold the matches of p.
func (l Layout) Check(p *tuple.Pattern) error {
	if l.Names != nil && len(l.Names) != len(p.Fields) {
		return fmt.Errorf("there are %d names for the pattern's %d fields", len(l.Names), len(p.Fields))
	}
	switch l.Format {
	case CSV, TSV, JSONLines:
		return nil
	case Parquet:
		_, err := l.parquetSchema(p)
		return err
	default:
		return fmt.Errorf("cannot write the format %q; use csv, tsv, jsonl or parquet", l.Format)
	}
}

// Writer writes checked batches of tuples. Close leaves the underlying writer open.
type Writer interface {
	WriteBatch(batch []byte) error
	Close() error
}

// NewWriter starts a file of p's matches in a checked layout. In every format but
// Parquet, a file is whole after each batch, and continued leaves out the header.
func (l Layout) NewWriter(w io.Writer, p *tuple.Pattern, continued bool) (Writer, error) {
	if l.Format == Parquet {
		return l.newParquetWriter(w, p)
	}
	t := &textWriter{Layout: l, out: w}
	if l.Gzip {
		t.zip, _ = gzip.NewWriterLevel(w, gzip.BestSpeed) // the level is valid
	}
	if continued {
		return t, nil
	}
	if l.Names != nil && l.Format != JSONLines {
		header := make([]tuple.Field, len(l.Names))
		for i, name := range l.Names {
			header[i] = tuple.Field{Kind: tuple.String, Data: []byte(name)}
		}
		t.text = t.appendRecord(t.text, header)
	}
	return t, t.flush()
}

type textWriter struct {
	Layout
	out    io.Writer
	zip    *gzip.Writer
	fields []tuple.Field
	text   []byte
}

func (t *textWriter) Close() error { return nil }

func (t *textWriter) WriteBatch(batch []byte) (err error) {
	for len(batch) > 0 {
		if t.fields, batch, err = tuple.Read(batch, t.fields); err != nil {
			return err
		}
		if t.Format == JSONLines {
			t.text = t.appendJSON(t.text, t.fields)
		} else {
			t.text = t.appendRecord(t.text, t.fields)
		}
	}
	return t.flush()
}

func (t *textWriter) flush() error {
	text := t.text
	t.text = t.text[:0]
	if t.zip == nil {
		_, err := t.out.Write(text)
		return err
	}
	t.zip.Reset(t.out)
	if _, err := t.zip.Write(text); err != nil {
		return err
	}
	return t.zip.Close()
}

func (t *textWriter) appendJSON(dst []byte, fields []tuple.Field) []byte {
	before, closer := byte('['), byte(']')
	if t.Names != nil {
		before, closer = '{', '}'
	}
	for i := range fields {
		if dst, before = append(dst, before), ','; t.Names != nil {
			dst = append(notation.AppendQuoted(dst, []byte(t.Names[i])), ':')
		}
		dst = notation.AppendJSONField(dst, &fields[i])
	}
	return append(dst, closer, '\n')
}

func (t *textWriter) appendRecord(dst []byte, fields []tuple.Field) []byte {
	delimiter := byte(',')
	if t.Format == TSV {
		delimiter = '\t'
	}
	for i := range fields {
		if f := &fields[i]; f.Kind == tuple.String {
			dst = t.appendText(dst, f.Data)
		} else {
			dst = notation.AppendPlain(dst, f)
		}
		dst = append(dst, delimiter)
	}
	dst[len(dst)-1] = '\n'
	return dst
}

var needsQuotes = [256]bool{',': true, ';': true, '"': true, '\t': true, '\r': true, '\n': true}

// appendText quotes text that could be split or taken for a number, and puts an
// apostrophe before what a spreadsheet would run as a formula.
func (t *textWriter) appendText(dst, text []byte) []byte {
	plain := len(text) > 0 && text[0] >= 'A' && text[len(text)-1] != ' '
	for _, c := range text {
		plain = plain && !needsQuotes[c]
	}
	if plain {
		return append(dst, text...)
	}
	dst = append(dst, '"')
	if start := bytes.TrimLeft(text, " \n"); !t.Verbatim && len(start) > 0 && bytes.IndexByte([]byte("=+-@\t\r"), start[0]) >= 0 {
		dst = append(dst, '\'')
	}
	for _, c := range text {
		if dst = append(dst, c); c == '"' {
			dst = append(dst, '"')
		}
	}
	return append(dst, '"')
}
