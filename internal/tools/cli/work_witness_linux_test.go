package cli_test

import (
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASignalToAProgramsGroup(t *testing.T) {
	traced := exec.Command("true")
	if traced.SysProcAttr = (&syscall.SysProcAttr{Ptrace: true}); traced.Start() != nil {
		t.Skip("this system allows no tracing, so programs have no witness")
	}
	_, _ = traced.Process.Kill(), traced.Wait()
	runAll(t, map[string]func(*shell){
		"from outside hands the job back": func(s *shell) {
			s.add("a")
			worker := s.start("work", jobs, "--until-done", "--tries", "1", "--", s.script(`trap 'exit 0' TERM; echo '("result", 1)'
[ -e group ] || { sleep 600 & echo $$ > group; wait; }; echo '("result", 2)'`))
			s.until(func() bool { return s.read("group") != "" })
			group, err := strconv.Atoi(strings.TrimSpace(s.read("group")))
			require.NoError(s, err)
			require.NoError(s, syscall.Kill(-group, syscall.SIGTERM))
			worker.exits(0)
			s.sameLines(numbered("(\"result\", %d)\n", 1, 3), s.ok("scan", childResults))
		},
		"from the program itself is harmless": func(s *shell) {
			s.add("a")
			program := s.script(`trap '' TERM; echo '("result", 1)'; kill 0; (kill 0)`)
			require.Contains(s, s.ok("work", jobs, "--until-done", "--", program), "1 job finished, 0 failed (0 parked), 0 handed back")
		},
	})
}
