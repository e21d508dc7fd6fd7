package cli_test

import (
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Most of these have a grace of an hour, so that they end only if nothing waits for it.
func TestSignalGrace(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"late signal":                    lateSignal(),
		"late signal, with a time limit": lateSignal("--time-limit", "1h"),
		"late signal, with one try":      lateSignal("--tries", "1"),
		"late signal, by default":        lateSignalByDefault("0"),
		"late signal, after a failure":   lateSignalByDefault("1"),
		"other patterns":                 otherPatternsDoNotWait,
		"no program":                     childWithoutHoldDoesNotWait,
		"killed worker":                  killedWorkerStoresNoHeldResult,
		"many":                           manyHeldResultsCountOnce,

		"own results":                       seesEarlierResults("", "--signal-grace", "200ms"),
		"own results, with a time limit":    seesEarlierResults("", "--signal-grace", "200ms", "--time-limit", "1h", "--ahead"),
		"own results, with no grace":        seesEarlierResults("", "--signal-grace", "0", "--ahead"),
		"own results, with no gate":         seesEarlierResults("unset SHARDLINE_GATE", "--signal-grace", "200ms", "--ahead", "0"),
		"own results, ahead":                seesEarlierResults("", "--signal-grace", "200ms", "--ahead"),
		"own results, ungated by default":   seesEarlierResults("unset SHARDLINE_GATE"),
		"own results, ungated at once":      seesEarlierResults("unset SHARDLINE_GATE", "--signal-grace", "0"),
		"own results, in each slot":         eachSlotSeesItsResults("200ms"),
		"own results, in each slot at once": eachSlotSeesItsResults("0"),
		"order":                             heldResultsKeepTheirOrder,
		"own results, as reads":             readsSeeEarlierResults,
	})
}

// stoppedScript is signalled by its process ID alone, and then exits with its job's string. The job "wait" runs until it is stopped.
const stoppedScript = `[ $3 = wait ] && { echo > waiting; exec sleep 600; }
trap "exit $3" TERM; echo "('result', $2)"; kill $$; echo "('rest', $2)"`

func lateSignal(flags ...string) func(*shell) {
	return func(s *shell) {
		s.add("0", "1", "0", "wait")
		worker := s.start(slices.Concat([]string{"work", jobs, "--ahead", "--signal-grace", "1h"}, flags, []string{"--", s.script(stoppedScript)})...)
		s.awaitFile("waiting")
		require.Contains(s, worker.signal(syscall.SIGTERM).exits(0), "0 jobs finished, 0 failed (0 parked), 4 handed back")
		s.isUntouched(4)
	}
}

// lateSignalByDefault stops a worker whose slot waits out the grace of a program that has exited with this code.
func lateSignalByDefault(code string) func(*shell) {
	return func(s *shell) {
		s.add(code, code)
		worker := s.start("work", jobs, "--signal-grace", "1h", "--tries", "1", "--", s.script("echo $$ > pid\n"+stoppedScript))
		s.until(func() bool {
			line, isWhole := strings.CutSuffix(s.read("pid"), "\n")
			pid, _ := strconv.Atoi(line)
			return isWhole && syscall.Kill(pid, 0) != nil
		})
		require.Contains(s, worker.signal(syscall.SIGTERM).exits(0), "0 jobs finished, 0 failed (0 parked), 1 handed back")
		s.isUntouched(2)
	}
}

func killedWorkerStoresNoHeldResult(s *shell) {
	s.add("0", "1", "wait")
	worker := s.start("work", jobs, "--ahead", "--signal-grace", "1h", "--lease", "1s", "--", s.script(stoppedScript))
	s.awaitFile("waiting")
	worker.kill()
	s.untilPrints("3", "count", jobs)
	s.isUntouched(3)
}

func otherPatternsDoNotWait(s *shell) {
	s.add("a", "b")
	s.ok("out", `("param", 1)`, `("result", 7)`)
	program := s.script(`shardline rd '("param", ?int)' >&2 && shardline rd '("result", 7)' >&2 && echo "('result', $2)" && echo > ran.$3`)
	worker := s.start("work", jobs, "--ahead", "--signal-grace", "1h", "--", program)
	s.awaitFile("ran.b")
	require.Contains(s, worker.signal(syscall.SIGTERM).exits(0), "2 handed back")
}

func childWithoutHoldDoesNotWait(s *shell) {
	s.add("ok", "ok")
	require.Contains(s, child{s, "json"}.work("--until-done", "--signal-grace", "1h").exits(0), "2 jobs finished")
}

func manyHeldResultsCountOnce(s *shell) {
	s.add(slices.Repeat([]string{"hold", "hold", "ok"}, 1000)...)
	require.Contains(s, child{s, "json-queue"}.work("--until-done", "-j", "3").exits(0), "3000 jobs finished, 0 failed")
	s.sameLines(numbered("(\"result\", %d)\n", 0, 3000), s.ok("scan", childResults))
	s.prints(`("count", 3000)`, "scan", `("count", ?int)`)
}

// seesEarlierResults has each job print how many results it finds, and the sum that they have added to.
func seesEarlierResults(preamble string, flags ...string) func(*shell) {
	return func(s *shell) {
		s.add("a", "b", "c", "d")
		s.ok("out", `("sum", 0)`)
		program := s.script(preamble + `
sum=$(shardline rd '("sum", ?int)' | tr -cd 0-9)
echo "('result', $(shardline count '("result", ?int)'))"; echo "('seen', $sum)"; echo "('sum', 1)"`)
		s.ok(slices.Concat([]string{"work", jobs, "--until-done", "--add", "sum:1"}, flags, []string{"--", program})...)
		s.sameLines(numbered("(\"result\", %d)\n", 0, 4), s.ok("scan", childResults))
		s.sameLines(numbered("(\"seen\", %d)\n", 0, 4), s.ok("scan", `("seen", ?int)`))
	}
}

func readsSeeEarlierResults(s *shell) {
	s.add(strings.Fields("a b c d e f")...)
	s.ok("out", `("sum", 0)`)
	program := s.script(`echo "('seen', $5)"; echo "('sum', 1)"`)
	s.ok("work", jobs, "--until-done", "--ahead", "--signal-grace", "100ms", "--add", "sum:1", "--read", `("sum", ?int)`, "--", program)
	s.sameLines(numbered("(\"seen\", %d)\n", 0, 6), s.ok("scan", `("seen", ?int)`))
}

// eachSlotSeesItsResults has programs that ask no gate, like those that use HTTP. Each fails unless it finds all its slot's results.
func eachSlotSeesItsResults(grace string) func(*shell) {
	return func(s *shell) {
		s.add(slices.Repeat([]string{"a"}, 30)...)
		program := s.script(`unset SHARDLINE_GATE; ran=ran.$SHARDLINE_SLOT; touch $ran
[ $(shardline count "('result', $SHARDLINE_SLOT)") -eq $(wc -l < $ran) ] && echo >> $ran && echo "('result', $SHARDLINE_SLOT)"`)
		require.Contains(s, s.ok("work", jobs, "--until-done", "-j", "3", "--ahead", "0", "--signal-grace", grace, "--", program), "30 jobs finished, 0 failed (0 parked), 0 handed back")
	}
}

// heldResultsKeepTheirOrder suspends a worker until the graces of all its results have passed.
func heldResultsKeepTheirOrder(s *shell) {
	const count, grace = 60, 2 * time.Second
	s.add(slices.Repeat([]string{"a"}, count)...)
	worker := s.start("work", jobs, "--until-done", "--ahead", "--signal-grace", grace.String(), "--", s.script(`echo "(\"result\", $2)" | tee -a ran`))
	s.until(func() bool { return strings.Count(s.read("ran"), "result") == count })
	worker.signal(syscall.SIGSTOP)
	time.Sleep(grace)
	worker.signal(syscall.SIGCONT).exits(0)
	s.prints(strings.TrimSpace(s.read("ran")), "scan", childResults)
}
