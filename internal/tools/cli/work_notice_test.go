package cli_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoticeOfPreemption(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"a job ends within its grace": jobEndsWithinItsGrace,
		"a job outlasts its grace":    jobOutlastsItsGrace,
		"the allocation ends":         allocationEnds,
		"a signal during the grace":   signalDuringTheGrace,
		"late signal":                 lateSignal("--grace", "1h"),
	})
}

// patientScript ends once there is a file "go". When it is stopped, it passes half its results off as all.
const patientScript = `trap "exit 0" TERM; echo "('result', $2)"; echo > started.$3; until [ -e go ]; do sleep 0.05; done; echo "('rest', $2)"`

func (s *shell) startPatientWorker(flags ...string) *process {
	s.add("a", "b", "c")
	worker := s.start(append(append([]string{"work", jobs, "-j", "2"}, flags...), "--", s.script(patientScript))...)
	s.awaitFile("started.a")
	s.awaitFile("started.b")
	return worker
}

func jobEndsWithinItsGrace(s *shell) {
	// The third job waits for its read, so its return shows that the notice has come.
	s.ok("out", `("param", 0)`, `("param", 1)`)
	worker := s.startPatientWorker("--grace", "1h", "-j", "3", "--read", `("param", @1)`)
	s.untilPrints(`"claimed":3`, "count", jobs, "--json")
	worker.signal(syscall.SIGUSR1)
	s.untilPrints(`"waiting":1`, "count", jobs, "--json")
	s.write("go", "")
	require.Contains(s, worker.exits(0), "2 jobs finished")
	s.counts(jobs, 1, 0, 0)
	s.counts(`("rest", ?int)`, 2, 0, 0)
}

func jobOutlastsItsGrace(s *shell) {
	worker := s.startPatientWorker("--grace", "100ms")
	require.Contains(s, worker.signal(syscall.SIGUSR1).exits(0), "0 jobs finished, 0 failed (0 parked), 2 handed back")
	s.isUntouched(3)
}

func allocationEnds(s *shell) {
	s.add("a", "b", "c")
	worker := s.start("work", jobs, "--until-done", "--stop-after", "1s", "--grace", "100ms", "--", s.script(patientScript))
	worker.exits(3)
	require.Contains(s, worker.stderr.String(), "stopped before the campaign was done")
	s.isUntouched(3)
}

func signalDuringTheGrace(s *shell) {
	worker := s.startPatientWorker("--grace", "1h").signal(syscall.SIGUSR1)
	require.Contains(s, worker.signal(syscall.SIGTERM).exits(0), "0 jobs finished, 0 failed (0 parked), 2 handed back")
	s.isUntouched(3)
}
