// Package tabular reads files of rows as tuples, and writes tuples as such files.
//
// A file is read twice. Survey checks all of it and gives each column one type,
// and Encode then turns its rows into tuples. Both use all cores, and constant memory.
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

// The formats. SMILES is only read, and Feather is only written.
const (
	CSV       Format = "csv"
	TSV       Format = "tsv"
	JSONLines Format = "jsonl"
	SMILES    Format = "smi"
	SD        Format = "sdf"
	Parquet   Format = "parquet"
	Arrow     Format = "arrow"   // its streaming form
	Feather   Format = "feather" // the file form of Arrow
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
	// NameFirst says that the first column holds the tuples' name, as that of an export does.
	NameFirst bool
	// PrefixFields and PrefixBytes are the number and size of the fields that each tuple gets before its row's.
	PrefixFields, PrefixBytes int
	// Partitions become columns after the file's own.
	Partitions []Partition
	// Growing says that the file is still being written, so that a last row without its end is not whole.
	Growing bool
	// RawHeaders leaves the headers of molecules as they are. Otherwise OnBadHeader, if set, is called from any goroutine at each that is put right or refused.
	RawHeaders  bool
	OnBadHeader func()
	// pieceBytes is about how much of a table one core reads at a time. A guess at the types goes by guessRows,
	// or by fewer if they fill headBytes. Only tests set them.
	pieceBytes, guessRows int
}

// cell is one value of a row. Its kind is Any unless the format fixes it.
type cell struct {
	text    []byte
	kind    tuple.Kind
	quoted  bool
	outside bool // it is not from the file's rows
	guarded bool // it had the apostrophe that an export adds
	// pointed is set if the format, and not a locale, has spelled the value, so that a point in it is decimal.
	pointed bool
	// number is Int or Float if the format gives the value as bits, which need not be read back from the text.
	number tuple.Kind
	bits   uint64
}

// rowReader yields a file's rows, and then io.EOF. A row is valid until the next
// call, and cells that it lacks at its end are empty.
type rowReader interface {
	next() ([]cell, error)
	line() int       // where the last row began
	names() []string // of the columns seen so far; nil without a header
	// fork returns a reader that knows what this one does, and reads t's supply.
	fork(t *Table) rowReader
	// learned rises whenever a row changes how later ones are read.
	learned() int
	// holdsRows reports whether the fate of some rows depends on those that follow.
	holdsRows() bool
}

// stateless is part of a rowReader that holds no rows, and by default learns nothing.
type stateless struct{}

func (stateless) learned() int    { return 0 }
func (stateless) holdsRows() bool { return false }

// Table is an open file, positioned at its first row. It can be read once, which closes it.
type Table struct {
	rows   rowReader
	supply supply
	lines  *lines     // nil for typed columns
	typed  *typedRows // nil for text
	pandas pandasFrame
	closed chan struct{}
	// salt enters the hashes of a drain's rows, since equal rows of two drains were two tuples.
	salt uint64
	// width is how many columns the rows have, if the first may have fewer.
	width   int
	options Options
	// typedNames are the names of the columns that the types of the options are for, if they are known.
	typedNames []string
	// Partitions are those of the options that were added as columns.
	Partitions []Partition
	// GuessedHeader is the row that was taken for the header, unless the options or the format said so.
	GuessedHeader []string
	// First is the first cell of the first row.
	First   string
	pending []cell
	notes   []string
}

// headBytes is how much of a file decides its layout.
const headBytes = 256 << 10

// Input is a file. Only Parquet needs more than Read: it seeks the end, and then uses ReadAt.
type Input interface {
	io.ReadSeeker
	io.ReaderAt
}

// Open unpacks and decodes r, and finds its layout.
func Open(r Input, o Options) (t *Table, err error) {
	o.pieceBytes, o.guessRows = cmp.Or(o.pieceBytes, headBytes), cmp.Or(o.guessRows, 1000)
	t = &Table{options: o, closed: make(chan struct{})}
	raw := bufio.NewReader(r)
	switch magic, _ := raw.Peek(5); { // an error comes up again below
	case len(magic) == 5 && string(magic[:4]) == parquetMagic && magic[4] < ' ':
		t.options.Format = Parquet
		var size int64
		if size, err = r.Seek(0, io.SeekEnd); err == nil {
			t.rows, err = t.openParquet(r, size)
		}
	case o.Format == Arrow: // which Python gives for its frames
		t.rows, err = t.openArrow(raw)
	case bytes.HasPrefix(magic, []byte(arrowMagic)):
		err = errors.New("this is an Arrow stream; save it as Parquet, or give it to Python's load")
	default:
		t.rows, err = t.openText(raw)
	}
	if err != nil {
		return nil, err
	}
	if o.Header == nil && slices.Contains([]Format{CSV, TSV, SMILES}, t.options.Format) {
		t.GuessedHeader = t.rows.names()
	}
	if t.pending, err = t.rows.next(); err != nil && !errors.Is(err, io.EOF) {
		t.Close()
		return nil, err
	}
	if len(t.pending) > 0 {
		t.First = string(t.pending[0].text)
		t.addOutsideColumns()
		t.leaveOutUnnamedIndex()
	}
	return t, nil
}

// Close ends the work on a table that will not be read.
func (t *Table) Close() { close(t.closed) }

// fork returns a table that is laid out as this one, and has only one piece.
func (t *Table) fork(part piece) *Table {
	fork := &Table{options: t.options, supply: only(part), salt: t.salt}
	if t.lines != nil {
		fork.lines = &lines{supply: fork.supply, growing: t.lines.growing, decoded: t.lines.decoded}
	}
	fork.rows = t.rows.fork(fork)
	return fork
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
	sample, cutter := sample{head, whole && !o.Growing, o.Skip}, &cutter{input: text, size: o.pieceBytes}
	lines := &lines{supply: func(betweenRows bool) (piece, error) { return t.supply(betweenRows) }, skip: o.Skip, growing: o.Growing, decoded: decoded}
	t.lines, t.supply = lines, cutter.next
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
		cutter.wholeRows = outsideQuotes
		return t.openDelimited(sample, lines)
	case JSONLines:
		return &jsonRows{lines: lines, index: map[string]int{}}, nil
	case SMILES:
		return t.openSMILES(sample, lines)
	case SD:
		items := slices.DeleteFunc(slices.Clone(o.Columns), func(name string) bool {
			return slices.ContainsFunc(o.Partitions, func(p Partition) bool { return strings.EqualFold(p.Key, name) })
		})
		cutter.wholeRows = wholeMolecules
		return openSD(o, lines, items), nil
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
	raw := bufio.NewReaderSize(r, headBytes)
	mark, err := raw.Peek(3)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, false, err
	}
	if named != unicode.UTF8 || bytes.HasPrefix(mark, []byte("\xff\xfe")) || bytes.HasPrefix(mark, []byte("\xfe\xff")) {
		return bufio.NewReaderSize(transform.NewReader(raw, unicode.BOMOverride(named.NewDecoder())), headBytes), true, nil
	}
	if string(mark) == "\ufeff" {
		_, _ = raw.Discard(len(mark)) // which it has
	}
	return raw, false, nil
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
	return &lines{text: text, supply: func(bool) (piece, error) { return piece{}, io.EOF }, skip: s.skip}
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
