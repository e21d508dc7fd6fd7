package loader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// recordOldLoad leaves the plan that an old release makes of a finished load. That of 0.1 has no shape.
func (l lab) recordOldLoad(path string, hasShape bool) {
	model := l
	model.name += " model"
	model.mustLoad(path, Options{})
	past := newLedger(model.name, nil)
	require.NoError(l, past.read(l.Context(), l.space))
	old := *past.sorted[0]
	fields := tuple.Fields(old.Pattern, nil)
	fields[0].Data = []byte(l.name)
	old.Pattern, old.Values = tuple.AppendFields(nil, fields), nil
	if !hasShape {
		old.Shape = nil
	}
	require.NoError(l, newLedger(l.name, nil).record(l.Context(), l.space, &old))
}

func TestNoSpellingLoadsTheRowsOfAnOldReleaseTwice(t *testing.T) {
	space := startSpace(t)
	for name, c := range map[string]struct {
		original, file, saved string
		from01                bool
	}{
		"floats":         {original: "id,weight\n1,\"1,234.50\"\n", file: "b.csv", saved: "id,weight\n1,1234.5\n"},
		"ints":           {original: "id,steps\n1,\"1,234,567\"\n", file: "b.csv", saved: "id,steps\n1,1234567\n"},
		"columns of 0.1": {original: "id,name\na1,urea\n", file: "b.csv", saved: "name,id\nurea,a1\n", from01: true},
		"a row less":     {original: "id,dose\n1,0.50\n2,0.50\n", file: "a.csv", saved: "id,dose\n1,0.5\n"},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, space)
			l.recordOldLoad(l.save("a.csv", c.original), !c.from01)
			_, err := l.load(l.Context(), l.save(c.file, c.saved), Options{})
			require.ErrorContains(t, err, "in another spelling")

			original := l.mustLoad(l.save("a.csv", c.original), Options{})
			require.Equal(t, original.Rows, original.Earlier)
			result, err := l.load(l.Context(), l.save(c.file, c.saved), Options{})
			if c.file == "a.csv" {
				require.ErrorContains(t, err, "would be loaded twice")
			} else {
				require.NoError(t, err)
				require.Equal(t, original.Rows, result.Earlier)
			}
		})
	}
}

// Before 0.6 the space had no hashes of a load's rows, so only the plan's sample shows an edit.
func TestAnEditIsSeenByTheSampleOfAnOldPlan(t *testing.T) {
	l := newLab(t, startSpace(t))
	l.recordOldLoad(l.save("a.csv", names(0, 1000)), true)
	_, err := l.load(l.Context(), l.save("a.csv", names(1, 1000)), header())
	require.ErrorIs(t, err, errTwice)
}
