package cli_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// hangsOnce is a job whose first run never ends by itself.
const hangsOnce = `mkdir hung 2> /dev/null && exec sleep 600`

func TestWorkStopsARunThatHasLostItsClaim(t *testing.T) {
	isStopped := func(start func(*shell) *process, lose func(*shell, *process)) func(*shell) {
		return func(s *shell) {
			s.add("a")
			worker := start(s)
			s.awaitFile("hung")
			lose(s, worker)
			require.Regexp(s, `^{"finished":1,"failed":0,"parked":0,"released":0,"lost":1}$`, worker.exits(0))
		}
	}
	program := func(s *shell) *process {
		return s.start("work", jobs, "--until-done", "--json", "--tries", "1", "--", s.script(hangsOnce+"; exit 0"))
	}
	child := func(s *shell) *process {
		return s.startBash(`while read -r job; do `+hangsOnce+`; echo '{"type":"done","n":1}'; done`, "--json")
	}
	takeBack := func(s *shell, _ *process) { s.prints("1", "held", jobs, "--take-back") }
	runAll(t, map[string]func(*shell){
		"a program": isStopped(program, takeBack),
		"a child":   isStopped(child, takeBack),
		"a suspended worker": isStopped(program, func(s *shell, worker *process) {
			worker.signal(syscall.SIGSTOP)
			takeBack(s, worker)
			worker.signal(syscall.SIGCONT)
		}),
	})
}
