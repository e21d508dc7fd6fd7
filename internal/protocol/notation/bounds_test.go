package notation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/notation"
)

func TestRangesInBothForms(t *testing.T) {
	for _, forms := range [][]string{
		{`(?float<-9)`, `[{"any":"float","lt":-9}]`, `[{ "lt" : -9, "any" : "float" }]`, `( ?float < -9 )`},
		{`(?int>=10<20, 1)`, `[{"any":"int","ge":10,"lt":20},1]`, `(?int<20>=10, 1)`, `[{"any":"int","lt":{"int":"20"},"ge":10},1]`},
		{`(?float>-inf<=1e-07)`, `[{"any":"float","gt":{"float":"-inf"},"le":1e-07}]`},
	} {
		for _, form := range forms {
			encoded, err := notation.ParsePattern(nil, []byte(form))
			require.NoError(t, err, form)
			require.Equal(t, forms[:2], []string{notation.Text(encoded), string(notation.AppendJSON(nil, encoded))})
			_, err = notation.ParseTuple(nil, []byte(form))
			require.ErrorContains(t, err, "values only")
		}
	}
	for form, cause := range map[string]string{
		`(?<1)`: "int or float", `(?string<1)`: "int or float", `(?int<)`: "expected a number", `(?int<"1")`: "expected a number",
		`(?int<1<2)`: "at most one", `(?int>2<1)`: "is above", `(?float<nan)`: "NaN", `(?int<true)`: "must be",
		`[{"lt":1}]`: "needs its type", `[{"any":"int","lte":1}]`: `"lte"`, `[{"any":"int","lt":null}]`: "null",
		`[{"any":"int","lt":{"any":"int"}}]`: "an object must be",
	} {
		_, err := notation.ParsePattern(nil, []byte(form))
		require.ErrorContains(t, err, cause, form)
	}
}
