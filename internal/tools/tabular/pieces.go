package tabular

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/protocol/limits"
)

// piece is a part of a table: whole lines of its text, or a stripe of its typed columns.
type piece struct {
	text   []byte
	stripe *stripe
}

// supply gives a reader its next piece, or io.EOF. The reader says whether it is between two rows.
type supply func(betweenRows bool) (piece, error)

// only supplies one piece.
func only(p piece) supply {
	var err error
	return func(bool) (piece, error) {
		given := err
		err = io.EOF
		return p, given
	}
}

var spareTexts = sync.Pool{New: func() any { return new([]byte) }}

// cutter cuts text into pieces.
type cutter struct {
	input io.Reader
	size  int
	// wholeRows returns how much of some lines seems to be whole rows. A wrong guess costs only time.
	wholeRows func(lines []byte) int
	rest      []byte
	err       error
}

func (c *cutter) next(bool) (piece, error) {
	text := append((*spareTexts.Get().(*[]byte))[:0], c.rest...)
	for size := c.size; ; size *= 2 {
		for text = slices.Grow(text, max(size-len(text), 0)); len(text) < size && c.err == nil; {
			var n int
			n, c.err = c.input.Read(text[len(text):size])
			text = text[:len(text)+n]
		}
		end, isLong := wholeLines(text), len(text) > limits.RowBytes
		switch {
		case errors.Is(c.err, io.EOF), isLong && end == 0:
			end = len(text)
		case c.err == nil && !isLong && c.wholeRows != nil:
			end = c.wholeRows(text[:end])
		}
		if end > 0 {
			c.rest = append(c.rest[:0], text[end:]...)
			return piece{text: text[:end]}, nil
		}
		if c.err != nil {
			return piece{}, c.err
		}
	}
}

// wholeLines leaves out a CR at the very end, since an LF may follow.
func wholeLines(text []byte) int {
	return bytes.LastIndexAny(bytes.TrimSuffix(text, []byte("\r")), "\r\n") + 1
}

// lastLine returns where the last of some whole lines begins.
func lastLine(lines []byte) int {
	return bytes.LastIndexAny(bytes.TrimSuffix(bytes.TrimSuffix(lines, []byte("\n")), []byte("\r")), "\r\n") + 1
}

// outsideQuotes ends after the last line that has an even number of quotes before its end.
func outsideQuotes(lines []byte) int {
	quote := []byte(`"`)
	for quotes := bytes.Count(lines, quote); quotes%2 == 1; {
		start := lastLine(lines)
		quotes, lines = quotes-bytes.Count(lines[start:], quote), lines[:start]
	}
	return len(lines)
}

// wholeMolecules ends after the last $$$$ line.
func wholeMolecules(lines []byte) int {
	for len(lines) > 0 && !endsMolecule(lines[lastLine(lines):]) {
		lines = lines[:lastLine(lines)]
	}
	return len(lines)
}
