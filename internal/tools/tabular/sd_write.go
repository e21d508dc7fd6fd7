package tabular

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

const tableEnd = "\nM  END"

// A molfile's fourth line starts with two counts of three columns. Old programs leave out the version at its end.
var countsLine, versionedCounts = regexp.MustCompile(`^[ \d]{2}\d[ \d]{2}\d`), regexp.MustCompile(`^[ \d]+V[23]000\s*$`)

// IsMolfile reports whether a text has a molecule with its atoms, as an SD file needs.
func IsMolfile(text []byte) bool { return bytes.Contains(text, []byte(tableEnd)) }

func (l Layout) checkItemNames() error {
	for i, name := range l.Names {
		if name == "" || strings.ContainsAny(name, "<>\r\n") || slices.Contains(l.Names[:i], name) {
			return fmt.Errorf("field %d needs a name of its own without < or >, not %q", i, name)
		}
	}
	return nil
}

func (l Layout) itemName(field int) string {
	if l.Names == nil {
		return fmt.Sprintf("field_%d", field)
	}
	return l.Names[field]
}

// AppendMolecules appends an SD record for each molecule of a text, which stands for one of a tuple's fields. The other fields
// become data items, in the place of any that have their names.
func (l Layout) AppendMolecules(dst, text []byte, fields []tuple.Field, molecule int) ([]byte, error) {
	var items []byte
	var names []string
	for i := range fields {
		if i == molecule {
			continue
		}
		value := notation.AppendPlain(nil, &fields[i])
		if !fitsItem(value) {
			return nil, fmt.Errorf("field %d has the text %.60q, whose blank line or $$$$ would end a data item of an SD file; export it as JSON Lines or Parquet", i, value)
		}
		items, names = fmt.Appendf(items, ">  <%s>\n%s\n\n", l.itemName(i), value), append(names, l.itemName(i))
	}
	var record []byte
	for line := range bytes.Lines(slices.Concat(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\n$$$$"))) {
		if !endsMolecule(line) {
			record = append(record, line...)
			continue
		}
		if table, _, hasTable := bytes.Cut(record, []byte(tableEnd)); hasTable {
			whole := withWholeHeader(table)
			if whole == nil {
				return nil, fmt.Errorf("field %d has a molecule whose fourth line does not count its atoms, and which starts with %.60q", molecule, record)
			}
			dst = append(append(dst, whole...), tableEnd+"\n"...)
			for _, item := range appendItems(nil, record) {
				if item.name != "" && !slices.Contains(names, item.name) {
					dst = fmt.Appendf(dst, ">  <%s>\n%s\n\n", item.name, item.value)
				}
			}
			dst = append(append(dst, items...), "$$$$\n"...)
		} else if len(bytes.TrimSpace(record)) > 0 {
			return nil, fmt.Errorf(`field %d has a molecule without an "M  END" line, which starts with %.60q`, molecule, record)
		}
		record = record[:0]
	}
	return dst, nil
}

// withWholeHeader returns a molfile with exactly three lines before its counts, or nil. Readers skip any other molecule.
// A title is often blank, so trimming a text removes it, and joining texts may add blank lines.
func withWholeHeader(table []byte) []byte {
	const headerLines = 3
	lines := bytes.SplitAfter(table, []byte("\n"))
	if len(lines) > headerLines && countsLine.Match(lines[headerLines]) {
		return table
	}
	switch at := slices.IndexFunc(lines, versionedCounts.Match); {
	case at > headerLines && len(bytes.TrimSpace(slices.Concat(lines[:at-headerLines]...))) == 0:
		return slices.Concat(lines[at-headerLines:]...)
	case 0 < at && at < headerLines:
		return slices.Concat(bytes.Repeat([]byte("\n"), headerLines-at), table)
	}
	return nil
}

// fitsItem reports whether readers would take all of a value, and no part of it for the file's own structure.
func fitsItem(value []byte) bool {
	return len(value) == 0 || !slices.ContainsFunc(bytes.Split(value, []byte("\n")), func(line []byte) bool {
		return len(bytes.TrimSpace(line)) == 0 || bytes.HasPrefix(line, []byte("$$$$"))
	})
}
