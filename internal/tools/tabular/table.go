// Package tabular reads files of rows as tuples, and writes tuples as such files.
//
// A file is read twice. Survey checks all of it and gives each column one type,
// and Encode then turns its rows into tuples. Both use constant memory.
package tabular

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Format is a kind of file.
type Format string

// The formats. SMILES and SD are only read.
const (
	CSV       Format = "csv"
	TSV       Format = "tsv"
	JSONLines Format = "jsonl"
	SMILES    Format = "smi"
	SD        Format = "sdf"
	Parquet   Format = "parquet"
)

// FormatOf returns the format that a file's name implies, or "", and the ending of a compressed file, or "".
func FormatOf(path string) (format Format, compression string) {
	path = strings.ToLower(path)
	if ending := filepath.Ext(path); slices.Contains([]string{".gz", ".bz2", ".xz", ".zst"}, ending) {
		path, compression = strings.TrimSuffix(path, ending), ending
	}
	return map[string]Format{
		".csv": CSV, ".tsv": TSV, ".tab": TSV, ".jsonl": JSONLines, ".ndjson": JSONLines, ".json": JSONLines,
		".smi": SMILES, ".smiles": SMILES, ".ism": SMILES, ".cxsmiles": SMILES, ".parquet": Parquet,
		".sdf": SD, ".sd": SD, ".mol": SD,
	}[filepath.Ext(path)], compression
}

// Options say what cannot be told from a file, or override what can.
type Options struct {
	Format    Format
	Encoding  string // a name such as windows-1252; "" is UTF-8, or what a byte-order mark says
	Delimiter byte   // between cells
	Decimal   byte   // '.' or ','
	Header    *bool  // whether the first row names the columns
	Skip      int    // lines to ignore at the top
	Notes     NoteRows
	Columns   []string     // names, or numbers from 1, of the columns to keep
	Types     []tuple.Kind // of the kept columns; Any is inferred
	// Partitions become columns after the file's own.
	Partitions []Partition
	// Growing says that the file is still being written, so that a last row without its end is not whole.
	Growing bool
}

// cell is one value of a row. Its kind is Any unless the format fixes it.
type cell struct {
	text    []byte
	kind    tuple.Kind
	quoted  bool
	outside bool // it is not from the file's rows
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
	lines   *lines       // nil for Parquet
	parquet *parquetRows // nil for text
	// width is how many columns the rows have, if the first may have fewer.
	width   int
	options Options
	// Partitions are those of the options that were added as columns.
	Partitions []Partition
	// First is the first cell of the first row.
	First   string
	pending []cell
	notes   []string
}

// headBytes is how much of a file decides its layout.
const headBytes = 256 << 10

// Input is a file. ReadAt is used only for Parquet, and only once Read has reached the end.
type Input interface {
	io.Reader
	io.ReaderAt
}

// Open unpacks and decodes r, and finds its layout.
func Open(r Input, o Options) (t *Table, err error) {
	t = &Table{options: o}
	raw := bufio.NewReader(r)
	if magic, _ := raw.Peek(5); len(magic) == 5 && string(magic[:4]) == "PAR1" && magic[4] < ' ' { // an error comes up again below
		var size int64
		if size, err = io.Copy(io.Discard, raw); err == nil {
			t.options.Format = Parquet
			t.parquet, err = openParquet(r, size, o.Columns)
			t.rows = t.parquet
		}
	} else {
		t.rows, err = t.openText(raw)
	}
	if err != nil {
		return nil, err
	}
	if t.pending, err = t.rows.next(); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if len(t.pending) > 0 {
		t.First = string(t.pending[0].text)
		t.addOutsideColumns()
		t.leaveOutUnnamedIndex()
	}
	return t, nil
}

func (t *Table) openText(r io.Reader) (rowReader, error) {
	o := &t.options
	text, decoded, err := decode(r, o.Encoding)
	if err != nil {
		return nil, readError(err)
	}
	head, err := text.Peek(headBytes)
	whole := errors.Is(err, io.EOF)
	if err != nil && !whole {
		return nil, readError(err)
	}
	sample, lines := sample{head, whole && !o.Growing, o.Skip}, newLines(text, o.Skip)
	t.lines, lines.growing, lines.decoded = lines, o.Growing, decoded
	if signature := signatureOf(head); molfileStart.Match(signature) {
		o.Format = SD
	} else if err := checkIsTable(signature); err != nil && o.Delimiter == 0 && o.Skip == 0 {
		return nil, err
	}
	guess := guessFormat(sample)
	o.Format = cmp.Or(o.Format, guess)
	if guess == JSONLines && o.Format != guess && o.Delimiter == 0 && jsonStart.Match(head) {
		return nil, errors.New("this is JSON, such as a failed download leaves; if it has a row on each line, give --format jsonl")
	}
	switch o.Format {
	case CSV, TSV:
		return t.openDelimited(sample, lines)
	case JSONLines:
		return &jsonRows{lines: lines, index: map[string]int{}}, nil
	case SMILES:
		return t.openSMILES(sample, lines)
	case SD:
		items := slices.DeleteFunc(slices.Clone(o.Columns), func(name string) bool {
			return slices.ContainsFunc(o.Partitions, func(p Partition) bool { return strings.EqualFold(p.Key, name) })
		})
		return openSD(lines, items), nil
	case Parquet:
		return nil, errors.New("this is no Parquet file, since it does not start as one does")
	default:
		return nil, fmt.Errorf("cannot read the format %q; use csv, tsv, jsonl, smi, sdf or parquet", o.Format)
	}
}

var jsonStart = regexp.MustCompile(`\A\s*(\{\s*"|\[\s*[{"])`)

func (t *Table) next() ([]cell, error) {
	if row := t.pending; row != nil {
		t.pending = nil
		return row, nil
	}
	return t.rows.next()
}

// RepeatsFirst reads the second row, and reports whether it starts as the first does.
func (t *Table) RepeatsFirst() bool {
	row, err := t.rows.next()
	return err == nil && len(row) > 0 && string(row[0].text) == t.First
}

// Unended reports whether the last row of a table that has been read lacked its end.
func (t *Table) Unended() bool { return t.lines != nil && t.lines.unended }

func (t *Table) note(format string, args ...any) {
	t.notes = append(t.notes, fmt.Sprintf(format, args...))
}

// decode returns r as text, and whether a decoder made that. UTF-8 passes as it is, since
// its decoder would hide bad bytes from the check of each line.
func decode(r io.Reader, encoding string) (text *bufio.Reader, decoded bool, err error) {
	if r, err = decompress(r); err != nil {
		return nil, false, err
	}
	named, err := htmlindex.Get(cmp.Or(encoding, "utf-8"))
	if err != nil {
		return nil, false, fmt.Errorf("unknown encoding %q", encoding)
	}
	var decoder transform.Transformer = transform.Nop
	if decoded = named != unicode.UTF8; decoded {
		decoder = named.NewDecoder()
	}
	raw := bufio.NewReader(r)
	mark, err := raw.Peek(2)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, false, err
	}
	decoded = decoded || string(mark) == "\xff\xfe" || string(mark) == "\xfe\xff"
	return bufio.NewReaderSize(transform.NewReader(raw, unicode.BOMOverride(decoder)), headBytes), decoded, nil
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

// extensionEndsCell is the second half of a CXSMILES string in a CSV file.
var extensionEndsCell = regexp.MustCompile(`\A\|[^|]*\|[,;]`)

func guessFormat(s sample) Format {
	lines := s.lines()
	rows, named := 0, 0
	for line, err := lines.filled(); err == nil && rows < sampleRows; line, err = lines.filled() {
		line = bytes.TrimSpace(line)
		if line[0] == '#' {
			continue
		}
		if rows == 0 && (line[0] == '{' || line[0] == '[' && json.Valid(line)) {
			return JSONLines
		}
		first, rest, ok := bytes.Cut(line, []byte(" "))
		if ok && (isMolecule(string(first)) || bytes.EqualFold(first, []byte("smiles"))) && !extensionEndsCell.Match(rest) {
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
