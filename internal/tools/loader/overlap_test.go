package loader

import (
	"fmt"
	"slices"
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

func TestEveryRowOfALargeLoadIsRemembered(t *testing.T) {
	l := newLab(t, startSpace(t))
	picks := func(numbers ...int) string {
		text := []byte("name\n")
		for _, n := range numbers {
			text = fmt.Appendf(text, "mol%d\n", n)
		}
		return l.save("picks.csv", string(text))
	}
	all := make([]int, 600_000)
	for i := range all {
		all[i] = i
	}
	l.mustLoad(picks(all...), Options{})
	for shared := len(all) - 1; shared > 0; shared -= len(all) / 8 {
		_, err := l.load(t.Context(), picks(-shared, shared), Options{})
		require.ErrorIs(t, err, errTwice, shared)
	}
	l.mustLoad(picks(-1, -2), Options{})
}

func TestRowListsShareASpoolBeyondItsMemory(t *testing.T) {
	spool := &rowSpool{room: 3 * chunkBytes}
	defer spool.close()
	lists, want := [2]rowList{{spool: spool}, {spool: spool}}, [2][]uint64{}
	for i := range uint64(20_001) {
		lists[i%2].add(i)
		want[i%2] = append(want[i%2], i)
	}
	require.NotZero(t, spool.size)
	for i := range lists {
		var got []uint64
		require.NoError(t, rowStream{each: lists[i].each}.eachRow(func(row uint64) { got = append(got, row) }))
		require.Equal(t, want[i], slices.Sorted(slices.Values(got)))
	}
}

func TestARowListNamesATemporaryFolderThatCannotBeWritten(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir()+"/absent")
	list := rowList{spool: &rowSpool{}}
	for i := range uint64(2000) {
		list.add(i)
	}
	_, err := rowStream{each: list.each}.collect()
	require.ErrorContains(t, err, "TMPDIR")
}
