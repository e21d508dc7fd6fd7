package tabular

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/protocol/limits"
)

// lineEnds makes every line of a text end in LF.
var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// lines yields checked lines of text that end in LF, CRLF or CR.
type lines struct {
	supply supply
	text   []byte // what is left of the present piece
	// isSound is set if that piece needs no check of each line.
	isSound bool
	// beforeCR is how much of text is known to have no CR.
	beforeCR int
	number   int    // of the last line returned
	ending   []byte // of the last line returned
	skip     int    // lines up to this number are ignored
	// unended is set once a last line without an ending has been met. growing leaves that line out.
	unended, growing bool
	// decoded is set behind a decoder, which writes U+FFFD for the bytes that it cannot read.
	decoded bool
	// raw lets a NUL pass, which an export writes as it is.
	raw bool
}

func newLines(r io.Reader) *lines {
	return &lines{supply: (&cutter{input: r, size: headBytes}).next}
}

// next returns a line without its ending. It is valid until the next call.
func (l *lines) next() ([]byte, error) { return l.read(false) }

// first returns the first line of a row. Files that were joined end to end leave byte-order marks there.
func (l *lines) first() ([]byte, error) {
	line, err := l.read(true)
	return bytes.TrimPrefix(line, []byte("\ufeff")), err
}

func (l *lines) read(startsRow bool) ([]byte, error) {
	for {
		for len(l.text) == 0 {
			next, err := l.supply(startsRow)
			if errors.Is(err, io.EOF) {
				return nil, io.EOF
			} else if err != nil {
				return nil, lineError(l.number+1, "%w", readError(err))
			}
			l.text, l.isSound, l.beforeCR = next.text, l.fault(next.text) == "", 0
		}
		line := l.cut()
		if l.number++; len(line) >= limits.RowBytes {
			return nil, rowTooLong(l.number)
		}
		if l.number <= l.skip {
			continue
		}
		if l.unended = len(l.ending) == 0; l.unended && l.growing {
			continue
		}
		if !l.isSound {
			if fault := l.fault(line); fault != "" {
				return nil, lineError(l.number, "%s", fault)
			}
		}
		return line, nil
	}
}

func (l *lines) cut() (line []byte) {
	text := l.text
	if l.beforeCR <= 0 {
		if l.beforeCR = bytes.IndexByte(text, '\r'); l.beforeCR < 0 {
			l.beforeCR = len(text)
		}
	}
	end := l.beforeCR
	if lf := bytes.IndexByte(text[:end], '\n'); lf >= 0 {
		end = lf
	}
	rest := min(end+1, len(text))
	if rest < len(text) && text[end] == '\r' && text[rest] == '\n' {
		rest++
	}
	l.ending, l.text, l.beforeCR = text[end:rest], text[rest:], l.beforeCR-rest
	return text[:end]
}

// fault says what is wrong with some text, if anything.
func (l *lines) fault(text []byte) string {
	switch {
	case !utf8.Valid(text):
		return "the text is not UTF-8; name its encoding, as in --encoding windows-1252"
	case l.decoded && bytes.Contains(text, []byte("\ufffd")):
		return "some bytes are not text in the file's encoding, so it is damaged or needs another --encoding"
	case !l.raw && bytes.IndexByte(text, 0) >= 0:
		return "there is a NUL byte, so the file is damaged, is not text, or needs --encoding utf-16le"
	default:
		return ""
	}
}

// filled returns the next line that is not blank.
func (l *lines) filled() ([]byte, error) {
	for {
		if line, err := l.first(); err != nil || len(bytes.TrimSpace(line)) > 0 {
			return line, err
		}
	}
}
