package cli_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startStraggler returns a worker that has finished five jobs, and hangs in the last.
func startStraggler(s *shell, flags ...string) *process {
	s.add("a", "b", "c", "d", "e", "last")
	script := s.script(`[ "$3" = last ] && ` + hangsOnce + `; exit 0`)
	worker := s.start(append(append([]string{"work", jobs, "--until-done", "--json", "--signal-grace", "0"}, flags...), "--", script)...)
	s.awaitFile("hung")
	s.untilPrints(`"claimed":1,`, "count", jobs, "--json") // A job whose finish is still on its way could get a copy too.
	return worker
}

func TestSecondCopies(t *testing.T) {
	runAll(t, map[string]func(*shell){
		"a copy ends the campaign": func(s *shell) {
			hung := startStraggler(s, "--second-copies")
			other := s.start("work", jobs, "--until-done", "--json", "--second-copies", "--", "true")
			require.Regexp(s, `^{"finished":1,"failed":0,"parked":0,"released":0,"lost":0}$`, other.exits(0))
			require.Regexp(s, `^{"finished":5,"failed":0,"parked":0,"released":0,"lost":1}$`, hung.exits(0))
		},
		"status suggests them": func(s *shell) {
			startStraggler(s)
			require.Eventually(s, func() bool {
				return strings.Contains(s.start("status").exits(0), "they hold up the end. With 'work --second-copies'")
			}, time.Minute, 500*time.Millisecond)
		},
	})
}
