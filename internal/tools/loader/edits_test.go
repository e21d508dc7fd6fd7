package loader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A loaded file is edited anywhere, several times between loads. Each load is refused and
// writes nothing, or leaves each of the file's rows with one job.
func TestNoSequenceOfEditsLoadsARowTwice(t *testing.T) {
	space := startSpace(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l, e := newLab(t, space), editor{Rand: rand.New(rand.NewPCG(seed, 2))}
			loaded := e.newRows(60)
			l.mustLoad(l.save("library.csv", spell(loaded, 0)), Options{})
			for range 12 {
				before, edited := l.jobs(tuple.Float, tuple.Bool), slices.Clone(loaded)
				for range 1 + e.IntN(3) {
					edited = e.edit(edited)
				}
				_, err := l.load(t.Context(), l.save("library.csv", spell(edited, e.IntN(3))), Options{})
				jobs := l.jobs(tuple.Float, tuple.Bool)
				if err != nil {
					require.ErrorContains(t, err, "would be loaded twice", e.story)
					require.Equal(t, before, jobs, "a refused load has written, after %q", e.story)
					require.False(t, len(edited) >= len(loaded) && slices.Equal(edited[:len(loaded)], loaded),
						"a file that has only grown was refused, after %q", e.story)
					continue
				}
				for _, molecule := range edited {
					require.Len(t, jobs[fmt.Sprint("mol", molecule)], 1, "the jobs of row %d, after %q", molecule, e.story)
				}
				loaded = edited
			}
		})
	}
}

// editor changes the rows of a library, which are the numbers of molecules.
type editor struct {
	*rand.Rand
	made  int
	story []string
}

func (e *editor) newRows(count int) (rows []int) {
	for range count {
		rows, e.made = append(rows, e.made), e.made+1
	}
	return rows
}

func (e *editor) edit(rows []int) []int {
	at := []int{0, e.IntN(len(rows)), len(rows) - 1}[e.IntN(3)]
	kind := []string{"append", "append", "append", "insert", "delete", "change", "shuffle", "cut"}[e.IntN(8)]
	e.story = append(e.story, fmt.Sprint(kind, " at ", at))
	switch kind {
	case "append":
		return append(rows, e.newRows(1+e.IntN(8))...)
	case "insert":
		return slices.Insert(rows, at, e.newRows(1)...)
	case "delete":
		return slices.Delete(rows, at, at+1)
	case "change":
		return slices.Replace(rows, at, at+1, e.newRows(1)...)
	case "shuffle":
		e.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		return rows
	default:
		return rows[:len(rows)-1-e.IntN(5)]
	}
}
