package tabular

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// sdItem is one data item of a record.
type sdItem struct {
	name  string
	value []byte
	// text is all its lines, from its head on.
	text []byte
	// followsBlank is set if a blank line has ended the item before it.
	followsBlank bool
}

// itemHead is a line such as "> 25 <MW> (reg-7)", and not a value such as ">10".
var itemHead = regexp.MustCompile(`^>(?:\s[^<]*|\d+\s+)?<(.*>.*)$`)

// nameInHead returns the name in what follows a head's <. It runs to the last > outside the parentheses
// of a registry number, since programs write names such as S0->S1. If those do not pair up, it runs to the first.
func nameInHead(rest []byte) []byte {
	depth := 0
	for i, c := range slices.Backward(rest) {
		switch {
		case c == ')':
			depth++
		case c == '(' && depth > 0:
			depth--
		case c == '>' && depth == 0:
			return rest[:i]
		}
	}
	name, _, _ := bytes.Cut(rest, []byte(">"))
	return name
}

// appendItems finds the items in what follows a molecule's table. Each runs from its head to the next, however the blank lines fall.
func appendItems(items []sdItem, data []byte) []sdItem {
	itemStart, start, end, afterBlank := 0, 0, 0, true
	for line := range bytes.Lines(data) {
		lineStart := end
		end += len(line)
		line = bytes.TrimSpace(line)
		var head [][]byte
		if bytes.HasPrefix(line, []byte(">")) {
			if head = itemHead.FindSubmatch(line); head == nil && afterBlank {
				head = [][]byte{line, nil} // an item that has only a number
			}
		}
		if head != nil {
			items, itemStart, start = append(items, sdItem{name: string(nameInHead(head[1])), followsBlank: afterBlank}), lineStart, end
		}
		if len(items) > 0 {
			last := &items[len(items)-1]
			last.text, last.value = data[itemStart:end], bytes.TrimSpace(data[start:end])
		}
		afterBlank = len(line) == 0
	}
	return items
}

// itemPick follows one wanted data item through a file, so that all its values come from items of one spelling.
type itemPick struct {
	wanted   string
	spelling string // of the items taken so far, or ""
	// exact is set once other spellings are known to be other items.
	exact bool
}

// value returns the pick's value in a record that starts on line.
func (p *itemPick) value(items []sdItem, line int) (value []byte, err error) {
	hasExact := slices.ContainsFunc(items, func(item sdItem) bool { return item.name == p.wanted })
	found := false
	for _, item := range items {
		switch {
		case !strings.EqualFold(item.name, p.wanted):
		case item.name != p.wanted && (hasExact || p.exact):
			p.exact = true
		case p.spelling != "" && p.spelling != item.name:
			return nil, lineError(line, "%q may be the data item %q or %q; give both in --columns", p.wanted, p.spelling, item.name)
		case found && !bytes.Equal(value, item.value):
			return nil, lineError(line, "the molecule has two values of the data item %q; leave it out of --columns", item.name)
		default:
			p.spelling, value, found = item.name, item.value, true
		}
	}
	return value, nil
}
