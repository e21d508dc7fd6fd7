package tabular

import (
	"bytes"
	"strings"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// smilesRows reads a SMILES string and then a name, which may hold spaces. More
// columns need tabs or a header.
type smilesRows struct {
	lines  *lines
	header []string
	width  int
	cells  []cell
}

func openSMILES(s sample, lines *lines, header *bool) *smilesRows {
	head := &smilesRows{lines: s.lines(), width: headBytes}
	r := &smilesRows{lines: lines, width: 2}
	first, err := head.next()
	if err != nil {
		return r
	}
	if header != nil && *header || header == nil && strings.Contains(strings.ToLower(string(first[0].text)), "smiles") {
		for _, c := range first {
			r.header = append(r.header, string(c.text))
		}
		r.width, lines.skip = max(2, len(first)), head.line()
	}
	return r
}

func (r *smilesRows) line() int       { return r.lines.number }
func (r *smilesRows) names() []string { return r.header }

func (r *smilesRows) next() ([]cell, error) {
	for {
		line, err := r.lines.filled()
		if err != nil {
			return nil, err
		}
		if line = bytes.TrimSpace(line); line[0] == '#' {
			continue
		}
		if r.split(line); !repeatsHeader(r.cells, r.header) {
			return r.cells, nil
		}
	}
}

func (r *smilesRows) split(line []byte) {
	end := bytes.IndexAny(line, " \t")
	if end < 0 {
		end = len(line)
	} else if extension, ok := bytes.CutPrefix(line[end:], []byte(" |")); ok { // CXSMILES
		if size := bytes.IndexByte(extension, '|'); size >= 0 {
			end += len(" ||") + size
		}
	}
	r.cells = append(r.cells[:0], cell{line[:end], tuple.String})
	rest := bytes.TrimPrefix(bytes.TrimLeft(line[end:], " "), []byte("\t"))
	tabs := bytes.IndexByte(line, '\t') >= 0
	for len(rest) > 0 {
		text := rest
		switch {
		case tabs:
			text, rest, _ = bytes.Cut(rest, []byte("\t"))
		case len(r.cells) < r.width-1:
			text, rest, _ = bytes.Cut(rest, []byte(" "))
			rest = bytes.TrimLeft(rest, " ")
		default:
			rest = nil
		}
		r.cells = append(r.cells, cell{text: bytes.TrimSpace(text)})
	}
}
