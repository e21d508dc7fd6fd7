package cli_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStageIsKnownBeforeItsChildIsReady(t *testing.T) {
	runAll(t, map[string]func(*shell){"wait": func(s *shell) {
		s.ok("out", `("filter", 1)`)
		worker := s.start("work", jobs, "--until-done", "--after", `("filter", ?int)`, "--persistent", "--", s.script(`touch started; exec sleep 3600`))
		s.awaitFile("started")
		s.start("wait", jobs, "--allow-empty", "--timeout", "1s").exits(3)
		worker.kill()
	}})
}

func TestAParkedJobCountsOnceInOverlappingStages(t *testing.T) {
	runAll(t, map[string]func(*shell){"wait": func(s *shell) {
		for _, job := range []string{`("job", 1, "a")`, `("job", 1, "b")`, `("job", 5, "a")`, `("job", 9, "c")`} {
			s.ok("out", job)
			s.start("work", job, "--until-done", "--tries", "1", "--signal-grace", "0", "--", "false").exits(5)
		}
		for parked, stages := range map[int][]string{
			4: {jobs, `("job", ?int, "a")`, `("job", 1, ?)`},
			3: {`("job", 1, ?string)`, `("job", ?int, "a")`},
			2: {`("job", ?int>=2, ?string)`, `("job", ?int>3<7, ?string)`},
		} {
			args := []string{"wait", stages[0], "--allow-parked", "--json"}
			for _, stage := range stages[1:] {
				args = append(args, "--after", stage)
			}
			require.JSONEq(s, fmt.Sprintf(`{"parked":%d}`, parked), s.ok(args...), stages)
		}
	}})
}
