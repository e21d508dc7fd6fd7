package tabular

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// molfileStart is three lines of free text and then the counts line, which has its version or an atom below it.
var molfileStart = regexp.MustCompile(`\A(.*\n){3}[ \d]{6}.*(V[23]000|\n( *-?\d+\.\d{4}){3} [A-Z*])`)

// sdRows reads each record of an SD file as a row: its whole text, its title, and then
// those of its data items that the user asked for.
type sdRows struct {
	stateless
	options *Options
	lines   *lines
	columns []string
	picks   []itemPick // of the columns after the first two
	items   []sdItem
	start   int
	text    []byte
	cells   []cell
}

func openSD(o *Options, lines *lines, wanted []string) *sdRows {
	r := &sdRows{options: o, lines: lines, columns: []string{"molecule", "name"}}
	for _, name := range wanted {
		if _, err := strconv.Atoi(name); err != nil && !slices.Contains(r.columns, name) {
			twin := slices.ContainsFunc(wanted, func(other string) bool {
				return other != name && strings.EqualFold(other, name) && !slices.Contains(r.columns[:2], other)
			})
			r.columns, r.picks = append(r.columns, name), append(r.picks, itemPick{wanted: name, exact: twin})
		}
	}
	return r
}

func (r *sdRows) line() int       { return r.start }
func (r *sdRows) names() []string { return r.columns }

func (r *sdRows) fork(t *Table) rowReader {
	return &sdRows{options: &t.options, lines: t.lines, columns: r.columns, picks: slices.Clone(r.picks)}
}

func (r *sdRows) learned() (facts int) {
	for _, pick := range r.picks {
		if facts += len(pick.spelling); pick.exact {
			facts++
		}
	}
	return facts
}

func endsMolecule(line []byte) bool { return string(bytes.TrimSpace(line)) == "$$$$" }

func (r *sdRows) next() ([]cell, error) {
	if err := r.readRecord(); errors.Is(err, io.EOF) && len(r.cells) > 0 {
		return nil, cmp.Or(r.checkFound(), err)
	} else if err != nil {
		return nil, err
	}
	molecule := r.molecule()
	if molecule == nil {
		return nil, lineError(r.start, "the molecule's fourth line does not count its atoms, so its three lines of header are broken")
	}
	title, _, _ := bytes.Cut(molecule, []byte("\n"))
	r.cells = append(r.cells[:0], cell{text: molecule, kind: tuple.String}, cell{text: bytes.TrimSpace(title), kind: tuple.String})
	if len(r.picks) > 0 {
		if err := r.readItems(); err != nil {
			return nil, err
		}
	}
	return r.cells, nil
}

func (r *sdRows) molecule() []byte {
	if r.options.RawHeaders {
		return r.text
	}
	molecule := withWholeHeader(r.text)
	if len(molecule) != len(r.text) && r.options.OnBadHeader != nil {
		r.options.OnBadHeader()
	}
	return molecule
}

// readRecord reads up to the next $$$$ line. The last record may lack that, if it is whole.
func (r *sdRows) readRecord() error {
	line, err := r.lines.first()
	r.text, r.start = r.text[:0], r.lines.number
	for ; err == nil && !endsMolecule(line); line, err = r.lines.next() {
		r.text = append(append(r.text, line...), '\n')
		if len(r.text) > limits.RowBytes {
			return rowTooLong(r.start)
		}
	}
	ended, blank := errors.Is(err, io.EOF), len(bytes.TrimSpace(r.text)) == 0
	r.lines.unended = ended && (r.lines.unended || !blank)
	switch tables := bytes.Count(r.text, []byte("\nM  END")); {
	case err != nil && !ended:
		return err
	case ended && (blank || r.lines.growing):
		return io.EOF
	case tables == 0:
		return lineError(r.start, `the molecule has no "M  END" line, so the file is cut short or is no SD file`)
	case tables > 1:
		return lineError(r.start, "two molecules have no $$$$ line between them")
	case ended && !bytes.HasSuffix(r.text, []byte("M  END\n")) && !bytes.HasSuffix(r.text, []byte("\n\n")):
		return lineError(r.start, "the file is cut short in the last molecule's data")
	default:
		return nil
	}
}

// readItems adds the cells of the wanted data items.
func (r *sdRows) readItems() error {
	_, data, _ := bytes.Cut(r.text, []byte(tableEnd))
	r.items = appendItems(r.items[:0], data)
	for i := range r.picks {
		value, err := r.picks[i].value(r.items, r.start)
		if err != nil {
			return err
		}
		r.cells = append(r.cells, cell{text: value})
	}
	return nil
}

// checkFound refuses a wanted data item that no record had.
func (r *sdRows) checkFound() error {
	for _, pick := range r.picks {
		if pick.spelling == "" {
			return fmt.Errorf("no molecule has the data item %q; the other columns are molecule and name, in lower case", pick.wanted)
		}
	}
	return nil
}
