package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkResults(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"ints and floats in any order": numbersInAnyOrder, "ints and floats at once": numbersAtOnce, "finish": numbersInFinish,
		"other shapes": otherShapes, "echo": echoedSMILES, "daemon": daemonHoldsErrorOutput, "broken machine": brokenMachine,
		"Latin-1 in a tuple": latin1ParksOnlyItsJob(`("result", %s, "%s")\n`), "Latin-1 between tabs": latin1ParksOnlyItsJob(`result\t%s\t%s\n`),
	})
}

// scorer prints its job's string as a number, and starts a worker that keeps the lowest, the highest and the sum.
func (s *shell) scorer() func() *process {
	program := s.script(`printf '("low", %s, %s)\n("high", %s, %s)\n("sum", "all", %s)\n' $3 $2 $3 $2 $3`)
	return func() *process {
		return s.start("work", jobs, "-j", "2", "--until-done", "--keep-min", "low:1", "--keep-max", "high:1", "--add", "sum:2", "--", program)
	}
}

func (s *shell) takeScores() string {
	var scores []string
	for _, name := range []string{"low", "high", "sum"} {
		pattern := fmt.Sprintf(`(%q, ?, ?)`, name)
		scores = append(scores, s.ok("scan", pattern))
		s.ok("cancel", pattern)
	}
	return strings.Join(scores, " ")
}

func numbersInAnyOrder(s *shell) {
	work := s.scorer()
	for order, want := range map[string]string{
		"-11 -7.5 -8": `("low", -11.0, 0) ("high", -7.5, 1) ("sum", "all", -26.5)`,
		"-7.5 -11 -8": `("low", -11.0, 1) ("high", -7.5, 0) ("sum", "all", -26.5)`,
		"-7 -11 -8":   `("low", -11, 1) ("high", -7, 0) ("sum", "all", -26)`,
	} {
		for id, score := range strings.Fields(order) { // each in a process that knows nothing of the others
			s.ok("out", fmt.Sprintf(`("job", %d, %q)`, id, score))
			work().exits(0)
		}
		require.Equal(s, want, s.takeScores())
	}
}

func numbersAtOnce(s *shell) {
	work := s.scorer()
	workers := []*process{work(), work(), work(), work()}
	var batch []string
	for id := range 100 {
		batch = append(batch, fmt.Sprintf(`("job", %d, "%d")`, id, id))
	}
	batch[90] = `("job", 90, "90.5")`
	s.ok(append([]string{"out"}, batch...)...)
	for _, worker := range workers {
		worker.exits(0)
	}
	require.Equal(s, `("low", 0.0, 0) ("high", 99.0, 99) ("sum", "all", 4950.5)`, s.takeScores())
}

func numbersInFinish(s *shell) {
	for _, best := range []string{`("best", -11, 0.5)`, `("best", -7.5, 2)`} {
		s.ok("out", `("job", 1, "a")`)
		claim, _, _ := strings.Cut(s.ok("claim", jobs), "\t")
		s.ok("finish", claim, best, "--keep-min", "best:1")
	}
	s.prints(`("best", -11.0, 0.5)`, "scan", `("best", ?, ?)`)
}

func otherShapes(s *shell) {
	program := s.script(`printf 'result\t%s\t%s\n' $2 $3`)
	work := func(flags ...string) string {
		worker := s.start(append(append([]string{"work", jobs, "--until-done"}, flags...), "--", "sh", "-c", `"$0" job $2 ${3#=}`, program)...)
		worker.exits(5)
		return worker.stderr.String()
	}
	s.ok("out", `("job", 1, "=-7.5")`, `("job", 2, "=n/a")`, `("job", 3, "=-7,5")`)
	log := work()
	require.Contains(s, log, `("result", 2, "n/a") has another shape`)
	require.Contains(s, log, "parked jobs: 1 of")
	s.ok("out", `("job", 4, "=-9.5")`)
	require.Contains(s, work(), `the bag ("result", ?int, ?string) holds 1`)
	s.ok("out", `("job", 5, "=-11")`, `("job", 6, "=n/a")`)
	require.Contains(s, work("--results", `("result", ?int, ?float)`), "parked jobs: 2 of")
	s.prints(`("result", 5, -11.0)`, "rdp", `("result", 5, ?)`)
}

func echoedSMILES(s *shell) {
	s.ok("out", `("job", 1, "C/C=C\\n1cccc1")`, `("job", 2, "C/C=C\\C")`)
	s.ok("work", jobs, "--until-done", "--", s.script(`echo "(\"result\", $2, \"$3\")"`))
	s.sameLines(`("result", 1, "C/C=C\\n1cccc1")`+"\n"+`("result", 2, "C/C=C\\C")`, s.ok("scan", `("result", ?int, ?string)`))
}

func latin1ParksOnlyItsJob(line string) func(*shell) {
	return func(s *shell) {
		s.start("load", "--as", "job").feed(rows(0, 20)).exits(0)
		program := s.script(`name=cafe; [ $2 = 3 ] && name=$(printf 'caf\351'); printf '` + line + `' $2 $name`)
		s.start("work", jobs, "--until-done", "--", program).exits(5)
		s.counts(`("result", ?int, "cafe")`, 19, 0, 0)
		s.counts(jobs, 0, 0, 1)
		require.Contains(s, s.ok("parked", "list", `("job", 3, ?string)`), "UTF-8")
	}
}

func daemonHoldsErrorOutput(s *shell) {
	s.ok("out", `("job", 1, "a")`)
	s.ok("work", jobs, "--until-done", "--tries", "1", "--", s.script(`sleep 600 > /dev/null & echo '("result", 1)'`))
	s.prints(`("result", 1)`, "scan", `("result", ?int)`)
}

func brokenMachine(s *shell) {
	s.start("load", "--as", "job").feed(rows(0, 20)).exits(0)
	worker := s.start("work", jobs, "-j", "4", "--until-done", "--", s.script("echo no GPU >&2; exit 127"))
	worker.exits(4)
	require.Contains(s, worker.stderr.String(), "seems broken")
	s.untilPrints("20", "count", jobs) // the jobs that cost a try are delayed for a moment
	s.counts(jobs, 20, 0, 0)
}
