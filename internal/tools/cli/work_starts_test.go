package cli_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWorkRunsManyProgramsUnderALowLimitOfOpenFiles(t *testing.T) {
	const slots = 40
	s := newShell(t, startCluster(t))
	for job := range slots {
		s.ok("out", fmt.Sprintf(`("job", %d)`, job))
	}
	// No program ends before all have started.
	program := s.script(fmt.Sprintf(`: > "started.$1.$2"; until set -- started.*; [ $# = %d ]; do sleep 0.1; done`, slots))
	work := fmt.Sprintf(`ulimit -n %d && exec shardline work '("job", ?int)' --jobs %d --until-done -- "$0"`, 6*slots, slots)
	s.command("sh", "-c", work, program).start().exits(0)
}

func TestStartingAProgramDoesNotUseUpItsTimeLimit(t *testing.T) {
	s := newShell(t, startCluster(t))
	s.ok("out", `("job", 1)`)
	work := `shardline work '("job", ?int)' --time-limit 1ns --tries 1 --until-done -- "$0" 2>log; true`
	s.command("sh", "-c", work, s.script("exec sleep 600")).start().exits(0)
	require.Contains(t, s.read("log"), "ran past the time limit")
}
