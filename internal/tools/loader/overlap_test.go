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

func TestSlicesThatShareAnEndAreRefusedBeyondTheSample(t *testing.T) {
	l := newLab(t, startSpace(t))
	slice := func(first, end int) string {
		text := []byte("name\n")
		for i := first; i < end; i++ {
			text = fmt.Appendf(text, "mol%d\n", i)
		}
		return l.save("slice.csv", string(text))
	}
	// The files share the remembered rows equally, so only a twentieth of the slice's are kept.
	const first, end, files = 1000, 21_000, rememberedRows / 1000
	for i := 1; i < files; i++ {
		l.save(fmt.Sprintf("empty%d.csv", i), "name\n")
	}
	slice(first, end)
	l.mustLoad(l.dir, Options{})
	for _, rows := range [][2]int{{end - 1, end + 100}, {end - 2, end + 100}, {0, first + 1}} {
		_, err := l.load(t.Context(), slice(rows[0], rows[1]), Options{})
		require.ErrorIs(t, err, errTwice, rows)
	}
}

func TestARowSetKeepsTheLowestHashes(t *testing.T) {
	s := rowSet{most: 3}
	for i := range uint64(1000) {
		s.add(1 + (i*37+50)%101)
		require.LessOrEqual(t, len(s.hashes), 6)
	}
	require.Equal(t, []uint64{1, 2, 3}, s.sorted())
}
