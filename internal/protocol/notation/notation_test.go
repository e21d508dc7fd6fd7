package notation

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

var forms = []struct {
	text, json string
	values     []any
}{
	{`("job", 17, "CCO", -7.5, true)`, `["job",17,"CCO",-7.5,true]`, []any{"job", 17, "CCO", -7.5, true}},
	{`(?int, ?string, ?)`, `[{"any":"int"},{"any":"string"},{"any":"any"}]`, []any{tuple.Int, tuple.String, tuple.Any}},
	{`(0x00ff, 0x)`, `[{"bytes":"AP8="},{"bytes":""}]`, []any{[]byte{0, 255}, []byte{}}},
	{`(nan, inf, -inf)`, `[{"float":"nan"},{"float":"inf"},{"float":"-inf"}]`, []any{math.NaN(), math.Inf(1), math.Inf(-1)}},
	{`(1.0, -0.0, 1e+16, 5e-324)`, `[1.0,-0.0,1e+16,5e-324]`, []any{1.0, math.Copysign(0, -1), 1e16, 5e-324}},
	{`(9223372036854775807, -9223372036854775808)`, `[9223372036854775807,-9223372036854775808]`, []any{math.MaxInt64, math.MinInt64}},
	{`("é\"\\\n\u001b\udb40\udc01", "")`, `["é\"\\\n\u001b\udb40\udc01",""]`, []any{"é\"\\\n\x1b\U000e0001", ""}},
}

func encode(t *testing.T, values ...any) []byte {
	t.Helper()
	encoded, err := tuple.Append(nil, values...)
	require.NoError(t, err)
	return encoded
}

func TestBothFormsPrintAndParseExactly(t *testing.T) {
	for _, form := range forms {
		encoded := encode(t, form.values...)
		require.Equal(t, form.text, Text(encoded))
		require.Equal(t, form.json, string(AppendJSON(nil, encoded)))
		requireRoundTrip(t, encoded)
	}
}

func TestOtherSpellings(t *testing.T) {
	for text, values := range map[string][]any{
		`('job', True, False, b'\x00a\xff', 'it\'s \xe9\U0001f600')`: {"job", true, false, []byte{0, 'a', 255}, "it's é😀"},
		` ('one',) `:   {"one"},
		`['a', ?str]`:  {"a", tuple.String},
		`(.5, 2., -0)`: {0.5, 2.0, 0},
		`[{"float":1}, {"int":"9007199254740993"}, 1E2]`: {1.0, 9007199254740993, 100.0},
	} {
		got, err := ParsePattern(nil, []byte(text))
		require.NoError(t, err, text)
		require.Equal(t, encode(t, values...), got, text)
	}
}

func TestRefusalsNameTheCause(t *testing.T) {
	for text, cause := range map[string]string{
		``:                      "the text ends",
		`()`:                    "at least one field",
		`(job, 1)`:              `field 0: job is not a value; a string needs quotes`,
		`("a", 007)`:            "field 1: 007 is not a value",
		`("a" 1)`:               "expected ',' or ')'",
		`("a"]`:                 "expected ',' or ')'",
		`("a") x`:               "expected the end",
		`("a`:                   "closing quote",
		`("C\C")`:               "backslash",
		`("\ud800")`:            "an escape",
		"(\"\xff\")":            "not UTF-8",
		`(9223372036854775808)`: "does not fit a 64-bit int",
		`(1e999)`:               "does not fit a 64-bit float",
		`(0xf)`:                 "two hex digits",
		`[null]`:                "null cannot be a field",
		`[[1]]`:                 "field 0: expected a string",
		`[{"bytes":"!"}]`:       "base64",
		`[{"a":1}]`:             "an object must be",
		`(?integer)`:            "not a type",
		`("a", ?int)`:           "field 1 is a wildcard",
	} {
		_, err := ParseTuple(nil, []byte(text))
		require.ErrorContains(t, err, cause, text)
		require.ErrorIs(t, err, &errcode.Error{Code: errcode.Invalid})
	}
	for _, text := range []string{"(" + strings.Repeat("1,", 65) + ")", `("` + strings.Repeat("x", 1<<20) + `")`} {
		_, err := ParseTuple(nil, []byte(text))
		require.ErrorIs(t, err, &errcode.Error{Code: errcode.TooLarge})
	}
}

func requireRoundTrip(t *testing.T, encoded []byte) {
	t.Helper()
	fromText, err := ParsePattern(nil, AppendText(nil, encoded))
	require.NoError(t, err)
	require.Equal(t, encoded, fromText)
	printed := AppendJSON(nil, encoded)
	require.True(t, json.Valid(printed))
	fromJSON, err := ParseJSONPattern(nil, printed)
	require.NoError(t, err)
	require.Equal(t, encoded, fromJSON)
}

func FuzzParse(f *testing.F) {
	for _, form := range forms {
		f.Add([]byte(form.text))
		f.Add([]byte(form.json))
	}
	f.Add([]byte(`[1,]`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, err := ParseJSONPattern(nil, text); err == nil {
			require.True(t, json.Valid(text))
		}
		if encoded, err := ParsePattern(nil, text); err == nil {
			requireRoundTrip(t, encoded)
		}
	})
}

func FuzzPrint(f *testing.F) {
	f.Add(int64(-1), 0.1, "a\u2028", []byte{1})
	f.Fuzz(func(t *testing.T, n int64, x float64, s string, b []byte) {
		if math.IsNaN(x) {
			x = math.NaN() // all NaNs are one value
		}
		requireRoundTrip(t, encode(t, n, x, strings.ToValidUTF8(s, "?"), b))
	})
}
