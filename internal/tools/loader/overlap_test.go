package loader

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneSharedRowRefusesAFileOfTheSameName(t *testing.T) {
	l := newLab(t, startSpace(t))
	picks := func(first, end int, more string) string {
		text := []byte("name\n")
		for i := first; i < end; i++ {
			text = fmt.Appendf(text, "mol%d\n", i)
		}
		return l.save("picks.csv", string(text)+more)
	}
	l.mustLoad(picks(0, 3000, ""), Options{})
	l.mustLoad(picks(0, 3000, "mol7\nlate\n"), Options{}) // A file may repeat its own rows.
	for _, shared := range []string{"mol1", "mol1500", "mol2999", "late"} {
		_, err := l.load(t.Context(), picks(3000, 4000, shared+"\n"), Options{})
		require.ErrorIs(t, err, errTwice, shared)
	}
	require.Len(t, l.jobs(), 3001)
	l.mustLoad(picks(3000, 4000, ""), Options{})
	l.mustLoad(picks(3999, 4001, ""), Options{Again: true})
	require.Len(t, l.jobs()["mol3999"], 2)
}

func TestARowSetKeepsTheLowestHashes(t *testing.T) {
	s := rowSet{most: 3}
	for i := range uint64(1000) {
		s.add(1 + (i*37+50)%101)
		require.LessOrEqual(t, len(s.hashes), 6)
	}
	require.Equal(t, []uint64{1, 2, 3}, s.sorted())
}

func TestALoadSaysThatItTookARowAsTheHeader(t *testing.T) {
	l := newLab(t, startSpace(t))
	a, b := l.save("a.csv", "sugar,rt\ncaffeine,60\n"), l.save("b.csv", "sugar,rt\nurea,20\n")
	notes := func(o Options, paths ...string) (all []string) {
		o.As = "job"
		results, err := Preview(t.Context(), paths, o, func([]byte) error { return nil })
		require.NoError(t, err)
		for _, result := range results {
			all = append(all, result.Notes...)
		}
		return all
	}
	require.Equal(t, []string{`took row 1, "sugar, rt", as the header; if it is data, give --no-header`}, notes(Options{}, a, b))
	require.Len(t, notes(Options{}, l.save("c.smi", "smiles name\nCCO ethanol\n")), 1)
	var told Options
	told.Header = new(true)
	require.Empty(t, notes(told, a))
	require.Empty(t, notes(Options{}, l.save("d.smi", "CCO ethanol\nCCN amine\n")))
	require.Empty(t, notes(Options{}, l.save("e.csv", "lig1,6.5\nlig2,7.5\n")))
}
