package tabular

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding"
	"golang.org/x/text/transform"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// notPlainText are the starts of files that rows of UTF-8 would spoil.
var notPlainText = []struct {
	head []byte
	what string
}{
	{[]byte("PAR1\x15"), "a Parquet file"},
	{[]byte("\xff\xfe"), "UTF-16 text"},
	{[]byte("\xfe\xff"), "UTF-16 text"},
	{[]byte("PK\x03\x04"), "a workbook or a zip archive"},
	{[]byte("\xd0\xcf\x11\xe0"), "a workbook"},
	{[]byte("\x1f\x8b"), "gzipped"},
	{[]byte("\x28\xb5\x2f\xfd"), "compressed with zstd"},
	{[]byte("\xfd7zXZ"), "compressed with xz"},
	{[]byte("BZh91AY&SY"), "compressed with bzip2"},
}

// Joint returns the bytes that must follow a file, which is not empty, before p's matches in this text
// layout can. It refuses a file that such rows would spoil. It reads all of a large file only if its ends
// do not pass, so a refusal never rests on a part.
func (l Layout) Joint(file *io.SectionReader, p *tuple.Pattern) ([]byte, error) {
	if ends := l.ends(file); ends != nil {
		if joint, err := l.jointOfText(ends, p); err == nil {
			return joint, nil
		}
	}
	text, err := l.unpacked(file)
	if err != nil {
		return nil, fmt.Errorf("it is not gzipped: %w", err)
	}
	return l.jointOfText(text, p)
}

// unpacked reads a file's text from its start.
func (l Layout) unpacked(file *io.SectionReader) (io.Reader, error) {
	content := io.NewSectionReader(file, 0, file.Size())
	if l.Gzip {
		return gzip.NewReader(content)
	}
	return content, nil
}

func (l Layout) jointOfText(file io.Reader, p *tuple.Pattern) ([]byte, error) {
	text := bufio.NewReaderSize(file, headBytes)
	head, err := text.Peek(headBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if err := l.checkHead(sample{text: bytes.TrimPrefix(head, []byte("\ufeff")), whole: err != nil}, p); err != nil {
		return nil, err
	}
	end := lastByte{'\n'}
	rest := newLines(io.TeeReader(transform.NewReader(text, encoding.UTF8Validator), &end))
	rest.raw = true
	if l.Format == JSONLines {
		err = l.checkJSONRows(rest, len(p.Fields))
	} else {
		err = l.checkRecords(rest, len(p.Fields))
	}
	if errors.Is(err, encoding.ErrInvalidUTF8) {
		return nil, errors.New("its text is not UTF-8")
	}
	if err != nil || end[0] == '\n' {
		return nil, err
	}
	lineEnd := formatter{Layout: l, text: []byte("\n")}
	err = lineEnd.pack()
	return lineEnd.packed, err
}

func (l Layout) checkHead(s sample, p *tuple.Pattern) error {
	for _, kind := range notPlainText {
		if bytes.HasPrefix(s.text, kind.head) {
			return errors.New("it is " + kind.what)
		}
	}
	line, _, ended := bytes.Cut(bytes.TrimSpace(s.text), []byte("\n"))
	switch {
	case len(line) == 0:
		return nil
	case l.Format == JSONLines:
		return l.checkJSONLine(line, ended || s.whole, p)
	case jsonStart.Match(s.text), (line[0] == '[' || line[0] == '{') && json.Valid(line):
		return fmt.Errorf("it is JSON Lines or JSON, and not %s", l.Format)
	default:
		return l.checkTable(s, p)
	}
}

// checkJSONLine looks at a file's first line, or at the start of a long one.
func (l Layout) checkJSONLine(line []byte, whole bool, p *tuple.Pattern) error {
	switch isObject := line[0] == '{'; {
	case !isObject && line[0] != '[', whole && !json.Valid(line), p.Fields[0].Kind == tuple.String && nestedStart.Match(line):
		return errors.New("it is not JSON Lines")
	case isObject && l.Names == nil:
		return errors.New("its rows are objects, which need --names")
	case !isObject && l.Names != nil:
		return errors.New("its rows are arrays, and --names makes objects")
	}
	return nil
}

// checkJSONRows reads every row, since any may be of another kind, or cut short.
func (l Layout) checkJSONRows(text *lines, width int) error {
	rows := jsonRows{lines: text, index: map[string]int{}}
	for {
		row, err := rows.next()
		switch {
		case errors.Is(err, io.EOF) && len(rows.keys) > 0 && len(rows.keys) < len(l.Names):
			return fmt.Errorf("its keys are %.200q, and not those of --names", rows.keys)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("it has a broken row at %w", err)
		case l.Names == nil && len(row) != width:
			return fmt.Errorf("line %d has %d values, and not %d", rows.line(), len(row), width)
		case slices.ContainsFunc(rows.keys, func(key string) bool { return !slices.Contains(l.Names, key) }):
			return fmt.Errorf("its keys are %.200q, and not those of --names", rows.keys)
		}
	}
}

// checkRecords reads every record, since any below the title may have another width, or end inside its quotes.
func (l Layout) checkRecords(text *lines, width int) error {
	rows := records{lines: text, delimiter: l.delimiter()}
	for inTable := false; ; {
		row, err := rows.next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("it has a broken row at %w", err)
		case isComment(row):
		case len(row) == width:
			inTable = true
		case inTable:
			return fmt.Errorf("line %d has %d cells, and not %d", rows.start, len(row), width)
		}
	}
}

// nestedStart is how a JSON document starts that holds all its rows in one array.
var nestedStart = regexp.MustCompile(`\A\[\s*[\[{]`)

// checkTable compares the delimiter, the width and the header of a CSV or TSV file with the layout's.
func (l Layout) checkTable(s sample, p *tuple.Pattern) error {
	rows, width := sampleRecords(s, l.delimiter()), len(p.Fields)
	if found := findDelimiter(s, l.Format); found != l.delimiter() && slices.ContainsFunc(rows, func(row sampled) bool {
		return len(row.quoted) == 0 && strings.IndexByte(strings.Join(row.cells, ""), found) >= 0
	}) {
		return fmt.Errorf("its cells are split by %q, and not by %q", found, l.delimiter())
	}
	rows = withoutComments(rows)
	top := slices.IndexFunc(rows, func(row sampled) bool { return len(row.cells) == width })
	switch {
	case top < 0 && (len(rows) == 0 || len(rows) == 1 && isLoneTitle(rows[0], width)):
		return nil
	case top < 0:
		return fmt.Errorf("its rows do not have %d cells that are split by %q", width, l.delimiter())
	case l.Names == nil:
		return nil
	}
	first, same, moved := rows[top], 0, false
	for i, name := range l.Names {
		if strings.EqualFold(first.cell(i), strings.TrimSpace(name)) {
			same++
		} else if i > 0 && containsFold(l.Names, first.cell(i)) {
			moved = true
		}
	}
	if verdict := judgeHeader(first, rows[top+1:]); same < width && (verdict == isHeader || verdict == unsure && (moved || !mayBeMatch(first, p))) {
		return fmt.Errorf("its columns are %.200q, and not those of --names", first.text())
	}
	return nil
}

// isLoneTitle reports whether a file's only row is one cell that no other delimiter would split into a header.
func isLoneTitle(row sampled, width int) bool {
	return len(row.cells) == 1 && (row.hashed() || !strings.ContainsAny(row.cell(0), "|;,\t") && len(strings.Fields(row.cell(0))) != width)
}

// mayBeMatch reports whether a row has numbers where p does, and has at least one of those or p's name.
func mayBeMatch(row sampled, p *tuple.Pattern) bool {
	fits := !p.Fields[0].Wild && row.cell(0) == string(p.Fields[0].Data)
	for i, field := range p.Fields {
		if field.Kind.IsNumber() {
			if fits = isValue(row.cell(i)); !fits {
				break
			}
		}
	}
	return fits
}

// lastByte keeps the last byte that is written to it.
type lastByte [1]byte

func (b *lastByte) Write(p []byte) (int, error) {
	copy(b[:], p[max(0, len(p)-1):])
	return len(p), nil
}

// WholeRows measures the whole rows at the start of text, which a writer of this layout may have left unfinished.
func (l Layout) WholeRows(text []byte) (length int, rows uint64) {
	if l.Gzip {
		return l.wholeMembers(text)
	}
	quoted := false
	for i, c := range text {
		quoted = quoted != (c == '"' && l.Format != JSONLines)
		if c == '\n' && !quoted {
			length, rows = i+1, rows+1
		}
	}
	return length, rows
}

func (l Layout) wholeMembers(packed []byte) (length int, rows uint64) {
	l.Gzip = false
	for rest := bytes.NewReader(packed); ; length = len(packed) - rest.Len() {
		member, err := gzip.NewReader(rest)
		if err != nil {
			return length, rows
		}
		member.Multistream(false)
		text, err := io.ReadAll(member)
		if err != nil {
			return length, rows
		}
		_, more := l.WholeRows(text)
		rows += more
	}
}

// HasHeader reports whether a text file of this layout starts with a row of names.
func (l Layout) HasHeader() bool { return l.Names != nil && l.Format != JSONLines }
