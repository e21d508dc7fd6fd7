package cli_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/sys/cores"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// workWith starts a worker that has these variables.
func (s *shell) workWith(env []string, args ...string) *process {
	p := s.command(clustertest.Binary(s), append([]string{"work", jobs}, args...)...)
	p.Env = append(p.Env, env...)
	return p.start()
}

func TestProgramsShareTheCores(t *testing.T) {
	threads := func(given, slots string, want int) func(*shell) {
		return func(s *shell) {
			s.add("a")
			program := s.script(`echo "('result', $OMP_NUM_THREADS)"; [ -z "$OPENBLAS_NUM_THREADS" ]`)
			s.workWith([]string{"OMP_NUM_THREADS=" + given, "OPENBLAS_NUM_THREADS="}, "--until-done", "--jobs", slots, "--", program).exits(0)
			s.prints(fmt.Sprintf(`("result", %d)`, want), "scan", childResults)
		}
	}
	runAll(t, map[string]func(*shell){
		"one slot":          threads("", "1", cores.Count()),
		"two slots":         threads("", "2", max(cores.Count()/2, 1)),
		"more than cores":   threads("", "300", 1),
		"the user's number": threads("7", "2", 7),
		"auto": func(s *shell) {
			s.add(slices.Repeat([]string{"a"}, cores.Count())...)
			meet := s.script(fmt.Sprintf(`touch slot.$SHARDLINE_SLOT; until [ $(ls slot.* | wc -l) = %d ]; do sleep 0.02; done`, cores.Count()))
			s.workWith([]string{"OMP_NUM_THREADS=1"}, "--until-done", "--jobs", "auto", "--", meet).exits(0)
			s.fails(2, "or auto", "work", jobs, "--jobs", "many", "--", "true")
		},
	})
}

func TestScratchFoldersAreRemoved(t *testing.T) {
	const fill = `set -eu; here=$PWD; cd "$SHARDLINE_SCRATCH"; [ -z "$(ls -A)" ]; mkdir a; touch a/b; chmod 0 a; touch "$here/filled"; `
	start := func(s *shell, args ...string) (worker *process, isClean func() bool) {
		s.add("a")
		folder := s.mkdir("tmp", 0o700)
		worker = s.workWith([]string{"TMPDIR=tmp"}, args...)
		s.awaitFile("filled")
		return worker, func() bool {
			left, err := os.ReadDir(s.path("tmp"))
			require.NoError(s, err, folder)
			return !slices.ContainsFunc(left, func(entry os.DirEntry) bool { return strings.Contains(entry.Name(), "scratch") })
		}
	}
	whileWorkerLives := func(rest, state string, flags ...string) func(*shell) {
		return func(s *shell) {
			worker, isClean := start(s, append(flags, "--tries", "1", "--", s.script(fill+rest))...)
			s.untilPrints(state, "count", jobs, "--json")
			require.True(s, isClean())
			worker.signal(syscall.SIGTERM).exits(0)
		}
	}
	afterSignal := func(signal syscall.Signal, code int, flags ...string) func(*shell) {
		return func(s *shell) {
			worker, isClean := start(s, append(flags, "--", s.script(fill+"sleep 600"))...)
			worker.signal(signal).exits(code)
			s.until(isClean)
		}
	}
	runAll(t, map[string]func(*shell){
		"a success":                whileWorkerLives("", `"waiting":0,"claimed":0`),
		"a killed try":             whileWorkerLives("kill -9 $$", `"parked":1`),
		"a time limit":             whileWorkerLives("sleep 600", `"parked":1`, "--time-limit", "2s"),
		"a stopped worker":         afterSignal(syscall.SIGTERM, 0),
		"a killed worker":          afterSignal(syscall.SIGKILL, -1),
		"a killed worker of child": afterSignal(syscall.SIGKILL, -1, "--persistent"),
		"no temporary folder": func(s *shell) {
			s.add("a")
			worker := s.workWith([]string{"TMPDIR=missing"}, "--until-done", "--", s.script(`[ -n "$SHARDLINE_SCRATCH" ]`))
			require.Contains(s, worker.exits(0), finishedAtOnce)
			require.Contains(s, worker.stderr.String(), "set TMPDIR")
		},
	})
}

func TestABackgroundProcessThatKeepsTheOutputOpen(t *testing.T) {
	const monitor, lateStep = `echo "('result', 1)"; sleep 600 &`, `echo "('result', 1)"; (sleep 3; echo "('result', 2)") &`
	work := func(s *shell, script string, flags ...string) *process {
		s.add("a")
		return s.start(slices.Concat([]string{"work", jobs, "--until-done", "--tries", "1"}, flags, []string{"--", s.script(script)})...)
	}
	runAll(t, map[string]func(*shell){
		"stops the worker at no cost": func(s *shell) {
			worker := work(s, monitor)
			worker.exits(4)
			require.Regexp(s, "--background wait.*--background kill", worker.stderr.String())
			s.isUntouched(1)
		},
		"is killed": func(s *shell) {
			work(s, monitor, "--background", "kill").exits(0)
			s.prints(`("result", 1)`, "scan", childResults)
		},
		"is awaited": func(s *shell) {
			work(s, lateStep, "--background", "wait").exits(0)
			s.sameLines(numbered("(\"result\", %d)\n", 1, 3), s.ok("scan", childResults))
		},
		"is awaited within the time limit": func(s *shell) {
			work(s, monitor, "--background", "wait", "--time-limit", "1s").exits(5)
			require.Contains(s, s.ok("parked", "list", jobs), "time limit of 1s")
			s.counts(childResults, 0, 0, 0)
		},
		"does not hide a failure": func(s *shell) { work(s, monitor+" exit 1").exits(5) },
		"a wrong choice":          func(s *shell) { s.fails(2, "kill or wait", "work", jobs, "--background", "yes", "--", "true") },
	})
}
