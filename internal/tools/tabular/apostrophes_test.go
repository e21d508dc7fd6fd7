package tabular

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

func TestTheInsideOfATextIsNeverChanged(t *testing.T) {
	for _, text := range []string{
		"['C','=','O']", "he wrote:\n'@home' (twice)", "CCO |(1.3,0.2,;0,-0.5,;-1.3,0.2,)|", "list\n- item (old)", "[N;+0;H1]", "C!@;=C",
	} {
		for _, l := range []Layout{{Format: CSV}, {Format: TSV}} {
			row, file := fmt.Sprintf(`("r", %q)`, text), fmt.Sprintf("r%c\"%s\"\n", l.delimiter(), text)
			checkOutcomes(t, []outcome{{file: file, rows: row, Options: Options{Header: new(false), Delimiter: l.delimiter()}}})
			require.Equal(t, file, write(t, l, `(?, ?)`, row))
		}
	}
}

func TestAStrayApostropheDoesNotMakeOtherColumnsText(t *testing.T) {
	checkOutcomes(t, []outcome{
		{file: `"id","phone"` + "\n" + `"1","none"` + "\n" + `"2","'+44 20"` + "\n", rows: `(1, "none")(2, "+44 20")`},
		{file: `"phone","id"` + "\n" + `"'+44 20","1"` + "\n" + `"'+44 21","2"` + "\n", rows: `("+44 20", 1)("+44 21", 2)`},
		{file: `"job","1","'+44 20"` + "\n", rows: `("job", 1, "+44 20")`, Options: Options{NameFirst: true, Header: new(false)}},
	})
}

func TestAConstantFirstCellDoesNotMakeNumbersText(t *testing.T) {
	const header, rows = `"kind","well"` + "\n", `"'+ve","1"` + "\n" + `"'+ve","2"` + "\n"
	const want = `("+ve", 1)("+ve", 2)`
	checkOutcomes(t, []outcome{
		{file: header + rows, rows: want, Options: Options{Header: new(true)}},
		{file: header + rows, rows: want, Options: Options{Header: new(true), NameFirst: true}},
		{file: rows, refusal: "may be int or exported text", Options: Options{Header: new(false)}},
		{file: rows, rows: want, Options: Options{Header: new(false), Types: []tuple.Kind{tuple.Any, tuple.Int}}},
	})
}

func TestQuotedNumbersThatMayBeExportedTextNeedTheirTypes(t *testing.T) {
	file := write(t, Layout{Format: CSV}, `(?, ?)`, `("@hit", "1")`, `("@hit", "2")`)
	typed := func(kind tuple.Kind) Options {
		return Options{Header: new(false), Types: []tuple.Kind{tuple.Any, kind}}
	}
	checkOutcomes(t, []outcome{
		{file: `"'@hit","1"` + "\n", refusal: "may be int or exported text", Options: Options{Header: new(false)}},
		{file: file, refusal: "may be int or exported text", Options: Options{Header: new(false)}},
		{file: file, rows: `("@hit", "1")("@hit", "2")`, Options: typed(tuple.String)},
		{file: file, rows: `("@hit", 1)("@hit", 2)`, Options: typed(tuple.Int)},
		{file: `"hit","1"` + "\n", rows: `("hit", 1)`, Options: Options{Header: new(false)}},
	})
}
