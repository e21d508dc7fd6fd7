package tabular

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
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

// IsTyped reports whether a format has typed columns, and is no text.
func (f Format) IsTyped() bool { return f == Parquet || f == Arrow || f == Feather }

// writtenEndings are those that only an export goes by.
var writtenEndings = map[string]Format{
	".arrows": Arrow, ".arrow": Feather, ".feather": Feather, ".ipc": Feather, ".pq": Parquet, ".parq": Parquet, ".pqt": Parquet,
}

// foreignEndings promise formats that cannot be written.
var foreignEndings = strings.Fields(`.7z .avro .br .db .dta .duckdb .h5 .hdf .hdf5 .htm .html .lz4 .mat .mol2 .msgpack .nc .npy .npz .ods .orc
	.pdb .pdf .pickle .pkl .rdata .rds .sav .sqlite .sqlite3 .tar .tgz .xls .xlsb .xlsm .xlsx .xml .yaml .yml .zip`)

// FormatToWrite is FormatOf for a new file. A name that promises a format which cannot be written gives one that Check refuses.
func FormatToWrite(path string) (format Format, compression string) {
	format, compression = FormatOf(path)
	ending := filepath.Ext(strings.TrimSuffix(strings.ToLower(path), compression))
	if slices.Contains(foreignEndings, ending) {
		return Format(ending[1:]), compression
	}
	return cmp.Or(format, writtenEndings[ending]), compression
}

// Check refuses a layout that cannot hold the matches of p.
func (l Layout) Check(p *tuple.Pattern) error {
	if l.Names != nil && len(l.Names) != len(p.Fields) {
		return fmt.Errorf("there are %d names for the pattern's %d fields", len(l.Names), len(p.Fields))
	}
	switch l.Format {
	case CSV, TSV:
		if l.Names == nil {
			return nil
		}
		return l.CheckText(tuple.AppendFields(nil, l.header()))
	case JSONLines:
		for i, name := range l.Names {
			if slices.Contains(l.Names[:i], name) {
				return fmt.Errorf("field %d needs a name of its own, not %q", i, name)
			}
		}
		return nil
	case SD:
		return l.checkItemNames()
	case Parquet, Arrow, Feather:
		_, err := l.parquetSchema(p)
		return err
	default:
		return fmt.Errorf("cannot write the format %q; use csv, tsv, jsonl, parquet, arrow, feather or sdf", l.Format)
	}
}

// Writer writes checked batches of tuples, which may be mixed for a format with typed columns. Close leaves the underlying writer open.
type Writer interface {
	WriteBatch(batch []byte) error
	Close() error
}

// NewWriter starts a file of p's matches in a checked layout other than SD. In a text
// format, a file is whole after each batch, and continued leaves out the header.
func (l Layout) NewWriter(w io.Writer, p *tuple.Pattern, continued bool) (Writer, error) {
	if l.Format == Parquet {
		return l.NewParquetWriter(w, p, "")
	}
	if l.Format.IsTyped() {
		return l.newArrowWriter(w, p)
	}
	t := &textWriter{out: w, parts: make([]formatter, maxParts)}
	_, isScreen := w.(Screen)
	for i := range t.parts {
		t.parts[i].Layout, t.parts[i].checksText = l, l.guardsText() && !isScreen
	}
	if continued {
		return t, nil
	}
	first := &t.parts[0]
	if l.HasHeader() {
		first.text = first.appendRecord(first.text, l.header())
		if name := l.Names[0]; first.text[0] != '"' && string(p.Fields[0].Data) == name {
			// The rows start with the same word, so only these quotes tell load that this is none of them.
			first.text = slices.Concat([]byte(`"`+name+`"`), first.text[len(name):])
		}
	}
	if err := first.pack(); err != nil {
		return nil, err
	}
	_, err := w.Write(first.packed)
	return t, err
}

func (l Layout) header() []tuple.Field {
	header := make([]tuple.Field, len(l.Names))
	for i, name := range l.Names {
		header[i] = tuple.Field{Kind: tuple.String, Data: []byte(name)}
	}
	return header
}

// A batch is formatted, and compressed, on up to maxParts cores, in parts of leastPartBytes or more.
// The parts are the same on every machine, so that a resumed drain knows its own bytes.
const maxParts, leastPartBytes = 8, 64 << 10

type textWriter struct {
	out   io.Writer
	parts []formatter
}

func (t *textWriter) Close() error { return nil }

func (t *textWriter) WriteBatch(batch []byte) error {
	var group errgroup.Group
	used := 0
	for size := max(len(batch)/len(t.parts)+1, leastPartBytes); len(batch) > 0; used++ {
		rest := batch
		for len(rest) > 0 && len(batch)-len(rest) < size {
			_, rest = tuple.Cut(rest)
		}
		part, tuples := &t.parts[used], batch[:len(batch)-len(rest)]
		group.Go(func() error { return part.format(tuples) })
		batch = rest
	}
	err := group.Wait()
	for i := 0; i < used && err == nil; i++ {
		_, err = t.out.Write(t.parts[i].packed)
	}
	return err
}

// formatter turns tuples into a piece of a text file. With gzip, that is a whole member.
type formatter struct {
	Layout
	checksText   bool
	fields       []tuple.Field
	text, packed []byte
	zip          *gzip.Writer
}

func (t *formatter) format(batch []byte) (err error) {
	// Working on copies keeps cores from sharing cache lines.
	text, fields := t.text[:0], t.fields
	for len(batch) > 0 {
		if fields, batch, err = tuple.Read(batch, fields); err != nil {
			return err
		}
		if t.checksText {
			if err := t.checkRecord(fields); err != nil {
				return err
			}
		}
		if t.Format == JSONLines {
			text = t.appendJSON(text, fields)
		} else {
			text = t.appendRecord(text, fields)
		}
	}
	t.text, t.fields = text, fields
	return t.pack()
}

func (t *formatter) pack() error {
	if !t.Gzip {
		t.packed = t.text
		return nil
	}
	if t.zip == nil {
		t.zip, _ = gzip.NewWriterLevel(nil, gzip.BestSpeed) // the level is valid
	}
	member := bytes.NewBuffer(t.packed[:0])
	t.zip.Reset(member)
	_, err := t.zip.Write(t.text)
	err = errors.Join(err, t.zip.Close())
	t.packed = member.Bytes()
	return err
}

func (t *formatter) appendJSON(dst []byte, fields []tuple.Field) []byte {
	before, closer := byte('['), byte(']')
	if t.Names != nil {
		before, closer = '{', '}'
	}
	for i := range fields {
		dst, before = append(dst, before), ','
		if t.Names != nil {
			dst = append(notation.AppendQuoted(dst, []byte(t.Names[i])), ':')
		}
		if t.Names != nil && isNaN(&fields[i]) {
			dst = append(dst, "null"...) // the one spelling that both pyarrow and Polars read in a column of floats
		} else {
			dst = notation.AppendJSONField(dst, &fields[i])
		}
	}
	return append(dst, closer, '\n')
}

func (l Layout) delimiter() byte {
	if l.Format == TSV {
		return '\t'
	}
	return ','
}

func (t *formatter) appendRecord(dst []byte, fields []tuple.Field) []byte {
	delimiter := t.delimiter()
	for i := range fields {
		if f := &fields[i]; f.Kind == tuple.String {
			dst = t.appendText(dst, f.Data)
		} else if isNaN(f) {
			dst = append(dst, "NaN"...) // Polars takes nan for text
		} else {
			dst = notation.AppendPlain(dst, f)
		}
		dst = append(dst, delimiter)
	}
	dst[len(dst)-1] = '\n'
	return dst
}

// readsAsValue reports whether text that starts with a letter would load as something else, as nan or true would.
func readsAsValue(text []byte) bool {
	return (len(text) <= len("infinity") && strings.IndexByte("nNiItTfF", text[0]) >= 0 || text[0] == minus[0]) &&
		(isMissing(text) || classify(text, '.') != tuple.String)
}

// needsApostrophe reports whether a spreadsheet would run text as a formula, or would have put it in quotes
// as a number, such as 1,234. Apostrophes that it already has do not count, so that load can take off
// the one that export put on.
func needsApostrophe(text []byte) bool {
	text = bytes.TrimLeft(text, "' \n")
	return len(text) > 0 && strings.IndexByte("=+-@\t\r", text[0]) >= 0 || isNumberWithComma(text)
}

func isNumberWithComma(text []byte) bool {
	text = bytes.TrimSpace(text)
	return bytes.IndexByte(text, ',') >= 0 && (classify(text, '.') != tuple.String || classify(text, ',') != tuple.String)
}

func isNaN(f *tuple.Field) bool { return f.Kind == tuple.Float && math.IsNaN(f.Float()) }

var needsQuotes = [256]bool{',': true, ';': true, '"': true, '\t': true, '\r': true, '\n': true}

// isPlain reports whether an export writes text without quotes.
func isPlain(text []byte) bool {
	plain := len(text) > 0 && text[0] >= 'A' && len(bytes.TrimSpace(text)) == len(text) && !readsAsValue(text) &&
		!bytes.HasPrefix(text, []byte("\ufeff")) // which load drops from the start of a row
	for _, c := range text {
		plain = plain && !needsQuotes[c]
	}
	return plain
}

// appendText quotes text that could be split or taken for a number, and puts an
// apostrophe before what needs one.
func (t *formatter) appendText(dst, text []byte) []byte {
	if isPlain(text) {
		return append(dst, text...)
	}
	dst = append(dst, '"')
	if !t.Verbatim && needsApostrophe(text) {
		dst = append(dst, '\'')
	}
	for _, c := range text {
		dst = append(dst, c)
		if c == '"' {
			dst = append(dst, '"')
		}
	}
	return append(dst, '"')
}
