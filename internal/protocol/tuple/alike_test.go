package tuple

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func mustAppend(t testing.TB, dst []byte, values ...any) []byte {
	dst, err := Append(dst, values...)
	require.NoError(t, err)
	return dst
}

func TestSkipAlikeStopsAtTheFirstOtherTuple(t *testing.T) {
	first := mustAppend(t, nil, "result", 7, "a", 0.5)
	alike := mustAppend(t, mustAppend(t, nil, "result", 7, "", -1.0), "result", 7, string(make([]byte, 200)), 2.0)
	for name, other := range map[string][]any{
		"first field": {"resulu", 7, "a", 0.5},
		"key":         {"result", 8, "a", 0.5},
		"type":        {"result", 7, []byte("a"), 0.5},
		"arity":       {"result", 7, "a", 0.5, 1},
		"wildcard":    {"result", 7, String, 0.5},
	} {
		count, rest := SkipAlike(first, 1, mustAppend(t, alike, other...), 10)
		require.Equal(t, 2, count, name)
		require.Equal(t, mustAppend(t, nil, other...), rest, name)
	}
	count, _ := SkipAlike(first, 1, alike, 1)
	require.Equal(t, 1, count)
}

// Whatever SkipAlike passes, Read and CheckValues pass too, with the same signature and key.
func FuzzSkipAlike(f *testing.F) {
	first := mustAppend(f, nil, "r", 300, "text", 0.5, []byte{1}, true)
	f.Add(first, uint8(1), mustAppend(f, first, "r", 300, "é", 1.5, []byte{}, false))
	f.Fuzz(func(t *testing.T, first []byte, key uint8, batch []byte) {
		want, _, err := ReadInput(first, nil)
		if err != nil || CheckValues(want) != nil || int(key) >= len(want) {
			return
		}
		count, rest := SkipAlike(first, int(key), batch, 100)
		for range count {
			var fields []Field
			fields, batch, err = ReadInput(batch, nil)
			require.NoError(t, err)
			require.NoError(t, CheckValues(fields))
			require.Equal(t, AppendSignature(nil, want), AppendSignature(nil, fields))
			require.True(t, want[key].Accepts(&fields[key]))
		}
		require.Len(t, rest, len(batch))
	})
}
