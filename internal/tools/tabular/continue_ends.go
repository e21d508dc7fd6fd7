package tabular

import (
	"bytes"
	"io"

	"github.com/klauspost/compress/gzip"
)

// endBytes is how much of each end of a large file is checked before rows are added to it.
// Its start shows its kind, and its end whether a row can follow.
const endBytes = 8 << 20

// ends returns the text of a large file's first and last rows. It returns nil for a small
// file, and for one whose last rows cannot be found without reading all the others.
func (l Layout) ends(file *io.SectionReader) io.Reader {
	if file.Size() <= 2*endBytes {
		return nil
	}
	head, tail := make([]byte, endBytes), make([]byte, endBytes)
	if _, err := file.ReadAt(tail, file.Size()-endBytes); err != nil {
		return nil
	}
	last := l.lastRows
	if l.Gzip {
		last = lastMember
	}
	first, err := l.unpacked(file)
	if err == nil {
		_, err = io.ReadFull(first, head)
	}
	l.Gzip = false
	if length, _ := l.WholeRows(head); err == nil && length > 0 {
		if rest := last(tail); rest != nil {
			return io.MultiReader(bytes.NewReader(head[:length]), rest)
		}
	}
	return nil
}

// lastRows starts at the first line in the first half of tail that is outside quotes, provided that the file ends outside them.
func (l Layout) lastRows(tail []byte) io.Reader {
	quotes := bytes.Count(tail, []byte(`"`))
	for i, c := range tail[:len(tail)/2] {
		if c == '"' {
			quotes--
		} else if c == '\n' && (quotes%2 == 0 || l.Format == JSONLines) {
			return bytes.NewReader(tail[i+1:])
		}
	}
	return nil
}

// lastMember unpacks the sound gzip members at the end of tail, from the last that has text. A drain writes one for each batch.
func lastMember(tail []byte) io.Reader {
	for start := len(tail); ; {
		if start = bytes.LastIndex(tail[:start], []byte("\x1f\x8b\x08")); start < 0 {
			return nil
		}
		if member, err := gzip.NewReader(bytes.NewReader(tail[start:])); err == nil {
			if text, err := io.ReadAll(io.LimitReader(member, endBytes)); err == nil && len(text) > 0 && len(text) < endBytes {
				return bytes.NewReader(text)
			}
		}
	}
}
