package loader

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func previewNotes(t *testing.T, o Options, paths ...string) (notes []string) {
	o.As = "job"
	results, err := Preview(t.Context(), paths, o, func([]byte) error { return nil })
	require.NoError(t, err)
	for _, result := range results {
		notes = append(notes, result.Notes...)
	}
	return notes
}

func TestALoadSaysThatItTookARowAsTheHeader(t *testing.T) {
	l := lab{T: t, dir: t.TempDir()}
	a, b := l.save("a.csv", "sugar,rt\ncaffeine,60\n"), l.save("b.csv", "sugar,rt\nurea,20\n")
	require.Equal(t, []string{`took row 1, "sugar, rt", as the header; if it is data, give --no-header`}, previewNotes(t, Options{}, a, b))
	require.Len(t, previewNotes(t, Options{}, l.save("c.smi", "smiles name\nCCO ethanol\n")), 1)
	var told Options
	told.Header = new(true)
	require.Empty(t, previewNotes(t, told, a))
	require.Empty(t, previewNotes(t, Options{}, l.save("d.smi", "CCO ethanol\nCCN amine\n")))
	require.Empty(t, previewNotes(t, Options{}, l.save("e.csv", "lig1,6.5\nlig2,7.5\n")))
}

func TestALoadSaysThatDecoratedNumbersAreText(t *testing.T) {
	l := lab{T: t, dir: t.TempDir()}
	var told Options
	told.Header = new(true)
	for _, cell := range []string{"(7.25)", "7.25-", "$1200.5", "15 %", "3 €"} {
		path := l.save("a.csv", fmt.Sprintf("id,score\n1,%s\n2,%[1]s\n", cell))
		require.Equal(t, []string{fmt.Sprintf(`column 2 ("score") is string, because line 2 holds %q`, cell)}, previewNotes(t, told, path))
	}
}
