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
// layout can. It reads the whole file, and refuses one that such rows would spoil.
func (l Layout) Joint(file io.Reader, p *tuple.Pattern) (_ []byte, err error) {
	if l.Gzip {
		if file, err = gzip.NewReader(file); err != nil {
			return nil, fmt.Errorf("it is not gzipped: %w", err)
		}
	}
	text := bufio.NewReaderSize(file, headBytes)
	head, err := text.Peek(headBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if err := l.checkHead(sample{text: bytes.TrimPrefix(head, []byte("\ufeff")), whole: err != nil}, p); err != nil {
		return nil, err
	}
	end := lastByte{'\n'}
	if _, err = io.Copy(&end, transform.NewReader(text, encoding.UTF8Validator)); errors.Is(err, encoding.ErrInvalidUTF8) {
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
		return l.checkTable(s, len(p.Fields))
	}
}

// checkJSONLine looks at a file's first line, or at the start of a long one.
func (l Layout) checkJSONLine(line []byte, whole bool, p *tuple.Pattern) error {
	var object map[string]json.RawMessage
	switch isObject := line[0] == '{'; {
	case !isObject && line[0] != '[', whole && !json.Valid(line), p.Fields[0].Kind == tuple.String && nestedStart.Match(line):
		return errors.New("it is not JSON Lines")
	case isObject && l.Names == nil:
		return errors.New("its rows are objects, which need --names")
	case !isObject && l.Names != nil:
		return errors.New("its rows are arrays, and --names makes objects")
	case isObject && json.Unmarshal(line, &object) == nil && !slices.ContainsFunc(l.Names, func(name string) bool { return object[name] != nil }):
		return errors.New("its first object has none of the names")
	}
	return nil
}

// nestedStart is how a JSON document starts that holds all its rows in one array.
var nestedStart = regexp.MustCompile(`\A\[\s*[\[{]`)

// checkTable compares the delimiter, the width and the header of a CSV or TSV file with the layout's.
func (l Layout) checkTable(s sample, width int) error {
	rows := sampleRecords(s, l.delimiter())
	if found := findDelimiter(s, l.Format); found != l.delimiter() && slices.ContainsFunc(rows, func(row sampled) bool {
		return len(row.quoted) == 0 && strings.IndexByte(strings.Join(row.cells, ""), found) >= 0
	}) {
		return fmt.Errorf("its cells are split by %q, and not by %q", found, l.delimiter())
	}
	rows = withoutComments(rows)
	top := slices.IndexFunc(rows, func(row sampled) bool { return len(row.cells) == width })
	switch {
	case top < 0 && (len(rows) == 0 || len(rows) == 1 && len(rows[0].cells) == 1): // at most a title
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
	if verdict := judgeHeader(first, rows[top+1:]); same < width && (verdict == isHeader || verdict == unsure && moved) {
		return fmt.Errorf("its columns are %.200q, and not those of --names", first.text())
	}
	return nil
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
