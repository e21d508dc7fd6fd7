package results

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// try is a job, what its program prints, and the results or a part of the failure's cause.
type try struct{ job, output, want, cause string }

// runTries reads each try's output. It sums field 1 of "done".
func runTries(t *testing.T, results []string, tries ...try) {
	t.Helper()
	spec := Spec{Rules: Rules{Add: map[string]int{"done": 1}}}
	for _, text := range results {
		encoded, err := notation.ParsePattern(nil, []byte(text))
		require.NoError(t, err)
		spec.Shapes = append(spec.Shapes, tuple.MustParsePattern(encoded))
	}
	for _, try := range tries {
		job, err := notation.ParseTuple(nil, []byte(try.job))
		require.NoError(t, err)
		got, err := spec.Read(tuple.Fields(job, nil), []byte(try.output))
		if try.cause != "" {
			require.ErrorContains(t, err, try.cause, "%q gave %v", try.output, got)
			continue
		}
		require.NoError(t, err, "%q", try.output)
		var texts []string
		for _, result := range got {
			texts = append(texts, notation.Text(encode(result)))
		}
		require.Equal(t, try.want, strings.Join(texts, " "))
	}
}

func TestALineKeepsItsName(t *testing.T) {
	const job = `("job", 0, "CCO")`
	runTries(t, []string{`("result", ?string, ?float)`},
		try{job: job, output: "CCO\t-7.5\ndone\t1\n", want: `("result", "CCO", -7.5) ("done", 1)`},
		try{job: `("job", "done")`, output: "done\t-7.5\n", cause: "as a tuple"},
		try{job: `("job", "done")`, output: "result\tdone\t-7.5\n(\"done\", 1)\n", want: `("result", "done", -7.5) ("done", 1)`})
	runTries(t, []string{`("pose", ?string, ?int, ?float)`, `("score", ?int, ?float)`, `("time", ?int, ?float)`},
		try{job: job, output: "score\t0\t-7.5\n", want: `("score", 0, -7.5)`},
		try{job: job, output: "0\t-7.5\n", cause: `("score", 0, -7.5) or ("time", 0, -7.5)`})
	runTries(t, []string{`("result", ?int, ?string)`, `("result", ?int, ?float)`},
		try{job: `("job", 0, "6")`, output: "result\t0\t6\n", cause: "print it as a tuple"},
		try{job: job, output: "result\t0\t-11\nresult\t0\tn/a\n", want: `("result", 0, -11.0) ("result", 0, "n/a")`})
}

func TestAnEmptyCellIsRefusedUnlessItsShapeIsDeclared(t *testing.T) {
	const job, output = `("job", 8, "")`, "result\t8\t\t0.5\n"
	runTries(t, nil,
		try{job: job, output: output, cause: `if it is the job's field, give --results '("result", ?int, ?string, ?float)'`},
		try{job: `("job", 8, "CCO")`, output: output, cause: "field 2 is empty"},
		try{job: job, output: `("result", 8, "", 0.5)`, want: `("result", 8, "", 0.5)`})
	runTries(t, []string{`("result", ?int, ?string, ?float)`},
		try{job: job, output: output, want: `("result", 8, "", 0.5)`},
		try{job: job, output: "result\t8\t\t\n", cause: "does not match"})
	runTries(t, []string{`("result", ?int, ?float, ?float)`}, try{job: job, output: output, cause: "does not match"})
}

func TestAScoreThatIsSpelledLikeTheJobsName(t *testing.T) {
	const job = `("job", 3, "6")`
	runTries(t, nil,
		try{job: job, output: "result\t3\t6\n", cause: `?string or ?int, as in --results '("result", ?int, ?string)'`},
		try{job: `("job", 3, "2244")`, output: "result\t2244\t0.5\n", cause: "--results"},
		try{job: job, output: "result\t6\t\n", cause: "field 2 is empty"},
		try{job: job, output: "result\t\t6\n", cause: "field 1 is empty"},
		try{job: job, output: "it's\t6\n(\"time\", 0.5)\ndone\t1\n", cause: `--results '("it'\''s", ?string)' --results '("time", ?float)'`})
	runTries(t, []string{`("result", ?int, ?)`},
		try{job: job, output: "result\t3\t6\n", cause: `--results '("result", ?int, ?string)'`},
		try{job: job, output: "3\t6\n", cause: `--results '("result", ?int, ?string)'`})
	runTries(t, []string{`("result", ?int, ?)`, `("result", ?int, ?string)`}, try{job: job, output: "result\t3\t6\n", want: `("result", 3, "6")`})
	runTries(t, []string{`("result", ?int, ?int)`}, try{job: job, output: "result\t3\t6\n", want: `("result", 3, 6)`})
}

func TestACellWithOneReadingNeedsNoFlag(t *testing.T) {
	runTries(t, nil,
		try{job: `("job", 3, "007")`, output: "result\t3\t007\t7\n", want: `("result", 3, "007", 7)`},
		try{job: `("job", 3, "50-78-2", "")`, output: "result\t50-78-2\t-7.5\n", want: `("result", "50-78-2", -7.5)`},
		try{job: `("job", 3, "6")`, output: "result\t3\t6.0\n", want: `("result", 3, 6.0)`},
		try{job: `("job", 3, "1")`, output: "done\t1\n", want: `("done", 1)`},
		try{job: `("job", 3, "2244")`, output: "2244\t-7.5\n", want: `("2244", -7.5)`})
}

func TestADoubleBondMayOpenABranch(t *testing.T) {
	for _, smiles := range []string{
		`C/C(=N\n1cnnc1)c1ccccc1`, `C(=C/c1ccccc1)\n1ccnc1`, `O=C1CCC/C1=C\n1cccc1`, `C/C(=C(/Cl)\n1cccc1)F`,
		`C(=C(/C)Cl)(\n1cccc1)F`, `C(Cl)(\n1cccc1)=C/C`, `C/N=c1\n[nH]cc1`,
	} {
		runTries(t, nil, try{job: `("job", 1)`, output: `("made", "` + smiles + `")`, cause: "with tabs"})
	}
	const text = `("log", "CC(=O)\nc1ccccc1", "f(x=1)\nnext")`
	runTries(t, nil, try{job: `("job", 1)`, output: text, want: text})
}

func TestASMILESIsNotChangedByItsBackslash(t *testing.T) {
	const job = `("job", 1, "C/C=C\\c1ccccc1")`
	for _, output := range []string{
		"result\t1\tC/C=Cresult\t1\tCCO\n", "result\t1\tC/C=Cpose\t1\n", "result\t1\tC/C=C(\"best\", 1)\n", "result\t1\tC/C=C2\t-7.5\n",
		"result\tC/C=C\t-7.5\n", `("result", "C/C=C", -7.5)`, "whole\tC/C=C\\c1ccccc1\nresult\tC/C=Cdone\t1\n",
	} {
		runTries(t, nil, try{job: job, output: output, cause: "printf"})
	}
	runTries(t, nil,
		try{job: job, output: "made\tC/C=C/c1ccccc1\tC/C=C_c1ccccc1.pdb\n", want: `("made", "C/C=C/c1ccccc1", "C/C=C_c1ccccc1.pdb")`},
		try{job: job, output: "part\tC/C=C\\c1ccccc1\tC/C=C\n", want: `("part", "C/C=C\\c1ccccc1", "C/C=C")`},
		try{job: job, output: `("made", "C/C=C\n1cccc1")`, cause: "with tabs"},
		try{job: job, output: `("made", "C(\n1cccc1)=C/C")`, cause: "with tabs"},
		try{job: job, output: `("made", "C/C=C(Cl)\n1cccc1")`, cause: "with tabs"},
		try{job: job, output: `("made", "C/C=C\\n1cccc1", "x=1\ny=2", "CC=C\nCCO")`, want: `("made", "C/C=C\\n1cccc1", "x=1\ny=2", "CC=C\nCCO")`})
}

func TestTextThatIsNotUTF8FailsTheTry(t *testing.T) {
	for _, results := range [][]string{nil, {`("result", ?string)`}} {
		runTries(t, results, try{job: `("job", 1)`, output: "result\tcaf\xe9\n", cause: "UTF-8"})
	}
}
