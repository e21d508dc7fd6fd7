package results

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestEchoedFieldsComeBackTheSame(t *testing.T) {
	fields := []string{
		`C/C=C\n1cccc1`, `C/C=C\C`, `C/C=C\c1ccccc1`, `F/C=C\1`, `a\\b`, `C:\data\`, `\`, `\\`, `\n`, `\u00e9`, `"`, `5'-AMP`, `say "hi"`, `"a", "b"`,
		"two\nlines\n", "a\tb", "é\\t", "", " padded ", "17", "007", "1,5", "true", "[NH4+]", "(a)",
	}
	for _, first := range fields {
		for _, second := range fields {
			job := shardline.Tuple{"job", first, second}
			asJSON, err := json.Marshal([]any{"result", first, second, 1})
			require.NoError(t, err)
			for _, line := range []string{
				fmt.Sprintf(`("result", "%s", "%s", 1)`, first, second),
				fmt.Sprintf(`('result', '%s', '%s', 1)`, first, second),
				fmt.Sprintf("result\t%s\t%s\t1", first, second),
				notation.Text(encode([]any{"result", first, second, 1})),
				string(asJSON),
			} {
				output := []byte(line + "\n" + line + "\r\n")
				results, err := Spec{}.Read(fieldsOf(job), output)
				// These are also the lines of a script whose value is 17, true or missing.
				if isDoubtful := func(text string) bool { return text == "17" || text == "true" || text == "" }; strings.HasPrefix(line, "result\t") && (isDoubtful(first) || isDoubtful(second)) {
					results, err = advisedBy(t, err).Read(fieldsOf(job), output)
				}
				require.NoError(t, err, "%q", line)
				want := shardline.Tuple{"result", first, second, int64(1)}
				require.Equal(t, []shardline.Tuple{want, want}, results, "%q", line)
			}
		}
	}
}

func TestARulesFieldIsANumberEvenIfTheJobHasItAsText(t *testing.T) {
	job, output := fieldsOf(shardline.Tuple{"job", "12"}), []byte("best\t12\t12\n")
	spec := Spec{Rules: Rules{KeepMax: map[string]int{"best": 1}}}
	_, err := spec.Read(job, output)
	spec.Shapes = advisedBy(t, err).Shapes
	results, err := spec.Read(job, output)
	require.NoError(t, err)
	require.Equal(t, []shardline.Tuple{{"best", int64(12), "12"}}, results)
}

func TestReadOutput(t *testing.T) {
	job := fieldsOf(shardline.Tuple{"job", 3, `C/C=C\n1`, "3", `C=C\c1`})
	const scores = `("result", ?int, ?float)`
	for _, test := range []struct{ output, results, want, cause string }{
		{output: `("log", "a\nb", "pose of C/C=C\n1.pdb")`, want: `("log", "a\nb", "pose of C/C=C\\n1.pdb")`},
		{output: "(\"result\", \"C/C=C\n1\")\nresult\tC/C=C\n1\n", want: `("result", "C/C=C\\n1") ("result", "C/C=C\\n1")`},
		{output: "result\t-.5\tnan\t007\ta b\tc\\n", want: `("result", -0.5, nan, "007", "a b", "c\\n")`},
		{output: `("a",1,2)` + "\n\n" + `("b",)`, want: `("a", 1, 2) ("b")`},
		{output: "result\t3\tC=C", cause: "printf"},
		{output: `("result", 3, -7,5)`, cause: "-7,5 looks like"},
		{output: "result\t3\t-7,5", cause: "-7,5 looks like"},
		{output: `("result", 3, )`, cause: "empty"},
		{output: "result\t3\t\n", cause: "empty"},
		{output: "3\t-7.5", cause: "a name and values"},
		{output: "(\"a\", 1)\ndocking", cause: "line 2"},
		{output: `("best", "x")`, cause: "must be a number"},
		{output: "(\"result\", 3, -11)\n(\"best\", -11)", results: scores, want: `("result", 3, -11.0) ("best", -11)`},
		{output: "result\t3\t-11\n4\t-7.5", results: scores, want: `("result", 3, -11.0) ("result", 4, -7.5)`},
		{output: `("point", 1,2)`, results: `("point", ?int, ?int)`, want: `("point", 1, 2)`},
		{output: `("result", 3, "")`, results: scores, cause: "does not match"},
		{output: "result\t3\t-7,5", results: scores, cause: "does not match"},
		{output: `("other", 3, 1.5)`, results: scores, cause: "does not match"},
	} {
		spec := Spec{Rules: Rules{KeepMin: map[string]int{"best": 1}}}
		if test.results != "" {
			encoded, err := notation.ParsePattern(nil, []byte(test.results))
			require.NoError(t, err)
			spec.Shapes = append(spec.Shapes, tuple.MustParsePattern(encoded))
		}
		results, err := spec.Read(job, []byte(test.output))
		if test.cause != "" {
			require.ErrorContains(t, err, test.cause, test.output)
			continue
		}
		require.NoError(t, err, test.output)
		var texts []string
		for _, result := range results {
			texts = append(texts, notation.Text(encode(result)))
		}
		require.Equal(t, test.want, strings.Join(texts, " "))
	}
}

func TestAStrippedFieldStaysStripped(t *testing.T) {
	for _, field := range []string{"CCO\n", "CCO\r\n"} {
		results, err := Spec{}.Read(fieldsOf(shardline.Tuple{"job", field}), []byte("result\tCCO\nresult\tCCO\n"))
		require.NoError(t, err)
		require.Equal(t, []shardline.Tuple{{"result", "CCO"}, {"result", "CCO"}}, results)
		results, err = Spec{}.Read(fieldsOf(shardline.Tuple{"job", field}), []byte("result\t"+field+"\n"))
		require.NoError(t, err)
		require.Equal(t, []shardline.Tuple{{"result", field}}, results)
	}
}

func TestTheFlagsFillInWhatAScheduleLeavesOut(t *testing.T) {
	usual, next := wire.Schedule{Priority: 5, DelayMillis: 100}, []shardline.Tuple{{"next"}}
	for own, want := range map[wire.Schedule]wire.Schedule{
		{Priority: 2}:                      {Priority: 2, DelayMillis: 100},
		{DelayMillis: 7}:                   {Priority: 5, DelayMillis: 7},
		{Member: true}:                     {Priority: 5, DelayMillis: 100, Member: true},
		{DelayMillis: wire.UntilGroupEnds}: {Priority: 5, DelayMillis: wire.UntilGroupEnds},
	} {
		require.Equal(t, want.Before(encode(next[0])), Spec{}.Effects(next, []wire.Schedule{own}, usual).Tuples)
	}
}
