package cli_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkStops(t *testing.T) {
	runAll(t, map[string]func(*shell){"trap": trapExitsWithZero, "grace": toolsGetTheirGrace, "signalled twice": signalledTwice})
}

// trapExitsWithZero stands for a script that a scheduler stops at the same instant as its worker.
func trapExitsWithZero(s *shell) {
	s.ok("out", `("job", 1, "a")`)
	program := s.script(`trap '' TERM; echo '("half", 1)'; kill $PPID`)
	for range 10 {
		require.Contains(s, s.ok("work", jobs, "--", program), "0 jobs finished, 0 failed (0 parked), 1 handed back")
	}
	s.counts(`("half", ?int)`, 0, 0, 0)
}

func toolsGetTheirGrace(s *shell) {
	s.ok("out", `("job", 1, "a")`)
	// The tool tidies up only once its script is gone.
	s.write("tool.sh", `trap 'while kill -0 $1; do :; done; sleep 0.1; echo > tidied; exit' TERM; echo > started; while :; do sleep 0.01; done`)
	worker := s.start("work", jobs, "--", s.script(`score=$(sh tool.sh $$)`))
	s.until(func() bool { return s.size("started") > 0 })
	worker.signal(syscall.SIGTERM).exits(0)
	require.NotEmpty(s, s.read("tidied"))
}

func signalledTwice(s *shell) {
	s.ok("out", `("job", 1, "a")`)
	worker := s.start("work", jobs, "--", s.script(`trap 'kill $PPID; exit' TERM; echo > started; while :; do sleep 0.01; done`))
	s.until(func() bool { return s.size("started") > 0 })
	require.Contains(s, worker.signal(syscall.SIGTERM).exits(0), "1 handed back")
}
