package tabular

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/klauspost/compress/gzip"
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

var startsLikeJSON = regexp.MustCompile(`\A\s*[\[{]`)

// Joint returns the bytes that must follow a file, which is not empty, before rows in this text
// layout can. It refuses a file that such rows would spoil.
func (l Layout) Joint(file *io.SectionReader) ([]byte, error) {
	var text io.Reader = file
	if l.Gzip {
		var err error
		if text, err = gzip.NewReader(file); err != nil {
			return nil, fmt.Errorf("it is not gzipped: %w", err)
		}
	}
	lines := bufio.NewReader(text)
	last, err := lines.ReadBytes('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if err := l.checkFirstLine(last); err != nil {
		return nil, err
	}
	end := lastByte{'\n'}
	if l.Gzip {
		_, err = io.Copy(&end, io.MultiReader(bytes.NewReader(last), lines))
	} else {
		_, err = file.ReadAt(end[:], file.Size()-1)
	}
	if err != nil || end[0] == '\n' {
		return nil, err
	}
	lineEnd := formatter{Layout: l, text: []byte("\n")}
	err = lineEnd.pack()
	return lineEnd.packed, err
}

func (l Layout) checkFirstLine(line []byte) error {
	for _, kind := range notPlainText {
		if bytes.HasPrefix(line, kind.head) {
			return errors.New("it is " + kind.what)
		}
	}
	line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff")))
	switch {
	case l.Format == JSONLines && len(line) > 0 && !startsLikeJSON.Match(line):
		return errors.New("it is not JSON Lines")
	case l.Format != JSONLines && startsLikeJSON.Match(line) && json.Valid(line):
		return fmt.Errorf("it is JSON Lines, and not %s", l.Format)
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
