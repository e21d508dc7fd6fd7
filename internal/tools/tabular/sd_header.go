package tabular

import (
	"bytes"
	"regexp"
	"slices"
)

// A molfile has three lines of free text, a line of counts, and then its table up to tableEnd.
const headerLines, tableEnd = 3, "\nM  END"

// The line of counts starts with two of three columns each. Old programs leave out the version at its end.
var countsLine, versionedCounts = regexp.MustCompile(`^[ \d]{2}\d[ \d]{2}\d`), regexp.MustCompile(`^[ \d]+V[23]000\s*$`)

// programLine is a header's second line. It starts with initials, which are mostly blank, and has the dimensions behind a date or its gap.
var programLine = regexp.MustCompile(`^\s+\S|(\d{10}|  )[23]D\b`)

func isBlank(text []byte) bool { return len(bytes.TrimSpace(text)) == 0 }

// findCounts returns the index of a table's line of counts, or -1. A line without a version counts only
// if none has one, and if a whole header stands before it, since a title may be a number too.
func findCounts(lines [][]byte) int {
	if len(lines) > headerLines && versionedCounts.Match(lines[headerLines]) {
		return headerLines
	}
	if at := slices.IndexFunc(lines, versionedCounts.Match); at >= 0 {
		return at
	}
	if at := slices.IndexFunc(lines[min(headerLines, len(lines)):], countsLine.Match); at >= 0 {
		return headerLines + at
	}
	return -1
}

// withWholeHeader returns a record with exactly three lines before its counts, or nil. Readers skip any other molecule.
// A title is often blank, so trimming a text removes it, and joining texts may add blank lines.
// A first line that shows no sign of that stays the title.
func withWholeHeader(record []byte) []byte {
	rest := record
	for range headerLines {
		_, rest, _ = bytes.Cut(rest, []byte("\n"))
	}
	if fourth, _, _ := bytes.Cut(rest, []byte("\n")); versionedCounts.Match(fourth) {
		return record
	}
	table, _, _ := bytes.Cut(record, []byte(tableEnd))
	lines := bytes.SplitAfter(table, []byte("\n"))
	switch at := findCounts(lines); {
	case at >= headerLines:
		if added := slices.Concat(lines[:at-headerLines]...); isBlank(added) {
			return record[len(added):]
		}
	case at > 0:
		header, before := slices.Concat(lines[:at]...), 0
		if programLine.Match(lines[0]) {
			before = 1
		} else if isBlank(lines[at-1]) {
			before = headerLines - at
		}
		blanks := bytes.Repeat([]byte("\n"), headerLines-at)
		return slices.Concat(blanks[:before], header, blanks[before:], record[len(header):])
	}
	return nil
}
