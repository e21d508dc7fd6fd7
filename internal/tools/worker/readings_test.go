package worker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// try is a job, what its program prints, and the results or a part of the failure's cause.
type try struct{ job, output, want, cause string }

// runTries gives tries to one worker in turn. It sums field 1 of "done".
func runTries(t *testing.T, results []string, tries ...try) {
	t.Helper()
	w := &worker{Config: Config{Rules: Rules{Add: map[string]int{"done": 1}}}}
	for _, text := range results {
		encoded, err := notation.ParsePattern(nil, []byte(text))
		require.NoError(t, err)
		w.Results = append(w.Results, tuple.MustParsePattern(encoded))
	}
	for _, try := range tries {
		job, err := notation.ParseTuple(nil, []byte(try.job))
		require.NoError(t, err)
		got, err := w.readOutput(tuple.Fields(job, nil), []byte(try.output))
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
		try{job: `("job", "done")`, output: "done\t-7.5\n", cause: "with its name"},
		try{job: `("job", "done")`, output: "result\tdone\t-7.5\ndone\t1\n", want: `("result", "done", -7.5) ("done", 1)`})
	runTries(t, []string{`("pose", ?string, ?int, ?float)`, `("score", ?int, ?float)`, `("time", ?int, ?float)`},
		try{job: job, output: "score\t0\t-7.5\n", want: `("score", 0, -7.5)`},
		try{job: job, output: "0\t-7.5\n", cause: `("score", 0, -7.5) or ("time", 0, -7.5)`})
	runTries(t, []string{`("result", ?int, ?string)`, `("result", ?int, ?float)`},
		try{job: `("job", 0, "6")`, output: "result\t0\t6\n", cause: "print it as a tuple"},
		try{job: job, output: "result\t0\t-11\nresult\t0\tn/a\n", want: `("result", 0, -11.0) ("result", 0, "n/a")`})
}

func TestABlankFieldOfTheJobDoesNotHideAMissingValue(t *testing.T) {
	missing := try{job: `("job", 8, "")`, output: "result\t8\t\n", cause: "--results"}
	runTries(t, nil, missing, try{job: `("job", 1, "hit")`, output: "result\t1\t-1.5\n", want: `("result", 1, -1.5)`}, missing)
	runTries(t, nil,
		try{job: `("job", 1, "hit")`, output: "result\t1\thit\t-1.5\n", want: `("result", 1, "hit", -1.5)`},
		try{job: `("job", 2, "")`, output: "result\t2\t\t-2.5\n", want: `("result", 2, "", -2.5)`},
		try{job: `("job", 3, "")`, output: "result\t3\t\t\n", cause: "field 3 is empty"})
	runTries(t, []string{`("result", ?int, ?string)`}, try{job: missing.job, output: missing.output, want: `("result", 8, "")`})
}

func TestAScoreThatIsSpelledLikeTheJobsName(t *testing.T) {
	const job = `("job", 3, "6")`
	runTries(t, nil,
		try{job: job, output: "result\t3\t6\n", cause: "--results"},
		try{job: job, output: "result\t3\t6\n", cause: "--results"},
		try{job: job, output: "timed\t3\t6\t0.5\n", cause: "--results"},
		try{job: job, output: "named\t6\t6\n", cause: "--results"},
		try{job: `("job", 2, "5")`, output: "result\t2\t4\nnamed\t5\t4\n", want: `("result", 2, 4) ("named", "5", 4)`},
		try{job: job, output: "result\t3\t6\nnamed\t6\t6\n", want: `("result", 3, 6) ("named", "6", 6)`})
	runTries(t, []string{`("result", ?int, ?)`}, try{job: job, output: "result\t3\t6\n", cause: "--results"})
	runTries(t, []string{`("result", ?int, ?int)`}, try{job: job, output: "result\t3\t6\n", want: `("result", 3, 6)`})
}

func TestNamesThatAreDigitsNeedNoFlag(t *testing.T) {
	runTries(t, nil,
		try{job: `("job", "CCO", "6")`, output: "result\t6\t-7.5\n", cause: "--results"},
		try{job: `("job", "CCN", "7")`, output: "result\t7\t-6.5\n", want: `("result", "7", -6.5)`},
		try{job: `("job", "CCO", "6")`, output: "result\t6\t-7.5\n", want: `("result", "6", -7.5)`})
	runTries(t, nil,
		try{job: `("job", 3, "3")`, output: "result\t3\t3\t-.5\n", cause: "--results"},
		try{job: `("job", 4, "4")`, output: "result\t4\t4\t-.5\n", want: `("result", 4, "4", -0.5)`},
		try{job: `("job", 3, "3")`, output: "result\t3\t3\t-.5\n", want: `("result", 3, "3", -0.5)`})
	runTries(t, nil, try{job: `("job", 0, "2244")`, output: "result\t0\t2244\t-7.5\n", want: `("result", 0, "2244", -7.5)`})
	runTries(t, nil,
		try{job: `("job", 0, "1")`, output: "result\t0\t1\t-7.5\n", cause: "--results"},
		try{job: `("job", 1, "2")`, output: "result\t1\t2\t-6.5\n", want: `("result", 1, "2", -6.5)`},
		try{job: `("job", 0, "1")`, output: "result\t0\t1\t-7.5\n", want: `("result", 0, "1", -7.5)`})
}

func TestALineThatRepeatsTheWholeJobKeepsItsBlankField(t *testing.T) {
	const job = `("job", 8, "")`
	runTries(t, nil,
		try{job: job, output: "result\t8\t\t-7.5\n", cause: "is empty"},
		try{job: job, output: "result\t8\t\t-7.5\n", cause: "is empty"},
		try{job: `("job", 9, "")`, output: "result\t9\t\t-6.5\n", want: `("result", 9, "", -6.5)`},
		try{job: job, output: "result\t8\t\t-7.5\n", want: `("result", 8, "", -7.5)`},
		try{job: job, output: "result\t8\t\t\t0.5\n", cause: "is empty"},
		try{job: job, output: "posed\t8\t\tposes/8.pdb\n", cause: "is empty"},
		try{job: job, output: "timed\t8\t0.5\t\n", cause: "is empty"},
		try{job: `("job", 8, "CCO", "")`, output: "short\t8\t\t0.5\n", cause: "is empty"},
		try{job: job, output: "result\t8\t-7.5\t0.5\n", want: `("result", 8, -7.5, 0.5)`},
		try{job: job, output: "result\t8\t\t0.5\n", cause: "is empty"})
}

func TestMissingScoresStayFailuresHoweverManyComeFirst(t *testing.T) {
	for job, output := range map[string]string{
		`("job", %d, "")`: "result\t%d\t\n", `("job", %d, "CCO", "")`: "result\t%d\t\t0.5\n", `("job", %d, "", "")`: "result\t%d\t\t0.5\n",
	} {
		var tries []try
		for id := range 3 {
			tries = append(tries, try{job: fmt.Sprintf(job, id), output: fmt.Sprintf(output, id), cause: "is empty"})
		}
		runTries(t, nil, tries...)
	}
}

func TestABlankTitleMayBeEchoedWithoutTheTextOfItsMolecule(t *testing.T) {
	job := func(id int) string { return fmt.Sprintf(`("job", %d, "\n  RDKit\n\nM  END\n", "")`, id) }
	runTries(t, nil,
		try{job: job(0), output: "result\t0\t\t-7.5\n", cause: "is empty"},
		try{job: job(1), output: "result\t1\t\t-6.5\n", want: `("result", 1, "", -6.5)`},
		try{job: job(0), output: "result\t0\t\t-7.5\n", want: `("result", 0, "", -7.5)`},
		try{job: job(2), output: "result\t2\t\t\n", cause: "is empty"})
}

func TestAColumnMayHoldAScoreInOneLineAndTheNameInAnother(t *testing.T) {
	runTries(t, nil,
		try{job: `("job", 0, "4E46")`, output: "prop\t0\tscore\t-7.5\nprop\t0\tname\t4E46\n", want: `("prop", 0, "score", -7.5) ("prop", 0, "name", "4E46")`},
		try{job: `("job", 1, "2244")`, output: "prop\t1\tname\t2244\n", want: `("prop", 1, "name", "2244")`},
		try{job: `("job", 2, "6")`, output: "prop\t2\tscore\t6\nprop\t2\tname\t6\n", want: `("prop", 2, "score", 6) ("prop", 2, "name", "6")`},
		try{job: `("job", 2, "6")`, output: "prop\t2\trings\t6\n", cause: "--results"})
	runTries(t, nil,
		try{job: `("job", 0, "5")`, output: "prop\t0\t-7.5\nprop\t0\t5\n", cause: "--results"},
		try{job: `("job", 1, "6")`, output: "prop\t1\t6\nprop\t1\t6\n", want: `("prop", 1, 6) ("prop", 1, "6")`})
}

func TestAFirstValueMayBeAScoreIfAnotherNamesTheJob(t *testing.T) {
	const job, output = `("job", "6")`, "result\t6\tposes/6.pdb\n"
	runTries(t, nil,
		try{job: job, output: output, cause: "--results"},
		try{job: `("job", "7")`, output: "result\t2\tposes/7.pdb\n", want: `("result", 2, "poses/7.pdb")`},
		try{job: job, output: output, want: `("result", 6, "poses/6.pdb")`})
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
