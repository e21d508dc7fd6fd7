package tabular

import (
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// findTop returns the table's first row, and whether that is a header. It skips
// a row only if that cannot be data, so a doubtful one is loaded or refused.
func findTop(rows []sampled, given *bool) (top int, header bool, err error) {
	if given != nil && !*given {
		return 0, false, nil
	}
	top = firstFullRow(rows)
	if top > 0 && top <= titleRows && !slices.ContainsFunc(rows[:top], func(row sampled) bool { return weigh(row, rows[top:]).certain > 0 }) {
		above, table := rows[:top], rows[top:]
		verdict, plain := judgeHeader(table[0], table[1:]), looksLikeHeader(table[0], table[1:])
		apart := table[0].line > above[top-1].last+1
		tabular := slices.ContainsFunc(above, func(row sampled) bool { return fitsTable(row, table) })
		switch {
		case plain && (apart || !tabular):
			return top, true, nil
		case plain && (given == nil || judgeHeader(rows[0], rows[1:]) == isData):
			return 0, false, askAboutTitle(table[0], "--header or --no-header if the table starts above it")
		case tabular: // the full row has a remark in a column that others leave empty
		case !apart && mayBeOneColumn(above, table):
			return 0, false, askAboutTitle(table[0], "--delimiter tab if the file has one column")
		case verdict == isHeader || verdict == unsure && given != nil:
			return top, true, nil
		case isTitle(above, table) && given != nil:
			return 0, false, askAboutTitle(table[0], "no --header if the table has none")
		case isTitle(above, table):
			more, header, err := findTop(table, given)
			return top + more, header, err
		}
	}
	if given != nil {
		return 0, true, nil
	}
	verdict := judgeHeader(rows[0], rows[1:])
	if verdict == unsure {
		return 0, false, askAboutHeader(rows[0], rows[1:])
	}
	return 0, verdict == isHeader, nil
}

// firstFullRow finds the first row that is as full as any, but for the cell above row labels.
func firstFullRow(rows []sampled) int {
	width, _ := commonWidth(rows)
	fullest := 0
	for _, row := range rows {
		if count, _ := row.filled(); len(row.cells) == width {
			fullest = max(fullest, count)
		}
	}
	return slices.IndexFunc(rows, func(row sampled) bool {
		count, _ := row.filled()
		return count >= fullest || count == fullest-1 && row.cell(0) == "" && (looksLikeHeader(row, rows[1:]) || judgeHeader(row, rows[1:]) == isHeader)
	})
}

func askAboutTitle(first sampled, otherwise string) error {
	return lineError(first.line, "cannot tell whether what is above %.60q is a title; give --skip %d if it is, or %s", first.text(), first.line-1, otherwise)
}

// fitsTable reports whether a row above a table could be its header or one of its rows.
func fitsTable(row sampled, table []sampled) bool {
	count, _ := row.filled()
	if first := row.cell(0); len(row.cells) != len(table[0].cells) || row.hashed() || strings.HasSuffix(first, ":") ||
		count == 1 && (holdsValues(table, 0) && !isValue(first) || holdsMolecules(table, 0) && !isMolecule(first)) {
		return false
	}
	twins := 0
	for _, other := range table {
		if slices.EqualFunc(row.cells, other.cells, func(a, b string) bool { return (a == "") == (b == "") }) {
			twins++
		}
	}
	seen := weigh(row, table)
	return twins > 0 && twins*2 >= len(table)-1 ||
		count > 1 && (looksLikeHeader(row, table) && len(seen.names) > 0 || len(seen.fitting) == count)
}

// mayBeOneColumn reports whether the lines above a table could start a single column whose later cells hold commas.
func mayBeOneColumn(above, table []sampled) bool {
	name := above[0].cell(0)
	return !slices.ContainsFunc(above, func(row sampled) bool { return len(row.cells) > 1 || row.hashed() }) &&
		(!strings.Contains(name, " ") || rankOf(name) == sureName || !slices.ContainsFunc(table, func(row sampled) bool {
			return classify([]byte(strings.Join(row.cells, ",")), ',') == tuple.String
		}))
}

// isTitle reports whether rows above a table with no clear header are lone lines of
// text, set apart by a blank row or by standing over numbers.
func isTitle(above, table []sampled) bool {
	for _, row := range above {
		if _, width := row.filled(); width != 1 || isValue(row.cell(0)) {
			return false
		}
	}
	return len(table) > 1 && (table[0].line > above[len(above)-1].last+1 || holdsValues(table, 0) || above[0].hashed())
}
