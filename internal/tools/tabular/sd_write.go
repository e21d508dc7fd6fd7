package tabular

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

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
			return nil, fmt.Errorf("field %d has the text %.60q, which an SD file's data item cannot hold, since it has a blank line, a CR, a NUL, "+
				"or a line that starts an item or ends a molecule; export it as JSON Lines or Parquet", i, value)
		}
		items, names = fmt.Appendf(items, ">  <%s>\n%s\n\n", l.itemName(i), value), append(names, l.itemName(i))
	}
	var record []byte
	for line := range strings.Lines(lineEnds.Replace(string(text)) + "\n$$$$") {
		if !endsMolecule([]byte(line)) {
			record = append(record, line...)
			continue
		}
		for rest := record; !isBlank(rest); {
			var table, data []byte
			var err error
			if table, data, rest, err = cutMolecule(rest); err != nil {
				return nil, fmt.Errorf("field %d has %w", molecule, err)
			}
			dst = appendOwnItems(append(append(dst, table...), tableEnd+"\n"...), data, names)
			dst = append(append(dst, items...), "$$$$\n"...)
		}
		record = record[:0]
	}
	return dst, nil
}

// cutMolecule splits a record into its first molecule's table and data, and the molecules that follow without a $$$$.
func cutMolecule(record []byte) (table, data, rest []byte, err error) {
	table, data, hasTable := bytes.Cut(record, []byte(tableEnd))
	if !hasTable {
		return nil, nil, nil, fmt.Errorf(`a molecule without an "M  END" line, which starts with %.60q`, record)
	}
	if table = withWholeHeader(table); table == nil {
		return nil, nil, nil, fmt.Errorf("a molecule whose fourth line does not count its atoms, and which starts with %.60q", record)
	}
	if next, _, hasNext := bytes.Cut(data, []byte(tableEnd)); hasNext {
		start, isClear := startOfNext(next)
		if !isClear {
			return nil, nil, nil, errors.New("two molecules of which it is unclear where the first ends; put a $$$$ line between them")
		}
		data, rest = data[:start], data[start:]
	}
	if stray := bytes.TrimSpace(data); len(stray) > 0 && stray[0] != '>' || bytes.Contains(data, []byte("\n$$$$")) {
		return nil, nil, nil, fmt.Errorf(`text after an "M  END" line that is neither data items nor a molecule, and starts with %.60q`, stray)
	}
	return table, data, rest, nil
}

// startOfNext finds the second molecule's header in the text between two ends of tables. That must not cut into a data item.
func startOfNext(between []byte) (start int, isClear bool) {
	lines := bytes.SplitAfter(between, []byte("\n"))
	end, lines := lines[0], lines[1:]
	at := slices.IndexFunc(lines, versionedCounts.Match)
	if at < 0 { // Without a version, a value could pass for the counts, so there must be no item.
		return len(end), !bytes.Contains(between, []byte("\n>"))
	}
	title := max(at-headerLines, 0)
	isHead := func(line []byte) bool { return itemHead.Match(bytes.TrimSpace(line)) }
	isClear = !slices.ContainsFunc(lines[title:at], isHead) &&
		(title == 0 || isBlank(lines[title-1]) || isBlank(lines[title]) && !isHead(lines[title-1]))
	return len(end) + len(slices.Concat(lines[:title]...)), isClear
}

// appendOwnItems copies a molecule's items as they are spelled, except those of some names. It only ends each with one empty line.
func appendOwnItems(dst, data []byte, except []string) []byte {
	followsKept := false
	for _, item := range appendItems(nil, data) {
		if slices.Contains(except, item.name) {
			followsKept = false
			continue
		}
		if followsKept && !item.followsBlank { // Other readers take it for more lines of the value before.
			dst = dst[:len(dst)-1]
		}
		filled := len(bytes.TrimRightFunc(item.text, unicode.IsSpace))
		lastSpaces, _, _ := bytes.Cut(item.text[filled:], []byte("\n"))
		dst, followsKept = append(append(dst, item.text[:filled+len(lastSpaces)]...), "\n\n"...), true
	}
	return dst
}

// fitsItem reports whether readers would take all of a value, and no part of it for the file's own structure.
func fitsItem(value []byte) bool {
	return len(value) == 0 || !bytes.ContainsAny(value, "\r\x00") && !slices.ContainsFunc(bytes.Split(value, []byte("\n")), func(line []byte) bool {
		filled := bytes.TrimSpace(line)
		return len(filled) == 0 || bytes.HasPrefix(filled, []byte("$$$$")) || bytes.HasPrefix(line, []byte(tableEnd[1:])) || itemHead.Match(filled)
	})
}
