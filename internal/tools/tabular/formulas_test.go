package tabular

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFormulaBehindAnotherSeparatorIsGuarded(t *testing.T) {
	for text, want := range map[string]string{
		"x;=2+2;y": "x;'=2+2;y", "x\n=3+3": "x\n'=3+3", "x; @SUM(A1)": "x;' @SUM(A1)", "x\t-2+cmd|a": "x\t'-2+cmd|a", "x;'=1": "x;''=1",
		"[C;=WEBSERVICE(A1);C]": "[C;'=WEBSERVICE(A1);C]",
		"[N;+0;H1]":             "", "1.5;-2.0": "", "C!@;=C(=O)Cl": "", "[C:1]-;@[C;+0$(C=O)]": "", "title\n=====\n- item": "",
	} {
		require.Equal(t, `r,"`+cmp.Or(want, text)+"\"\n", write(t, Layout{Format: CSV}, `(?, ?)`, fmt.Sprintf(`("r", %q)`, text)))
	}
	require.Equal(t, "\"x,'=1\"\n", write(t, Layout{Format: TSV}, `(?)`, `("x,=1")`))
	require.Equal(t, "\"x;=1\"\n", write(t, Layout{Format: CSV, Verbatim: true}, `(?)`, `("x;=1")`))
}

func TestGuardedTextLoadsBack(t *testing.T) {
	const letters = "';;,\t\n==-@(\" Cx1"
	random := rand.New(rand.NewPCG(1, 2))
	var rows []string
	for range 20_000 {
		text := make([]byte, 1+random.IntN(8))
		for i := range text {
			text[i] = letters[random.IntN(len(letters))]
		}
		rows = append(rows, fmt.Sprintf(`("r", %q)`, text))
	}
	for _, l := range []Layout{{Format: CSV}, {Format: TSV}} {
		got, _, err := read(t, write(t, l, `(?, ?)`, rows...), Options{Header: new(false), Delimiter: l.delimiter(), Notes: LoadNotes})
		require.NoError(t, err)
		for _, row := range rows {
			require.Equal(t, row, got[:min(len(got), len(row))])
			got = got[len(row):]
		}
	}
}
