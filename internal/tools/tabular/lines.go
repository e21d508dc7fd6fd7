package tabular

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/protocol/limits"
)

// lines yields checked lines of text that end in LF, CRLF or CR.
type lines struct {
	scanner *bufio.Scanner
	number  int    // of the last line returned
	ending  []byte // of the last line returned
	skip    int    // lines up to this number are ignored
	// unended is set once a last line without an ending has been met. growing leaves that line out.
	unended, growing bool
	// decoded is set behind a decoder, which writes U+FFFD for the bytes that it cannot read.
	decoded bool
	// raw lets a NUL pass, which an export writes as it is.
	raw bool
}

func newLines(r io.Reader, skip int) *lines {
	scanner := bufio.NewScanner(r)
	scanner.Buffer(make([]byte, 64<<10), limits.RowBytes)
	scanner.Split(splitLine)
	return &lines{scanner: scanner, skip: skip}
}

// splitLine keeps the line's ending.
func splitLine(data []byte, atEOF bool) (int, []byte, error) {
	end := bytes.IndexByte(data, '\n')
	if end < 0 {
		end = len(data)
	}
	if cr := bytes.IndexByte(data[:end], '\r'); cr >= 0 {
		end = cr
	}
	switch {
	case end < len(data) && data[end] == '\n':
		end++
	case end+1 < len(data):
		end++
		if data[end] == '\n' {
			end++
		}
	case atEOF && len(data) > 0:
		end = len(data)
	default:
		return 0, nil, nil
	}
	return end, data[:end], nil
}

// next returns a line without its ending. It is valid until the next call.
func (l *lines) next() ([]byte, error) {
	for l.scanner.Scan() && l.scanner.Err() == nil {
		l.number++
		if l.number <= l.skip {
			continue
		}
		line := l.scanner.Bytes()
		if l.unended = !bytes.ContainsAny(line[len(line)-1:], "\r\n"); l.unended && l.growing {
			continue
		}
		if !utf8.Valid(line) {
			return nil, lineError(l.number, "the text is not UTF-8; name its encoding, as in --encoding windows-1252")
		}
		if l.decoded && bytes.Contains(line, []byte("\ufffd")) {
			return nil, lineError(l.number, "some bytes are not text in the file's encoding, so it is damaged or needs another --encoding")
		}
		if !l.raw && bytes.IndexByte(line, 0) >= 0 {
			return nil, lineError(l.number, "there is a NUL byte, so the file is damaged, is not text, or needs --encoding utf-16le")
		}
		end := len(line)
		for end > 0 && (line[end-1] == '\n' || line[end-1] == '\r') {
			end--
		}
		l.ending = line[end:]
		return line[:end], nil
	}
	switch err := l.scanner.Err(); {
	case err == nil:
		return nil, io.EOF
	case errors.Is(err, bufio.ErrTooLong):
		return nil, rowTooLong(l.number + 1)
	default:
		return nil, lineError(l.number+1, "%w", readError(err))
	}
}

// first returns the first line of a row. Files that were joined end to end leave byte-order marks there.
func (l *lines) first() ([]byte, error) {
	line, err := l.next()
	return bytes.TrimPrefix(line, []byte("\ufeff")), err
}

// filled returns the next line that is not blank.
func (l *lines) filled() ([]byte, error) {
	for {
		if line, err := l.first(); err != nil || len(bytes.TrimSpace(line)) > 0 {
			return line, err
		}
	}
}
