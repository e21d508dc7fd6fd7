// Package tabular reads files of rows as tuples, and writes tuples as such files.
//
// A file is read twice. Survey checks all of it and gives each column one type,
// and Encode then turns its rows into tuples. Both use constant memory.
package tabular

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Format is a kind of file.
type Format string

// The formats. SMILES is only read, and Parquet only written.
const (
	CSV       Format = "csv"
	TSV       Format = "tsv"
	JSONLines Format = "jsonl"
	SMILES    Format = "smi"
	Parquet   Format = "parquet"
)

// FormatOf returns the format that a file's name implies, or "", and whether the name ends in .gz.
func FormatOf(path string) (format Format, gzipped bool) {
	path, gzipped = strings.CutSuffix(strings.ToLower(path), ".gz")
	return map[string]Format{
		".csv": CSV, ".tsv": TSV, ".tab": TSV, ".jsonl": JSONLines, ".ndjson": JSONLines, ".json": JSONLines,
		".smi": SMILES, ".smiles": SMILES, ".ism": SMILES, ".cxsmiles": SMILES, ".parquet": Parquet,
	}[filepath.Ext(path)], gzipped
}

// Options say what cannot be told from a file, or override what can.
type Options struct {
	Format    Format
	Encoding  string       // a name such as windows-1252; "" is UTF-8, or what a byte-order mark says
	Delimiter byte         // between cells
	Decimal   byte         // '.' or ','
	Header    *bool        // whether the first row names the columns
	Skip      int          // lines to ignore at the top
	Columns   []string     // names, or numbers from 1, of the columns to keep
	Types     []tuple.Kind // of the kept columns; Any is inferred
}

// cell is one value of a row. Its kind is Any unless the format fixes it.
type cell struct {
	text []byte
	kind tuple.Kind
}

// rowReader yields a file's rows, and then io.EOF. A row is valid until the next
// call, and cells that it lacks at its end are empty.
type rowReader interface {
	next() ([]cell, error)
	line() int       // where the last row began
	names() []string // of the columns seen so far; nil without a header
}

// Table is an open file, positioned at its first row. It can be read once.
type Table struct {
	rows    rowReader
	options Options
	// First is the first cell of the first row.
	First   string
	pending []cell
	notes   []string
}

// headBytes is how much of a file decides its layout.
const headBytes = 256 << 10

// Open unzips and decodes r, and finds its layout.
func Open(r io.Reader, o Options) (*Table, error) {
	text, err := decode(r, o.Encoding)
	if err != nil {
		return nil, err
	}
	head, err := text.Peek(headBytes)
	whole := errors.Is(err, io.EOF)
	if err != nil && !whole {
		return nil, readError(err)
	}
	if bytes.HasPrefix(head, []byte("PK\x03\x04")) || bytes.HasPrefix(head, []byte("PAR1")) {
		return nil, errors.New("this is a workbook, zip or Parquet file; save it as CSV")
	}
	sample := sample{head, whole, o.Skip}
	if o.Format == "" {
		o.Format = guessFormat(sample)
	}
	t := &Table{options: o}
	lines := newLines(text, o.Skip)
	switch o.Format {
	case CSV, TSV:
		if t.rows, err = t.openDelimited(sample, lines); err != nil {
			return nil, err
		}
	case JSONLines:
		t.rows = &jsonRows{lines: lines, index: map[string]int{}}
	case SMILES:
		t.rows = openSMILES(sample, lines, o.Header)
	default:
		return nil, fmt.Errorf("cannot read the format %q; use csv, tsv, jsonl or smi", o.Format)
	}
	if t.pending, err = t.rows.next(); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if len(t.pending) > 0 {
		t.First = string(t.pending[0].text)
	}
	return t, nil
}

func (t *Table) next() ([]cell, error) {
	if row := t.pending; row != nil {
		t.pending = nil
		return row, nil
	}
	return t.rows.next()
}

func (t *Table) note(format string, args ...any) {
	t.notes = append(t.notes, fmt.Sprintf(format, args...))
}

func decode(r io.Reader, encoding string) (*bufio.Reader, error) {
	raw := bufio.NewReaderSize(r, headBytes)
	r = raw
	magic, err := raw.Peek(2)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if string(magic) == "\x1f\x8b" {
		if r, err = gzip.NewReader(raw); err != nil {
			return nil, readError(err)
		}
	}
	var decoder transform.Transformer = transform.Nop
	if encoding != "" {
		named, err := htmlindex.Get(encoding)
		if err != nil {
			return nil, fmt.Errorf("unknown encoding %q", encoding)
		}
		decoder = named.NewDecoder()
	}
	return bufio.NewReaderSize(transform.NewReader(r, unicode.BOMOverride(decoder)), headBytes), nil
}

func readError(err error) error {
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("the compressed file is cut short")
	}
	return err
}

// sample is the head of a file.
type sample struct {
	text  []byte
	whole bool
	skip  int
}

func (s sample) lines() *lines {
	text := s.text
	if !s.whole {
		text = text[:bytes.LastIndexAny(text, "\r\n")+1]
	}
	return newLines(bytes.NewReader(text), s.skip)
}

func guessFormat(s sample) Format {
	lines := s.lines()
	rows, named := 0, 0
	for line, err := lines.filled(); err == nil && rows < sampleRows; line, err = lines.filled() {
		if line = bytes.TrimSpace(line); rows == 0 && (line[0] == '{' || line[0] == '[' && json.Valid(line)) {
			return JSONLines
		}
		if first, _, ok := bytes.Cut(line, []byte(" ")); ok && (looksLikeSMILES(first) || bytes.EqualFold(first, []byte("smiles"))) {
			named++
		}
		rows++
	}
	switch {
	case named*2 > rows:
		return SMILES
	case rows == 0 && bytes.HasPrefix(s.text, []byte("{")): // one line fills the sample
		return JSONLines
	default:
		return CSV
	}
}

// lineError names the line that makes a file unreadable.
func lineError(line int, format string, args ...any) error {
	return fmt.Errorf("line %d: "+format, append([]any{line}, args...)...)
}

func rowTooLong(line int) error {
	return lineError(line, "the row is longer than the limit of %d bytes", limits.RowBytes)
}
