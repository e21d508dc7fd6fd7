package tabular

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// molfileStart is three lines of free text and then the counts line.
var molfileStart = regexp.MustCompile(`\A(.*\n){3}[ \d]{6}.*V[23]000`)

// sdRows reads each record of an SD file as a row: its whole text, its title, and then
// those of its data items that the user asked for.
type sdRows struct {
	lines   *lines
	columns []string
	found   []bool // for each column, whether some record had it
	start   int
	text    []byte
	cells   []cell
}

func openSD(lines *lines, wanted []string) *sdRows {
	r := &sdRows{lines: lines, columns: []string{"molecule", "name"}}
	for _, name := range wanted {
		if _, err := strconv.Atoi(name); err != nil && indexOfName(r.columns, name) < 0 {
			r.columns = append(r.columns, name)
		}
	}
	r.found = make([]bool, len(r.columns))
	r.found[0], r.found[1] = true, true
	return r
}

func (r *sdRows) line() int       { return r.start }
func (r *sdRows) names() []string { return r.columns }

func (r *sdRows) next() ([]cell, error) {
	if err := r.readRecord(); errors.Is(err, io.EOF) && len(r.cells) > 0 && slices.Contains(r.found, false) {
		return nil, errors.New("no molecule has the data item " + strconv.Quote(r.columns[slices.Index(r.found, false)]))
	} else if err != nil {
		return nil, err
	}
	title, _, _ := bytes.Cut(r.text, []byte("\n"))
	r.cells = append(r.cells[:0], cell{text: r.text, kind: tuple.String}, cell{text: bytes.TrimSpace(title), kind: tuple.String})
	if len(r.columns) > len(r.cells) {
		r.cells = append(r.cells, make([]cell, len(r.columns)-len(r.cells))...)
		r.readItems()
	}
	return r.cells, nil
}

// readRecord reads up to the next $$$$ line. The last record may lack that, if it is whole.
func (r *sdRows) readRecord() error {
	r.text, r.start = r.text[:0], max(r.lines.number, r.lines.skip)+1
	line, err := r.lines.next()
	for ; err == nil && string(bytes.TrimSpace(line)) != "$$$$"; line, err = r.lines.next() {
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

// readItems fills the cells of data items, each of which is a "> <NAME>" line and the lines up to a blank one.
func (r *sdRows) readItems() {
	_, items, _ := bytes.Cut(r.text, []byte("\nM  END"))
	for item := range bytes.SplitSeq(items, []byte("\n\n")) {
		head, value, _ := bytes.Cut(bytes.TrimSpace(item), []byte("\n"))
		_, name, _ := bytes.Cut(head, []byte("<"))
		name, _, _ = bytes.Cut(name, []byte(">"))
		if i := indexOfName(r.columns, string(name)); i >= 2 {
			r.cells[i].text, r.found[i] = bytes.TrimSpace(value), true
		}
	}
}

func indexOfName(names []string, wanted string) int {
	return slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, wanted) })
}
